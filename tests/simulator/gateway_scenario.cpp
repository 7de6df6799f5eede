#include "simulator/gateway_scenario.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "simulator/simulated_gateway.h"
#include "simulator/trace.h"

namespace sitelog::simulator {
namespace {

constexpr std::array<Duration, 3> kHoldTimeouts{300ms, 2s, 30s};

}  // namespace

GatewayScenario::GatewayScenario(World& world, Cluster& cluster)
    : world_(world),
      cluster_(cluster),
      config_{.name = "gateway", .site = world.random.pick(cluster.get_nodes())->get_site()},
      gateway_(
          std::make_unique<SimulatedGateway>(world, cluster, config_, world.random.pick(kHoldTimeouts))) {
  schedule_fault();
}

GatewayScenario::~GatewayScenario() = default;

void GatewayScenario::schedule_fault() {
  world_.scheduler.schedule(world_.random.draw_duration(0ms, 1500ms), [this] {
    if (!world_.are_faults_enabled) return;
    gateway_->send_commands();  // So that the fault meets requests in flight.
    world_.scheduler.schedule(world_.random.draw_skewed_duration(20ms), [this] { inject_fault(); });
    schedule_fault();
  });
}

SimulatedNode& GatewayScenario::choose_node() {
  const std::string& primary = world_.log_oracle.get_record().primary();
  return !primary.empty() && world_.random.draw_percent(75) ? cluster_.get_node(primary)
                                                            : *world_.random.pick(cluster_.get_nodes());
}

void GatewayScenario::inject_fault() {
  Random& random = world_.random;
  SimulatedNode& node = choose_node();
  const Duration duration =
      random.draw_percent(70) ? random.draw_skewed_duration(2s) : random.draw_duration(0ms, 3s);
  const auto announce_fault = [&](std::string_view name) {
    set_trace_context(world_.scheduler.get_time(), "FAULT");
    spdlog::info("gateway: {} (node {}, {:.3f} s)", name, node.get_name(), to_seconds(duration));
  };
  const std::size_t choice = random.draw_index(10);
  if (choice == 0) {
    announce_fault("kill");
    gateway_->kill();
    ++world_.statistics.gateway_crash_count;
    world_.scheduler.schedule(duration, [this] {
      if (!is_stopped_) gateway_->start();
    });
  } else if (choice == 1) {
    announce_fault("pause");
    gateway_->pause();
    world_.scheduler.schedule(duration, [this] { gateway_->resume(); });
  } else if (choice <= 3) {
    announce_fault("cut");
    gateway_->get_network().cut_path(node, duration);
  } else if (choice == 4) {
    announce_fault("reset");
    gateway_->get_network().reset_open_links(node);
  } else {
    // The writes that are sent meanwhile arrive after the gateway has left their link.
    announce_fault("delay and reset");
    gateway_->get_network().delay_open_links(node, random.draw_duration(0ms, 2s));
    gateway_->send_commands();
    world_.scheduler.schedule(random.draw_skewed_duration(100ms), [this, &node] {
      if (world_.random.draw_percent(30)) gateway_->close_client();
      gateway_->get_network().reset_open_links(node);
    });
  }
}

void GatewayScenario::check_progress(const Waiter& wait_until) {
  const std::uint64_t old_count = gateway_->get_decided_transfer_count();
  SITELOG_CHECK(wait_until([&] { return gateway_->get_decided_transfer_count() > old_count; }),
                "the cluster accepts writes, but the gateway decides no transfer");
  gateway_->stop_load();
  SITELOG_CHECK(wait_until([&] { return gateway_->is_idle(); }), "a request of the gateway has no reply");
  is_stopped_ = true;
  gateway_->kill();
}

void GatewayScenario::check_history() {
  gateway_->get_oracle().check_connections(world_.log_oracle);
  Statistics& statistics = world_.statistics;
  statistics.gateway_transfer_count = gateway_->get_decided_transfer_count();
  statistics.gateway_resend_count = gateway_->get_counters().resend_count;
  statistics.gateway_unknown_count = gateway_->get_counters().unknown_count;
}

}  // namespace sitelog::simulator
