#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "consensus/recovery/recovery_plan.h"

namespace sitelog::consensus {

bool replaces_slow_primary(const EpochEntry& entry);

// Replaces a primary that is alive but itself delays commits, if a whole commit set of other nodes is clearly
// better. See journal/decisions/slow-primary.md.
//
// If the load is the cause, the next primary is slow too. So replacements back off exponentially: at once if
// the current primary has never been healthy, and otherwise after a few in a row.
class SlowPrimaryDetector {
 public:
  void update_timers(const RecoveryContext& context);

  std::optional<Operation> find_replacement(const RecoveryContext& context) const;
  // Returns ClusterView.slow_primary.
  std::string describe_primary(const RecoveryContext& context) const;

 private:
  struct Finding {
    Duration tail_delay;
    std::string description;
    NameList better_nodes;
  };

  static std::optional<Finding> find_slowness(const RecoveryContext& context);
  Duration get_remaining_backoff(const RecoveryContext& context) const;
  Result<Operation> plan_replacement(const RecoveryContext& context, const Finding& finding) const;

  std::uint64_t epoch_ = 0;
  TimePoint epoch_start_time_;  // When this monitor first saw `epoch_`.
  ConditionTimer healthy_timer_;
  bool was_healthy_ = false;
};

}  // namespace sitelog::consensus
