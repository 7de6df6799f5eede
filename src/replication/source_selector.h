#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/timing.h"
#include "config/config.h"
#include "replication/messages.pb.h"
#include "replication/node_set.h"

namespace sitelog::replication {

// What the primary, or a monitor during a recovery, knows of the members' logs.
struct ProgressSnapshot {
  struct Member {
    Lsn start_lsn;
    Lsn end_lsn;
    NodeSet reachable_nodes = ~NodeSet{0};
    bool is_disk_stalled = false;
    bool has_disk_fault = false;                    // Stalled or full.
    std::optional<std::uint64_t> checkpoint_bytes;  // Left to copy, while it is being rebuilt.
  };

  std::vector<Member> members;  // By member index.
  Lsn target_lsn;
  std::optional<std::size_t> primary_index;
  NodeSet holders = 0;    // Have the log up to `target_lsn`, or follow it closely. Not empty.
  NodeSet receivers = 0;  // Are running, and need a source.
  NodeSet awaited = 0;    // Commits can resume once some of these have the log.
};

struct Route {
  std::size_t source = 0;
  bool needs_checkpoint = false;  // No holder retains the log that the receiver needs.
  bool is_relayed = false;        // `source` is the site's relay, and not a holder.
  bool is_deferred = false;       // The relay cannot serve the receiver before its own copy is complete.
  bool operator==(const Route&) const = default;
};

// An empty node takes a checkpoint even if the whole log is retained. It can then become a voter after a time
// that depends on the store, and fetch the old payloads later.
inline bool should_start_from_checkpoint(Lsn end_lsn, Lsn target_lsn,
                                         const config::ReplicationConfig& config) {
  return end_lsn == Lsn{} && target_lsn > Lsn{config.window_bytes};
}

// Returns the order for the receiver `index`, which also lists the holders that share the work with its
// source.
SourceOrder make_source_order(std::span<const rule::Member> members, const ProgressSnapshot& snapshot,
                              std::size_t index, const Route& route);

// Chooses the node from which each receiver copies the log or a checkpoint. It affects bandwidth and latency,
// never safety.
//
// What no holder in a site has crosses the link once. One receiver there, the relay, fetches it. The others
// stream the relay's log as it arrives, or wait and then copy its checkpoint. See
// journal/decisions/site-relay.md.
class SourceSelector {
 public:
  // A relay's rate is judged over at least this long.
  static constexpr Duration kTrialDuration = kLinkStallTimeout;

  explicit SourceSelector(const config::ReplicationConfig& config) : config_(config) {}

  // Every call must have the same `members`.
  void update(std::span<const rule::Member> members, const ProgressSnapshot& snapshot, TimePoint now);
  // Requires that `index` was a receiver in the last update.
  const Route& get_route(std::size_t index) const { return routes_.at(index); }
  // From now on every receiver copies from a holder.
  void disable_relays() { are_relays_enabled_ = false; }

 private:
  struct Relay {
    std::size_t index = 0;
    TimePoint start_time;
    TimePoint seen_time;
    TimePoint trial_start_time;
    double gained_bytes = 0;  // In this trial.
    std::uint64_t remaining_bytes = 0;
    bool is_rebuilding = false;
  };
  struct Site {
    std::optional<Relay> relay;
    std::map<std::size_t, double> slow_rates;  // Bytes per second, of the relays whose last trial failed.
  };

  Route choose_holder(std::span<const rule::Member> members, const ProgressSnapshot& snapshot,
                      std::size_t index) const;
  void route_site(Site& site, NodeSet crossing_nodes, const ProgressSnapshot& snapshot, TimePoint now);
  // Returns the relay's rate if a trial has just ended and that rate is too low.
  std::optional<double> measure_relay(Site& site, const ProgressSnapshot& snapshot, TimePoint now) const;
  std::size_t choose_relay(Site& site, NodeSet candidates, const ProgressSnapshot& snapshot,
                           TimePoint now) const;
  std::uint64_t estimate_copy_bytes(const ProgressSnapshot& snapshot, std::size_t index) const;

  const config::ReplicationConfig& config_;
  bool are_relays_enabled_ = true;
  std::vector<Route> routes_;
  std::map<std::string, Site> sites_;
};

}  // namespace sitelog::replication
