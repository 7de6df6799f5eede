#include "admin/reports/audit.h"

#include <gmock/gmock.h>

namespace sitelog::admin {
namespace {

// A forced promotion made dr1 the primary of epoch 2 at LSN 500. main1 is still in epoch 1.
class AuditTest : public testing::Test {
 protected:
  AuditTest() {
    config::Config config;
    config.rule = "ANY 1 OF standbys";
    config.preferred_site = "main";
    config.nodes = {{{"main1", "main", "main1:1"}}, {{"dr1", "dr", "dr1:1"}}, {{"dr2", "dr", "dr2:1"}}};
    consensus::ClusterRecord& record = *view_.mutable_record();
    record = get_or_throw(consensus::make_initial_record(config, 1));
    for (const auto& [primary, start_lsn] : {std::pair{"main1", 0}, {"dr1", 500}}) {
      record.set_epoch(record.epoch() + 1);
      consensus::EpochEntry& entry = *record.add_history();
      entry.set_epoch(record.epoch());
      entry.set_primary(primary);
      entry.set_start_lsn(start_lsn);
      *entry.mutable_configuration() = record.configuration();
    }
    view_.set_serving_primary("dr1");
    for (const config::NodeConfig& member : config.nodes) {
      consensus::NodeView& node = *view_.add_nodes();
      node.set_name(member.name);
      node.set_is_reachable(true);
      node.mutable_status()->set_is_registered(true);
      node.mutable_status()->set_epoch(member.site == "main" ? 1 : 2);
      node.mutable_status()->set_flushed_lsn(900);
    }
  }

  static node::AuditResponse make_audit(std::uint64_t epoch, std::uint64_t lsn, const std::string& status) {
    node::AuditResponse audit;
    audit.set_is_found(true);
    audit.set_epoch(epoch);
    audit.set_lsn(lsn);
    audit.set_status(status);
    return audit;
  }

  ClusterState make_state() const { return get_or_throw(make_cluster_state(view_, "")); }

  Result<node::AuditResponse> choose_between(const node::AuditResponse& main1_audit,
                                             const node::AuditResponse& dr1_audit) const {
    return choose_audit(make_state(), {main1_audit, dr1_audit, make_error("timeout")});
  }

  consensus::ClusterView view_;
};

TEST_F(AuditTest, PrefersTheEndOfAReservationToBetterEvidenceOfItsStart) {
  node::AuditResponse lagging_audit = make_audit(1, 500, "reserved");
  lagging_audit.add_acked_lsns(500);
  EXPECT_EQ(choose_between(lagging_audit, make_audit(2, 700, "settled")).value().status(), "settled");
}

TEST_F(AuditTest, IgnoresATransferAtAVoidPosition) {
  node::AuditResponse lost_audit = make_audit(1, 600, "committed");
  lost_audit.add_acked_lsns(600);
  EXPECT_FALSE(choose_between(lost_audit, {}).value().is_found());
  EXPECT_EQ(choose_between(lost_audit, make_audit(2, 700, "voided")).value().status(), "voided");
  EXPECT_TRUE(choose_between(make_audit(1, 500, "committed"), {}).value().is_found());

  view_.set_serving_primary("main1");
  EXPECT_FALSE(choose_between(lost_audit, {}).has_value());
}

TEST_F(AuditTest, IgnoresANodeWithALogConflict) {
  EXPECT_THAT(choose_between(make_audit(3, 600, "committed"), {}).error().message,
              testing::HasSubstr("run the command again"));
  view_.mutable_nodes(0)->mutable_status()->set_log_conflict("another history");
  for (const std::uint64_t epoch : {2, 3})
    EXPECT_FALSE(choose_between(make_audit(epoch, 600, "committed"), {}).value().is_found());
}

TEST_F(AuditTest, CurrentStateListsOnlyReachableNodesOfTheTransfersEpoch) {
  const auto list_standbys = [&] {
    return get_or_throw(report_audit(make_state(), "t1", make_audit(2, 700, "committed"))).json["standbys"];
  };
  ASSERT_EQ(list_standbys().size(), 1);
  EXPECT_EQ(list_standbys()[0]["name"], "dr2");
  view_.mutable_nodes(2)->set_is_reachable(false);
  EXPECT_TRUE(list_standbys().empty());
}

}  // namespace
}  // namespace sitelog::admin
