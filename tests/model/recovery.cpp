// The steps of a monitor: claim, fence, plan, copy the tail and activate.
#include "model/protocol_model.h"

namespace sitelog::model {

using enum Mutation;

// A claim may come at any time, but is likelier while no primary runs and no recovery is in progress.
void ProtocolModel::claim_epoch(int index) {
  const View& view = views_[record_.view_id];
  const bool is_needed = view.is_fallback ? !recoveries_[0] && !recoveries_[1]
                                          : record_.fence_epoch == record_.epoch &&
                                                nodes_[view.primary].process_id != record_.primary_process_id;
  if (!is_needed && draw(has_slow_monitor_ ? 128 : 16) != 0) return;
  ++record_.fence_epoch;
  record_.version = ++last_id_;
  Recovery& recovery = recoveries_[index % 2].emplace(
      Recovery{.record = record_, .next_configuration = view.configuration, .next_members = view.members});
  if (!changes_configuration_) return;
  if (draw(2) == 0) recovery.next_configuration = draw_configuration();
  if (draw(2) == 0) recovery.next_members = all_nodes_ & ~make_set(draw(2 * node_count_));
}

void ProtocolModel::fence_node(int index) {
  std::optional<Recovery>& recovery = recoveries_[draw(2)];
  Node& node = nodes_[index];
  if (!recovery || recovery->candidate >= 0 || contains(isolated_nodes_, index)) return;
  if (has_slow_monitor_ && recovery->reporters != 0 && draw(64) != 0) return;
  const Record& record = recovery->record;
  // A node whose history is newer than the record reports a conflict instead.
  if (node.disk.promised_epoch > record.fence_epoch || node.disk.history.get_last_epoch() > record.epoch)
    return;
  if (node.disk.promised_epoch < record.fence_epoch && draw(2) == 0) take_snapshot(index);
  node.disk.promised_epoch = record.fence_epoch;
  node.primary.reset();
  adopt_history(node, record.history);
  flush_log(index);
  update_page(node, 0);
  add_report(*recovery, index);
}

bool ProtocolModel::is_fenced_reporter(const Recovery& recovery, int index) const {
  const Node& node = nodes_[index];
  return contains(recovery.reporters, index) && node.process_id == recovery.reports[index].process_id &&
         node.disk.promised_epoch == recovery.record.fence_epoch &&
         node.following_epoch < recovery.record.fence_epoch;
}

void ProtocolModel::choose_candidate(int index) {
  std::optional<Recovery>& recovery = recoveries_[draw(2)];
  if (!recovery || recovery->candidate >= 0 || !contains(recovery->next_members, index)) return;
  const auto source = std::ranges::max_element(recovery->reports, {}, &Report::verified_lsn);
  const int source_index = static_cast<int>(source - recovery->reports.begin());
  if (!is_fenced_reporter(*recovery, source_index) || !is_fenced_reporter(*recovery, index)) return;

  // Any end that a quorum allows is safe, not only the highest.
  int end_lsn = std::max(0, source->verified_lsn - draw(2) * draw(8));
  const std::vector<int> view_ids = find_usable_views(*recovery, end_lsn);
  recovery->has_quorum = !view_ids.empty();
  recovery->is_attested = recovery->is_frozen = false;
  if (recovery->has_quorum) {
    const int view_id = view_ids[draw(view_ids.size())];
    recovery->is_attested = !has_quorum(*recovery, view_id, end_lsn, /*uses_attestations=*/false);
    recovery->is_frozen = views_[view_id].is_freeze();
  } else if (end_lsn < source->verified_lsn || !has_all_reports(*recovery)) {
    return;
  }
  const Log& log = nodes_[source_index].log;
  if (get_length(log) < end_lsn) return;
  recovery->log.assign(log.begin(), log.begin() + end_lsn);
  recovery->candidate = index;
  store_tail(*recovery, index);
}

// A node drops log beyond the new start only when it learns of the activation.
void ProtocolModel::store_tail(Recovery& recovery, int index) {
  Node& node = nodes_[index];
  while (node.log.size() < recovery.log.size()) node.log.push_back(recovery.log[node.log.size()]);
  flush_log(index);
  update_page(node, get_length(recovery.log));
  recovery.holders |= make_set(index);
}

void ProtocolModel::copy_tail(int index) {
  std::optional<Recovery>& recovery = recoveries_[draw(2)];
  if (recovery && recovery->candidate >= 0 && !contains(isolated_nodes_, index) &&
      is_fenced_reporter(*recovery, index))
    store_tail(*recovery, index);
}

void ProtocolModel::activate_epoch(int index) {
  std::optional<Recovery>& recovery = recoveries_[index % 2];
  if (!recovery || recovery->candidate < 0 || record_.version != recovery->record.version) return;
  const int start_lsn = get_length(recovery->log);
  if (start_lsn < get_length(final_log_)) {
    // Without a quorum, an entry may be absent if every node that acknowledged it has lost it.
    if (recovery->has_quorum || has_holder(start_lsn)) violation_ = "a recovery dropped a confirmed entry";
    has_no_copy_ = true;
    ++event_counts_["schedules that ended as every holder lost an entry"];
    return;
  }
  View view{.configuration = recovery->next_configuration,
            .members = recovery->next_members,
            .epoch = record_.fence_epoch,
            .primary = recovery->candidate,
            .commit_lsn = start_lsn};
  const NodeSet standbys = view.members & ~make_set(view.primary);
  view.voters = view.successors = recovery->holders & standbys;
  view.eligible_nodes = draw(2) == 0 ? standbys : view.voters;
  if (view.is_freeze() && draw(8) != 0) return;
  for (int node = 0; node < node_count_; ++node) {
    view.tokens[node] = recovery->reports[node].token;
    view.directory_ids[node] = recovery->reports[node].directory_id;
  }

  const View& old_view = views_[record_.view_id];
  ++event_counts_["activations"];
  event_counts_["activations by attestation"] += recovery->is_attested;
  event_counts_["activations after a freeze"] += recovery->is_frozen;
  event_counts_["activations by all reports"] += !recovery->has_quorum;
  event_counts_["activations from a fallback view"] += old_view.is_fallback;
  event_counts_["activations with another rule or other members"] +=
      view.configuration != old_view.configuration || view.members != old_view.members;
  event_counts_["activations beside a faulty range"] += std::ranges::any_of(
      recovery->reports, [&](const Report& report) { return report.max_end_lsn > report.verified_lsn; });

  record_.version = ++last_id_;
  record_.epoch = view.epoch;
  record_.view_id = static_cast<int>(views_.size());
  record_.primary_process_id = recovery->reports[view.primary].process_id;
  record_.history.add_epoch(view.epoch, start_lsn);
  views_.push_back(view);
  published_records_.push_back(record_);
  finalize_log(recovery->log, start_lsn, recovery->holders);
  recovery.reset();
}

}  // namespace sitelog::model
