// The checks, which see every node at once.
#include "model/protocol_model.h"

namespace sitelog::model {

// `log[0, length)` is final, is held by `holders`, and must lie on etcd's history.
void ProtocolModel::finalize_log(const Log& log, int length, NodeSet holders) {
  for (int lsn = 0; lsn < length; ++lsn) {
    if (lsn == get_length(final_log_)) {
      final_log_.push_back(log[lsn]);
      final_holders_.push_back(holders &
                               select_nodes([&](int node) { return holds_entry(nodes_[node], lsn); }));
    }
    if (final_log_[lsn] != log[lsn]) violation_ = "two outcomes at one LSN";
  }
  if (record_.history.get_valid_length(final_log_) < get_length(final_log_))
    violation_ = "a deposed primary confirmed";
}

// An intact entry counts even beyond a damaged one, or if the node has misread it.
bool ProtocolModel::holds_entry(const Node& node, int lsn) const {
  const bool is_unflushed = lsn >= node.flushed_lsn && lsn < get_length(node.log);
  const Log& log = is_unflushed ? node.log : node.disk.log;
  return lsn < get_length(log) && log[lsn] == final_log_[lsn];
}

void ProtocolModel::check_history(const Node& node) {
  if (node.disk.history.get_valid_length(node.log) < get_length(node.log))
    violation_ = "a node acknowledged an entry of another history";
}

void ProtocolModel::forget_lost_entries(int index) {
  for (int lsn = 0; lsn < get_length(final_log_); ++lsn) {
    if (!holds_entry(nodes_[index], lsn)) final_holders_[lsn] &= ~make_set(index);
  }
}

bool ProtocolModel::has_holder(int lsn) const { return final_holders_[lsn] != 0; }

// Whichever further nodes reported now, a recovery that they allow would keep every final entry.
void ProtocolModel::check_quorums(int index) {
  if (final_log_.empty()) return;
  const std::optional<Recovery>& started = recoveries_[index % 2];
  const bool is_current = started && started->record.version == record_.version && started->candidate < 0;
  const int short_lsn = get_length(final_log_) - 1;
  const NodeSet short_nodes = select_nodes([&](int node) {
    return record_.history.get_valid_length(nodes_[node].log) <= short_lsn ||
           nodes_[node].led_epoch == record_.epoch;
  });
  visit_subsets(short_nodes, [&](NodeSet reporters) {
    Recovery recovery = is_current ? *started : Recovery{.record = record_};
    for (int node = 0; node < node_count_; ++node) {
      if (contains(reporters, node)) add_report(recovery, node);
    }
    const int end_lsn = get_highest_verified_lsn(recovery);
    if (!find_usable_views(recovery, short_lsn).empty() ||
        (end_lsn <= short_lsn && has_holder(end_lsn) && has_all_reports(recovery)))
      violation_ = "a quorum lacks a confirmed entry";
  });
  ++event_counts_["checks of all possible quorums"];
}

// If every other node failed now, a covered takeover set would recover. It must consist of undamaged
// successors, with their listed tokens, of each view that is no freeze since the last one that a commit set
// saved.
void ProtocolModel::check_progress(int /*index*/) {
  const View& recorded_view = views_[record_.view_id];
  const std::optional<Primary>& primary = nodes_[recorded_view.primary].primary;
  if (record_.fence_epoch != record_.epoch || !primary || primary->record.epoch != record_.epoch) return;
  // These mutations count as caught only if they break safety.
  if (is_mutated(Mutation::kPageOmitsAck) || is_mutated(Mutation::kPageOmitsView)) return;
  const NodeSet survivors = (draw_set() | draw_set()) & ~make_set(recorded_view.primary);
  const int first_view_id = get_first_view_id(record_.epoch);
  for (int id = static_cast<int>(views_.size()) - 1;; --id) {
    const View& view = views_[id];
    if (view.epoch != record_.epoch || view.is_fallback) continue;
    if (view.is_freeze()) {
      if (id == first_view_id) return;
      continue;
    }
    const NodeSet successors = survivors & view.successors & select_nodes([&](int node) {
                                 return nodes_[node].page.token == view.tokens[node] &&
                                        nodes_[node].bound_lsn <= get_length(nodes_[node].log);
                               });
    if (!view.configuration->is_blocking(view.primary, view.voters, successors)) return;
    const NodeSet savers = select_voters(*primary, view, &Ack::view_id, id) &
                           ~select_voters(*primary, view, &Ack::view_id, id + 1);
    if (id == first_view_id || view.is_commit_set(savers)) break;
  }
  Recovery recovery{.record = record_};
  for (int node = 0; node < node_count_; ++node) {
    if (contains(survivors, node)) add_report(recovery, node);
  }
  ++event_counts_["checks of a takeover set"];
  if (find_usable_views(recovery, get_highest_verified_lsn(recovery)).empty())
    violation_ = "a takeover set cannot recover";
}

}  // namespace sitelog::model
