#pragma once

#include <optional>
#include <string>

#include "consensus/recovery/recovery_plan.h"

namespace sitelog::consensus {

// Decides when a recovery should start without an operator. Every monitor keeps its timers
// running, so that one that becomes active need not start them again.
class FailureDetector {
 public:
  void update_timers(const RecoveryContext& context);
  // The last `duration` counts towards no timeout, because this process was paused.
  void skip_pause(Duration duration);
  void handle_lease_acquired(const ClusterRecord& record) { inherited_fence_epoch_ = record.fence_epoch(); }

  // Whether the record has a claim that its monitor may still activate.
  bool is_claim_in_progress(const RecoveryContext& context) const;
  // Returns the recovery to run, if one is needed and could finish.
  std::optional<Operation> find_needed_recovery(const RecoveryContext& context) const;

 private:
  struct Timers {
    std::uint64_t fence_epoch = 0;
    ConditionTimer claim;
    ConditionTimer corruption;  // Of the primary's store.
    std::optional<TimePoint>
        unwritable_time;         // Since when writes are refused, or the primary is unreachable.
    TimePoint last_commit_time;  // With `unwritable_time`; the primary needs time to notice.
    // Another node could commit instead of the primary.
    ConditionTimer improvement;
    Duration earlier_improvement_duration{};  // The sum of its earlier periods that nothing has refuted.
  };

  void suspend_improvement_timer();
  bool is_blocked_for(const RecoveryContext& context, Duration duration) const;
  Duration get_silence_timeout(const RecoveryContext& context) const;
  std::optional<Operation> find_failover(const RecoveryContext& context) const;
  std::optional<Operation> find_bootstrap(const RecoveryContext& context) const;

  Timers timers_;
  std::uint64_t inherited_fence_epoch_ = 0;  // When this monitor last acquired the lease.
};

}  // namespace sitelog::consensus
