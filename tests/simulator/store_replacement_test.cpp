// A node replaces a corrupt store by a member's copy, and keeps its log.
#include <gmock/gmock.h>

#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class StoreReplacementTest : public StandardClusterTest {
 protected:
  StoreReplacementTest() {
    world_.scenario.checkpoint_bytes = 64 * kKiB;
    world_.scenario.chunk_interval = 1ms;
  }

  void restart_without_store(const std::string& name) {
    kill_processes(name);
    get_node(name).get_disk().store_damage = StoreDamage::kPreventsOpen;
    start_processes(name);
  }

  // Each block of a store then takes `interval`.
  void set_copy_interval(Duration interval) {
    for (SimulatedNode* node : find_nodes("all")) node->get_copies().set_chunk_interval(interval);
  }

  void expect_replacements(const std::vector<std::string>& names) {
    ASSERT_TRUE(wait_until(60s, [&] { return world_.statistics.replaced_store_count == names.size(); }));
    ASSERT_TRUE(wait_for_confirmation(10s));
    const Lsn commit_lsn = get_node(get_record().primary()).get_storage().get_commit_lsn();
    for (const std::string& name : names) {
      SimulatedNode& node = get_node(name);
      EXPECT_TRUE(wait_until(10s, [&] {
        return node.is_open() && node.get_storage().get_database().get_visible_lsn() >= commit_lsn;
      }));
      EXPECT_FALSE(node.get_replica().make_status().has_loss());
    }
  }
};

TEST_P(StoreReplacementTest, BothRemoteNodesAcknowledgeDuringTheCopy) {
  start_cluster();
  set_copy_interval(1s);
  for (const char* name : {"dr1", "dr2"}) restart_without_store(name);
  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(wait_for_confirmation(3s));
    run_for(1s);
  }
  ASSERT_EQ(world_.statistics.replaced_store_count, 0);
  set_copy_interval(1ms);
  expect_replacements({"dr1", "dr2"});
}

// Catches: await_trimmed_frame
TEST_P(StoreReplacementTest, NewStoreReplacesAnUnreplayedFrameThatTheMembersHaveTrimmed) {
  world_.scenario.retained_log_bytes = 16 * kKiB;
  world_.scenario.storage.database.keep_payloads_in_log = false;
  start_cluster();
  SimulatedNode& node = get_node("main4");
  node.set_replay_paused(true);
  run_for(100ms);
  const Lsn lsn = node.get_storage().get_replayed_lsn();
  const auto has_trimmed_frame = [&](SimulatedNode* member) {
    return member == &node || member->get_storage().get_start_lsn() > lsn;
  };
  ASSERT_TRUE(wait_until(120s, [&] {
    return node.get_storage().get_flushed_lsn() > lsn + 2 * world_.scenario.storage.log.cache_bytes &&
           std::ranges::all_of(find_nodes("all"), has_trimmed_frame);
  }));
  node.get_disk().flip_log_bit(node.get_storage().get_log(), lsn);
  node.set_replay_paused(false);
  const Lsn end_lsn = node.get_storage().get_end_lsn();
  ASSERT_TRUE(
      wait_until(10s, [&] { return node.is_open() && node.get_storage().get_replayed_lsn() > end_lsn; }));
  const consensus::NodeStatus status = node.get_replica().make_status();
  EXPECT_GE(Lsn{status.verified_lsn()}, end_lsn);
  EXPECT_FALSE(status.has_loss());
}

TEST_P(StoreReplacementTest, MembersWithCorruptStoresDelayNoCopy) {
  start_cluster();
  const std::vector<std::string> names{"main2", "main3", "main4", "dr1", "dr2"};
  for (const std::string& name : names) restart_without_store(name);
  EXPECT_TRUE(wait_until(8s, [&] { return world_.statistics.replaced_store_count == names.size(); }));
  expect_replacements(names);
}

TEST_P(StoreReplacementTest, NodeWithoutAStoreSuppliesAFailoverButIsNotElected) {
  config_.nodes.at(1).priority = 1;
  config_.nodes.at(0).priority = 2;
  start_cluster();
  set_copy_interval(1s);
  restart_without_store("main2");
  run_for(1s);
  kill_processes("main1");
  ASSERT_TRUE(wait_for_new_epoch(3s));
  EXPECT_NE(get_record().primary(), "main2");
  start_processes("main1");
  set_copy_interval(1ms);
  expect_replacements({"main2"});
}

// Catches: install_store_beyond_log
TEST_P(StoreReplacementTest, NewStoreWaitsUntilTheLogHasReachedIt) {
  start_cluster();
  SimulatedNode& node = get_node("dr1");
  node.add_flush_stall(1);
  run_for(5s);
  node.get_disk().store_damage = StoreDamage::kFoundByScrubber;
  run_for(10s);
  ASSERT_EQ(world_.statistics.replaced_store_count, 0);
  EXPECT_THAT(node.get_replica().make_status().log_health().reset_blocker(),
              testing::HasSubstr("has not reached"));
  node.add_flush_stall(-1);
  expect_replacements({"dr1"});
}

// Catches: fill_disk_with_replacement
TEST_P(StoreReplacementTest, CopyWaitsUntilItFitsOnTheDisk) {
  start_cluster();
  kill_processes("dr2");
  SimulatedNode& node = get_node("dr1");
  node.get_copies().set_spare_bytes(world_.scenario.checkpoint_bytes / 2);
  restart_without_store("dr1");
  run_for(20s);
  ASSERT_EQ(world_.statistics.replaced_store_count, 0);
  EXPECT_THAT(node.get_replica().make_status().log_health().reset_blocker(),
              testing::HasSubstr("disk space"));
  EXPECT_TRUE(wait_for_confirmation(3s));
  node.get_copies().set_spare_bytes(UINT64_MAX);
  expect_replacements({"dr1"});
}

TEST_P(StoreReplacementTest, NodeWhoseNextFrameIsTrimmedIsRebuiltInstead) {
  world_.scenario.retained_log_bytes = 16 * kKiB;
  start_cluster();
  const Lsn end_lsn = get_node("dr2").get_storage().get_end_lsn() + 64 * kKiB;
  kill_processes("dr2");
  ASSERT_TRUE(wait_until(120s, [&] {
    return std::ranges::all_of(find_nodes("all"), [&](SimulatedNode* node) {
      return !node->is_open() || node->get_storage().get_start_lsn() > end_lsn;
    });
  }));
  restart_without_store("dr2");
  expect_replacements({"dr2"});
}

TEST_P(StoreReplacementTest, PowerLossesDuringTheReplacementKeepTheLog) {
  start_cluster();
  SimulatedNode& node = get_node("dr1");
  for (std::uint64_t count = 0; count < 12; ++count) {
    const Lsn flushed_lsn = node.get_storage().get_flushed_lsn();
    restart_without_store("dr1");
    const std::filesystem::path committed_path = world_.scenario.storage.directory / "rebuilt";
    ASSERT_TRUE(
        wait_until(30s, [&] { return node.get_disk().file_system.has_file(committed_path) == true; }));
    node.get_disk().file_system.schedule_power_loss(count);
    ASSERT_TRUE(wait_until(30s, [&] {
      if (!node.is_running()) node.start();
      return node.is_open() && node.get_storage().has_store();
    }));
    node.get_disk().file_system.cancel_scheduled_faults();
    EXPECT_EQ(node.get_storage().get_start_lsn(), Lsn{});
    EXPECT_GE(node.get_storage().get_end_lsn(), flushed_lsn);
  }
  EXPECT_TRUE(wait_for_confirmation(10s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreReplacementTest, testing::Range<std::uint64_t>(0, 3));

}  // namespace
}  // namespace sitelog::simulator
