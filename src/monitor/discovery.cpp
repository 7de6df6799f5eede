#include "monitor/discovery.h"

#include <algorithm>

#include "config/address.h"

namespace sitelog::monitor {
namespace {

std::optional<Instance> make_instance(const std::string& name, const std::string& client_address,
                                      bool is_down) {
  const auto address = config::parse_address(client_address);
  if (!address) return std::nullopt;
  return Instance{name, address->host, address->port, is_down};
}

// The record's address takes precedence, but discovery also works before etcd has answered.
std::string find_client_address(const config::Config& config, const consensus::ClusterRecord& record,
                                const std::string& name) {
  for (const consensus::Member& member : record.configuration().members()) {
    if (member.name() == name) return member.client_address();
  }
  const auto node = config.find_node(name);
  return node ? (*node)->client_address : "";
}

bool can_serve_reads(const consensus::NodeView& node) {
  return node.is_reachable() && node.status().is_registered() && node.status().is_token_listed() &&
         node.status().stale_reason().empty();
}

const char* get_down_channel(bool is_down) { return is_down ? "+sdown" : "-sdown"; }

}  // namespace

Discovery make_discovery(const config::Config& config, std::string_view monitor_name,
                         const consensus::ClusterView& view, const Discovery& previous) {
  const auto make_node = [&](const std::string& name, bool is_down) {
    return make_instance(name, find_client_address(config, view.record(), name), is_down);
  };
  Discovery discovery{
      .primary = previous.primary, .epoch = previous.epoch, .refusal = view.discovery_refusal()};
  const auto serving = std::ranges::find(view.nodes(), view.serving_primary(), &consensus::NodeView::name);
  if (serving != view.nodes().end()) {
    discovery.primary = make_node(serving->name(), /*is_down=*/false);
    discovery.epoch = serving->status().epoch();
  } else if (discovery.primary) {
    discovery.primary->is_down = true;
  } else {
    discovery.primary = make_node(view.record().primary(), /*is_down=*/true);
    discovery.epoch = view.record().epoch();
  }

  for (const consensus::NodeView& node : view.nodes()) {
    if (discovery.primary && node.name() == discovery.primary->name) continue;
    if (auto standby = make_node(node.name(), !can_serve_reads(node))) discovery.standbys.push_back(*standby);
  }
  for (const consensus::MonitorView& monitor : view.monitors()) {
    const auto process = config.find_monitor(monitor.name());
    if (!process || monitor.name() == monitor_name) continue;
    if (auto instance = make_instance(monitor.name(), (*process)->client_address, !monitor.is_reachable())) {
      discovery.other_monitors.push_back(*instance);
    }
  }
  return discovery;
}

SentinelEvent make_switch_event(const Instance& old_primary, const Instance& primary) {
  return {std::string(kSwitchChannel), fmt::format("{} {} {} {} {}", kServiceName, old_primary.host,
                                                   old_primary.port, primary.host, primary.port)};
}

std::vector<SentinelEvent> list_events(const Discovery& previous, const Discovery& current) {
  if (!previous.primary || !current.primary) return {};
  std::vector<SentinelEvent> events;
  const Instance& old_primary = *previous.primary;
  const Instance& primary = *current.primary;
  const std::string description = fmt::format("{} {} {}", kServiceName, primary.host, primary.port);
  if (primary.host != old_primary.host || primary.port != old_primary.port) {
    events.push_back(make_switch_event(old_primary, primary));
  }
  if (primary.is_down != old_primary.is_down) {
    events.push_back({get_down_channel(primary.is_down), "master " + description});
  }
  for (const Instance& standby : current.standbys) {
    const std::string message =
        fmt::format("slave {0}:{1} {0} {1} @ {2}", standby.host, standby.port, description);
    const auto old_standby = std::ranges::find(previous.standbys, standby.name, &Instance::name);
    const bool is_new = old_standby == previous.standbys.end();
    // node-redis notices a switchover only through "+slave": its pattern for the switch lacks the "+".
    if (is_new) events.push_back({"+slave", message});
    if (standby.is_down != (!is_new && old_standby->is_down)) {
      events.push_back({get_down_channel(standby.is_down), message});
    }
  }
  return events;
}

}  // namespace sitelog::monitor
