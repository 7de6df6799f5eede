// The fence reports, and what they prove.
#include "model/protocol_model.h"

namespace sitelog::model {

using enum Mutation;

void ProtocolModel::add_report(Recovery& recovery, int index) const {
  const Node& node = nodes_[index];
  const Record& record = recovery.record;
  const bool has_view = node.disk.view_id >= 0 && views_[node.disk.view_id].epoch == record.epoch;
  const int limit_lsn = get_history_limit(node, record.history);
  const int verified_lsn = std::min(limit_lsn, record.history.get_valid_length(node.log));
  recovery.reports[index] = {
      .token = node.page.token,
      .directory_id = node.disk.directory_id,
      .process_id = node.process_id,
      .view_id = has_view ? node.disk.view_id : -1,
      .verified_lsn = verified_lsn,
      .max_end_lsn =
          is_mutated(kIgnoreFaultyRange) ? verified_lsn : std::min(limit_lsn, node.get_max_end_lsn()),
      .commit_lsn = node.led_epoch == record.epoch ? node.led_commit_lsn : INT_MAX,
      .step = step_,
      .is_attested = is_mutated(kAttestLaterProcess) ? node.attested_process_id >= 0
                                                     : node.attested_process_id == node.process_id};
  recovery.reporters |= make_set(index);
  const View& view = views_[record.view_id];
  if (index == view.primary) recovery.primary_report_step = std::min(recovery.primary_report_step, step_);
  if (is_subset(view.eligible_nodes | make_set(view.primary), recovery.reporters))
    recovery.full_round_step = std::min(recovery.full_round_step, step_);
}

// Whether every commit set of the view contains a proven reporter that acknowledged nothing beyond `end_lsn`.
bool ProtocolModel::has_quorum(const Recovery& recovery, int view_id, int end_lsn,
                               bool uses_attestations) const {
  View view = views_[view_id];
  if (is_mutated(kUseNextConfiguration) && recovery.next_configuration != nullptr)
    view.configuration = recovery.next_configuration;
  if (is_mutated(kIgnoreRemovedVoters) && recovery.next_members != 0) view.voters &= recovery.next_members;
  const auto is_sufficient = [&](NodeSet evidence) {
    return contains(evidence, view.primary) || !view.is_commit_set(~evidence);
  };
  const NodeSet witnesses =
      recovery.reporters & select_nodes([&](int node) {
        const Report& report = recovery.reports[node];
        // A fallback view ignores the reported views, so an earlier reporter may have rejoined the old
        // primary.
        if (view.is_rebuilt && report.step < recovery.full_round_step && !is_mutated(kRebuildWithOneRound))
          return false;
        return std::min(report.max_end_lsn, report.commit_lsn) <= end_lsn &&
               (node == view.primary || view.is_fallback || report.view_id <= view_id ||
                is_mutated(kCountReporterWithNewerView));
      });
  const NodeSet same_directories =
      select_nodes([&](int node) { return recovery.reports[node].directory_id == view.directory_ids[node]; });
  // An attested report must follow the one that revealed the view, or it may predate the listed token.
  int view_step = view_id == recovery.record.view_id || is_mutated(kAttestBeforeView) ? 0 : INT_MAX;
  for (const Report& report : recovery.reports) {
    if (report.view_id == view_id) view_step = std::min(view_step, report.step);
  }
  const NodeSet proven_nodes = select_nodes([&](int node) {
    const Report& report = recovery.reports[node];
    return report.token == view.tokens[node] ||
           (uses_attestations && report.is_attested && report.step >= view_step &&
            (contains(same_directories, node) || is_mutated(kAttestOtherDirectory)));
  });
  if (is_sufficient(witnesses & proven_nodes)) return true;

  if (!is_mutated(kTrustRebootedReport) && !is_mutated(kTolerateOneRollback)) return false;
  const NodeSet plausible_nodes = witnesses & (proven_nodes | same_directories);
  for (int node = 0; node < node_count_ && is_mutated(kTolerateOneRollback); ++node) {
    if (!is_sufficient(plausible_nodes & (proven_nodes | ~make_set(node)))) return false;
  }
  return is_sufficient(plausible_nodes);
}

// Returns each view, etcd's or a newer reported one, under which the new epoch may start at `end_lsn`.
std::vector<int> ProtocolModel::find_usable_views(const Recovery& recovery, int end_lsn,
                                                  bool have_all_reported) const {
  const int recorded_id = recovery.record.view_id;
  if (views_[recorded_id].has_unproven_tokens && !have_all_reported) return {};
  std::vector<int> view_ids = {recorded_id};
  if (!views_[recorded_id].is_fallback || is_mutated(kRebuildWithReportedView)) {
    const bool accepts_any = is_mutated(kUseViewOlderThanRecord) || views_[recorded_id].is_fallback;
    for (const Report& report : recovery.reports) {
      if (report.view_id >= (accepts_any ? 0 : recorded_id)) view_ids.push_back(report.view_id);
    }
  }
  std::erase_if(view_ids, [&](int view_id) {
    return (end_lsn < views_[view_id].commit_lsn && !is_mutated(kSkipViewCommitLsn)) ||
           !has_quorum(recovery, view_id, end_lsn, /*uses_attestations=*/true);
  });
  return view_ids;
}

// Whether every eligible node has reported since the primary's node did, and none has a faulty range beyond
// the others' logs. That acts as an attestation, for an epoch that starts at the highest `verified_lsn`.
bool ProtocolModel::has_all_reports(Recovery recovery) const {
  const View& view = views_[recovery.record.view_id];
  const int end_lsn = get_highest_verified_lsn(recovery);
  const NodeSet awaited_nodes = is_mutated(kAwaitOnlyVoters) ? view.voters : view.eligible_nodes;
  const NodeSet final_reporters =
      recovery.reporters & select_nodes([&](int node) {
        const Report& report = recovery.reports[node];
        return (report.step >= recovery.primary_report_step || is_mutated(kAcceptReportBeforePrimary)) &&
               (report.max_end_lsn <= end_lsn || is_mutated(kSkipRepairs) ||
                (report.verified_lsn == end_lsn && is_mutated(kAcceptUnreadableLog)));
      });
  if (!is_subset(awaited_nodes | make_set(view.primary), final_reporters)) return false;
  for (Report& report : recovery.reports) report.is_attested = true;
  return !find_usable_views(recovery, end_lsn, /*have_all_reported=*/true).empty();
}

int ProtocolModel::get_highest_verified_lsn(const Recovery& recovery) {
  return std::ranges::max(recovery.reports, {}, &Report::verified_lsn).verified_lsn;
}

}  // namespace sitelog::model
