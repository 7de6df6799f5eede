// The only copy of a frame that lagging nodes need is damaged, but its holder's store has applied it.
#include "admin/reports/recovery_wait.h"
#include "simulator/standard_cluster.h"
#include "simulator/violation.h"

namespace sitelog::simulator {
namespace {

class DamagedLogTest : public StandardClusterTest {
 protected:
  // Stops `lagging_nodes`, and damages a frame of dr1 that they lack.
  void damage_missed_frame(const std::vector<std::string>& lagging_nodes, bool has_payloads = false,
                           bool is_log_trimmed = false) {
    world_.scenario.storage.database.keep_payloads_in_log = has_payloads;
    world_.scenario.checkpoint_bytes = 64 * kKiB;
    world_.scenario.chunk_interval = 1ms;
    if (has_payloads) world_.scenario.payload_retention_bytes = is_log_trimmed ? 8 * kKiB : 0;
    start_cluster();
    for (const std::string& name : lagging_nodes) kill_processes(name);
    if (is_log_trimmed) {
      const Lsn end_lsn = get_node("main1").get_storage().get_end_lsn();
      ASSERT_TRUE(wait_until(60s, [&] { return get_node("main4").get_storage().get_start_lsn() > end_lsn; }));
      run_for(5s);
      world_.scenario.payload_retention_bytes = 0;
    }
    run_for(2s);
    SimulatedNode& holder = get_node("dr1");
    const Lsn lsn = holder.get_storage().get_end_lsn();
    // By then the frame has left the cache.
    ASSERT_TRUE(wait_until(120s, [&] {
      return holder.get_storage().get_database().get_durable_position().lsn >
             lsn + world_.scenario.storage.log.cache_bytes + 2 * world_.scenario.storage.log.segment_bytes;
    }));
    holder.get_disk().flip_log_bit(holder.get_storage().get_log(), lsn);
    damaged_lsn_ = lsn;
  }

  log::Log& get_log(const std::string& name) { return get_node(name).get_storage().get_log(); }
  std::string read_frame_prefix(const std::string& name, Lsn lsn) {
    return std::string(get_or_throw(get_log(name).read_stored_range(lsn, log::kFramePrefixBytes)).get_view());
  }

  Lsn damaged_lsn_;
};

TEST_P(DamagedLogTest, StandbyCopiesACheckpointInstead) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame({"dr2"}));
  kill_processes("main");
  start_processes("dr2");
  EXPECT_TRUE(wait_for_confirmation(30s)) << get_view("monitor3").reason();
  EXPECT_EQ(world_.statistics.rebuild_count, 1);
}

// Catches: copy_zeros_for_damage
TEST_P(DamagedLogTest, StandbyCopiesADamagedFrameBetweenPayloads) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame({"dr2"}, /*has_payloads=*/true));
  kill_processes("main");
  start_processes("dr2");
  ASSERT_TRUE(wait_for_confirmation(30s)) << get_view("monitor3").reason();
  CHECK_INVARIANT(read_frame_prefix("dr2", damaged_lsn_) == read_frame_prefix("dr1", damaged_lsn_),
                  "dr2 lacks the readable bytes of the frame at lsn={}", damaged_lsn_);

  start_processes("main");
  for (const char* name : {"dr1", "dr2"})
    EXPECT_TRUE(wait_until(30s, [&] { return get_log(name).verify_frames(damaged_lsn_, 1).has_value(); }));
}

// Each copy of the first frame can have payloads that are damaged in the other.
// Catches: replace_own_damaged_frame
TEST_P(DamagedLogTest, StandbyKeepsItsOwnCopyOfADamagedFrame) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame({"dr2"}, /*has_payloads=*/true));
  kill_processes("main");
  const Lsn first_lsn;
  get_node("dr1").get_disk().flip_log_bit(get_log("dr1"), first_lsn);
  get_node("dr2").get_disk().file_system.flip_bit(get_log("dr1").find_segment(first_lsn).value().path, 1);
  start_processes("dr2");
  EXPECT_TRUE(wait_for_confirmation(60s)) << get_view("monitor3").reason();
  CHECK_INVARIANT(read_frame_prefix("dr2", first_lsn) != read_frame_prefix("dr1", first_lsn),
                  "dr2 has replaced its copy of the frame at lsn={}", first_lsn);
}

TEST_P(DamagedLogTest, StandbyKeepsTheFileOfADamagedFrameThatItCannotRead) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame({"dr2"}, /*has_payloads=*/true));
  kill_processes("main");
  const std::filesystem::path path = get_log("dr1").find_segment(Lsn{}).value().path;
  get_node("dr1").get_disk().flip_log_bit(get_log("dr1"), Lsn{});
  test_support::SimulatedFileSystem& file_system = get_node("dr2").get_disk().file_system;
  file_system.make_block_unreadable(path, 0);
  start_processes("dr2");
  ASSERT_TRUE(wait_for_confirmation(60s)) << get_view("monitor3").reason();
  EXPECT_EQ(file_system.has_file(path.native() + ".unreadable"), true);
}

TEST_P(DamagedLogTest, StandbyWithTheSameDamageCatchesUp) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame({"dr2"}, /*has_payloads=*/true));
  kill_processes("main");
  for (const char* name : {"dr1", "dr2"})
    get_node(name).get_disk().file_system.flip_bit(get_log("dr1").find_segment(Lsn{}).value().path, 0);
  start_processes("dr2");
  EXPECT_TRUE(wait_for_confirmation(60s)) << get_view("monitor3").reason();
}

// Catches: keep_lost_source
TEST_P(DamagedLogTest, RebuildWhoseSourceIsLostCopiesADamagedFrame) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  world_.scenario.retained_log_bytes = 16 * kKiB;
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame({"dr2"}, /*has_payloads=*/true, /*is_log_trimmed=*/true));
  // The damage moves to the end of a log that takes longer to copy than the store.
  SimulatedNode& holder = get_node("dr1");
  holder.get_disk().flip_log_bit(get_log("dr1"), damaged_lsn_);
  world_.scenario.checkpoint_bytes = 4 * kKiB;
  run_for(20s);
  const Lsn durable_lsn = holder.get_storage().get_database().get_durable_position().lsn;
  holder.get_disk().flip_log_bit(get_log("dr1"),
                                 Lsn{durable_lsn - Lsn{2 * world_.scenario.storage.log.segment_bytes}});
  SimulatedNode& receiver = get_node("dr2");
  kill_processes("dr1");
  start_processes("dr2");
  constexpr std::size_t kStoreFileCount = 9;
  const auto has_store = [&] {
    const std::filesystem::path path = world_.scenario.storage.directory / "rebuild/store";
    const auto names =
        receiver.get_disk().file_system.list_directory(path).value_or(std::vector<std::string>{});
    return names.size() == kStoreFileCount &&
           std::ranges::none_of(names, [](const std::string& name) { return name.ends_with(".partial"); });
  };
  ASSERT_TRUE(wait_until(30s, has_store));
  kill_processes("main");
  ASSERT_EQ(world_.statistics.rebuild_count, 0);
  start_processes("dr1");
  EXPECT_TRUE(wait_for_confirmation(40s)) << get_view("monitor3").reason();
}

TEST_P(DamagedLogTest, RecoveryCopiesACheckpointInstead) {
  const std::vector<std::string> lagging_nodes{"dr2", "main3", "main4"};
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame(lagging_nodes));
  for (const char* name : {"main1", "main2", "monitors"}) kill_processes(name);
  for (const std::string& name : lagging_nodes) start_processes(name);
  start_processes("monitors");
  EXPECT_TRUE(wait_for_confirmation(30s)) << get_view("monitor3").reason();
  EXPECT_GT(world_.statistics.rebuild_count, 0);
}

// A rebuild gives a source that may still repair its log 10 s.
// Catches: await_failed_repair
TEST_P(DamagedLogTest, RebuildsDoNotWaitForARepairThatHasFailed) {
  const std::vector<std::string> lagging_nodes{"dr2", "main3", "main4"};
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame(lagging_nodes, /*has_payloads=*/true));
  for (const char* name : {"main1", "main2", "monitors"}) kill_processes(name);
  for (const std::string& name : lagging_nodes) start_processes(name);
  start_processes("monitors");
  ASSERT_TRUE(wait_until(30s, [&] {
    return std::ranges::any_of(lagging_nodes, [&](const std::string& name) {
      return get_node(name).is_open() &&
             get_node(name).get_replica().make_status().catch_up().is_rebuilding();
    });
  }));
  EXPECT_TRUE(wait_for_confirmation(10s)) << get_view("monitor3").reason();
}

// Catches: await_unusable_holders
TEST_P(DamagedLogTest, OnlyHolderWithACorruptStoreIsGivenUpByTheAdvisedPromotion) {
  const std::vector<std::string> lagging_nodes{"dr2", "main3", "main4"};
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame(lagging_nodes));
  for (const char* name : {"main1", "main2", "monitors"}) kill_processes(name);
  get_node("dr1").get_disk().store_damage = StoreDamage::kFoundByScrubber;
  // With an older store in its place, the frame would count as ordinary damage beyond the applied LSN.
  get_node("dr1").get_copies().set_spare_bytes(0);
  for (const std::string& name : lagging_nodes) start_processes(name);
  start_processes("monitors");
  ASSERT_FALSE(wait_for_confirmation(20s));
  const consensus::ClusterView view = get_view("monitor3");
  ASSERT_EQ(view.recovery_wait().reason(), consensus::RecoveryWait::UNUSABLE_HOLDERS) << view.reason();
  EXPECT_THAT(view.recovery_wait().damaged_nodes(), testing::ElementsAre("dr1"));
  EXPECT_EQ(view.last_resort(), consensus::LAST_RESORT_FORCE_PROMOTION);
  EXPECT_THAT(admin::advise_forced_promotion(view), testing::HasSubstr("--destroyed main1,main2,dr1"));

  kill_processes("dr1");
  run_for(2 * config_.timeouts.failure_timeout);
  consensus::Operation operation;
  operation.set_accept_data_loss(true);
  for (const char* name : {"main1", "main2", "dr1"}) operation.add_destroyed_nodes(name);
  get_cluster().submit_operation(operation);
  EXPECT_TRUE(wait_for_confirmation(10s)) << get_view("monitor3").reason();
}

TEST_P(DamagedLogTest, FrameThatAPeerHoldsCausesNoRebuild) {
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame({"dr2"}));
  start_processes("dr2");
  const Lsn end_lsn = get_node("main1").get_storage().get_end_lsn();
  EXPECT_TRUE(wait_until(30s, [&] { return get_node("dr2").get_storage().get_replayed_lsn() >= end_lsn; }));
  EXPECT_EQ(world_.statistics.rebuild_count, 0);
}

// Nothing reads the frame after the restart.
// Catches: forget_log_damage
TEST_P(DamagedLogTest, DamageThatWasFoundBeforeARestartIsRepaired) {
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame({}, /*has_payloads=*/true));
  for (const char* name : {"main", "dr2"}) kill_processes(name);
  get_log("dr1").report_damage(damaged_lsn_);
  run_for(2s);
  kill_processes("dr1");
  start_processes("all");
  ASSERT_TRUE(wait_for_confirmation(30s)) << get_view("monitor3").reason();
  run_for(10s);
  CHECK_INVARIANT(get_log("dr1").verify_frames(damaged_lsn_, 1).has_value(),
                  "dr1 has forgotten its damage at lsn={}", damaged_lsn_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamagedLogTest, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace sitelog::simulator
