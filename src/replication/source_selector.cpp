#include "replication/source_selector.h"

#include <algorithm>
#include <limits>
#include <tuple>
#include <utility>

namespace sitelog::replication {
namespace {

// An awaited relay is slow if it needs longer than this, at less than this fraction of `catch_up_rate`.
constexpr Duration kMaxTimeLeft = 60s;
constexpr double kMinRateFraction = 1.0 / 32;
// If the link is the limit, every relay is equally slow, and a change would only split a checkpoint's
// progress.
constexpr double kMinReplacementRateRatio = 2;
// A rebuilt node restarts on its checkpoint, and another relay would begin a second copy meanwhile.
constexpr Duration kRestartTimeout = 3s;
// Another relay starts its checkpoint from nothing, so both timeouts grow with the time already spent on one.
constexpr int kCopyTimePerTimeout = 8;

std::uint64_t get_remaining_bytes(const ProgressSnapshot& snapshot, std::size_t index) {
  return snapshot.members[index].checkpoint_bytes.value_or(snapshot.target_lsn -
                                                           snapshot.members[index].end_lsn);
}

}  // namespace

SourceOrder make_source_order(std::span<const rule::Member> members, const ProgressSnapshot& snapshot,
                              std::size_t index, const Route& route) {
  const NodeSet source = make_node_set(route.source);
  const NodeSet primary = snapshot.primary_index ? make_node_set(*snapshot.primary_index) : 0;
  const NodeSet retaining = filter_nodes(snapshot.holders & ~make_node_set(index), [&](std::size_t holder) {
    return snapshot.members[holder].start_lsn <= snapshot.members[index].end_lsn;
  });
  NodeSet partners = retaining & rule::get_site_nodes(members[route.source].site, members) & ~primary;
  if (contains(snapshot.awaited & snapshot.receivers, index)) partners = retaining;
  // Holders of one site can lack the same bytes, and would wait for each other.
  if (route.is_relayed ||
      (contains(snapshot.holders, index) && members[index].site == members[route.source].site))
    partners = 0;

  SourceOrder order;
  order.set_source(members[route.source].name);
  order.set_holders(source | partners);
  order.set_fallback_holders(retaining);
  order.set_is_relayed(route.is_relayed);
  order.set_is_deferred(route.is_deferred);
  return order;
}

void SourceSelector::update(std::span<const rule::Member> members, const ProgressSnapshot& snapshot,
                            TimePoint now) {
  routes_.resize(members.size());
  std::map<std::string, NodeSet> crossing_nodes;  // By site.
  for (const std::size_t index : list_indexes(snapshot.receivers)) {
    routes_[index] = choose_holder(members, snapshot, index);
    const bool is_same_site = members[routes_[index].source].site == members[index].site;
    if (are_relays_enabled_ && !is_same_site) crossing_nodes[members[index].site] |= make_node_set(index);
  }
  std::erase_if(sites_, [&](const auto& entry) { return !crossing_nodes.contains(entry.first); });
  for (const auto& [name, nodes] : crossing_nodes) route_site(sites_[name], nodes, snapshot, now);
}

Route SourceSelector::choose_holder(std::span<const rule::Member> members, const ProgressSnapshot& snapshot,
                                    std::size_t index) const {
  const ProgressSnapshot::Member& receiver = snapshot.members[index];
  const auto retains_log = [&](std::size_t holder) {
    return snapshot.members[holder].start_lsn <= receiver.end_lsn &&
           !should_start_from_checkpoint(receiver.end_lsn, snapshot.target_lsn, config_);
  };
  // Inside a site, a standby spares the primary. Across the link, the primary saves a hop.
  const auto rank_holder = [&](std::size_t holder) {
    const bool is_same_site = members[holder].site == members[index].site;
    return std::tuple(contains(receiver.reachable_nodes, holder), retains_log(holder),
                      !snapshot.members[holder].is_disk_stalled, is_same_site,
                      is_same_site != (holder == snapshot.primary_index), holder == routes_[index].source);
  };
  const std::size_t source = std::ranges::max(list_indexes(snapshot.holders), {}, rank_holder);
  return {.source = source, .needs_checkpoint = !retains_log(source)};
}

void SourceSelector::route_site(Site& site, NodeSet crossing_nodes, const ProgressSnapshot& snapshot,
                                TimePoint now) {
  // A node that needs only the log repeats none of the relay's work, so it does not wait longer.
  const bool do_all_need_checkpoints = std::ranges::all_of(
      list_indexes(crossing_nodes), [&](std::size_t index) { return routes_[index].needs_checkpoint; });
  const Duration copy_time =
      site.relay && do_all_need_checkpoints ? site.relay->seen_time - site.relay->start_time : Duration{};
  const bool is_relay_restarting =
      site.relay && site.relay->is_rebuilding &&
      now - site.relay->seen_time < std::max(kRestartTimeout, copy_time / kCopyTimePerTimeout) &&
      !contains(snapshot.receivers | snapshot.holders, site.relay->index);
  if (is_relay_restarting) {
    site.relay->trial_start_time = now;
  } else {
    NodeSet candidates = 0;
    for (const std::size_t index : list_indexes(crossing_nodes)) {
      const ProgressSnapshot::Member& member = snapshot.members[index];
      if (!member.has_disk_fault && contains(member.reachable_nodes, routes_[index].source))
        candidates |= make_node_set(index);
    }
    if ((candidates & snapshot.awaited) != 0) candidates &= snapshot.awaited;
    if (candidates == 0) return site.relay.reset();
    const std::size_t index = choose_relay(site, candidates, snapshot, now);
    if (!site.relay || site.relay->index != index) {
      site.relay = {.index = index,
                    .start_time = now,
                    .seen_time = now,
                    .trial_start_time = now,
                    .remaining_bytes = get_remaining_bytes(snapshot, index),
                    .is_rebuilding = snapshot.members[index].checkpoint_bytes.has_value()};
    }
  }

  const std::size_t relay = site.relay.value().index;
  for (const std::size_t index : list_indexes(crossing_nodes & ~make_node_set(relay))) {
    if (!is_relay_restarting && !contains(snapshot.members[index].reachable_nodes, relay)) continue;
    Route& route = routes_[index];
    route.source = relay;
    route.is_relayed = true;
    route.is_deferred = is_relay_restarting || routes_[relay].needs_checkpoint ||
                        snapshot.members[relay].start_lsn > snapshot.members[index].end_lsn;
  }
}

std::optional<double> SourceSelector::measure_relay(Site& site, const ProgressSnapshot& snapshot,
                                                    TimePoint now) const {
  Relay& relay = site.relay.value();
  const std::uint64_t remaining_bytes = get_remaining_bytes(snapshot, relay.index);
  const bool is_rebuilding = snapshot.members[relay.index].checkpoint_bytes.has_value();
  const double gained_bytes =
      static_cast<double>(relay.remaining_bytes) - static_cast<double>(remaining_bytes);
  // Each pass of a rebuild raises its remaining bytes.
  if (is_rebuilding == relay.is_rebuilding && (!is_rebuilding || gained_bytes > 0))
    relay.gained_bytes += gained_bytes;
  relay.remaining_bytes = remaining_bytes;
  relay.is_rebuilding = is_rebuilding;
  relay.seen_time = now;
  const Duration copy_time =
      routes_[relay.index].needs_checkpoint ? relay.trial_start_time - relay.start_time : Duration{};
  if (now - relay.trial_start_time < std::max(kTrialDuration, copy_time / kCopyTimePerTimeout))
    return std::nullopt;

  const double rate = std::max(0.0, std::exchange(relay.gained_bytes, 0)) /
                      to_seconds(now - std::exchange(relay.trial_start_time, now));
  // A relay that commits do not wait for yields to them, so a low rate says nothing about it.
  const double min_rate = contains(snapshot.awaited, relay.index)
                              ? std::min(static_cast<double>(config_.catch_up_rate) * kMinRateFraction,
                                         static_cast<double>(remaining_bytes) / to_seconds(kMaxTimeLeft))
                              : 0;
  if (rate <= min_rate) return site.slow_rates[relay.index] = rate;
  site.slow_rates.erase(relay.index);
  return std::nullopt;
}

std::size_t SourceSelector::choose_relay(Site& site, NodeSet candidates, const ProgressSnapshot& snapshot,
                                         TimePoint now) const {
  const auto get_expected_rate = [&](std::size_t index) {
    const auto entry = site.slow_rates.find(index);
    return entry == site.slow_rates.end() ? std::numeric_limits<double>::infinity() : entry->second;
  };
  const auto indexes = list_indexes(candidates);
  const bool has_relay = site.relay && contains(candidates, site.relay->index);
  const std::optional<double> slow_rate = has_relay ? measure_relay(site, snapshot, now) : std::nullopt;
  std::size_t relay = has_relay ? site.relay->index : std::ranges::max(indexes, {}, get_expected_rate);

  if (slow_rate) {
    const std::size_t fastest = std::ranges::max(indexes, {}, get_expected_rate);
    if (get_expected_rate(fastest) > *slow_rate * kMinReplacementRateRatio) {
      relay = fastest;
    } else if (*slow_rate == 0) {  // No candidate has gained anything, so the others get another trial.
      site.slow_rates = {{relay, 0}};
      relay = std::ranges::max(indexes, {}, get_expected_rate);
    }
  }
  // The others copy the relay's checkpoint, so their remaining bytes only follow its own.
  if (has_relay &&
      std::ranges::all_of(indexes, [&](std::size_t index) { return routes_[index].needs_checkpoint; }))
    return relay;
  // Another relay repeats the bytes in flight, so it must save more than a window.
  for (const std::size_t index : indexes) {
    const std::uint64_t copy_bytes = estimate_copy_bytes(snapshot, index);
    const std::uint64_t relay_bytes = estimate_copy_bytes(snapshot, relay);
    if (!site.slow_rates.contains(index) && copy_bytes < relay_bytes &&
        relay_bytes - copy_bytes > config_.window_bytes) {
      relay = index;
    }
  }
  return relay;
}

std::uint64_t SourceSelector::estimate_copy_bytes(const ProgressSnapshot& snapshot, std::size_t index) const {
  const ProgressSnapshot::Member& member = snapshot.members[index];
  if (!routes_[index].needs_checkpoint) return snapshot.target_lsn - member.end_lsn;
  // The size of a checkpoint is unknown until its copy has begun.
  const std::uint64_t checkpoint_bytes = member.checkpoint_bytes.value_or(0);
  return checkpoint_bytes != 0 ? checkpoint_bytes : std::numeric_limits<std::uint64_t>::max();
}

}  // namespace sitelog::replication
