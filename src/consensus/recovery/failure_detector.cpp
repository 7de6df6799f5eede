#include "consensus/recovery/failure_detector.h"

#include <algorithm>
#include <string>

#include "base/mutation.h"
#include "consensus/recovery/handover.h"
#include "consensus/recovery/operation_check.h"
#include "consensus/recovery/slow_primary.h"

namespace sitelog::consensus {
namespace {

// After a refused connection, this much silence on a standby confirms the crash.
constexpr int kCrashConfirmationHeartbeatCount = 3;
// When a cut heals, the nodes reconnect one by one, and another node briefly looks better than the primary.
constexpr Duration kImprovementDelay = 1500ms;
// After a pause of this process, the statuses that waited during it arrive within this time.
constexpr Duration kMinImprovementDelay = 2 * kTickInterval;
// Lets the other members find the same damage, and a primary that found it while running restart by itself.
constexpr Duration kCorruptPrimaryDelay = 10s;
// Replaces that delay after a switchover that chose the same primary again, because each one stops writes.
constexpr Duration kCorruptPrimaryBackoff = 60s;

Operation make_operation(std::string cause) {
  Operation operation;
  operation.set_cause(std::move(cause));
  return operation;
}

// Returns `duration_ms` from the last status of `name`, assumed to continue until the next status is due.
Duration extrapolate_duration(const RecoveryContext& context, const std::string& name,
                              std::uint64_t duration_ms) {
  const Duration status_interval = context.config.timeouts.heartbeat_interval + kTickInterval;
  return std::chrono::milliseconds(duration_ms) + std::min(context.peers.get_silence(name), status_interval);
}

// A primary that still hears its standbys takes kStallTimeout to refuse writes that they do not receive.
bool is_committing(const RecoveryContext& context) {
  return context.is_writable() && extrapolate_duration(context, context.record.primary(),
                                                       context.find_primary_status()->commit_stall_ms()) <
                                      context.peers.get_reachability_timeout();
}

// A new primary saves its state and replays before it serves. Replacing it sooner could repeat for ever.
Duration get_failure_timeout(const RecoveryContext& context) {
  const NodeStatus* status = context.find_last_primary_status();
  const Duration timeout = context.config.timeouts.failure_timeout;
  return status != nullptr && status->primary().is_serving() ? timeout : std::max(timeout, kStallTimeout);
}

// Returns the reachable standbys that have heard the primary within `timeout`.
rule::NodeSet get_hearing_standbys(const RecoveryContext& context, Duration timeout) {
  return context.membership.select_nodes([&](std::size_t index) {
    const std::string& name = context.membership[index].name;
    const NodeStatus* status = context.find_registered_node(name);
    return name != context.record.primary() && status != nullptr && !status->is_primary_refusing() &&
           extrapolate_duration(context, name, status->primary_silence_ms()) < timeout;
  });
}

// Returns how the process of the epoch's primary has ended, or an empty string.
std::string find_primary_exit(const RecoveryContext& context) {
  const ClusterRecord& record = context.record;
  const config::TimeoutConfig& timeouts = context.config.timeouts;
  const NodeStatus* status = context.peers.find_node(record.primary());
  if (status != nullptr) {
    const bool has_restarted = status->incarnation() != record.primary_incarnation();
    return has_restarted ? fmt::format("primary {} restarted", record.primary()) : "";
  }
  // A firewall refuses connections too, so the standbys must confirm the crash.
  if (context.peers.is_refusing(record.primary()) &&
      get_hearing_standbys(context, timeouts.heartbeat_interval * kCrashConfirmationHeartbeatCount) == 0) {
    return fmt::format("primary {} crashed", record.primary());
  }
  return "";
}

// Returns why the epoch's primary counts as silent, or an empty string.
std::string find_primary_silence(const RecoveryContext& context, Duration silence_timeout) {
  const ClusterRecord& record = context.record;
  if (context.peers.find_node(record.primary()) != nullptr ||
      context.peers.get_silence(record.primary()) < silence_timeout ||
      (context.has_better_monitor &&
       context.peers.get_common_silence(record.primary()) < silence_timeout / 2))
    return "";

  // A voter that this monitor cannot reach may still be acknowledging, unless the primary is frozen.
  const Membership& membership = context.membership;
  const rule::NodeSet unknown_nodes = membership.select_nodes([&](std::size_t index) {
    return context.peers.find_node(membership[index].name) == nullptr &&
           !context.peers.is_refusing(membership[index].name);
  });
  const rule::NodeSet hearing_nodes = get_hearing_standbys(context, silence_timeout);
  const ViewQuorum quorum = make_newest_view_quorum(context);
  const bool may_commit = quorum.is_freeze() ? hearing_nodes != 0 && membership.get_rule().is_satisfied(
                                                                         quorum.get_roles().primary_index,
                                                                         unknown_nodes | hearing_nodes)
                                             : quorum.is_commit_set(unknown_nodes | hearing_nodes);
  if (may_commit) return "";
  return fmt::format("primary {} was silent for {} ms", record.primary(), to_milliseconds(silence_timeout));
}

// The site-loss rule is withdrawn, or its suspension ends, once the primary and its healthy voters can meet
// the normal rule, whether or not this monitor reaches them. That moves the primary only if the normal rule
// cannot be met from where it is.
std::optional<Operation> find_rule_restoration(const RecoveryContext& context) {
  const Configuration& configuration = context.record.configuration();
  if (!configuration.is_site_loss_rule_active() && !configuration.is_site_loss_rule_suspended())
    return std::nullopt;
  Operation operation = make_operation("the normal rule can be met again");
  *operation.mutable_configuration() = configuration;
  operation.mutable_configuration()->set_is_site_loss_rule_active(false);
  operation.mutable_configuration()->set_is_site_loss_rule_suspended(false);
  const auto plan = probe_recovery(context, operation);
  if (!plan) return std::nullopt;

  const Membership& membership = context.membership;
  const rule::Rule& rule = membership.get_normal_rule();
  const std::size_t primary_index = membership.find_index(context.record.primary()).value();
  const NodeReports reports = predict_fence_reports(context);
  // A voter that still awaits its data keeps its site lost, so site_loss_rule would start again at once.
  const rule::NodeSet awaiting_nodes = membership.select_nodes([&](std::size_t index) {
    const auto report = reports.find(membership[index].name);
    return report != reports.end() &&
           is_awaiting_data(*report->second.status, report->second.verified_lsn, context.known_commit_lsn);
  });
  const rule::NodeSet current_nodes =
      (membership.find_nodes(context.find_primary_status()->healthy_voters()) & ~awaiting_nodes) |
      rule::make_node_set(primary_index);
  const bool is_needless_move =
      plan->primary_index != primary_index && rule.is_satisfied(primary_index, membership.get_all_nodes());
  if (is_needless_move || !can_acknowledge(rule, plan->primary_index, current_nodes, reports))
    return std::nullopt;
  return operation;
}

std::optional<Operation> find_site_loss(const RecoveryContext& context) {
  const Configuration& configuration = context.record.configuration();
  if (configuration.site_loss_rule().empty() || configuration.is_site_loss_rule_active() ||
      context.peers.find_node(context.record.primary()) == nullptr ||
      !context.peers.is_required_site_lost(context.membership)) {
    return std::nullopt;
  }
  const auto plan = probe_recovery(context, {});
  if (!plan || !plan->membership.get_configuration().is_site_loss_rule_active()) return std::nullopt;
  return make_operation("a site was lost; site_loss_rule applies");
}

// Whether the primary would have a commit set if every standby replayed.
bool is_awaiting_only_replay(const RecoveryContext& context) {
  Operation operation;
  operation.set_primary(context.record.primary());
  const auto plan = probe_recovery(context, operation);
  return plan && rule::contains(plan->ready_nodes, plan->primary_index) &&
         plan->membership.get_rule().is_satisfied(plan->primary_index, plan->ready_nodes);
}

// Returns the refusal of writes that a standby hears from the primary, if it has lasted long enough for a
// failover to follow after kImprovementDelay.
const WriteRefusal* find_relayed_refusal(const RecoveryContext& context) {
  const rule::NodeSet standbys = get_hearing_standbys(context, context.peers.get_reachability_timeout());
  for (const std::string& name : context.membership.get_names(standbys)) {
    const NodeStatus& status = *context.find_registered_node(name);
    if (status.epoch() == context.record.epoch() && status.has_primary_write_refusal() &&
        !is_mutated("ignore_relayed_refusal") &&
        std::chrono::milliseconds(status.primary_write_refusal().duration_ms()) >=
            get_failure_timeout(context) - kImprovementDelay)
      return &status.primary_write_refusal();
  }
  return nullptr;
}

// The heartbeats differ in age. With half the timeout, all of them show a cut by the time that it counts,
// whether it affects the primary alone or the other candidates too.
RecoveryContext make_probe_context(RecoveryContext context) {
  context.max_connection_silence /= 2;
  return context;
}

// Whether the primary has a commit set, and a recovery would choose it again.
bool is_primary_best_candidate(const RecoveryContext& context) {
  const auto plan = probe_recovery(make_probe_context(context), {});
  return plan && plan->can_meet_rule && plan->get_primary() == context.record.primary();
}

// A live primary that cannot commit is replaced only if writes would resume. If this monitor does not reach
// it, its freeze or its refusal of writes, as the standbys report them, shows that it cannot commit.
std::optional<Operation> find_improvement(const RecoveryContext& context) {
  if (context.record.epoch() == 0) return std::nullopt;
  const std::string& primary = context.record.primary();
  const bool is_hidden = context.peers.find_node(primary) == nullptr;
  const WriteRefusal* refusal = is_hidden ? find_relayed_refusal(context) : nullptr;
  const bool is_frozen = is_hidden && make_newest_view_quorum(context).is_freeze();
  if (is_hidden && refusal == nullptr && !is_frozen) return std::nullopt;
  const bool is_hidden_and_intact = refusal != nullptr && !refusal->has_disk_fault();
  const RecoveryContext probe_context = make_probe_context(context);
  const auto plan = probe_recovery(probe_context, {});
  if (!plan || !(plan->can_meet_rule || (is_hidden_and_intact && plan->can_meet_rule_with_old_primary)))
    return std::nullopt;
  Operation operation = make_operation(fmt::format("primary {} could not commit", primary));
  if (plan->get_primary() == primary) {
    const bool restores_rule = context.record.configuration().is_site_loss_rule_active() &&
                               !plan->membership.get_configuration().is_site_loss_rule_active();
    return restores_rule ? std::optional(operation) : std::nullopt;
  }
  // A promotion would end the operator's pause, and cannot end a stall.
  if (is_replay_blocked(NodeCondition(*context.peers.find_node(plan->get_primary()))) &&
      ((is_hidden_and_intact && !is_frozen) || is_awaiting_only_replay(probe_context)))
    return std::nullopt;
  operation.set_replaced_primary(primary);
  return operation;
}

// Returns a switchover from a primary with a corrupt store, if the intact members can meet the rule.
std::optional<Operation> find_intact_replacement(const RecoveryContext& context,
                                                 Duration corruption_duration) {
  const std::string& primary = context.record.primary();
  Operation operation = make_operation(fmt::format("primary {} had a corrupt store", primary));
  operation.set_trigger(RECOVERY_TRIGGER_CORRUPT_STORE);
  const auto& history = context.record.history();
  const bool is_retry = !history.empty() && history.rbegin()->trigger() == operation.trigger() &&
                        history.rbegin()->replaced_primary() == primary;
  if (corruption_duration < (is_retry ? kCorruptPrimaryBackoff : kCorruptPrimaryDelay)) return std::nullopt;
  operation.set_replaced_primary(primary);
  const auto plan = probe_recovery(context, operation);
  if (!plan) return std::nullopt;
  const rule::NodeSet intact_nodes = plan->membership.select_nodes([&](std::size_t index) {
    return rule::contains(plan->ready_nodes, index) &&
           !NodeCondition(*context.peers.find_node(plan->membership[index].name)).has_unusable_store();
  });
  Operation switchover = operation;
  switchover.set_primary(plan->get_primary());
  const bool can_switch = plan->membership.get_rule().is_satisfied(plan->primary_index, intact_nodes) &&
                          check_operation(context, switchover);
  return can_switch ? std::optional(operation) : std::nullopt;
}

}  // namespace

void FailureDetector::update_timers(const RecoveryContext& context) {
  const ClusterRecord& record = context.record;
  const TimePoint now = context.peers.get_time();
  if (record.fence_epoch() != timers_.fence_epoch) timers_ = {.fence_epoch = record.fence_epoch()};
  timers_.claim.update(record.fence_epoch() > record.epoch(), now);
  const NodeStatus* primary_status = context.find_last_primary_status();
  timers_.corruption.update(primary_status != nullptr && NodeCondition(*primary_status).has_unusable_store(),
                            now);
  if (is_committing(context)) {
    timers_.unwritable_time.reset();
  } else if (!timers_.unwritable_time) {
    const PrimaryStatus* primary = context.find_primary_status();
    timers_.unwritable_time = now;
    timers_.last_commit_time = primary == nullptr ? now
                                                  : now - extrapolate_duration(context, record.primary(),
                                                                               primary->commit_stall_ms());
  }
  const bool is_due = is_blocked_for(context, get_failure_timeout(context) - kImprovementDelay);
  if (is_due && find_improvement(context)) {
    timers_.improvement.update(true, now);
    return;
  }
  suspend_improvement_timer();
  // A stall that hides every candidate does not refute the improvement, and may recur.
  if (timers_.earlier_improvement_duration != Duration{} &&
      (!is_due || (is_primary_best_candidate(context) && !is_mutated("keep_refuted_improvement"))))
    timers_.earlier_improvement_duration = {};
}

void FailureDetector::suspend_improvement_timer() {
  if (!is_mutated("restart_improvement_timer"))
    timers_.earlier_improvement_duration += timers_.improvement.get_duration();
  timers_.improvement.reset();
}

void FailureDetector::skip_pause(Duration duration) {
  timers_.claim.skip_pause(duration);
  timers_.corruption.skip_pause(duration);
  if (timers_.unwritable_time) *timers_.unwritable_time += duration;
  timers_.last_commit_time += duration;
  suspend_improvement_timer();
}

bool FailureDetector::is_blocked_for(const RecoveryContext& context, Duration duration) const {
  return timers_.unwritable_time && context.peers.get_time() - timers_.last_commit_time >= duration;
}

// A primary that is cut off one way first refuses writes, and goes silent only when its sessions time out.
Duration FailureDetector::get_silence_timeout(const RecoveryContext& context) const {
  const Duration timeout = get_failure_timeout(context);
  const NodeStatus* status = context.find_last_primary_status();
  const bool was_refusing = status != nullptr && !status->primary().write_refusal().empty();
  // If writes had already been blocked for the whole timeout, the silence is a second fault.
  const Duration silence = context.peers.get_silence(context.record.primary());
  const bool has_expired =
      was_refusing && is_blocked_for(context, timeout) && !is_blocked_for(context, timeout + silence);
  return has_expired ? context.peers.get_reachability_timeout() : timeout;
}

// A monitor gives up its recovery with the lease, so a successor that could finish one need not wait.
bool FailureDetector::is_claim_in_progress(const RecoveryContext& context) const {
  const std::uint64_t fence_epoch = context.record.fence_epoch();
  return fence_epoch > context.record.epoch() && !timers_.claim.has_held_for(kStallTimeout) &&
         (fence_epoch != inherited_fence_epoch_ || !probe_recovery(context, {}));
}

std::optional<Operation> FailureDetector::find_needed_recovery(const RecoveryContext& context) const {
  const ClusterRecord& record = context.record;
  if (record.fence_epoch() == 0) return find_bootstrap(context);

  if (record.fence_epoch() > record.epoch()) {
    // The fence has already stopped the primary, so there is nothing to probe for.
    if (is_claim_in_progress(context)) return std::nullopt;
    return make_operation(fmt::format("the claim of epoch {} was abandoned", record.fence_epoch()));
  }
  if (auto operation = find_handover(context)) return operation;
  if (auto operation = is_committing(context) ? find_rule_restoration(context) : find_failover(context))
    return operation;
  if (is_committing(context) && timers_.corruption.has_held_for({})) {
    if (auto operation = find_intact_replacement(context, timers_.corruption.get_duration()))
      return operation;
  }
  return find_slow_primary_replacement(context);
}

std::optional<Operation> FailureDetector::find_failover(const RecoveryContext& context) const {
  if (std::string cause = find_primary_exit(context); !cause.empty()) {
    const Operation operation = make_operation(std::move(cause));
    // That epoch cannot resume, so a fence stops nothing. Otherwise: the needed standbys have very slow
    // disks, and start to save the fence only when their probes have finished.
    RecoveryContext stalled_context = context;
    stalled_context.expects_stalled_reports = !is_mutated("fence_after_slow_probe");
    const bool may_finish = probe_recovery(context, operation) || probe_recovery(stalled_context, operation);
    return may_finish ? std::optional(operation) : std::nullopt;
  }
  // A silent primary may return, and commit with standbys that cannot save a fence.
  if (std::string cause = find_primary_silence(context, get_silence_timeout(context)); !cause.empty()) {
    const Operation operation = make_operation(std::move(cause));
    return probe_recovery(context, operation) ? std::optional(operation) : std::nullopt;
  }
  if (auto operation = find_site_loss(context)) return operation;
  if (!is_blocked_for(context, get_failure_timeout(context))) return std::nullopt;
  const TimePoint improvement_time = context.peers.get_time() - timers_.improvement.get_duration();
  const Duration remaining_delay =
      std::max(kImprovementDelay - timers_.earlier_improvement_duration, kMinImprovementDelay);
  // An improvement that appeared together with the refusal is not the effect of a healing cut.
  const Duration delay = std::min(remaining_delay, improvement_time - timers_.unwritable_time.value());
  return timers_.improvement.has_held_for(delay) ? find_improvement(context) : std::nullopt;
}

std::optional<Operation> FailureDetector::find_bootstrap(const RecoveryContext& context) const {
  Operation operation = make_operation("cluster initialized");
  const auto plan = probe_recovery(context, operation);
  if (!plan || !plan->can_meet_rule) return std::nullopt;
  // Until every pair is connected, the order of connecting would choose the primary instead of the priority.
  const Membership& membership = context.membership;
  const rule::NodeSet all_nodes = membership.get_all_nodes();
  const rule::NodeSet connected_nodes = membership.select_nodes([&](std::size_t index) {
    const NodeStatus* status = context.find_registered_node(membership[index].name);
    return status != nullptr &&
           (membership.find_nodes(status->connected_peers()) | rule::make_node_set(index)) == all_nodes;
  });
  const bool is_complete = (plan->ready_nodes & connected_nodes) == all_nodes;
  if (!is_complete && !is_blocked_for(context, context.config.timeouts.failure_timeout)) return std::nullopt;
  return operation;
}

}  // namespace sitelog::consensus
