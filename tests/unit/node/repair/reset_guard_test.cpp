#include "node/repair/reset_guard.h"

#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "node/repair/store_attestor.h"

namespace sitelog::node {
namespace {

using consensus::StoreReport;
using testing::ElementsAre;
using testing::HasSubstr;
using namespace std::chrono_literals;

constexpr std::uint64_t kQueryId = 7;
constexpr std::uint64_t kEpoch = 3;
constexpr std::uint64_t kCommitLsn = 1000;

consensus::ClusterRecord make_record() {
  consensus::ClusterRecord record;
  record.set_epoch(kEpoch);
  record.set_primary("main1");
  record.mutable_configuration()->set_rule("ANY 2 OF standbys AND ANY 1 OF remote");
  for (const std::string name : {"main1", "main2", "main3", "main4", "dr1", "dr2"}) {
    consensus::Member& member = *record.mutable_configuration()->add_members();
    member.set_name(name);
    member.set_site(name.substr(0, name.size() - 1));
    member.set_ack_level("flushed");
    member.set_peer_address(name + ":7000");
    member.set_client_address(name + ":6379");
  }
  return record;
}

StoreReport make_report(StoreReport::Condition condition = StoreReport::INTACT) {
  StoreReport report;
  report.set_query_id(kQueryId);
  report.set_condition(condition);
  report.set_epoch(kEpoch);
  report.set_flushed_lsn(kCommitLsn);
  report.set_is_verified(condition == StoreReport::INTACT);
  return report;
}

class DamagedNode {
 public:
  explicit DamagedNode(std::string name, bool is_running = true)
      : guard_({std::move(name), kQueryId, {Epoch{kEpoch}, Lsn{kCommitLsn}}, is_running},
               [this](const std::string& peer, const consensus::PeerMessage& message) {
                 if (message.store_query().should_verify()) verifier_names_.insert(peer);
               }) {}

  // Returns the blocker after each of `peers` has sent `report`, and `delay` has passed.
  std::string receive_reports(std::initializer_list<const char*> peers,
                              const StoreReport& report = make_report(), Duration delay = 100ms) {
    for (const char* peer : peers) guard_.handle_report(peer, report, now_);
    now_ += delay;
    guard_.handle_tick(record_, membership_, now_);
    EXPECT_EQ(guard_.is_reset_approved(), guard_.get_blocker().empty());
    return guard_.get_blocker();
  }

  const std::set<std::string>& get_verifier_names() const { return verifier_names_; }

 private:
  const consensus::ClusterRecord record_ = make_record();
  const consensus::Membership membership_ = consensus::Membership::load(record_);
  std::set<std::string> verifier_names_;
  ResetGuard guard_;
  TimePoint now_;
};

TEST(ResetGuardTest, WaitsUntilOneIntactStandbyHasVerifiedItsStore) {
  DamagedNode node("dr1");
  StoreReport report = make_report();
  report.set_is_verified(false);
  EXPECT_EQ(node.receive_reports({"main1", "main2", "main3", "main4", "dr2"}, report),
            "main2 is verifying its store");
  EXPECT_THAT(node.get_verifier_names(), ElementsAre("main2"));
  EXPECT_EQ(node.receive_reports({"main2"}, make_report(StoreReport::CORRUPT)),
            "main3 is verifying its store");
  EXPECT_EQ(node.receive_reports({"main3"}), "");
}

TEST(ResetGuardTest, IgnoresReportsThatProveNothing) {
  std::vector<StoreReport> reports{make_report(),
                                   make_report(),
                                   make_report(),
                                   make_report(StoreReport::UNKNOWN),
                                   make_report(StoreReport::CORRUPT),
                                   make_report(StoreReport::CATCHING_UP)};
  reports[0].set_query_id(kQueryId + 1);
  reports[1].set_epoch(kEpoch - 1);
  reports[2].set_flushed_lsn(kCommitLsn - 1);
  for (const StoreReport& report : reports)
    EXPECT_THAT(DamagedNode("dr1").receive_reports({"main1"}, report), HasSubstr("no reachable member"))
        << report.DebugString();
  EXPECT_THAT(DamagedNode("dr1").receive_reports({"main1"}, make_report(), 3s),
              HasSubstr("no reachable member"));
  EXPECT_EQ(DamagedNode("dr1").receive_reports({"main1"}), "");
}

TEST(ResetGuardTest, NeedsAnIntactMemberInEveryCommitSetOrInALaterEpoch) {
  DamagedNode node("main1");
  EXPECT_THAT(node.receive_reports({"main2", "main3", "dr1"}), HasSubstr("a confirmed write may be missing"));
  EXPECT_EQ(node.receive_reports({"dr2"}), "");

  StoreReport report = make_report();
  report.set_epoch(kEpoch + 1);
  EXPECT_EQ(DamagedNode("main1").receive_reports({"main2"}, report), "");
}

TEST(ResetGuardTest, NodesThatTheRuleNeedsResetOneAtATime) {
  const auto find_blocker = [](DamagedNode node, const char* peer, StoreReport::Condition condition) {
    node.receive_reports({peer}, make_report(condition));
    return node.receive_reports({"main1", "main2", "main3"});
  };
  EXPECT_EQ(find_blocker(DamagedNode("dr1"), "dr2", StoreReport::CORRUPT), "");
  EXPECT_THAT(find_blocker(DamagedNode("dr2"), "dr1", StoreReport::CORRUPT),
              HasSubstr("until dr1 has caught up"));
  EXPECT_THAT(find_blocker(DamagedNode("dr1"), "dr2", StoreReport::CATCHING_UP),
              HasSubstr("until dr2 has caught up"));
  EXPECT_EQ(find_blocker(DamagedNode("dr1", /*is_running=*/false), "dr2", StoreReport::CATCHING_UP), "");
}

class StoreAttestorTest : public testing::Test {
 protected:
  StoreAttestorTest() {
    status_.set_is_registered(true);
    status_.set_epoch(kEpoch);
    status_.set_flushed_lsn(kCommitLsn);
    query_.set_query_id(kQueryId);
    query_.set_should_verify(true);
  }

  StoreReport send_query(Lsn epoch_start_lsn = {}) {
    return attestor_.make_report("dr1", query_, status_, epoch_start_lsn, TimePoint{});
  }

  StoreReport wait_for_verification() {
    while (true) {
      StoreReport report = send_query();
      if (report.is_verified() || report.condition() != StoreReport::INTACT) return report;
      std::this_thread::yield();
    }
  }

  consensus::NodeStatus status_;
  consensus::StoreQuery query_;
  std::atomic<bool> is_readable_ = true;
  StoreAttestor attestor_{[this](const std::stop_token&) -> Result<> {
    if (is_readable_) return {};
    return make_error("a file is unreadable");
  }};
};

TEST_F(StoreAttestorTest, VerifiesTheFilesAgainForEachQuery) {
  EXPECT_FALSE(send_query().is_verified());
  EXPECT_TRUE(wait_for_verification().is_verified());
  is_readable_ = false;
  query_.set_query_id(kQueryId + 1);
  EXPECT_EQ(wait_for_verification().condition(), StoreReport::UNKNOWN);
}

TEST_F(StoreAttestorTest, NodeThatMayLackDataIsNotIntact) {
  EXPECT_EQ(send_query(Lsn{kCommitLsn + 1}).condition(), StoreReport::UNKNOWN);
  const consensus::NodeStatus intact_status = status_;
  for (const auto& change_status : std::initializer_list<std::function<void()>>{
           [&] { status_.set_is_registered(false); }, [&] { status_.set_is_suspect_in_epoch(true); },
           [&] { status_.set_has_lost_all_data(true); },
           [&] { status_.mutable_log_health()->set_damaged_segment_count(1); },
           [&] { status_.mutable_log_health()->set_store_corruption("a checksum mismatch"); }}) {
    status_ = intact_status;
    change_status();
    EXPECT_NE(send_query().condition(), StoreReport::INTACT) << status_.DebugString();
  }
}

}  // namespace
}  // namespace sitelog::node
