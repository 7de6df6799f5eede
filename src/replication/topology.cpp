#include "replication/topology.h"

#include <algorithm>

#include "base/timing.h"

namespace sitelog::replication {
namespace {

using enum SiteTopology::Mode;

constexpr Duration kNoRoute = std::chrono::hours(24);
constexpr Duration kRampUpDuration = 300ms;
// A link without room for the second copy shows a queue on every path within this time.
constexpr Duration kRetryDuration = 25ms;
constexpr Duration kTrialDuration = 100ms;
// A mode that fails this soon is tried again after a multiple of the previous time.
constexpr Duration kMinSuccessDuration = 400ms;
constexpr Duration kMinBackoff = 250ms;
constexpr Duration kMaxBackoff = 32s;
constexpr int kBackoffFactor = 4;

// A detour needs a queue this long on the best direct path. It starts at once if the direct paths deliver
// less than half the log's rate. Otherwise the queue may be that of a burst, on a link that the detour
// shares.
constexpr Duration kDetourQueueDelay = 15ms;
constexpr Duration kMaxBurstDuration = 500ms;
constexpr double kMinPersistentFraction = 0.9;  // A queue below this part of its peak is draining.
constexpr Duration kMinStarvationDuration = 25ms;
// A detour that is this much slower than the direct path shares its bottleneck.
constexpr Duration kMaxDetourExcess = 60ms;
constexpr Duration kForwarderSpread = 2ms;  // Forwarders this much slower than the best one are used too.
constexpr Duration kMaxUsableQueueDelay = 3ms;

// Forwarding fails if it takes this much longer than a direct copy.
constexpr Duration kMaxForwardingDelay = 100ms;
constexpr Duration kSeparationDuration = 2s;

Duration update_backoff(Duration backoff, Duration time_in_mode) {
  return std::clamp(time_in_mode < kMinSuccessDuration ? backoff * kBackoffFactor : backoff / kBackoffFactor,
                    kMinBackoff, kMaxBackoff);
}

bool is_usable(const MemberPaths& paths) { return paths.queue_delay <= kMaxUsableQueueDelay; }

Duration estimate_detour_delay(const MemberPaths& forwarder, NodeSet destinations) {
  Duration onward_delay = kNoRoute;
  for (const std::size_t index : list_indexes(destinations)) {
    if (index < forwarder.onward_delays.size())
      onward_delay = std::min(onward_delay, forwarder.onward_delays[index]);
  }
  return forwarder.delay + onward_delay;
}

void update_mode(SiteTopology& plan, const TopologyInput& input, TimePoint now) {
  const auto indexes = list_indexes(input.destinations);
  const MemberPaths& direct = input.members[std::ranges::min(
      indexes, {}, [&](std::size_t index) { return input.members[index].delay; })];
  const auto get_detour_delay = [&](std::size_t index) {
    return estimate_detour_delay(input.members[index], input.destinations);
  };
  Duration detour_delay = kNoRoute;
  for (const std::size_t index : list_indexes(input.outsiders))
    detour_delay = std::min(detour_delay, get_detour_delay(index));
  const NodeSet congested =
      filter_nodes(input.destinations, [&](std::size_t index) { return input.members[index].is_congested; });
  // A path that was idle queues until TCP has opened its window, which says nothing about the link.
  const bool is_ramping_up =
      plan.mode == kTwoCopies && now - plan.change_time < kRampUpDuration &&
      std::ranges::any_of(split_nodes(input.destinations, 2), [&](NodeSet group) {
        return (group & congested) == 0 && input.members[get_first_index(group)].queue_delay <= Duration{};
      });
  const bool has_queue = (congested != 0 && !is_ramping_up) || direct.queue_delay > kDetourQueueDelay;
  const bool is_direct_path_fast = direct.delay <= detour_delay + kMaxUsableQueueDelay;
  if (direct.queue_delay <= kMaxUsableQueueDelay || plan.mode >= kDetour) {
    plan.queue_start_time = now;
    plan.max_queue_delay = {};
    plan.queue_start_delivered_bytes = input.delivered_bytes;
  }
  const Duration queue_duration = now - plan.queue_start_time;
  plan.max_queue_delay = std::max(plan.max_queue_delay, direct.queue_delay);
  const bool is_persistent = queue_duration > kMaxBurstDuration + plan.detour_backoff &&
                             direct.queue_delay > plan.max_queue_delay * kMinPersistentFraction;
  const bool is_starved =
      queue_duration >= kMinStarvationDuration && now >= plan.detour_retry_time &&
      2.0 * static_cast<double>(input.delivered_bytes - plan.queue_start_delivered_bytes) <
          static_cast<double>(input.log_rate) * to_seconds(queue_duration - kMaxUsableQueueDelay);

  const SiteTopology::Mode old_mode = plan.mode;
  const Duration time_in_mode = now - plan.change_time;
  if (old_mode == kTwoCopies) {
    // A queue drains slowly on a link that is nearly full, so a repeated attempt ends at its first sign.
    const bool has_retry_failed = plan.two_copy_backoff > kMinBackoff && time_in_mode < kRetryDuration &&
                                  direct.queue_delay > Duration{};
    if (has_queue || has_retry_failed) {
      plan.mode = kOneCopy;
      plan.two_copy_backoff = update_backoff(plan.two_copy_backoff, time_in_mode);
    }
  } else if (old_mode == kOneCopy) {
    if (direct.queue_delay > kDetourQueueDelay && direct.delay > 2 * detour_delay &&
        (is_starved || is_persistent)) {
      plan.mode = kDetour;
      plan.detour_backoff =
          update_backoff(plan.detour_backoff, time_in_mode - std::max(queue_duration, plan.detour_backoff));
    } else if (!has_queue && time_in_mode >= plan.two_copy_backoff) {
      plan.mode = kTwoCopies;
    }
  } else if (detour_delay > direct.delay + kMaxDetourExcess) {
    plan.mode = kOneCopy;
    plan.detour_retry_time = now + plan.detour_backoff;
  } else if (old_mode == kDetour) {
    if (time_in_mode >= plan.detour_backoff && is_direct_path_fast) plan.mode = kTrial;
  } else if (!is_direct_path_fast) {
    plan.mode = kDetour;
    plan.detour_backoff = update_backoff(plan.detour_backoff, time_in_mode);
  } else if (time_in_mode >= kTrialDuration) {
    plan.mode = kOneCopy;
  }
  if (plan.mode != old_mode) plan.change_time = now;
  plan.forwarders = filter_nodes(plan.mode >= kDetour ? input.outsiders : 0, [&](std::size_t index) {
    return get_detour_delay(index) <= detour_delay + kForwarderSpread;
  });
}

NodeSet find_separated_nodes(const TopologyInput& input) {
  const auto can_forward = [&](std::size_t sender, std::size_t recipient) {
    const std::span<const Duration> delays = input.members[sender].onward_delays;
    return recipient >= delays.size() ||
           delays[recipient] <= input.members[recipient].delay + kMaxForwardingDelay;
  };
  NodeSet group = 0;
  return filter_nodes(input.destinations, [&](std::size_t index) {
    if (!is_usable(input.members[index])) return false;
    if (filter_nodes(group, [&](std::size_t other) {
          return can_forward(index, other) && can_forward(other, index);
        }) != group)
      return true;
    group |= make_node_set(index);
    return false;
  });
}

}  // namespace

SiteTopology plan_topology(SiteTopology previous, const TopologyInput& input, TimePoint now) {
  SiteTopology plan = std::move(previous);
  plan.groups.clear();
  if (input.destinations == 0) return plan;
  update_mode(plan, input, now);

  const NodeSet failing_nodes = find_separated_nodes(input);
  if (failing_nodes != 0) plan.separation_time = now;
  plan.separated_nodes =
      now - plan.separation_time < kSeparationDuration ? plan.separated_nodes | failing_nodes : 0;
  const NodeSet separated_nodes =
      filter_nodes(plan.separated_nodes & input.destinations,
                   [&](std::size_t index) { return is_usable(input.members[index]); });
  plan.groups =
      split_nodes(input.destinations & ~separated_nodes, plan.mode == kTwoCopies && input.is_awaited ? 2 : 1);
  for (const std::size_t index : list_indexes(separated_nodes)) plan.groups.push_back(make_node_set(index));
  return plan;
}

}  // namespace sitelog::replication
