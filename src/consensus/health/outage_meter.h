#pragma once

#include <cstdint>
#include <optional>

#include "base/timing.h"
#include "consensus/messages.pb.h"

namespace sitelog::consensus {

// Counts the time in which the cluster accepted no writes. No promise depends on it.
//
// Only a primary whose epoch is current counts: its own refusals, its own pauses, and the time between its
// predecessor's last count and its own first. Any other process cannot tell an outage from its own isolation.
// So the sum over all nodes counts each outage once, and includes a pause or a failover only after its end.
class OutageMeter {
 public:
  struct PrimaryState {
    bool is_writable = false;
    bool is_epoch_current = false;  // A commit set or a monitor has confirmed the epoch recently.
  };

  // Call it every tick. `primary` is unset unless this node is the primary.
  void update(std::optional<PrimaryState> primary, TimePoint now);
  void record_keepalive(const Keepalive& keepalive, TimePoint now);
  void fill_keepalive(Keepalive& keepalive, TimePoint now) const;

  Duration get_total() const { return total_; }

 private:
  Duration total_{};
  Duration pending_{};                  // Joins `total_` once the epoch is known to have outlasted it.
  std::optional<TimePoint> tick_time_;  // Of the last update as the primary.
  ConditionTimer current_epoch_timer_;
  // Some primary has counted the outages up to `counted_time_`: this node, or one that told it so directly.
  // `reported_time_` is the latest such time of any other member, and is not passed on, because each hop
  // would advance it by its transit time.
  std::optional<TimePoint> counted_time_;
  std::optional<TimePoint> reported_time_;
};

}  // namespace sitelog::consensus
