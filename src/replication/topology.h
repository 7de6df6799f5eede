// How new log reaches one site. It affects bandwidth and latency, never safety. See
// journal/decisions/replication-engine.md.
#pragma once

#include <span>
#include <vector>

#include "replication/node_set.h"

namespace sitelog::replication {

// The primary's view of the network around one standby. Delays are round trips.
struct MemberPaths {
  Duration delay{};        // From the primary.
  Duration queue_delay{};  // The part of `delay` that is beyond the path's base and tolerance.
  bool is_congested = false;
  std::span<const Duration> onward_delays;  // From the standby to each member. Empty until it has reported.
};

struct SiteTopology {
  enum class Mode : std::uint8_t {
    kTwoCopies,  // Each half of the site gets its own, which hides a pause or a lost packet.
    kOneCopy,
    kDetour,  // Standbys outside the site carry the copy across the link.
    kTrial,   // A detour, and a direct copy that shows whether it is still needed.
  };

  Mode mode = Mode::kTwoCopies;
  absl::InlinedVector<NodeSet, 4> groups;  // Each gets one copy, which its members forward to each other.
  NodeSet forwarders = 0;                  // Of a detour.

  // The hysteresis.
  TimePoint change_time;
  Duration two_copy_backoff{};
  Duration detour_backoff{};
  TimePoint detour_retry_time;
  TimePoint queue_start_time;  // The direct paths have had a queue since then.
  Duration max_queue_delay{};
  std::uint64_t queue_start_delivered_bytes = 0;
  NodeSet separated_nodes = 0;  // Have a group of their own, because forwarding inside the site fails.
  TimePoint separation_time;
};

struct TopologyInput {
  std::span<const MemberPaths> members;
  NodeSet destinations = 0;           // The standbys of the site that take new log.
  NodeSet outsiders = 0;              // Those of other sites.
  bool is_awaited = true;             // Commits can wait for this site.
  std::uint64_t delivered_bytes = 0;  // By the direct paths, in total.
  std::uint64_t log_rate = 0;         // Bytes per second.
};

SiteTopology plan_topology(SiteTopology previous, const TopologyInput& input, TimePoint now);

}  // namespace sitelog::replication
