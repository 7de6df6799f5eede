#pragma once

#include <string>
#include <utility>

#include "base/timing.h"
#include "consensus/recovery/recovery_plan.h"

namespace sitelog::consensus {

// A node's report is pending if the node is heard, has adopted the claim and has no fault, but has not
// reported. It is saving the promise or flushing its log. The node itself bounds that time, because it
// reports a disk that stalls as a fault.
bool has_pending_report(const RecoveryContext& context, const NodeReports& reports);

// Decides how long a recovery that has a plan waits for more reports. That affects only which primary and
// voters the next epoch has. It waits for a slow node only if the plan would not resume writes without it.
class ReportWait {
 public:
  // `expected_primary` is the choice of the probe before the claim, or empty.
  explicit ReportWait(std::string expected_primary) : expected_primary_(std::move(expected_primary)) {}

  void record_claim(TimePoint now) { claim_time_ = now; }
  // Call it whenever the recovery has planned. `plan` is null if there is none.
  void update(const RecoveryContext& context, const Operation& operation, const RecoveryPlan* plan,
              const NodeReports& reports);
  // Takes the arguments of the last update.
  bool is_waiting(const RecoveryContext& context, const Operation& operation, const RecoveryPlan& plan,
                  const NodeReports& reports) const;

 private:
  bool needs_pending_report(const RecoveryContext& context, const Operation& operation,
                            const RecoveryPlan& plan, const NodeReports& reports) const;
  bool is_equal_to_expected(const RecoveryContext& context, const RecoveryPlan& plan) const;
  Duration get_timeout(const RecoveryContext& context, const Operation& operation,
                       const RecoveryPlan& plan) const;

  std::string expected_primary_;
  TimePoint claim_time_;
  ConditionTimer timer_;  // There is a plan, and it needs no pending report.
};

// How long a plan that could proceed waits for the reports of the other reachable nodes, and for more voters
// than a minimal commit set.
inline constexpr Duration kReportWait = 300ms;
inline constexpr Duration kVoterWait = 20ms;

}  // namespace sitelog::consensus
