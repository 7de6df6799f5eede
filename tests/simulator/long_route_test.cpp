// Each seed's own members, levels and rule, with far more log in flight than max_voter_lag.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "consensus/quorum/view.h"
#include "simulator/cluster.h"

namespace sitelog::simulator {
namespace {

constexpr std::uint64_t kSeedCount = 20;

class LongRouteTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(LongRouteTest, StandbysWithinTheLagLimitStayVoters) {
  spdlog::set_level(spdlog::level::off);
  World world{GetParam()};
  config::Config& config = world.scenario.config;
  config.replication.window_bytes = config.replication.max_uncommitted_bytes = 64 * kKiB;
  config.replication.max_voter_lag_bytes = 256;
  world.scenario.retained_log_bytes = kGiB;
  world.scenario.mean_request_interval = 10ms;
  world.scenario.has_competing_monitors = false;
  world.are_faults_enabled = false;
  const Cluster cluster(world);
  world.scheduler.run_for(8s);
  for (const auto& receiver : cluster.get_nodes()) {
    const Duration delay = world.random.draw_duration(20ms, 200ms);
    for (const auto& sender : cluster.get_nodes()) world.network.set_extra_delay(*sender, *receiver, delay);
  }

  world.statistics = {};
  for (Duration elapsed{}; elapsed < 5s; elapsed += kTickInterval) {
    world.scheduler.run_for(kTickInterval);
    const consensus::ClusterView view = cluster.get_monitors().front()->get_view();
    ASSERT_TRUE(view.is_writable()) << view.reason();
    const consensus::View& etcd_view = world.log_oracle.get_record().view();
    ASSERT_EQ(std::ranges::count_if(etcd_view.nodes(), &consensus::ViewNode::is_voter),
              world.scenario.initial_member_count - 1)
        << consensus::format_view(etcd_view);
  }
  EXPECT_GT(world.statistics.answer_count, 100);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LongRouteTest, testing::Range<std::uint64_t>(0, kSeedCount));

}  // namespace
}  // namespace sitelog::simulator
