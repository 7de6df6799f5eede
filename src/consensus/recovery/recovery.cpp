#include "consensus/recovery/recovery.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <utility>

#include "consensus/record/epoch_list.h"
#include "consensus/record/record.h"
#include "consensus/recovery/operation_check.h"
#include "consensus/timeouts.h"

namespace sitelog::consensus {
namespace {

// How long a plan that could proceed waits for better options: for the reports of the other reachable
// nodes, for more voters than a minimal commit set, and for a commit set instead of one remote copy.
constexpr Duration kReportWait = 300ms;
constexpr Duration kVoterWait = 20ms;
constexpr Duration kCommitSetWait = 1s;
// Covers a faulty relay, which is dropped after kLinkStallTimeout, and a restart on a copied checkpoint.
constexpr Duration kCopyStallTimeout = 2 * kLinkStallTimeout;
// How long an operator's request may keep a cluster fenced that could confirm writes without it.
constexpr Duration kMaxOperationCopyTime = 4s;

// Whether `plan` starts `site_loss_rule` beside a restarted node, whose copy may be short enough to avoid
// that.
bool may_avoid_site_loss_rule(const RecoveryContext& context, const RecoveryPlan& plan,
                              const NodeReports& reports) {
  return plan.membership.get_configuration().is_site_loss_rule_active() &&
         !context.record.configuration().is_site_loss_rule_active() &&
         std::ranges::any_of(plan.membership.get_names(plan.ready_nodes & ~plan.holders),
                             [&](const std::string& name) {
                               const NodeStatus& status = *reports.at(name).status;
                               return status.is_behind_since_start() && !status.has_lost_all_data();
                             });
}

// A flush_us of 0 means that the node has not flushed recently.
bool has_fast_disk(const NodeStatus* status) {
  constexpr std::uint64_t kMaxFastFlushUs = 100'000;
  return status != nullptr && status->health().flush_us() != 0 &&
         status->health().flush_us() < kMaxFastFlushUs;
}

}  // namespace

Recovery::Recovery(MonitorHost& host, Operation operation, const RecoveryContext& context)
    : host_(host),
      operation_(std::move(operation)),
      initially_reachable_nodes_(context.peers.get_reachable_nodes()),
      claim_id_(host.make_random_id()),
      base_version_(context.record.version()),
      progress_time_(context.peers.get_time()),
      router_(context.config.replication) {
  if (const auto plan = probe_recovery(context, operation_)) expected_primary_ = plan->get_primary();
}

Recovery::Phase Recovery::update_phase(const RecoveryContext& context) {
  const ClusterRecord& record = context.record;
  const bool is_activated =
      std::any_of(record.history().rbegin(), record.history().rend(),
                  [&](const EpochEntry& entry) { return entry.claim_id() == claim_id_; });
  if (is_activated) {
    phase_ = Phase::kActivated;
  } else if (record.claim_id() == claim_id_) {
    if (phase_ == Phase::kClaiming) progress_time_ = context.peers.get_time();
    phase_ = Phase::kClaimed;
  } else if (record.version() != base_version_) {
    phase_ = Phase::kSuperseded;
  }
  return phase_;
}

std::optional<ClusterRecord> Recovery::run_next_step(const RecoveryContext& context) {
  if (phase_ == Phase::kClaiming) return make_claim(context.record);

  const TimePoint now = context.peers.get_time();
  const NodeReports reports = collect_fence_reports(context);
  track_progress(reports, now);
  // No byte count says how long a copy takes, so the first choice gets kCommitSetWait to make it.
  RecoveryContext plan_context = context;
  plan_context.prefers_holders =
      !operation_.has_configuration() && now - first_plan_time_.value_or(now) >= kCommitSetWait;
  const auto plan = plan_recovery(plan_context, reports, operation_);
  plan_timer_.update(plan.has_value(), now);
  if (!plan) {
    blocker_ = plan.error().message;
    return std::nullopt;
  }
  if (!first_plan_time_) first_plan_time_ = now;
  // A node may apply what it is ordered to fetch, so a forced promotion never falls back to a shorter log.
  if (operation_.accept_data_loss()) operation_.set_min_start_lsn(plan->end_lsn.get_offset());
  blocker_ = fmt::format("the log up to LSN {} is being copied for the new primary {}", plan->end_lsn,
                         plan->get_primary());
  if (operation_.needs_commit_set() && !plan->can_meet_rule) {
    blocker_ =
        fmt::format("writes would stop with {} as the primary: {}", plan->get_primary(),
                    plan->membership.get_rule().describe_unmet_clauses(plan->primary_index, plan->holders));
  }
  if (!plan->leaving_holder.empty())
    blocker_ += fmt::format("; the remaining members do not hold the confirmed writes of {} yet",
                            plan->leaving_holder);
  send_fetch_orders(context, *plan, reports);
  if (!can_activate(*plan, now) || is_awaiting_reports(context, *plan, reports)) return std::nullopt;
  if (!plan_timer_.has_held_for(kCommitSetWait) && may_avoid_site_loss_rule(context, *plan, reports))
    return std::nullopt;
  result_ = make_operation_result(context, reports, *plan);
  return make_activation(context.record, *plan, reports);
}

// Dropping the request ends the outage only if the default choices have a plan. A forced promotion is
// requested because they have none.
bool Recovery::is_operation_stalled(const RecoveryContext& context) const {
  const TimePoint now = context.peers.get_time();
  if (!is_stalled(now)) return false;
  // The holder of a forced promotion's log may need seconds to save the fence.
  const Duration report_timeout = operation_.accept_data_loss() ? kLinkStallTimeout : kStallTimeout;
  return (first_plan_time_ ? now - std::max(progress_time_, rebuild_progress_time_) >= kCopyStallTimeout
                           : now - progress_time_ >= report_timeout) ||
         plan_recovery(context, collect_fence_reports(context), {}).has_value();
}

bool Recovery::is_operation_delaying_writes(const RecoveryContext& context) const {
  if (!first_plan_time_ || context.peers.get_time() - *first_plan_time_ < kMaxOperationCopyTime) return false;
  const auto plan = plan_recovery(context, collect_fence_reports(context), {});
  return plan && plan->can_meet_rule;
}

bool Recovery::is_waiting(TimePoint now) const {
  return is_stalled(now) || (!plan_timer_.has_held_for({}) && now - progress_time_ >= kReportWait);
}

void Recovery::drop_operation() {
  const std::string cause = fmt::format("{} (not completed)", operation_.cause());
  operation_.Clear();
  operation_.set_cause(cause);
}

void Recovery::drop_blocked_configuration(const RecoveryContext& context) {
  if (operation_.has_configuration() &&
      (is_operation_stalled(context) || is_operation_delaying_writes(context)))
    drop_operation();
}

ClusterRecord Recovery::make_claim(const ClusterRecord& record) const {
  ClusterRecord claim = record;
  claim.set_version(record.version() + 1);
  claim.set_fence_epoch(record.fence_epoch() + 1);
  claim.set_claim_id(claim_id_);
  return claim;
}

ClusterRecord Recovery::make_activation(const ClusterRecord& record, const RecoveryPlan& plan,
                                        const NodeReports& reports) const {
  ClusterRecord activation = record;
  activation.set_version(record.version() + 1);
  activation.set_epoch(record.fence_epoch());
  activation.set_primary(plan.get_primary());
  activation.set_primary_incarnation(reports.at(plan.get_primary()).status->incarnation());
  *activation.mutable_voters() =
      plan.membership.get_names(plan.holders & ~rule::make_node_set(plan.primary_index));
  activation.clear_amendment_sequence();
  *activation.mutable_configuration() = plan.membership.get_configuration();

  EpochEntry& entry = *activation.add_history();
  entry.set_epoch(record.fence_epoch());
  entry.set_start_lsn(plan.end_lsn.get_offset());
  entry.set_claim_id(claim_id_);
  entry.set_primary(plan.get_primary());
  entry.set_unix_time_ms(host_.get_unix_time_ms());
  entry.set_cause(operation_.cause());
  entry.set_is_forced(operation_.accept_data_loss());
  if (record.epoch() == 0 || !google::protobuf::util::MessageDifferencer::Equals(
                                 record.configuration(), activation.configuration())) {
    *entry.mutable_configuration() = activation.configuration();
  }
  archive_epochs(activation);
  return activation;
}

void Recovery::track_progress(const NodeReports& reports, TimePoint now) {
  std::uint64_t progress_sum = reports.size();
  for (const auto& [name, report] : reports) {
    progress_sum += report.end_lsn.get_offset();
    if (report.status->catch_up().is_rebuilding() && report.status->catch_up().bytes_per_second() != 0)
      rebuild_progress_time_ = now;
  }
  if (progress_sum <= progress_sum_) return;
  progress_sum_ = progress_sum;
  progress_time_ = now;
}

void Recovery::send_fetch_orders(const RecoveryContext& context, const RecoveryPlan& plan,
                                 const NodeReports& reports) {
  const TimePoint now = context.peers.get_time();
  if (now - std::max(progress_time_, rebuild_progress_time_) >= kLinkStallTimeout) router_.disable_relays();
  for (const auto& [name, order] : router_.make_fetch_orders(context, plan, reports)) {
    SentOrder& sent = sent_orders_[name];
    const bool is_due = now - sent.time >= context.config.timeouts.heartbeat_interval;
    if (!is_due && google::protobuf::util::MessageDifferencer::Equals(sent.order, order)) continue;
    sent = {order, now};
    PeerMessage message;
    *message.mutable_fetch_order() = order;
    host_.send_message(name, message);
  }
}

Duration Recovery::get_report_timeout(const RecoveryPlan& plan) const {
  // What a forced promotion leaves out is lost, so it waits longer.
  if (operation_.accept_data_loss()) return kCommitSetWait;
  // The primary that is to be replaced may report long before its standbys have saved the fence. The longer
  // timeout applies only if its activation would not resume writes.
  if (plan.get_primary() == operation_.replaced_primary())
    return plan.can_meet_rule ? kStallTimeout : kStateSaveTimeout;
  // Once the expected primary can meet the rule, a missing report costs only a voter, which is added later.
  return plan.can_meet_rule && plan.get_primary() == expected_primary_ ? kVoterWait : kReportWait;
}

bool Recovery::is_awaiting_reports(const RecoveryContext& context, const RecoveryPlan& plan,
                                   const NodeReports& reports) const {
  const bool keeps_replaced_primary = plan.get_primary() == operation_.replaced_primary();
  // Slow reports arrive one by one, and the other statuses show a reporter as silent until it is heard again.
  if (keeps_replaced_primary && !plan_timer_.has_held_for(kStateSaveTimeout) &&
      context.peers.get_time() - progress_time_ < context.peers.get_reachability_timeout() / 2)
    return true;
  if (plan_timer_.has_held_for(get_report_timeout(plan))) return false;
  // A disk can have become slow since its last flush, so a repeated attempt does not trust that time.
  const auto& history = context.record.history();
  const bool is_repeated = !history.empty() && history.rbegin()->cause() == operation_.cause();
  return std::ranges::any_of(context.record.configuration().members(), [&](const Member& member) {
    // The save of the fence can take longer than the reachability timeout.
    const bool may_be_saving =
        keeps_replaced_primary &&
        (is_repeated || !has_fast_disk(context.peers.find_last_status(member.name()))) &&
        contains_name(initially_reachable_nodes_, member.name()) && !context.peers.is_refusing(member.name());
    const NodeStatus* status = may_be_saving ? context.peers.find_last_status(member.name())
                                             : context.peers.find_node(member.name());
    return status != nullptr && status->disk_fault().empty() && status->site_conflict().empty() &&
           !reports.contains(member.name()) &&
           !(plan.can_meet_rule && member.name() == operation_.replaced_primary());
  });
}

// Step 6.
bool Recovery::can_activate(const RecoveryPlan& plan, TimePoint now) {
  if (!plan.leaving_holder.empty()) return false;
  const bool is_primary_holder = rule::contains(plan.holders, plan.primary_index);
  const bool has_commit_set =
      is_primary_holder && plan.membership.get_rule().is_satisfied(plan.primary_index, plan.holders);
  commit_set_timer_.update(has_commit_set, now);
  if (has_commit_set)
    return (plan.ready_nodes & ~plan.holders) == 0 || commit_set_timer_.has_held_for(kVoterWait);
  if (!is_primary_holder || operation_.needs_commit_set() ||
      (plan.can_meet_rule && !plan_timer_.has_held_for(kCommitSetWait)))
    return false;
  return plan.is_log_protected || operation_.accept_data_loss();
}

}  // namespace sitelog::consensus
