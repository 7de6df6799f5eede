// The statuses of a primary must not queue up on the connection to a monitor behind a saturated link.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

// The share of one of 32 connections in a link of 8 Mbit/s.
constexpr double kConnectionBytesPerSecond = 1e6 / 32;

class StatusBacklogTest : public StandardClusterTest {
 protected:
  // Without `dr`, the primary needs a monitor for each read.
  void start_cluster_without_dr_nodes() {
    start_cluster();
    world_.network.set_message_rate(get_node("main1"), *find_processes("monitor3").at(0),
                                    kConnectionBytesPerSecond);
    for (const char* name : {"dr1", "dr2"}) kill_processes(name);
  }

  void submit_reads_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 2ms) {
      get_node("main1").submit_read();
      run_for(2ms);
    }
  }
};

TEST_P(StatusBacklogTest, ReadsDoNotDelayTheSiteLossRule) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster_without_dr_nodes();
  submit_reads_for(config_.timeouts.site_loss_timeout - 500ms);
  ASSERT_TRUE(wait_for_confirmation(3s));
  EXPECT_TRUE(is_rule_weakened());
  EXPECT_EQ(get_record().primary(), "main1");
}

INSTANTIATE_TEST_SUITE_P(Seeds, StatusBacklogTest, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace sitelog::simulator
