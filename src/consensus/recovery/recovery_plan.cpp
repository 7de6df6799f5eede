#include "consensus/recovery/recovery_plan.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>
#include <tuple>
#include <vector>

#include "consensus/health/ack_forecast.h"
#include "consensus/health/log_damage.h"
#include "consensus/health/node_health.h"
#include "consensus/recovery/commit_sets.h"
#include "consensus/recovery/recovery_quorum.h"

namespace sitelog::consensus {
namespace {

using rule::contains;
using rule::NodeSet;

Lsn find_longest_log(const NodeReports& reports) {
  Lsn longest_lsn;
  for (const auto& [name, report] : reports) longest_lsn = std::max(longest_lsn, report.end_lsn);
  return longest_lsn;
}

NodeSet find_silent_nodes(const Membership& membership, const NodeStatus& status, Duration timeout) {
  NodeSet nodes = 0;
  for (const Silence& silence : status.member_silences()) {
    if (silence.duration_ms() < to_milliseconds(timeout)) continue;
    if (const auto index = membership.find_index(silence.node())) nodes |= rule::make_node_set(*index);
  }
  return nodes;
}

// Returns the members that the node of `status` is connected to, and has heard within `timeout`.
NodeSet find_connected_nodes(const Membership& membership, const NodeStatus& status, Duration timeout) {
  return membership.find_nodes(status.connected_peers()) & ~find_silent_nodes(membership, status, timeout);
}

// Plans for one end LSN and one configuration.
class Planner {
 public:
  Planner(const RecoveryContext& context, const NodeReports& reports, const Membership& membership,
          Lsn end_lsn, const Operation& operation)
      : context_(context),
        reports_(reports),
        membership_(membership),
        end_lsn_(end_lsn),
        operation_(operation),
        rows_(make_rows()),
        current_nodes_(select_current_nodes()),
        fast_nodes_(find_fast_nodes()) {}

  Result<RecoveryPlan> make_plan(const std::string& requested_primary) const {
    std::optional<std::size_t> best_index;
    Rank best_rank;
    for (std::size_t index = 0; index < membership_.size(); ++index) {
      if (find_report(index) == nullptr) continue;
      if (!requested_primary.empty() && membership_[index].name != requested_primary) continue;
      const Rank rank = rank_candidate(index);
      if (best_index && rank <= best_rank) continue;
      best_index = index;
      best_rank = rank;
    }
    if (!best_index) {
      if (requested_primary.empty()) return make_error("no member is reachable");
      return make_error("node {} is not a reachable member", requested_primary);
    }
    const NodeSet holders = get_holders();
    return RecoveryPlan{.membership = membership_,
                        .primary_index = *best_index,
                        .end_lsn = end_lsn_,
                        .holders = holders,
                        .ready_nodes = get_ready_nodes(*best_index),
                        .can_meet_rule = can_commit(*best_index, get_ready_nodes(*best_index)),
                        .can_meet_rule_with_old_primary =
                            can_commit_with_old_primary(*best_index, get_ready_nodes(*best_index)),
                        .is_log_protected = is_log_protected(*best_index, holders),
                        .leaving_holder = find_leaving_holder(*best_index, holders)};
  }

  // Whether step 6 can complete once `fetching_nodes` have fetched the log.
  bool can_activate(const RecoveryPlan& plan, NodeSet fetching_nodes) const {
    const NodeSet future_holders = find_future_holders(fetching_nodes);
    return contains(future_holders, plan.primary_index) &&
           (is_log_protected(plan.primary_index, future_holders) ||
            membership_.get_rule().is_satisfied(plan.primary_index, future_holders));
  }

  bool can_fetch_log(std::size_t index) const {
    return contains(find_future_holders(membership_.get_all_nodes()), index);
  }

  // Returns a member that leaves the cluster while the others may not hold its confirmed writes as the normal
  // rule requires, or an empty string. `holders` count as having the whole log, and so does a member that
  // leaves without a report. `site_loss_rule` is no operator's consent to give up a copy. A corrupt store
  // replaces no copy, because the log that it has applied may be trimmed. Nor does a damaged log.
  std::string find_leaving_holder(std::size_t primary_index, NodeSet holders) const {
    const Membership& old_membership = context_.membership;
    const auto old_primary_index = old_membership.find_index(context_.record.primary());
    const rule::Rule& rule = membership_.get_normal_rule();
    const NodeSet intact_nodes = ~find_corrupt_nodes() & ~find_damaged_nodes();
    if (!old_primary_index ||
        (contains(intact_nodes, primary_index) && rule.is_satisfied(primary_index, holders & intact_nodes)))
      return "";
    for (const rule::Member& member : old_membership.get_rule().get_members()) {
      if (membership_.find_index(member.name)) continue;
      const auto report = reports_.find(member.name);
      const Lsn held_lsn = report == reports_.end() ? end_lsn_ : std::min(report->second.end_lsn, end_lsn_);
      if (held_lsn == Lsn{}) continue;
      const NodeSet copies =
          intact_nodes &
          (holders | select_reporters([&](const NodeReport& other) { return other.end_lsn >= held_lsn; }));
      const auto is_replaced = [&](NodeSet commit_set) {
        return rule.is_satisfied(primary_index, commit_set | copies);
      };
      if ((copies & membership_.get_site_nodes(member.site)) == 0 ||
          !holds_for_every_commit_set(old_membership.get_normal_rule(), *old_primary_index, membership_,
                                      is_replaced)) {
        return member.name;
      }
    }
    return "";
  }

  NodeSet get_reporters() const {
    return select_reporters([](const NodeReport&) { return true; });
  }

  NodeSet find_corrupt_nodes() const {
    return select_reporters([](const NodeReport& report) { return has_corrupt_store(*report.status); });
  }

  NodeSet find_damaged_nodes() const {
    std::vector<const NodeStatus*> statuses;
    for (const auto& [name, report] : reports_) statuses.push_back(report.status);
    return select_reporters(
        [&](const NodeReport& report) { return has_repairable_log_damage(*report.status, statuses); });
  }

  // Returns the reporters that do not lag. Uncommitted log is no lag.
  NodeSet get_current_nodes() const { return current_nodes_; }

 private:
  using Rank = std::tuple<bool, bool, bool, bool, bool, bool, bool, bool, bool, bool, bool, bool, int, Lsn>;

  // What the ranks of all candidates need from one member. It is computed once, because a plan is made for
  // each status.
  struct Row {
    const NodeReport* report = nullptr;
    NodeSet silent_nodes = 0;
    NodeSet connected_nodes = 0;  // Without `silent_nodes`.
  };

  std::vector<Row> make_rows() const {
    std::vector<Row> rows(membership_.size());
    for (const auto& [name, report] : reports_) {
      const auto index = membership_.find_index(name);
      if (!index) continue;
      const Duration timeout = context_.max_connection_silence;
      rows[*index] = {&report, find_silent_nodes(membership_, *report.status, timeout),
                      find_connected_nodes(membership_, *report.status, timeout)};
    }
    return rows;
  }

  NodeSet select_current_nodes() const {
    const Lsn commit_lsn = std::min(end_lsn_, context_.known_commit_lsn);
    return membership_.select_nodes([&](std::size_t index) {
      const NodeReport* report = find_report(index);
      return report != nullptr &&
             (commit_lsn - report->end_lsn <= context_.config.replication.max_voter_lag_bytes ||
              context_.is_within_lag_limit(membership_[index].name, report->end_lsn));
    });
  }

  const NodeReport* find_report(std::size_t index) const { return rows_[index].report; }

  template <class Predicate>
  NodeSet select_reporters(Predicate predicate) const {
    return membership_.select_nodes([&](std::size_t index) {
      const NodeReport* report = find_report(index);
      return report != nullptr && predicate(*report);
    });
  }

  NodeSet get_holders() const {
    return select_reporters([&](const NodeReport& report) { return report.end_lsn >= end_lsn_; });
  }

  // The log spreads only over the connections between nodes. A node that leaves the cluster can be a source.
  NodeSet find_future_holders(NodeSet fetching_nodes) const {
    NameList sources;
    for (const auto& [name, report] : reports_) {
      if (report.end_lsn >= end_lsn_) *sources.Add() = name;
    }
    NodeSet holders = membership_.find_nodes(sources);
    for (int index = 0; index < sources.size(); ++index) {
      const NodeSet receivers = membership_.select_nodes([&](std::size_t receiver_index) {
        const NodeReport* report = find_report(receiver_index);
        return contains(fetching_nodes & ~holders, receiver_index) && report != nullptr &&
               report->status->disk_fault().empty() &&
               contains_name(report->status->connected_peers(), sources[index]);
      });
      sources.MergeFrom(membership_.get_names(receivers));
      holders |= receivers;
    }
    return holders;
  }

  bool is_log_protected(std::size_t primary_index, NodeSet holders) const {
    if (!find_leaving_holder(primary_index, holders).empty()) return false;
    if (end_lsn_ <= context_.known_commit_lsn) return true;
    const Membership& old_membership = context_.membership;
    const auto old_primary_index = old_membership.find_index(context_.record.primary());
    if (!old_primary_index) return true;
    const NodeSet old_site_nodes = membership_.get_site_nodes(old_membership[*old_primary_index].site);
    return (holders & ~old_site_nodes) != 0;
  }

  NodeSet get_ready_nodes(std::size_t primary_index) const {
    const NodeSet connected_nodes = rows_[primary_index].connected_nodes | rule::make_node_set(primary_index);
    return connected_nodes & current_nodes_ & membership_.select_nodes([&](std::size_t index) {
      const Row& row = rows_[index];
      return row.report != nullptr && row.report->status->disk_fault().empty() &&
             !contains(row.silent_nodes, primary_index);
    });
  }

  bool can_commit(std::size_t primary_index, NodeSet nodes) const {
    return contains(nodes, primary_index) &&
           can_acknowledge(membership_.get_rule(), primary_index, nodes, reports_);
  }

  // An old primary that this monitor does not reach learns of the new epoch from the candidate, and follows
  // it.
  bool can_commit_with_old_primary(std::size_t index, NodeSet ready_nodes) const {
    const std::string& name = context_.record.primary();
    const auto old_index = membership_.find_index(name);
    return old_index && context_.peers.find_node(name) == nullptr &&
           contains(rows_[index].connected_nodes, *old_index) &&
           can_commit(index, ready_nodes | rule::make_node_set(*old_index));
  }

  // Returns the reporters that are not clearly slower than the fastest one.
  NodeSet find_fast_nodes() const {
    std::optional<Duration> best_delay;
    for (const auto& [name, report] : reports_) {
      const Duration delay = estimate_tail_delay(report.status->health());
      if (report.status->health().flush_us() != 0) best_delay = std::min(best_delay.value_or(delay), delay);
    }
    return select_reporters([&](const NodeReport& report) {
      return !is_clearly_slower(estimate_tail_delay(report.status->health()),
                                best_delay.value_or(Duration{}));
    });
  }

  // Higher is better. A suspect comes last, because its host or disk has just failed.
  Rank rank_candidate(std::size_t index) const {
    const NodeReport& report = *find_report(index);
    const NodeSet ready_nodes = get_ready_nodes(index);
    const config::ReplicationConfig& replication = context_.config.replication;
    const std::uint64_t replay_backlog_bytes = end_lsn_ - Lsn{report.status->replayed_lsn()};
    const bool is_ready = contains(ready_nodes, index) && !is_replay_blocked(*report.status) &&
                          replay_backlog_bytes <= 2 * replication.max_replay_lag_bytes;
    const bool can_serve = report.status->is_replay_paused() || !report.status->is_replay_stalled();
    // A change of the configuration that needs a blocked replay is refused, instead of moving the primary.
    const bool has_commit_set =
        operation_.has_configuration()
            ? contains(ready_nodes, index) && membership_.get_rule().is_satisfied(index, ready_nodes)
            : can_serve && can_commit(index, ready_nodes);
    // The pauses of a first start say nothing about a host.
    const NodeSet fast_nodes = (context_.record.epoch() == 0 ? 0 : fast_nodes_) & ready_nodes;
    const bool is_primary_process = report.status->incarnation() == context_.record.primary_incarnation();
    return {report.status->suspect_reason().empty(),
            has_commit_set,
            has_commit_set || (is_ready && can_commit_with_old_primary(index, ready_nodes)),
            is_ready,
            context_.prefers_holders && can_commit(index, ready_nodes & get_holders()),
            is_primary_process || !has_corrupt_store(*report.status),
            is_primary_process || !report.status->is_store_loading(),
            membership_[index].name == context_.record.primary(),
            contains(fast_nodes, index) && membership_.get_rule().is_satisfied(index, fast_nodes),
            membership_[index].site == membership_.get_configuration().preferred_site(),
            contains(fast_nodes, index),
            replay_backlog_bytes <= replication.window_bytes,
            membership_.get_member(index).priority(),
            report.end_lsn};
  }

  const RecoveryContext& context_;
  const NodeReports& reports_;
  const Membership& membership_;
  Lsn end_lsn_;
  const Operation& operation_;
  std::vector<Row> rows_;  // By member index.
  NodeSet current_nodes_;
  NodeSet fast_nodes_;
};

// Returns the commit LSN of the epoch's primary if that very process reported, or if it is frozen. Nothing
// beyond it was confirmed or read, so the rest of the log may be voided.
std::optional<Lsn> find_exact_commit_lsn(const RecoveryContext& context, const NodeReports& reports) {
  if (is_certainly_frozen(context, reports)) return context.known_commit_lsn;
  const auto report = reports.find(context.record.primary());
  if (report == reports.end() || report->second.is_suspect ||
      report->second.status->incarnation() != context.record.primary_incarnation()) {
    return std::nullopt;
  }
  return std::max(Lsn{report->second.status->commit_lsn()}, context.known_commit_lsn);
}

// Steps 5 and 6 for one configuration.
Result<RecoveryPlan> plan_for_membership(const RecoveryContext& context, const NodeReports& reports,
                                         const Operation& operation, const Membership& membership) {
  const Lsn longest_lsn = find_longest_log(reports);
  const Planner planner(context, reports, membership, longest_lsn, operation);
  auto plan = planner.make_plan(operation.primary());
  if (!plan) return plan;
  if (operation.accept_data_loss()) {
    if (planner.can_fetch_log(plan->primary_index)) return plan;
    return make_error(
        "node {} cannot fetch the log up to LSN {}: it has a disk fault or no connection to a holder; repair "
        "that, promote a holder, or stop the holders to give up their log",
        plan->get_primary(), longest_lsn);
  }

  if (longest_lsn < context.known_commit_lsn) {
    return make_error("the longest reachable log ends at LSN {}, but LSN {} is committed", longest_lsn,
                      context.known_commit_lsn);
  }
  const NodeSet reporters = planner.get_reporters();
  if (const std::string name = planner.find_leaving_holder(plan->primary_index, reporters); !name.empty()) {
    if (const NodeSet corrupt_nodes = planner.find_corrupt_nodes(); corrupt_nodes != 0) {
      return make_error(
          "node {} may hold confirmed writes that the remaining members do not hold as the rule requires, "
          "because the store of {} is corrupt; wait until that is replaced, or first start or add standbys",
          name, fmt::join(membership.get_names(corrupt_nodes), ", "));
    }
    if (const NodeSet damaged_nodes = planner.find_damaged_nodes(); damaged_nodes != 0) {
      return make_error(
          "node {} may hold confirmed writes that the remaining members do not hold as the rule requires, "
          "because the log of {} is damaged; wait until that is repaired, or first start or add standbys",
          name, fmt::join(membership.get_names(damaged_nodes), ", "));
    }
    return make_error(
        "writes would stop without node {}, and it may hold confirmed writes that the remaining members do "
        "not "
        "hold as the rule requires: {}; first start or add standbys, or `sitelog rule set` a rule that they "
        "meet",
        name, membership.get_normal_rule().describe_unmet_clauses(plan->primary_index, reporters));
  }
  if (planner.can_activate(*plan, planner.get_current_nodes())) return plan;
  if (const auto commit_lsn = find_exact_commit_lsn(context, reports)) {
    return Planner(context, reports, membership, *commit_lsn, operation).make_plan(operation.primary());
  }
  if (planner.can_activate(*plan, membership.get_all_nodes())) return plan;

  // Any quorum holds every confirmed write, so the other reports may decide as if these nodes were silent.
  NodeReports shorter_reports = reports;
  std::erase_if(shorter_reports, [&](const auto& entry) { return entry.second.end_lsn == longest_lsn; });
  if (check_recovery_quorum(context, shorter_reports)) {
    if (auto shorter_plan = plan_for_membership(context, shorter_reports, operation, membership))
      return shorter_plan;
  }
  // The rule may allow only a candidate of lower rank, such as a suspect, to form a commit set.
  for (const auto& [name, report] : reports) {
    if (!operation.primary().empty() && name != operation.primary()) continue;
    auto other_plan = planner.make_plan(name);
    if (other_plan && planner.can_activate(*other_plan, membership.get_all_nodes())) return other_plan;
  }
  return make_error("the log up to LSN {} cannot be copied to a commit set or to another site", longest_lsn);
}

Result<RecoveryPlan> plan_for_configuration(const RecoveryContext& context, const NodeReports& reports,
                                            const Operation& operation, const Configuration& configuration) {
  return Membership::parse(configuration).and_then([&](const Membership& membership) {
    return plan_for_membership(context, reports, operation, membership);
  });
}

// A node that awaits its data is ready if it lacks at most `max_voter_lag_bytes`, but its copy can be slow.
bool can_meet_rule_without_copies(const RecoveryPlan& plan, const NodeReports& reports, Lsn commit_lsn) {
  const NodeSet nodes_with_data = plan.membership.select_nodes([&](std::size_t index) {
    if (!contains(plan.ready_nodes, index)) return false;
    const NodeReport& report = reports.at(plan.membership[index].name);
    return !is_awaiting_data(*report.status, report.end_lsn, commit_lsn);
  });
  return plan.can_meet_rule && plan.membership.get_rule().is_satisfied(plan.primary_index, nodes_with_data);
}

// A forced promotion needs no recovery quorum, so it must not replace a primary that it could have fenced.
Result<> check_primary_is_stopped(const RecoveryContext& context) {
  const std::string& primary = context.record.primary();
  const auto primary_index = context.membership.find_index(primary);
  if (!primary_index) return {};
  if (const NodeStatus* status = context.peers.find_node(primary)) {
    const bool is_claimed = context.record.fence_epoch() > context.record.epoch();
    if (!status->has_primary() || (!is_claimed && !status->primary().write_refusal().empty())) return {};
    return make_error("{0} is still the primary; use `sitelog switchover`, or stop {0} first", primary);
  }
  const auto make_refusal = [&](const std::string& observer) {
    return make_error(
        "{0} reaches the primary {1}, but the active monitor does not; repair that connection, or stop {1} "
        "first",
        observer, primary);
  };
  for (const config::ProcessConfig& monitor : context.config.monitors) {
    const MonitorStatus* status = context.peers.find_monitor(monitor.name);
    if (status != nullptr && contains_name(status->reachable_nodes(), primary))
      return make_refusal(monitor.name);
  }
  for (const std::string& name : context.peers.get_reachable_nodes()) {
    const NodeStatus* status = context.find_registered_node(name);
    if (status != nullptr &&
        contains(find_connected_nodes(context.membership, *status, context.peers.get_reachability_timeout()),
                 *primary_index)) {
      return make_refusal(name);
    }
  }
  return {};
}

// Replaces step 4 in a forced promotion.
Result<> check_forced_reports(const RecoveryContext& context, const NodeReports& reports,
                              const Operation& operation) {
  SITELOG_RETURN_IF_ERROR(check_primary_is_stopped(context));
  if (const Lsn longest_lsn = find_longest_log(reports); longest_lsn < Lsn{operation.min_start_lsn()}) {
    return make_error(
        "the promotion must keep the log up to LSN {}, but the nodes that report hold it only up to LSN {}; "
        "restore its holder, or see the new loss with --dry-run",
        operation.min_start_lsn(), longest_lsn);
  }
  return operation.needs_recovery_quorum() ? check_recovery_quorum(context, reports) : Result<>{};
}

template <class MakeReport>
NodeReports collect_reports(const RecoveryContext& context, MakeReport make_report) {
  NodeReports reports;
  for (const Member& member : context.record.configuration().members()) {
    const NodeStatus* status = context.find_registered_node(member.name());
    if (status == nullptr) continue;
    if (const std::optional<NodeReport> report = make_report(*status))
      reports.emplace(member.name(), *report);
  }
  return reports;
}

}  // namespace

const NodeStatus* RecoveryContext::find_registered_node(const std::string& name) const {
  const NodeStatus* status = peers.find_node(name);
  return status != nullptr && status->is_registered() && status->cluster_id() == record.cluster_id()
             ? status
             : nullptr;
}

const PrimaryStatus* RecoveryContext::find_primary_status() const {
  const NodeStatus* status = find_registered_node(record.primary());
  const bool is_current_primary =
      status != nullptr && status->has_primary() && status->epoch() == record.fence_epoch();
  return is_current_primary ? &status->primary() : nullptr;
}

const NodeStatus* RecoveryContext::find_last_primary_status() const {
  const NodeStatus* status = peers.find_last_status(record.primary());
  return status != nullptr && status->has_primary() && status->epoch() == record.fence_epoch() ? status
                                                                                               : nullptr;
}

bool RecoveryContext::is_writable() const {
  const PrimaryStatus* primary = find_primary_status();
  return primary != nullptr && primary->is_serving() && primary->write_refusal().empty();
}

bool RecoveryContext::is_within_lag_limit(const std::string& name, Lsn lsn) const {
  return lsn >= earlier_commit_lsn && contains_name(record.voters(), name);
}

bool is_replay_blocked(const NodeStatus& status) {
  return status.is_replay_paused() || status.is_replay_stalled();
}

bool has_corrupt_store(const NodeStatus& status) { return !status.log_health().store_corruption().empty(); }

bool can_acknowledge(const rule::Rule& rule, std::size_t primary_index, NodeSet standbys,
                     const NodeReports& reports) {
  if (std::ranges::none_of(reports,
                           [](const auto& entry) { return is_replay_blocked(*entry.second.status); }))
    return rule.is_satisfied(primary_index, standbys);
  std::vector<AckDelays> delays;
  for (const rule::Member& member : rule.get_members()) {
    const auto report = reports.find(member.name);
    delays.emplace_back(kZeroAckDelays)
        .apply_faults(/*has_disk_fault=*/false,
                      report != reports.end() && is_replay_blocked(*report->second.status));
  }
  return AckForecast(rule, primary_index, std::move(delays)).can_commit(standbys);
}

NodeReports collect_fence_reports(const RecoveryContext& context) {
  return collect_reports(context, [&](const NodeStatus& status) -> std::optional<NodeReport> {
    const FenceReport& report = status.fence_report();
    if (report.fence_epoch() != context.record.fence_epoch() ||
        report.claim_id() != context.record.claim_id()) {
      return std::nullopt;
    }
    return NodeReport{&status, Lsn{report.end_lsn()}, report.is_suspect()};
  });
}

NodeReports predict_fence_reports(const RecoveryContext& context) {
  return collect_reports(context, [&](const NodeStatus& status) -> std::optional<NodeReport> {
    if (status.epoch() != context.record.epoch() || status.is_disk_stalled()) return std::nullopt;
    return NodeReport{&status, Lsn{status.received_lsn()}, status.is_suspect_in_epoch()};
  });
}

Result<RecoveryPlan> plan_recovery(const RecoveryContext& context, const NodeReports& reports,
                                   const Operation& operation) {
  if (reports.contains(operation.replaced_primary())) {
    NodeReports other_reports = reports;
    other_reports.erase(operation.replaced_primary());
    if (auto plan = plan_recovery(context, other_reports, operation); plan && plan->can_meet_rule)
      return plan;
  }
  if (const Lsn frozen_lsn = find_frozen_commit_lsn(reports).value_or(Lsn{});
      frozen_lsn > context.known_commit_lsn) {
    RecoveryContext frozen_context = context;
    frozen_context.known_commit_lsn = frozen_lsn;
    return plan_recovery(frozen_context, reports, operation);
  }
  SITELOG_RETURN_IF_ERROR(operation.accept_data_loss() ? check_forced_reports(context, reports, operation)
                                                       : check_recovery_quorum(context, reports));
  const Configuration& requested =
      operation.has_configuration() ? operation.configuration() : context.record.configuration();
  Configuration configuration = requested;
  configuration.set_is_site_loss_rule_active(false);
  configuration.set_is_site_loss_rule_suspended(false);
  auto normal_plan = plan_for_configuration(context, reports, operation, configuration);
  if ((normal_plan && can_meet_rule_without_copies(*normal_plan, reports, context.known_commit_lsn)) ||
      requested.site_loss_rule().empty())
    return normal_plan;
  if (requested.is_site_loss_rule_suspended()) {
    configuration.set_is_site_loss_rule_suspended(true);
    return plan_for_configuration(context, reports, operation, configuration);
  }

  // A change of the configuration never starts the site-loss rule, because the evidence concerns the old one.
  const bool was_weak = requested.is_site_loss_rule_active();
  const bool may_weaken =
      !operation.has_configuration() && context.peers.is_required_site_lost(context.membership);
  if (!was_weak && !may_weaken) return normal_plan;
  configuration.set_is_site_loss_rule_active(true);
  auto weak_plan = plan_for_configuration(context, reports, operation, configuration);
  return weak_plan && (weak_plan->can_meet_rule || was_weak) ? weak_plan : normal_plan;
}

Result<RecoveryPlan> probe_recovery(const RecoveryContext& context, const Operation& operation,
                                    const std::string& excluded_node) {
  NodeReports reports = predict_fence_reports(context);
  reports.erase(excluded_node);
  // While the log advances, one node's heartbeat can show a commit beyond the log in another's older one.
  RecoveryContext probe_context = context;
  if (context.is_writable())
    probe_context.known_commit_lsn = std::min(context.known_commit_lsn, find_longest_log(reports));
  return plan_recovery(probe_context, reports, operation);
}

}  // namespace sitelog::consensus
