#include "consensus/recovery/recovery.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/mutation.h"
#include "consensus/record/epoch_list.h"
#include "consensus/record/record.h"
#include "consensus/recovery/operation_check.h"

namespace sitelog::consensus {
namespace {

// How long a plan that could proceed waits for a commit set instead of one remote copy.
constexpr Duration kCommitSetWait = 1s;
// Covers a faulty relay, which is dropped after kLinkStallTimeout, and a restart on a copied checkpoint.
constexpr Duration kCopyStallTimeout = 2 * kLinkStallTimeout;
// How long an operator's request may keep a cluster fenced that could confirm writes without it.
constexpr Duration kMaxOperationCopyTime = 4s;

bool starts_site_loss_rule(const RecoveryContext& context, const RecoveryPlan& plan) {
  return plan.membership.get_configuration().is_site_loss_rule_active() &&
         !context.record.configuration().is_site_loss_rule_active();
}

// Whether each reporter has itself measured `site_loss_timeout`. The answers to a claim that followed the
// timeout always show that.
bool have_reporters_lost_site(const RecoveryContext& context, const NodeReports& reports) {
  const Membership& membership = context.membership;
  return context.peers.is_required_site_lost(
      membership, membership.get_names(MemberReports(membership, reports).get_reporters()));
}

// Whether `plan` starts `site_loss_rule` beside a restarted node, whose copy may be short enough to avoid
// that.
bool may_avoid_site_loss_rule(const RecoveryContext& context, const RecoveryPlan& plan,
                              const NodeReports& reports) {
  return starts_site_loss_rule(context, plan) &&
         std::ranges::any_of(plan.membership.get_names(plan.ready_nodes & ~plan.holders),
                             [&](const std::string& name) {
                               const NodeStatus& status = *reports.at(name).status;
                               return status.is_behind_since_start() && !status.has_lost_all_data();
                             });
}

std::string find_expected_primary(const RecoveryContext& context, const Operation& operation) {
  const auto plan = probe_recovery(context, operation);
  return plan ? plan->get_primary() : "";
}

std::uint64_t compute_progress_sum(const NodeReports& reports) {
  std::uint64_t progress_sum = reports.size();
  for (const auto& [name, report] : reports) progress_sum += report.verified_lsn.get_offset();
  return progress_sum;
}

// A node that is not eligible costs a write to etcd before it can vote. One that is eligible is awaited by
// the proof that needs every report.
rule::NodeSet choose_eligible_nodes(const RecoveryContext& context, const RecoveryPlan& plan,
                                    const NodeReports& reports, const Operation& operation) {
  const NameList lost_nodes = context.membership.get_names(context.peers.find_lost_sites(context.membership));
  NameList formerly_eligible_nodes;
  for (const ViewNode& node : context.record.view().nodes()) {
    if (node.is_eligible()) *formerly_eligible_nodes.Add() = node.name();
  }
  const Membership& membership = plan.membership;
  return MemberReports(membership, reports).get_reporters() |
         (membership.find_nodes(formerly_eligible_nodes) & ~membership.find_nodes(lost_nodes) &
          ~membership.find_nodes(operation.destroyed_nodes()));
}

View make_first_view(const RecoveryContext& context, const RecoveryPlan& plan, const NodeReports& reports,
                     const Operation& operation) {
  const RecoveryEnd& ends = plan.permitted_ends;
  SITELOG_CHECK(ends.min_end_lsn <= plan.end_lsn && plan.end_lsn <= ends.end_lsn &&
                    (ends.proof != RecoveryProof::kForced || operation.accept_data_loss()),
                "end_lsn={} min_end_lsn={} max_end_lsn={} proof={}", plan.end_lsn, ends.min_end_lsn,
                ends.end_lsn, static_cast<int>(ends.proof));
  SITELOG_CHECK(rule::contains(plan.holders, plan.primary_index), "primary={} holders={:#x}",
                plan.get_primary(), plan.holders);
  std::vector<NodeIdentity> identities(plan.membership.size());
  for (std::size_t index = 0; index < identities.size(); ++index) {
    if (!rule::contains(plan.holders, index)) continue;
    const NodeReport& report = reports.at(plan.membership[index].name);
    SITELOG_CHECK(report.verified_lsn >= plan.end_lsn, "holder={} verified_lsn={} end_lsn={}",
                  plan.membership[index].name, report.verified_lsn, plan.end_lsn);
    identities[index].set_token(report.token);
    identities[index].set_directory_id(report.directory_id);
  }
  return make_activation_view(plan.membership.get_rule().get_members(), Epoch{context.record.fence_epoch()},
                              plan.end_lsn, plan.primary_index, plan.holders,
                              choose_eligible_nodes(context, plan, reports, operation), identities);
}

}  // namespace

Recovery::Recovery(MonitorHost& host, Operation operation, const RecoveryContext& context)
    : host_(host),
      operation_(std::move(operation)),
      report_wait_(find_expected_primary(context, operation_)),
      claim_id_(host.make_random_id()),
      base_version_(context.record.version()),
      requests_{{.view_sequence = context.record.view().sequence(), .has_first_reports = false}},
      progress_time_(context.peers.get_time()),
      router_(context.config.replication) {}

Recovery::Phase Recovery::update_phase(const RecoveryContext& context) {
  const ClusterRecord& record = context.record;
  const bool is_activated =
      std::any_of(record.history().rbegin(), record.history().rend(),
                  [&](const EpochEntry& entry) { return entry.claim_id() == claim_id_; });
  if (is_activated) {
    phase_ = Phase::kActivated;
  } else if (record.claim_id() == claim_id_) {
    SITELOG_CHECK(record.fence_epoch() > record.epoch(), "fence_epoch={} epoch={}", record.fence_epoch(),
                  record.epoch());
    if (phase_ == Phase::kClaiming) {
      progress_time_ = context.peers.get_time();
      report_wait_.record_claim(progress_time_);
    }
    phase_ = Phase::kClaimed;
  } else if (record.version() != base_version_) {
    phase_ = Phase::kSuperseded;
  }
  return phase_;
}

std::optional<ClusterRecord> Recovery::run_next_step(const RecoveryContext& context) {
  if (phase_ == Phase::kClaiming) return make_claim(context.record);
  SITELOG_CHECK(phase_ == Phase::kClaimed && context.record.claim_id() == claim_id_,
                "phase={} claim_id={:016x} record.claim_id={:016x}", static_cast<int>(phase_), claim_id_,
                context.record.claim_id());

  const TimePoint now = context.peers.get_time();
  const NodeReports reports = collect_fence_reports(context, requests_);
  track_progress(reports, now);
  // No byte count says how long a copy takes, so the first choice gets kCommitSetWait to make it.
  RecoveryContext plan_context = context;
  plan_context.prefers_short_log = now - first_plan_time_.value_or(now) >= kCommitSetWait;
  plan_context.prefers_holders = plan_context.prefers_short_log && !operation_.has_configuration();
  const auto plan = plan_recovery(plan_context, reports, operation_);
  plan_timer_.update(plan.has_value(), now);
  report_wait_.update(context, operation_, plan ? &*plan : nullptr, reports);
  if (!plan) {
    blocker_ = plan.error().message;
    request_reports(context, reports);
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
  if (!can_activate(*plan, now) || report_wait_.is_waiting(context, operation_, *plan, reports))
    return std::nullopt;
  if (!plan_timer_.has_held_for(kCommitSetWait) && may_avoid_site_loss_rule(context, *plan, reports))
    return std::nullopt;
  // Otherwise: the epoch is claimed before the timeout, a reporter hears the site after its last status, and
  // the monitor counts that time as silence.
  if (starts_site_loss_rule(context, *plan) && !have_reporters_lost_site(context, reports) &&
      !is_mutated("weaken_on_old_status"))
    return std::nullopt;
  result_ = make_operation_result(context, reports, *plan);
  return make_activation(context, *plan, reports);
}

// Dropping the request ends the outage only if the default choices have a plan. A forced promotion is
// requested because they have none.
bool Recovery::is_operation_stalled(const RecoveryContext& context) const {
  const TimePoint now = context.peers.get_time();
  if (!is_stalled(now)) return false;
  const NodeReports reports = collect_fence_reports(context, requests_);
  if (compute_progress_sum(reports) > progress_sum_) return false;  // The next step will record it.
  const auto default_plan = plan_recovery(context, reports, {});
  // Otherwise: a switchover is dropped while the remote site saves the fence, which any plan has to wait for.
  if (has_pending_report(context, reports) && !(default_plan && default_plan->can_meet_rule) &&
      !is_mutated("drop_operation_during_save"))
    return false;
  // The holder of a forced promotion's log may need seconds to answer.
  const Duration report_timeout = operation_.accept_data_loss() ? kLinkStallTimeout : kStallTimeout;
  return (first_plan_time_ ? now - std::max(progress_time_, rebuild_progress_time_) >= kCopyStallTimeout
                           : now - progress_time_ >= report_timeout) ||
         default_plan.has_value();
}

bool Recovery::is_operation_delaying_writes(const RecoveryContext& context) const {
  if (!first_plan_time_ || context.peers.get_time() - *first_plan_time_ < kMaxOperationCopyTime) return false;
  const auto plan = plan_recovery(context, collect_fence_reports(context, requests_), {});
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
  if (operation_.trigger() == RECOVERY_TRIGGER_FAST_FAILOVER)
    claim.set_fast_failover_count(record.fast_failover_count() + 1);
  return claim;
}

ClusterRecord Recovery::make_activation(const RecoveryContext& context, const RecoveryPlan& plan,
                                        const NodeReports& reports) const {
  const ClusterRecord& record = context.record;
  ClusterRecord activation = record;
  activation.set_version(record.version() + 1);
  activation.set_epoch(record.fence_epoch());
  activation.set_primary(plan.get_primary());
  activation.set_primary_incarnation(reports.at(plan.get_primary()).status->incarnation());
  *activation.mutable_view() = make_first_view(context, plan, reports, operation_);
  *activation.mutable_configuration() = plan.membership.get_configuration();

  EpochEntry& entry = *activation.add_history();
  entry.set_epoch(record.fence_epoch());
  entry.set_start_lsn(plan.end_lsn.get_offset());
  entry.set_claim_id(claim_id_);
  entry.set_primary(plan.get_primary());
  entry.set_unix_time_ms(host_.get_unix_time_ms());
  entry.set_cause(operation_.cause());
  entry.set_trigger(operation_.trigger());
  entry.set_replaced_primary(operation_.replaced_primary());
  entry.set_is_forced(operation_.accept_data_loss());
  if (record.epoch() == 0 || !google::protobuf::util::MessageDifferencer::Equals(
                                 record.configuration(), activation.configuration())) {
    *entry.mutable_configuration() = activation.configuration();
  }
  archive_epochs(activation);
  return activation;
}

// A proof without tokens counts only the reports that were requested after the monitor had learned of the
// view, or of the primary's report.
void Recovery::request_reports(const RecoveryContext& context, const NodeReports& reports) {
  const RequestKnowledge knowledge =
      merge_knowledge(requests_.back(), get_request_knowledge(make_quorum_input(context, reports)));
  const TimePoint now = context.peers.get_time();
  if (knowledge != requests_.back()) {
    requests_.push_back(knowledge);
  } else if (now < next_request_time_) {
    return;
  }
  next_request_time_ = now + context.config.timeouts.heartbeat_interval;
  PeerMessage message;
  FenceRequest& request = *message.mutable_fence_request();
  request.set_fence_epoch(context.record.fence_epoch());
  request.set_claim_id(claim_id_);
  request.set_request_number(requests_.size() - 1);
  for (const Member& member : context.record.configuration().members()) {
    const NodeStatus* status = context.find_registered_node(member.name());
    if (status != nullptr && status->fence_report().request_number() != request.request_number())
      host_.send_message(member.name(), message);
  }
}

void Recovery::track_progress(const NodeReports& reports, TimePoint now) {
  for (const auto& [name, report] : reports) {
    if (report.status->catch_up().is_rebuilding() && report.status->catch_up().bytes_per_second() != 0)
      rebuild_progress_time_ = now;
  }
  const std::uint64_t progress_sum = compute_progress_sum(reports);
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
