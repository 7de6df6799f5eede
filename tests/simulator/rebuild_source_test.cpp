// An emptied node rebuilds while the fault of its source lasts.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class RebuildSourceTest : public StandardClusterTest {
 protected:
  // Afterwards dr2 is stopped and needs a checkpoint, for which dr1 is its source.
  void empty_dr2() {
    world_.scenario.retained_log_bytes = 16 * kKiB;
    world_.scenario.storage.database.keep_payloads_in_log = false;
    world_.scenario.checkpoint_bytes = 64 * kKiB;
    world_.scenario.chunk_interval = 1ms;
    start_cluster();
    get_node("dr2").replace_disk(std::make_unique<SimulatedDisk>(world_.random));
    ASSERT_TRUE(wait_until(60s, [&] {
      return std::ranges::all_of(config_.nodes, [&](const config::NodeConfig& node) {
        return node.name == "dr2" || get_node(node.name).get_storage().get_start_lsn() != Lsn{};
      });
    }));
  }

  bool wait_for_rebuild(Duration timeout) {
    get_node("dr2").start();
    return wait_until(timeout, [&] {
      return world_.statistics.rebuild_count != 0 && get_node("dr2").is_open() &&
             get_node("dr2").get_clients().get_serving_state().is_readable;
    });
  }
};

TEST_P(RebuildSourceTest, SourceWithAnUnreadableFileIsReplaced) {
  ASSERT_NO_FATAL_FAILURE(empty_dr2());
  get_node("dr1").get_copies().add_unreadable_file();
  EXPECT_TRUE(wait_for_rebuild(20s));
}

TEST_P(RebuildSourceTest, EachSourceIsTriedUntilOneDelivers) {
  ASSERT_NO_FATAL_FAILURE(empty_dr2());
  for (const char* name : {"dr1", "main1", "main2", "main3"})
    get_node(name).get_copies().add_unreadable_file();
  EXPECT_TRUE(wait_for_rebuild(40s));
}

// The relay changes while both nodes are stalled.
TEST_P(RebuildSourceTest, EmptiedSiteLeavesAPrimaryWithoutCheckpoints) {
  ASSERT_NO_FATAL_FAILURE(empty_dr2());
  get_node("main1").get_copies().fail_checkpoints();
  get_node("dr1").replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  get_node("dr1").start();
  EXPECT_TRUE(wait_for_rebuild(60s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RebuildSourceTest, testing::Range<std::uint64_t>(0, 3));

}  // namespace
}  // namespace sitelog::simulator
