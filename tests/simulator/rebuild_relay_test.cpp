// Two nodes of a site that commits do not wait for are rebuilt together.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class RebuildRelayTest : public StandardClusterTest {
 protected:
  // Afterwards third1 and third2 are stopped, and need a checkpoint that takes 8 s to copy.
  void empty_third_site() {
    add_node("third1");
    add_node("third2");
    world_.scenario.retained_log_bytes = 16 * kKiB;
    world_.scenario.storage.database.keep_payloads_in_log = false;
    world_.scenario.checkpoint_bytes = 320 * kKiB;
    world_.scenario.chunk_interval = 100ms;
    start_cluster();
    for (const char* name : {"third1", "third2"})
      get_node(name).replace_disk(std::make_unique<SimulatedDisk>(world_.random));
    ASSERT_TRUE(wait_until(60s, [&] {
      return std::ranges::all_of(config_.nodes, [&](const config::NodeConfig& node) {
        return node.site == "third" || get_node(node.name).get_storage().get_start_lsn() != Lsn{};
      });
    }));
    get_cluster().stop_load();
  }

  std::string get_source(const std::string& name) {
    return get_node(name).is_open() ? get_node(name).get_replica().make_status().catch_up().log_source() : "";
  }

  // Afterwards each of the two nodes has the other as the source of its checkpoint.
  void start_circular_copy() {
    ASSERT_NO_FATAL_FAILURE(empty_third_site());
    get_node("third1").start();
    run_for(1s);
    get_node("third2").start();
    ASSERT_TRUE(wait_until(2s, [&] { return get_source("third2") == "third1"; }));
    run_for(4s);
    ASSERT_EQ(get_source("third1"), "main1");
    for (const char* target : {"main1", "third"}) kill_processes(target);
    run_for(3s);
    // third2 becomes the relay, and is the only other node with a part of the checkpoint of third1.
    start_processes("third2");
    run_for(200ms);
    start_processes("third1");
    run_for(3s);
    ASSERT_EQ(get_source("third1"), "third2");
    ASSERT_EQ(get_source("third2"), "third1");
  }

  bool wait_for_rebuilds() {
    return wait_until(120s, [&] {
      return world_.statistics.rebuild_count == 2 && get_source("third1").empty() &&
             get_source("third2").empty();
    });
  }
};

// The first node to finish can return to an outdated order to copy from the other.
TEST_P(RebuildRelayTest, NodesThatCopyFromEachOtherFinishWithoutNewLog) {
  ASSERT_NO_FATAL_FAILURE(start_circular_copy());
  EXPECT_TRUE(wait_for_rebuilds());
}

// A new primary has seen neither node gain anything, so it alternates the relay at the shortest interval.
// Catches: wait_for_idle_relay
TEST_P(RebuildRelayTest, NodesThatTakeTurnsAsTheRelayFinish) {
  ASSERT_NO_FATAL_FAILURE(start_circular_copy());
  run_for(3s);  // They exchange the files that only one of them has.
  consensus::Operation switchover;
  switchover.set_primary("main3");
  get_cluster().submit_operation(switchover);
  ASSERT_TRUE(wait_for_new_epoch(2s));
  EXPECT_TRUE(wait_for_rebuilds());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RebuildRelayTest, testing::Range<std::uint64_t>(0, 8));

}  // namespace
}  // namespace sitelog::simulator
