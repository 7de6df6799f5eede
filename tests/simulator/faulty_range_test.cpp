// Nodes restart with damage in log that their stores have not applied.
#include <gmock/gmock.h>

#include "simulator/standard_cluster.h"
#include "simulator/violation.h"

namespace sitelog::simulator {
namespace {

constexpr std::uint64_t kUnappliedBytes = 128 * kKiB;

class FaultyRangeTest : public StandardClusterTest {
 protected:
  FaultyRangeTest() { config_.replication.catch_up_rate = config_.replication.guaranteed_rate = 16 * kKiB; }

  // Stalls the replay of `name`, and returns the LSN of a frame that its store will not apply.
  Lsn write_unapplied_log(const std::string& name) {
    get_node(name).add_replay_stall(1);
    run_for(100ms);
    const Lsn lsn = get_end_lsn(name);
    EXPECT_TRUE(wait_until(60s, [&] { return get_end_lsn(name) > lsn + kUnappliedBytes; }));
    return lsn;
  }

  // Returns the end of the log before the damage.
  Lsn kill_and_damage_node(const std::string& name, std::initializer_list<Lsn> lsns,
                           LogDamage damage = LogDamage::kFlippedBit) {
    SimulatedNode& node = get_node(name);
    get_or_throw(node.get_storage().get_log().flush());
    const Lsn end_lsn = get_end_lsn(name);
    for (const Lsn lsn : lsns) node.get_disk().damage_log(node.get_storage().get_log(), lsn, damage);
    node.kill();
    node.add_replay_stall(-1);
    return end_lsn;
  }

  void add_cuts_to_nodes(const std::string& name, int count = 1) {
    for (const config::NodeConfig& node : config_.nodes) {
      if (node.name != name) add_cut(name, node.name, count);
    }
  }

  void expect_catch_up(const std::string& name) {
    EXPECT_TRUE(wait_for_confirmation(30s)) << get_view("monitor3").reason();
    const Lsn end_lsn = get_end_lsn(get_record().primary());
    EXPECT_TRUE(wait_until(
        60s, [&] { return get_node(name).get_storage().get_database().get_visible_lsn() >= end_lsn; }));
    EXPECT_EQ(world_.statistics.rebuild_count, 0);
  }

  Lsn get_end_lsn(const std::string& name) { return get_node(name).get_storage().get_end_lsn(); }
};

TEST_P(FaultyRangeTest, StandbyNeedsOnlyTheDamagedFrameFromAMember) {
  start_cluster();
  const Lsn damaged_lsn = write_unapplied_log("dr1");
  const Lsn old_end_lsn = kill_and_damage_node("dr1", {damaged_lsn});
  start_processes("dr1");
  ASSERT_EQ(get_end_lsn("dr1"), damaged_lsn);
  ASSERT_TRUE(wait_until(30s, [&] { return get_end_lsn("dr1") > damaged_lsn; }));
  add_cuts_to_nodes("dr1");
  EXPECT_TRUE(wait_until(5s, [&] { return get_end_lsn("dr1") >= old_end_lsn; }));
  add_cuts_to_nodes("dr1", -1);
  expect_catch_up("dr1");
}

TEST_P(FaultyRangeTest, MisreadThatEndsLosesNothingWithoutAMember) {
  start_cluster();
  const Lsn damaged_lsn = write_unapplied_log("dr1");
  const Lsn old_end_lsn = kill_and_damage_node("dr1", {damaged_lsn}, LogDamage::kUnreadableBlock);
  add_cuts_to_nodes("dr1");
  start_processes("dr1");
  run_for(5s);
  ASSERT_LE(get_end_lsn("dr1"), damaged_lsn);
  get_node("dr1").get_disk().file_system.end_read_errors();
  EXPECT_TRUE(wait_until(5s, [&] { return get_end_lsn("dr1") == old_end_lsn; }));
  add_cuts_to_nodes("dr1", -1);
  expect_catch_up("dr1");
}

TEST_P(FaultyRangeTest, StandbyAppendsNoVoidFrame) {
  start_cluster();
  const Lsn damaged_lsn = write_unapplied_log("main2");
  // Only main2 receives the last frames of the epoch.
  const Epoch old_epoch{get_record().epoch()};
  for (const char* name : {"main3", "main4", "dr"}) {
    add_cut("main1", name);
    add_cut("main2", name);
  }
  run_for(200ms);
  kill_processes("main1");
  const Lsn old_end_lsn = kill_and_damage_node("main2", {damaged_lsn});
  ASSERT_TRUE(wait_for_new_epoch(30s));
  const Lsn cut_lsn = world_.log_oracle.get_history().get_cut_lsn(old_epoch);
  ASSERT_LT(cut_lsn, old_end_lsn);

  start_processes("main2");
  run_for(2s);
  SimulatedNode& node = get_node("main2");
  EXPECT_EQ(node.get_storage().get_max_end_lsn(), cut_lsn);
  for (const char* name : {"main3", "main4", "dr"}) add_cut("main2", name, -1);
  expect_catch_up("main2");  // The oracle checks each frame that it appends.
}

TEST_P(FaultyRangeTest, StandbyWithoutAPrimaryFetchesItsDamagedFrameFromAMemberThatStartsLater) {
  start_cluster();
  const Lsn damaged_lsn = write_unapplied_log("dr1");
  const Lsn peer_end_lsn = get_end_lsn("dr2");
  kill_processes("dr2");
  ASSERT_TRUE(wait_until(60s, [&] { return get_end_lsn("dr1") > peer_end_lsn + 16 * kKiB; }));
  const Lsn old_end_lsn = kill_and_damage_node("dr1", {damaged_lsn});
  add_cut("main", "dr");
  start_processes("dr1");
  run_for(8s);
  ASSERT_EQ(get_end_lsn("dr1"), damaged_lsn);
  start_processes("dr2");
  EXPECT_TRUE(wait_until(30s, [&] { return get_end_lsn("dr1") == old_end_lsn; }));
  add_cut("main", "dr", -1);
  expect_catch_up("dr1");
}

// Catches: serve_only_verified_log
TEST_P(FaultyRangeTest, MemberSuppliesAFrameFromBeyondAHoleThatItCannotRepair) {
  start_cluster();
  const Lsn first_lsn = write_unapplied_log("dr1");
  ASSERT_TRUE(wait_until(60s, [&] {
    return get_node("dr2").get_storage().get_database().get_durable_position().lsn > first_lsn;
  }));
  const Lsn second_lsn = write_unapplied_log("dr2");
  add_cut("main", "dr");
  kill_and_damage_node("dr1", {first_lsn});
  const Lsn old_end_lsn = kill_and_damage_node("dr2", {first_lsn, second_lsn});
  start_processes("dr");
  ASSERT_EQ(get_end_lsn("dr2"), second_lsn);
  EXPECT_TRUE(wait_until(10s, [&] { return get_end_lsn("dr2") >= old_end_lsn; }));
  EXPECT_EQ(get_end_lsn("dr1"), first_lsn);
}

// Catches: ignore_hidden_frames
TEST_P(FaultyRangeTest, MemberTakesTheLastFramesFromBeyondAHoleThatOnlyItsStoreCovers) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  config_.replication = {};
  world_.scenario.checkpoint_bytes = 64 * kKiB;
  world_.scenario.chunk_interval = 1ms;
  start_cluster();
  const Lsn hole_lsn = write_unapplied_log("dr1");
  SimulatedNode& member = get_node("dr2");
  ASSERT_GT(member.get_storage().get_database().get_durable_position().lsn, hole_lsn);
  kill_and_damage_node("dr2", {hole_lsn});
  member.add_replay_stall(1);  // Its replay was not stalled.
  ASSERT_TRUE(wait_for_confirmation(1s));
  kill_processes("main");
  const Lsn old_end_lsn = kill_and_damage_node("dr1", {hole_lsn});
  start_processes("dr");
  ASSERT_LT(get_end_lsn("dr2"), old_end_lsn);

  ASSERT_TRUE(wait_for_new_epoch(30s)) << get_view("monitor3").reason();
  EXPECT_EQ(world_.log_oracle.get_history().get_last_start_lsn(), old_end_lsn);
  EXPECT_TRUE(wait_for_confirmation(30s)) << get_view("monitor3").reason();
}

// Both remote nodes are needed for the proof, and neither can give it before its repair.
TEST_P(FaultyRangeTest, FencedNodesWithDifferentHolesRepairEachOther) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster();
  const Lsn first_lsn = write_unapplied_log("dr1");
  const Lsn second_lsn = write_unapplied_log("dr2");
  add_cut("dr1", "dr2");
  kill_processes("main");
  const Lsn old_end_lsn =
      std::max(kill_and_damage_node("dr1", {first_lsn}), kill_and_damage_node("dr2", {second_lsn}));
  start_processes("dr");
  ASSERT_FALSE(wait_for_new_epoch(20s));
  add_cut("dr1", "dr2", -1);
  ASSERT_TRUE(wait_for_new_epoch(30s)) << get_view("monitor3").reason();
  EXPECT_EQ(world_.log_oracle.get_history().get_last_start_lsn(), old_end_lsn);
  EXPECT_TRUE(wait_for_confirmation(10s));
}

TEST_P(FaultyRangeTest, RunningNodeLowersItsVerifiedLsnWhileNoMemberSuppliesTheFrame) {
  start_cluster();
  const Lsn damaged_lsn = write_unapplied_log("dr1");
  add_cuts_to_nodes("dr1");
  SimulatedNode& node = get_node("dr1");
  node.get_disk().flip_log_bit(node.get_storage().get_log(), damaged_lsn);
  node.get_storage().get_log().report_damage(damaged_lsn);
  ASSERT_TRUE(wait_until(20s, [&] { return node.get_storage().get_verified_lsn() == damaged_lsn; }));
  run_for(100ms);
  EXPECT_EQ(Lsn{node.get_replica().make_status().log_health().blocked_repair_lsn()}, damaged_lsn);
  EXPECT_EQ(node.get_storage().get_max_end_lsn(), get_end_lsn("dr1"));

  add_cuts_to_nodes("dr1", -1);
  EXPECT_TRUE(wait_until(20s, [&] { return node.get_storage().get_verified_lsn() > damaged_lsn; }));
  node.add_replay_stall(-1);
  expect_catch_up("dr1");
}

// Catches: repair_only_first_bad_frame
TEST_P(FaultyRangeTest, UnappliedFrameIsRepairedAfterAnAppliedOneThatHasNoCopy) {
  world_.scenario.storage.log.segment_bytes = kUnappliedBytes / 4;
  start_cluster();
  write_unapplied_log("dr1");
  node::NodeStorage& storage = get_node("dr1").get_storage();
  log::Log& log = storage.get_log();
  const Lsn applied_lsn = storage.get_applied_lsn();
  const Lsn lost_lsn = get_or_throw(log.find_frame(Lsn{applied_lsn - Lsn{1}})).get_lsn();
  ASSERT_LE(log.find_segment(applied_lsn).value().start_lsn, lost_lsn);
  for (SimulatedNode* node : find_nodes("all"))
    node->get_disk().flip_log_bit(node->get_storage().get_log(), lost_lsn);
  get_node("dr1").get_disk().flip_log_bit(log, applied_lsn);
  log.report_damage(lost_lsn);
  ASSERT_TRUE(wait_until(20s, [&] { return storage.get_verified_lsn() == applied_lsn; }));

  EXPECT_TRUE(wait_until(20s, [&] { return storage.get_verified_lsn() > applied_lsn; }));
  EXPECT_TRUE(log.verify_frames(applied_lsn, 1).has_value());
  EXPECT_FALSE(log.verify_frames(lost_lsn, 1).has_value());
}

// The standbys have the committed frames of the block, but its repair also needs the uncommitted ones.
// Catches: hide_later_damage
TEST_P(FaultyRangeTest, PrimaryRestartsForAnUnreadableBlockAroundItsCommitLsn) {
  world_.scenario.storage.log.segment_bytes = kUnappliedBytes;
  world_.scenario.storage.log.cache_bytes = 1;
  start_cluster();
  SimulatedNode& primary = get_node("main1");
  const std::uint64_t generation = primary.get_generation();
  add_cuts_to_nodes("main1");
  run_for(200ms);
  log::Log& log = primary.get_storage().get_log();
  const Lsn commit_lsn = primary.get_storage().get_commit_lsn();
  ASSERT_NE((commit_lsn - log.find_segment(commit_lsn).value().start_lsn) % env::kBlockBytes, 0);
  ASSERT_TRUE(wait_until(500ms, [&] { return log.get_flushed_lsn() > commit_lsn + env::kBlockBytes; }));
  primary.get_disk().damage_log(log, commit_lsn, LogDamage::kUnreadableBlock);
  // The primary drops its queued frames while the standbys are down, so it must then read its disk.
  for (SimulatedNode* node : find_nodes("all")) {
    if (node != &primary) node->kill();
  }
  add_cuts_to_nodes("main1", -1);
  run_for(3s);
  start_processes("all");

  CHECK_INVARIANT(wait_for_confirmation(30s), "no commit beyond commit_lsn={}", commit_lsn);
  EXPECT_NE(primary.get_generation(), generation);
}

// Catches: keep_damaged_primary
TEST_P(FaultyRangeTest, PrimaryRestartsOnlyForDamageThatIsNotCommitted) {
  start_cluster();
  SimulatedNode& primary = get_node("main1");
  const std::uint64_t generation = primary.get_generation();
  const auto damage_frame = [&](Lsn lsn) {
    primary.get_disk().flip_log_bit(primary.get_storage().get_log(), lsn);
    primary.get_storage().get_log().report_damage(lsn);
    run_for(1s);
  };
  const Lsn committed_lsn = primary.get_storage().get_commit_lsn();
  run_for(500ms);
  damage_frame(committed_lsn);
  ASSERT_EQ(primary.get_generation(), generation);

  add_cuts_to_nodes("main1");
  run_for(200ms);
  // The next flush rewrites the log's last block, which would undo damage there.
  ASSERT_TRUE(wait_until(500ms, [&] {
    return primary.get_storage().get_flushed_lsn() >
           primary.get_storage().get_commit_lsn() + env::kBlockBytes;
  }));
  damage_frame(primary.get_storage().get_commit_lsn());
  EXPECT_NE(primary.get_generation(), generation);
  add_cuts_to_nodes("main1", -1);
  EXPECT_TRUE(wait_for_confirmation(30s)) << get_view("monitor3").reason();
}

INSTANTIATE_TEST_SUITE_P(Seeds, FaultyRangeTest, testing::Range<std::uint64_t>(0, 3));

}  // namespace
}  // namespace sitelog::simulator
