// How a gateway follows a failover. The times are simulated.
#include "simulator/simulated_gateway.h"
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

constexpr Duration kMaxAddedDelay = 50ms;

class GatewayTest : public StandardClusterTest {
 protected:
  SimulatedGateway& start_gateway() {
    start_cluster();
    SimulatedGateway& gateway =
        gateway_.emplace(world_, get_cluster(), gateway_config_, /*hold_timeout=*/30s);
    EXPECT_TRUE(wait_until(2s, [&] { return gateway.get_decided_transfer_count() > 0; }));
    return gateway;
  }

  bool has_writable_successor() {
    return std::ranges::any_of(get_cluster().get_nodes(), [](const auto& node) {
      const consensus::ServingState& state = node->get_clients().get_serving_state();
      return node->get_name() != "main1" && state.is_primary && state.write_refusal.empty();
    });
  }

  // Expects that the gateway sends its waiting requests to main1's successor as soon as that accepts writes.
  void expect_prompt_resend(SimulatedGateway& gateway) {
    const Epoch old_epoch{get_record().epoch()};
    const std::uint64_t old_transfer_count = gateway.get_decided_transfer_count();
    for (int count = 0; count < 10; ++count) gateway.send_commands();
    ASSERT_TRUE(wait_until(20s, [&] { return has_writable_successor(); }));
    EXPECT_TRUE(wait_until(kMaxAddedDelay - 5ms, [&] { return gateway.find_attempt_epoch() > old_epoch; }));
    run_for(3s);
    EXPECT_GT(gateway.get_decided_transfer_count(), old_transfer_count);
    EXPECT_EQ(gateway.get_failed_transfer_count(), 0);
    gateway.get_oracle().check_connections(world_.log_oracle);
  }

 private:
  const config::ProcessConfig gateway_config_{.name = "gateway", .site = "main"};
  std::optional<SimulatedGateway> gateway_;
};

// The gateway has no connection to a monitor here.
TEST_P(GatewayTest, LeavesASilentPrimaryAtOnce) {
  SimulatedGateway& gateway = start_gateway();
  pause_processes("main1");
  expect_prompt_resend(gateway);
}

// Catches: abandon_unused_primary
TEST_P(GatewayTest, ClosesItsLinksToACutOffPrimaryOnce) {
  SimulatedGateway& gateway = start_gateway();
  add_cut("main1", "all");
  expect_prompt_resend(gateway);
  EXPECT_LE(gateway.get_counters().abandoned_node_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GatewayTest, testing::Range<std::uint64_t>(0, 3));

}  // namespace
}  // namespace sitelog::simulator
