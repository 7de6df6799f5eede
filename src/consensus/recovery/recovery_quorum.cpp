#include "consensus/recovery/recovery_quorum.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "consensus/record/amendment.h"
#include "rule/analysis.h"

namespace sitelog::consensus {
namespace {

using rule::NodeSet;

// A standby that the primary admitted may have forgotten a fence. So the only reports of it that count are
// from that process, if it holds what the earlier ones acknowledged, or from a later one that has stored the
// admission.
bool is_evidence(const std::string& name, const NodeReports& reports) {
  const auto report = reports.find(name);
  if (report == reports.end() || report->second.is_suspect) return false;
  const NodeStatus& status = *report->second.status;
  return std::ranges::none_of(reports, [&](const auto& entry) {
    const Amendment& amendment = entry.second.status->amendment();
    const Amendment& newest =
        amendment.sequence() > status.amendment().sequence() ? amendment : status.amendment();
    const Admission* admission = find_admission(newest, name);
    if (admission == nullptr) return false;
    if (admission->incarnation() == status.incarnation())
      return report->second.end_lsn < Lsn{admission->acked_lsn()};
    return admission->sequence() > status.amendment().sequence() ||
           admission->start_count() >= status.start_count();
  });
}

// A directory that had no name may be any member's, so only the number of intact directories is evidence:
// every commit set must have more members than there are directories that are silent or may have lost log.
bool has_quorum_of_directories(const Membership& membership, std::size_t primary_index, NodeSet voters,
                               const NodeReports& reports) {
  const auto is_unnamed = [](const auto& entry) { return entry.second.status->is_only_unnamed(); };
  if (std::ranges::none_of(reports, is_unnamed)) return false;
  const auto intact_count = static_cast<std::size_t>(std::ranges::count_if(
      reports, [&](const auto& entry) { return is_evidence(entry.first, reports) || is_unnamed(entry); }));
  if (intact_count == membership.size()) return true;
  const auto standby_sets = rule::find_failover_blockers(membership.get_rule(), primary_index, voters);
  return standby_sets && !standby_sets->empty() &&
         membership.size() - intact_count <= rule::count_nodes(standby_sets->front());
}

// Says why the reachable nodes among `names` are no evidence.
std::string describe_running_nodes(const RecoveryContext& context, const NameList& names) {
  std::string text;
  for (const std::string& name : names) {
    const NodeStatus* status = context.peers.find_node(name);
    if (status == nullptr) continue;
    if (status->is_suspect_in_epoch()) {
      text += fmt::format("; {} runs, but {}", name, status->suspect_reason());
    } else if (status->is_disk_stalled()) {
      text += fmt::format("; {} runs, but cannot write to its disk", name);
    }
  }
  return text;
}

}  // namespace

NodeSet find_possible_voters(const RecoveryContext& context, const NodeReports& reports) {
  NodeSet voters = context.membership.find_nodes(context.record.voters());
  for (const auto& [name, report] : reports) {
    const Amendment& amendment = report.status->amendment();
    if (amendment.voter_sequence() > context.record.amendment_sequence())
      voters |= context.membership.find_nodes(amendment.added_voters());
  }
  return voters;
}

std::optional<Lsn> find_frozen_commit_lsn(const NodeReports& reports) {
  std::map<std::uint64_t, int> witness_counts;  // By the sequence of the freeze.
  for (const auto& [name, report] : reports) {
    for (const Freeze& freeze : report.status->amendment().freezes()) {
      if (contains_name(freeze.witnesses(), name) && is_evidence(name, reports) &&
          2 * ++witness_counts[freeze.sequence()] > freeze.witnesses_size()) {
        return Lsn{freeze.commit_lsn()};
      }
    }
  }
  return std::nullopt;
}

Result<> check_recovery_quorum(const RecoveryContext& context, const NodeReports& reports) {
  const Membership& membership = context.membership;
  const auto primary_index = membership.find_index(context.record.primary());
  if (!primary_index) return {};  // Epoch 0 has no commit set.
  const NodeSet voters = find_possible_voters(context, reports);
  const NodeSet reporters = membership.select_nodes(
      [&](std::size_t index) { return is_evidence(membership[index].name, reports); });
  if (membership.get_rule().has_recovery_quorum(*primary_index, voters, reporters) ||
      find_frozen_commit_lsn(reports) ||
      has_quorum_of_directories(membership, *primary_index, voters, reports)) {
    return {};
  }
  const NameList awaited_names =
      membership.get_names((voters | rule::make_node_set(*primary_index)) & ~reporters);
  return make_error("a confirmed write may exist only on nodes that are unreachable or suspect: {}{}",
                    fmt::join(awaited_names, ", "), describe_running_nodes(context, awaited_names));
}

}  // namespace sitelog::consensus
