// A standby has cut its log at damage. Its catch-up replaces the damaged frame, and is then interrupted.
#include "simulator/standard_cluster.h"
#include "simulator/violation.h"

namespace sitelog::simulator {
namespace {

constexpr std::uint64_t kUnappliedBytes = 128 * kKiB;

class QuarantinedLogReuseTest : public StandardClusterTest {
 protected:
  // The replay of `name` stalls, so that its store does not apply the frame at `damaged_lsn_`.
  void write_unapplied_log(const std::string& name) {
    config_.replication.catch_up_rate = config_.replication.guaranteed_rate = 16 * kKiB;
    world_.scenario.storage.log.can_repair = true;
    start_cluster();
    get_node(name).add_replay_stall(1);
    run_for(100ms);
    damaged_lsn_ = get_end_lsn(name);
    ASSERT_TRUE(wait_until(60s, [&] { return get_end_lsn(name) > damaged_lsn_ + kUnappliedBytes; }));
  }

  void kill_and_damage_node(const std::string& name) {
    SimulatedNode& node = get_node(name);
    get_or_throw(node.get_storage().get_log().flush());
    old_end_lsn_ = get_end_lsn(name);
    node.get_disk().flip_log_bit(node.get_storage().get_log(), damaged_lsn_);
    node.kill();
    node.add_replay_stall(-1);
  }

  // Afterwards `name` holds the frames that follow `damaged_lsn_` only in part, and reaches only the
  // monitors.
  void interrupt_catch_up(const std::string& name) {
    start_processes(name);
    ASSERT_EQ(get_end_lsn(name), damaged_lsn_);
    ASSERT_TRUE(wait_until(30s, [&] { return get_end_lsn(name) > damaged_lsn_ + 8 * kKiB; }));
    add_cuts_to_nodes(name);
    run_for(200ms);
    ASSERT_LT(get_end_lsn(name), damaged_lsn_ + kUnappliedBytes);
  }

  void add_cuts_to_nodes(const std::string& name, int count = 1) {
    for (const config::NodeConfig& node : config_.nodes) {
      if (node.name != name) add_cut(name, node.name, count);
    }
  }

  void run_reuse() {
    world_.scenario.reuses_quarantined_log = true;
    run_for(8s);
  }

  void expect_catch_up(const std::string& name) {
    EXPECT_TRUE(wait_for_confirmation(30s));
    const Lsn end_lsn = get_end_lsn(get_record().primary());
    EXPECT_TRUE(wait_until(
        60s, [&] { return get_node(name).get_storage().get_database().get_visible_lsn() >= end_lsn; }));
    EXPECT_EQ(world_.statistics.rebuild_count, 0);
  }

  Lsn get_end_lsn(const std::string& name) { return get_node(name).get_storage().get_end_lsn(); }

  Lsn damaged_lsn_;
  Lsn old_end_lsn_;
};

TEST_P(QuarantinedLogReuseTest, StandbyRestoresItsLogWithoutAPeer) {
  ASSERT_NO_FATAL_FAILURE(write_unapplied_log("dr1"));
  kill_and_damage_node("dr1");
  ASSERT_NO_FATAL_FAILURE(interrupt_catch_up("dr1"));
  run_reuse();
  EXPECT_EQ(get_end_lsn("dr1"), old_end_lsn_);
  add_cuts_to_nodes("dr1", -1);
  expect_catch_up("dr1");
}

TEST_P(QuarantinedLogReuseTest, StandbyAppendsNoVoidFrame) {
  ASSERT_NO_FATAL_FAILURE(write_unapplied_log("main2"));
  // Only main2 receives the last frames of the epoch.
  const Epoch old_epoch{get_record().epoch()};
  for (const char* name : {"main3", "main4", "dr"}) {
    add_cut("main1", name);
    add_cut("main2", name);
  }
  run_for(300ms);
  kill_processes("main1");
  kill_and_damage_node("main2");
  for (const char* name : {"main3", "main4", "dr"}) add_cut("main2", name, -1);
  ASSERT_TRUE(wait_for_new_epoch(30s));
  const Lsn cut_lsn = world_.log_oracle.get_history().get_cut_lsn(old_epoch);
  ASSERT_LT(cut_lsn, old_end_lsn_);

  ASSERT_NO_FATAL_FAILURE(interrupt_catch_up("main2"));
  run_reuse();
  CHECK_INVARIANT(get_end_lsn("main2") <= cut_lsn, "main2 holds void log from lsn={} to lsn={}", cut_lsn,
                  get_end_lsn("main2"));
  EXPECT_EQ(get_end_lsn("main2"), cut_lsn);
  add_cuts_to_nodes("main2", -1);
  expect_catch_up("main2");
}

TEST_P(QuarantinedLogReuseTest, LogOfAFencedNodeDoesNotExceedItsReport) {
  ASSERT_NO_FATAL_FAILURE(write_unapplied_log("dr1"));
  kill_and_damage_node("dr1");
  ASSERT_NO_FATAL_FAILURE(interrupt_catch_up("dr1"));
  kill_processes("main1");
  const consensus::Replica& replica = get_node("dr1").get_replica();
  ASSERT_TRUE(wait_until(30s, [&] { return replica.make_status().has_fence_report(); }));
  add_cut("dr1", "monitors");
  const Lsn reported_lsn{replica.make_status().fence_report().end_lsn()};
  run_reuse();
  ASSERT_TRUE(replica.make_status().has_fence_report());
  CHECK_INVARIANT(get_end_lsn("dr1") == reported_lsn,
                  "dr1 reported lsn={} to a fence, but its log ends at lsn={}", reported_lsn,
                  get_end_lsn("dr1"));
  add_cut("dr1", "monitors", -1);
  add_cuts_to_nodes("dr1", -1);
  expect_catch_up("dr1");
}

TEST_P(QuarantinedLogReuseTest, StandbyWithoutAPrimaryFetchesItsDamagedFrameFromAMemberThatStartsLater) {
  ASSERT_NO_FATAL_FAILURE(write_unapplied_log("dr1"));
  const Lsn peer_end_lsn = get_end_lsn("dr2");
  kill_processes("dr2");
  ASSERT_TRUE(wait_until(60s, [&] { return get_end_lsn("dr1") > peer_end_lsn + 16 * kKiB; }));
  kill_and_damage_node("dr1");
  add_cut("main", "dr");
  start_processes("dr1");
  run_reuse();
  ASSERT_EQ(get_end_lsn("dr1"), damaged_lsn_);

  start_processes("dr2");
  EXPECT_TRUE(wait_until(30s, [&] { return get_end_lsn("dr1") == old_end_lsn_; }));
  add_cut("main", "dr", -1);
  expect_catch_up("dr1");
}

INSTANTIATE_TEST_SUITE_P(Seeds, QuarantinedLogReuseTest, testing::Range<std::uint64_t>(0, 2));

}  // namespace
}  // namespace sitelog::simulator
