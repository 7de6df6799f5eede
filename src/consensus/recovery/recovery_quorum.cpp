#include "consensus/recovery/recovery_quorum.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "consensus/record/amendment.h"
#include "consensus/record/suspect_reason.h"
#include "rule/analysis.h"

namespace sitelog::consensus {
namespace {

using rule::NodeSet;

// A standby that the primary admitted may have forgotten a fence. So the only reports of it that count are
// from that process, or from a later one on the directory that it used. Either must hold what the earlier
// ones acknowledged, unless the later one has stored the admission.
bool is_void_by_admission(const std::string& name, const NodeReports& reports) {
  const NodeReport& report = reports.at(name);
  const NodeStatus& status = *report.status;
  return std::ranges::any_of(reports, [&](const auto& entry) {
    const Amendment& amendment = entry.second.status->amendment();
    const Amendment& newest =
        amendment.sequence() > status.amendment().sequence() ? amendment : status.amendment();
    const Admission* admission = find_admission(newest, name);
    if (admission == nullptr) return false;
    const bool lacks_log = report.end_lsn < Lsn{admission->acked_lsn()};
    if (admission->incarnation() == status.incarnation()) return lacks_log;
    if (admission->start_count() >= status.start_count()) return true;
    return admission->sequence() > status.amendment().sequence() &&
           (lacks_log || std::ranges::count(status.admission_incarnations(), admission->incarnation()) == 0);
  });
}

bool is_evidence(const std::string& name, const NodeReports& reports) {
  const auto report = reports.find(name);
  return report != reports.end() && !report->second.is_suspect && !is_void_by_admission(name, reports);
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
std::string describe_running_nodes(const RecoveryContext& context, const NodeReports& reports,
                                   const NameList& names) {
  std::string text;
  for (const std::string& name : names) {
    const NodeStatus* status = context.peers.find_node(name);
    if (context.peers.find_unopened_data_end(name))
      text += fmt::format("; {} runs, but cannot open its data", name);
    if (status == nullptr) continue;
    if (status->is_suspect_in_epoch()) {
      text += fmt::format("; {} runs, but {}", name, status->suspect_reason());
    } else if (status->is_disk_stalled()) {
      text += fmt::format("; {} runs, but cannot write to its disk", name);
    } else if (reports.contains(name) && is_void_by_admission(name, reports)) {
      text += fmt::format("; {} runs, but on an older disk than the one with which the primary admitted it",
                          name);
    }
  }
  return text;
}

// A node that cannot open its data makes no report, and may keep that data until a new epoch has copied the
// log.
bool is_unopened_data_covered(const RecoveryContext& context, const NodeReports& reports,
                              const std::string& name) {
  const std::optional<Position> data_end = context.peers.find_unopened_data_end(name);
  return data_end && std::ranges::any_of(reports, [&](const auto& entry) {
           return *data_end <= Position{Epoch{context.record.epoch()}, entry.second.end_lsn};
         });
}

// Returns the nodes that can have been in a commit set, if only the evidence in `reports` is trusted. A
// commit set stores each added voter, so any member may be one unless every commit set has a node with its
// amendment.
NodeSet find_possible_holders(const RecoveryContext& context, const NodeReports& reports) {
  const Membership& membership = context.membership;
  const std::size_t primary_index = membership.find_index(context.record.primary()).value();
  const NodeSet voters = find_possible_voters(context, reports);
  const NodeSet amendment_holders = membership.select_nodes([&](std::size_t index) {
    const std::string& name = membership[index].name;
    if (!reports.contains(name)) return false;
    const NodeStatus& status = *reports.at(name).status;
    return is_evidence(name, reports) ||
           (status.is_suspect_in_epoch() && status.suspect_reason() == kUnflushedLogReason &&
            !is_void_by_admission(name, reports));
  });
  return membership.get_rule().is_satisfied(primary_index, voters & ~amendment_holders)
             ? membership.get_all_nodes()
             : voters | rule::make_node_set(primary_index);
}

// Returns the members that may hold more than `reports`, less those that `store rebuild` has given up.
NodeSet find_silent_members(const RecoveryContext& context, const NodeReports& reports) {
  const Membership& membership = context.membership;
  NodeSet nodes = membership.select_nodes([&](std::size_t index) {
    const std::string& name = membership[index].name;
    return !reports.contains(name) && !is_unopened_data_covered(context, reports, name);
  });
  const auto& rebuilds = context.record.rebuilds();
  if (!rebuilds.empty() && rebuilds.rbegin()->fence_epoch() > context.record.epoch())
    nodes &= ~membership.find_nodes(rebuilds.rbegin()->missing_nodes());
  return nodes;
}

// Nothing reveals a rollback of a disk to a time after the monitors stopped observing. Returns, for each node
// that may have had one, the reports that can be trusted in that case.
std::map<std::string, NodeReports> make_rollback_cases(const RecoveryContext& context,
                                                       const NodeReports& reports) {
  std::map<std::string, NodeReports> cases;
  for (const auto& [name, report] : reports) {
    if (report.status->is_log_unverified() && !context.peers.has_observed_commits(context.record, name))
      (cases[name] = reports).at(name).is_suspect = true;
  }
  return cases;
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

bool is_certainly_frozen(const RecoveryContext& context, const NodeReports& reports) {
  return find_frozen_commit_lsn(reports) &&
         std::ranges::all_of(make_rollback_cases(context, reports), [](const auto& entry) {
           return find_frozen_commit_lsn(entry.second).has_value();
         });
}

Result<> check_recovery_quorum(const RecoveryContext& context, const NodeReports& reports) {
  const Membership& membership = context.membership;
  const auto primary_index = membership.find_index(context.record.primary());
  if (!primary_index) return {};  // Epoch 0 has no commit set.
  const NodeSet voters = find_possible_voters(context, reports);
  const auto find_reporters = [&](const NodeReports& counted_reports) {
    return membership.select_nodes(
        [&](std::size_t index) { return is_evidence(membership[index].name, counted_reports); });
  };
  const auto has_quorum = [&](const NodeReports& counted_reports) {
    const NodeSet reporters = find_reporters(counted_reports);
    return membership.get_rule().has_recovery_quorum(*primary_index, voters, reporters) ||
           find_frozen_commit_lsn(counted_reports) ||
           has_quorum_of_directories(membership, *primary_index, voters, counted_reports);
  };
  if (!has_quorum(reports)) {
    const NameList awaited_names =
        membership.get_names((voters | rule::make_node_set(*primary_index)) & ~find_reporters(reports));
    return make_error("a confirmed write may exist only on nodes that are unreachable or suspect: {}{}",
                      fmt::join(awaited_names, ", "),
                      describe_running_nodes(context, reports, awaited_names));
  }
  // The invariant: whichever one disk was rolled back, either the other reports are a quorum, or no node that
  // can have been in a commit set is left to wait for.
  NameList unobserved_names;
  NodeSet awaited_nodes = 0;
  for (const auto& [name, trusted_reports] : make_rollback_cases(context, reports)) {
    if (has_quorum(trusted_reports)) continue;
    const NodeSet silent_holders =
        find_possible_holders(context, trusted_reports) & find_silent_members(context, reports);
    if (silent_holders != 0) *unobserved_names.Add() = name;
    awaited_nodes |= silent_holders;
  }
  if (unobserved_names.empty()) return {};
  const NameList awaited_names = membership.get_names(awaited_nodes);
  return make_error(
      "a confirmed write may exist only on nodes that are unreachable: {}; {} restarted, and this monitor "
      "did not observe the last commits, so it cannot rule out a rollback of a disk{}",
      fmt::join(awaited_names, ", "), fmt::join(unobserved_names, ", "),
      describe_running_nodes(context, reports, awaited_names));
}

}  // namespace sitelog::consensus
