// Standbys at `replayed` whose tails are smaller than the primary's, and full of uncommitted rows.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class FullTailTest : public StandardClusterTest {
 protected:
  // Only the primary main1 keeps the scenario's tail.
  void start_cluster_with_small_tails() {
    for (config::NodeConfig& node : config_.nodes) node.ack_level = AckLevel::kReplayed;
    config_.replication.max_uncommitted_bytes = 32 * kKiB;
    start_cluster();
    world_.scenario.storage.database.tail_bytes = 8 * kKiB;
    for (const char* name : {"main2", "main3", "main4", "dr1", "dr2"}) {
      kill_processes(name);
      start_processes(name);
      run_for(2s);
    }
    ASSERT_EQ(get_record().primary(), "main1");
  }

  void expect_full_tail(const std::string& name) {
    const auto& storage = get_node(name).get_storage();
    EXPECT_TRUE(storage.is_tail_full());
    EXPECT_LT(storage.get_replayed_lsn(), storage.get_end_lsn());
  }
};

// Catches: stall_while_awaiting_commit
TEST_P(FullTailTest, SiteLossRuleStarts) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster_with_small_tails();
  add_isolation("dr");
  run_for(5s);
  expect_full_tail("main2");
  EXPECT_TRUE(wait_for_confirmation(10s));
}

// Catches: exclude_standby_that_awaits_commit
TEST_P(FullTailTest, StandbysBecomeVotersAgain) {
  start_cluster_with_small_tails();
  add_cut("main", "dr");
  run_for(14s);
  kill_processes("monitors");
  add_cut("main", "dr", -1);
  run_for(6s);
  expect_full_tail("dr1");
  start_processes("monitors");
  EXPECT_TRUE(wait_for_confirmation(10s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullTailTest, testing::Range<std::uint64_t>(0, 2));

}  // namespace
}  // namespace sitelog::simulator
