// The only copy of a frame that lagging nodes need is damaged, but its holder's store has applied it.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class DamagedLogTest : public StandardClusterTest {
 protected:
  // Stops `lagging_nodes`, and damages a frame of dr1 that they lack.
  void damage_missed_frame(const std::vector<std::string>& lagging_nodes) {
    world_.scenario.storage.database.keep_payloads_in_log = false;
    world_.scenario.checkpoint_bytes = 64 * kKiB;
    world_.scenario.chunk_interval = 1ms;
    start_cluster();
    for (const std::string& name : lagging_nodes) kill_processes(name);
    run_for(2s);
    SimulatedNode& holder = get_node("dr1");
    const Lsn lsn = holder.get_storage().get_end_lsn();
    // By then the frame has left the cache.
    ASSERT_TRUE(wait_until(120s, [&] {
      return holder.get_storage().get_database().get_durable_position().lsn >
             lsn + world_.scenario.storage.log.cache_bytes + 2 * world_.scenario.storage.log.segment_bytes;
    }));
    holder.get_disk().flip_log_bit(holder.get_storage().get_log(), lsn);
  }
};

TEST_P(DamagedLogTest, StandbyCopiesACheckpointInstead) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame({"dr2"}));
  kill_processes("main");
  start_processes("dr2");
  EXPECT_TRUE(wait_for_confirmation(30s)) << get_view("monitor3").reason();
  EXPECT_EQ(world_.statistics.rebuild_count, 1);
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

TEST_P(DamagedLogTest, FrameThatAPeerHoldsCausesNoRebuild) {
  ASSERT_NO_FATAL_FAILURE(damage_missed_frame({"dr2"}));
  start_processes("dr2");
  EXPECT_TRUE(wait_until(30s, [&] { return consensus::contains_name(get_record().voters(), "dr2"); }));
  EXPECT_EQ(world_.statistics.rebuild_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamagedLogTest, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace sitelog::simulator
