#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/timing.h"
#include "consensus/recovery/monitor_host.h"
#include "consensus/recovery/recovery_plan.h"
#include "consensus/recovery/recovery_routing.h"
#include "consensus/recovery/report_wait.h"

namespace sitelog::consensus {

// One claim of an epoch, up to its activation. The plan is recomputed from the current reports at every
// event, so the loss of a candidate or a log source needs no new claim.
//
// Invariants: the claim keeps etcd's view. An activation starts at a permitted end, which its primary and
// voters have flushed under the tokens that its view lists.
class Recovery {
 public:
  enum class Phase : std::uint8_t { kClaiming, kClaimed, kActivated, kSuperseded };

  Recovery(MonitorHost& host, Operation operation, const RecoveryContext& context);

  // Follows the record, which may show the result of a write whose outcome was unknown.
  Phase update_phase(const RecoveryContext& context);

  // Sends requests and orders, and returns the record to write by compare-and-swap if the next step is due.
  std::optional<ClusterRecord> run_next_step(const RecoveryContext& context);

  // Whether the operator's request has made no progress for so long that it should be dropped.
  bool is_operation_stalled(const RecoveryContext& context) const;
  // Whether the request has waited for a copy of the log for so long that writes should resume without it.
  bool is_operation_delaying_writes(const RecoveryContext& context) const;
  // Whether the nodes that answer promptly have reported, and are not enough for a plan.
  bool is_waiting(TimePoint now) const;
  // Continues with the default choices, so that the fenced cluster gets a primary again.
  void drop_operation();
  // For an automatic recovery: keeps the record's configuration if the operation's one holds up writes.
  void drop_blocked_configuration(const RecoveryContext& context);

  const std::string& get_blocker() const { return blocker_; }
  // Of the last activation that run_next_step returned.
  const OperationResult& get_result() const { return result_; }

 private:
  bool is_stalled(TimePoint now) const { return now - progress_time_ >= kStallTimeout; }
  ClusterRecord make_claim(const ClusterRecord& record) const;
  ClusterRecord make_activation(const RecoveryContext& context, const RecoveryPlan& plan,
                                const NodeReports& reports) const;
  void request_reports(const RecoveryContext& context, const NodeReports& reports);
  void track_progress(const NodeReports& reports, TimePoint now);
  void send_fetch_orders(const RecoveryContext& context, const RecoveryPlan& plan,
                         const NodeReports& reports);
  bool can_activate(const RecoveryPlan& plan, TimePoint now);

  struct SentOrder {
    FetchOrder order;
    TimePoint time;
  };

  MonitorHost& host_;
  Operation operation_;
  ReportWait report_wait_;
  std::uint64_t claim_id_;
  std::uint64_t base_version_;  // The claim has the next version, and the activation the one after it.
  Phase phase_ = Phase::kClaiming;
  std::vector<RequestKnowledge> requests_;  // By request number. The fence is request 0.
  TimePoint next_request_time_;
  std::string blocker_;
  OperationResult result_;
  std::optional<TimePoint> first_plan_time_;
  TimePoint progress_time_;
  std::uint64_t progress_sum_ = 0;
  TimePoint rebuild_progress_time_;
  ConditionTimer plan_timer_;
  ConditionTimer commit_set_timer_;
  RecoveryRouter router_;
  std::map<std::string, SentOrder> sent_orders_;
};

}  // namespace sitelog::consensus
