#include "consensus/recovery/recovery_context.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "consensus/health/ack_forecast.h"

namespace sitelog::consensus {
namespace {

using rule::NodeSet;

// `Source` is a FenceReport or a NodeStatus.
template <class Source>
NodeReport make_report(const NodeStatus& status, const Source& source) {
  const LogHealth& health = status.log_health();
  return {{.token = source.token(),
           .directory_id = source.directory_id(),
           .saved_view = &source.view(),
           .verified_lsn = Lsn{source.verified_lsn()},
           .max_end_lsn = Lsn{std::max(source.verified_lsn(), source.max_end_lsn())},
           .is_repair_blocked =
               health.has_blocked_repair_lsn() && health.blocked_repair_lsn() == source.verified_lsn(),
           .is_attested = source.is_attested(),
           .can_be_attested = !status.is_unnamed()},
          &status,
          NodeCondition(status)};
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
  const auto& nodes = record.view().nodes();
  const auto node = std::ranges::find(nodes, name, &ViewNode::name);
  return lsn >= earlier_commit_lsn && node != nodes.end() && node->is_voter();
}

bool RecoveryContext::has_node_failed(const std::string& name) const {
  return peers.is_stopped(name) || peers.get_common_silence(name) >= config.timeouts.failure_timeout;
}

NodeReports collect_fence_reports(const RecoveryContext& context,
                                  std::span<const RequestKnowledge> requests) {
  NodeReports reports;
  for (const Member& member : context.record.configuration().members()) {
    const NodeStatus* status = context.find_registered_node(member.name());
    if (status == nullptr || !status->has_fence_report()) continue;
    const FenceReport& answer = status->fence_report();
    if (answer.fence_epoch() != context.record.fence_epoch() ||
        answer.claim_id() != context.record.claim_id() || answer.request_number() >= requests.size()) {
      continue;
    }
    NodeReport& report = reports[member.name()] = make_report(*status, answer);
    report.request = requests[answer.request_number()];
    report.is_repair_pending = answer.is_repair_pending();
    if (answer.has_primary_commit_lsn()) report.primary_commit_lsn = Lsn{answer.primary_commit_lsn()};
  }
  return reports;
}

NodeReport make_current_report(const ClusterRecord& record, const std::string& name,
                               const NodeStatus& status) {
  NodeReport report = make_report(status, status);
  // The fence would flush what the node has received, but that does not help beyond damage in flushed log.
  if (status.verified_lsn() >= status.flushed_lsn())
    report.verified_lsn = std::clamp(Lsn{status.received_lsn()}, report.verified_lsn, report.max_end_lsn);
  if (name == record.primary() && status.incarnation() == record.primary_incarnation())
    report.primary_commit_lsn = Lsn{status.commit_lsn()};
  return report;
}

NodeReports predict_fence_reports(const RecoveryContext& context) {
  NodeReports reports;
  for (const Member& member : context.record.configuration().members()) {
    const NodeStatus* status = context.find_registered_node(member.name());
    if (status != nullptr && status->epoch() == context.record.epoch() &&
        (!status->is_disk_stalled() || context.expects_stalled_reports))
      reports.emplace(member.name(), make_current_report(context.record, member.name(), *status));
  }
  return reports;
}

QuorumInput make_quorum_input(const RecoveryContext& context, const NodeReports& reports) {
  const ClusterRecord& record = context.record;
  SITELOG_CHECK(record.view().epoch() == record.epoch(), "view.epoch={} epoch={}", record.view().epoch(),
                record.epoch());
  QuorumInput input{context.membership.get_quorum_rules(), *context.view, context.known_commit_lsn,
                    std::vector<std::optional<QuorumReport>>(context.membership.size())};
  for (const auto& [name, report] : reports)
    input.reports[context.membership.find_index(name).value()] = static_cast<const QuorumReport&>(report);
  return input;
}

ViewQuorum make_newest_view_quorum(const RecoveryContext& context) {
  const View& view = find_newest_view(make_quorum_input(context, predict_fence_reports(context)));
  return ViewQuorum::parse(context.membership.get_quorum_rules(), view).value();
}

Lsn find_longest_log(const NodeReports& reports) {
  Lsn longest_lsn;
  for (const auto& [name, report] : reports) longest_lsn = std::max(longest_lsn, report.verified_lsn);
  return longest_lsn;
}

bool is_replay_blocked(const NodeCondition& condition) {
  return condition.find_fault({NodeFault::kBlockedReplay, NodeFault::kNoStore}) != nullptr;
}

NodeSet find_silent_nodes(const Membership& membership, const NodeStatus& status, Duration timeout) {
  NodeSet nodes = 0;
  for (const Silence& silence : status.member_silences()) {
    if (silence.duration_ms() < to_milliseconds(timeout)) continue;
    if (const auto index = membership.find_index(silence.node())) nodes |= rule::make_node_set(*index);
  }
  return nodes;
}

bool is_path_blocked(const NodeStatus& source_status, const std::string& receiver) {
  return contains_name(source_status.replication().blocked_peers(), receiver);
}

NodeSet find_connected_nodes(const Membership& membership, const NodeStatus& status, Duration timeout) {
  return membership.find_nodes(status.connected_peers()) & ~find_silent_nodes(membership, status, timeout);
}

bool can_acknowledge(const rule::Rule& rule, std::size_t primary_index, NodeSet standbys,
                     const NodeReports& reports) {
  if (std::ranges::none_of(reports,
                           [](const auto& entry) { return is_replay_blocked(entry.second.condition); }))
    return rule.is_satisfied(primary_index, standbys);
  std::vector<AckDelays> delays;
  for (const rule::Member& member : rule.get_members()) {
    const auto report = reports.find(member.name);
    delays.emplace_back(kZeroAckDelays)
        .apply_faults(/*has_disk_fault=*/false,
                      report != reports.end() && is_replay_blocked(report->second.condition));
  }
  return AckForecast(rule, primary_index, std::move(delays)).can_commit(standbys);
}

MemberReports::MemberReports(const Membership& membership, const NodeReports& reports)
    : reports_(membership.size()) {
  for (const auto& [name, report] : reports) {
    if (const auto index = membership.find_index(name)) reports_[*index] = &report;
  }
}

}  // namespace sitelog::consensus
