#include "tools/local_cluster/link_table.h"

#include <algorithm>

namespace sitelog::local_cluster {
namespace {

constexpr double kMinBandwidthMbit = 0.01;
constexpr double kMaxBandwidthMbit = 1e6;

Result<> check_range(std::string_view option, std::optional<double> value, double minimum, double maximum) {
  if (!value || (*value >= minimum && *value <= maximum)) return {};
  return make_error("{} {} is outside {} to {}", option, *value, minimum, maximum);
}

Result<> check_rate(std::string_view option, std::optional<double> rate_mbit) {
  if (rate_mbit == 0.0) return {};
  return check_range(option, rate_mbit, kMinBandwidthMbit, kMaxBandwidthMbit);
}

Result<> check_values(const LinkChange& change) {
  SITELOG_RETURN_IF_ERROR(check_range("--rtt-ms", change.round_trip_ms, 0, kMaxRoundTripMs));
  SITELOG_RETURN_IF_ERROR(check_range("--jitter-ms", change.jitter_ms, 0, kMaxRoundTripMs));
  SITELOG_RETURN_IF_ERROR(check_range("--queue-ms", change.queue_ms, 0, kMaxRoundTripMs));
  SITELOG_RETURN_IF_ERROR(check_range("--loss-percent", change.loss_percent, 0, 100));
  SITELOG_RETURN_IF_ERROR(check_rate("--bandwidth-mbit", change.bandwidth_mbit));
  SITELOG_RETURN_IF_ERROR(check_rate("--egress-mbit", change.egress_mbit));
  SITELOG_RETURN_IF_ERROR(check_rate("--flow-mbit", change.flow_mbit));
  if (change.flow_offset < change.flow_period) return {};
  return make_error("--flow-offset {} is not below --flow-one-in {}", change.flow_offset, change.flow_period);
}

void update_conditions(const LinkChange& change, const std::string& bandwidth_group,
                       LinkConditions& conditions) {
  if (change.is_cut) conditions.is_cut = true;
  if (change.round_trip_ms) conditions.delay_ms = *change.round_trip_ms / 2;
  if (change.jitter_ms) conditions.jitter_ms = *change.jitter_ms;
  if (change.loss_percent) conditions.loss_percent = *change.loss_percent;
  if (change.queue_ms) conditions.queue_ms = *change.queue_ms;
  if (change.max_packet_bytes) conditions.max_packet_bytes = *change.max_packet_bytes;
  if (change.bandwidth_mbit) {
    conditions.bandwidth_mbit = *change.bandwidth_mbit;
    conditions.bandwidth_group = bandwidth_group;
  }
  if (change.flow_mbit) {
    conditions.flow_mbit = *change.flow_mbit;
    conditions.flow_period = change.flow_period;
    conditions.flow_offset = change.flow_offset;
  }
}

void heal_conditions(LinkConditions& conditions) { conditions = {.delay_ms = conditions.delay_ms}; }

// A process of the change's source, and another of its target.
struct ProcessPair {
  std::string source;
  std::string target;
  bool is_intra_site = false;
  // Both processes are in one site, in the source and in the target, like main1 and main2 in `main all`.
  // Only a heal and an egress cap apply to such a pair, unless the change names its site twice.
  bool is_implied = false;
};

Result<std::vector<ProcessPair>> select_pairs(const Layout& layout, const LinkChange& change) {
  const auto sources = layout.select_targets({change.source});
  if (!sources) return tl::unexpected(sources.error());
  const auto targets = layout.select_targets({change.target});
  if (!targets) return tl::unexpected(targets.error());

  std::vector<ProcessPair> pairs;
  for (const ProcessSpec& source : *sources) {
    for (const ProcessSpec& target : *targets) {
      if (source.site.empty() || target.site.empty() || source.name == target.name) continue;
      const bool is_intra_site = source.site == target.site;
      const bool is_symmetric = std::ranges::count(*sources, target.name, &ProcessSpec::name) > 0 &&
                                std::ranges::count(*targets, source.name, &ProcessSpec::name) > 0;
      const bool names_site_twice = change.source == source.site && change.target == source.site;
      pairs.push_back(
          {source.name, target.name, is_intra_site, is_intra_site && is_symmetric && !names_site_twice});
    }
  }
  if (!layout.topology.has_intra_site_links &&
      std::erase_if(pairs, [](const ProcessPair& pair) { return pair.is_intra_site; }) > 0 &&
      (pairs.empty() || change.egress_mbit > 0.0)) {
    return make_error(
        "the traffic between {} and {} inside a site bypasses the emulator; create the cluster with `cluster "
        "up --intra-site-links`",
        change.source, change.target);
  }
  if (pairs.empty()) return make_error("there is no link between {} and {}", change.source, change.target);
  return pairs;
}

}  // namespace

Result<LinkTable> make_link_table(const Layout& layout, double round_trip_ms) {
  LinkTable table;
  return apply_link_change(layout, {.source = "all", .target = "all", .round_trip_ms = round_trip_ms}, table)
      .map([&] { return table; });
}

Result<> apply_link_change(const Layout& layout, const LinkChange& change, LinkTable& table) {
  SITELOG_RETURN_IF_ERROR(check_values(change));
  const auto pairs = select_pairs(layout, change);
  if (!pairs) return tl::unexpected(pairs.error());

  if (change.is_healed) {
    for (const ProcessPair& pair : *pairs) {
      heal_conditions(table[pair.source][pair.target]);
      if (!change.is_one_way) heal_conditions(table[pair.target][pair.source]);
    }
  }
  for (const ProcessPair& pair : *pairs) {
    LinkConditions& forward = table[pair.source][pair.target];
    if (change.egress_mbit) {
      forward.egress_mbit = *change.egress_mbit;
      forward.egress_group = pair.source + ">" + change.target;
      forward.queue_ms = change.queue_ms.value_or(forward.queue_ms);
    }
    if (pair.is_implied) continue;
    update_conditions(change, change.source + ">" + change.target, forward);
    if (!change.is_one_way)
      update_conditions(change, change.target + ">" + change.source, table[pair.target][pair.source]);
  }
  return {};
}

}  // namespace sitelog::local_cluster
