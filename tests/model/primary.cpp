// The primary: its commits, read barriers and views, and etcd's part in the views.
#include "model/protocol_model.h"

namespace sitelog::model {

using enum Mutation;

// Returns the voters of `view` whose listed token has acknowledged at least `min_value` in `field`.
NodeSet ProtocolModel::select_voters(const Primary& primary, const View& view, int Ack::*field,
                                     int min_value) const {
  const bool ignores_token =
      is_mutated(field == &Ack::barrier_id ? kCountBarrierOfOtherToken : kCountAckOfOtherToken);
  return view.voters & select_nodes([&](int node) {
           const auto ack =
               primary.acks.find(ignores_token ? primary.last_acks[node].token : view.tokens[node]);
           return ack != primary.acks.end() && ack->second.*field >= min_value;
         });
}

bool ProtocolModel::is_closed_by_nodes(const Primary& primary, int view_id) const {
  const View& view = views_[view_id];
  const NodeSet nodes = select_voters(primary, view, &Ack::view_id, view_id + 1);
  if (is_mutated(kCloseOnOneSave) && !view.is_freeze()) return nodes != 0;
  if (is_mutated(kCloseFreezeByNodes) && view.is_freeze()) return nodes != 0 && nodes == view.voters;
  return view.is_commit_set(nodes);
}

void ProtocolModel::advance_commit_lsn(int index) {
  Node& node = nodes_[index];
  Primary& primary = *node.primary;
  while (primary.commit_lsn < node.flushed_lsn) {
    NodeSet holders = 0;  // After the loop, the commit set of the newest view.
    for (const int view_id : primary.open_view_ids) {
      if (is_mutated(kCommitUnderNewestView) && view_id != primary.open_view_ids.back()) continue;
      const View& view = views_[view_id];
      holders = select_voters(primary, view, &Ack::lsn, primary.commit_lsn + 1);
      if (is_mutated(kCommitWithoutGuard) ? !view.configuration->satisfies_rule(view.primary, holders)
                                          : !view.is_commit_set(holders))
        return;
    }
    node.led_commit_lsn = ++primary.commit_lsn;
    ++event_counts_["confirmations"];
    if (!is_mutated(kPageOmitsConfirmation)) update_page(node, primary.commit_lsn);
    finalize_log(node.log, primary.commit_lsn, holders | make_set(index));
  }
}

void ProtocolModel::complete_barrier(const Primary& primary) {
  if (!primary.is_barrier_stale) return;
  for (const int view_id : primary.open_view_ids) {
    if (is_mutated(kBarrierUnderNewestView) && view_id != primary.open_view_ids.back()) continue;
    const View& view = views_[view_id];
    const NodeSet nodes = select_voters(primary, view, &Ack::barrier_id, primary.barrier_id);
    if (is_mutated(kBarrierWithoutGuard) ? !view.configuration->satisfies_rule(view.primary, nodes)
                                         : !view.is_commit_set(nodes))
      return;
  }
  violation_ = "a deposed primary completed a read barrier";
}

void ProtocolModel::append_entry(int index) {
  Node& node = nodes_[index];
  if (node.primary && get_length(node.log) < node.primary->commit_lsn + 8)
    node.log.push_back(node.primary->record.epoch);
}

void ProtocolModel::deliver_ack(int /*index*/) {
  if (acks_.empty()) return;
  const Ack ack = take_message(acks_);
  Node& node = nodes_[ack.primary];
  if (!node.primary || node.primary->record.epoch != ack.epoch) return;
  Primary& primary = *node.primary;
  Ack& merged_ack = primary.acks.try_emplace(ack.token, ack).first->second;
  for (int Ack::*field : {&Ack::lsn, &Ack::view_id, &Ack::barrier_id})
    merged_ack.*field = std::max(merged_ack.*field, ack.*field);
  primary.last_acks[ack.node] = ack;
  if (std::erase_if(primary.open_view_ids, [&](int id) { return is_closed_by_nodes(primary, id); }) != 0)
    ++event_counts_["acknowledgements that closed views"];
  advance_commit_lsn(ack.primary);
  complete_barrier(primary);
}

void ProtocolModel::start_barrier(int /*index*/) {
  std::optional<Primary>& primary = nodes_[draw_primary()].primary;
  if (!primary || primary->is_barrier_stale) return;
  ++primary->barrier_id;
  primary->is_barrier_stale = record_.epoch > primary->record.epoch;
  if (primary->is_barrier_stale) ++event_counts_["read barriers of deposed primaries"];
}

// Safety must not depend on the policy that chooses views, so they are arbitrary.
void ProtocolModel::issue_view(int index) {
  if (!nodes_[index].primary || nodes_[index].primary->open_view_ids.size() > 6) return;
  Primary& primary = *nodes_[index].primary;
  if (draw(primary.open_view_ids.size()) != 0) return;
  View view = views_[primary.open_view_ids.back()];
  const NodeSet standbys = view.members & ~make_set(index);
  NodeSet allowed_voters = standbys;
  for (int id = primary.record.view_id; id < std::ssize(views_); ++id) {
    if (views_[id].epoch == view.epoch && !views_[id].is_fallback && !is_mutated(kAddIneligibleVoter))
      allowed_voters &= views_[id].eligible_nodes;
  }
  view.voters = allowed_voters & (draw(3) == 0 ? standbys : draw_set() | draw_set());
  view.successors = view.voters & (draw(2) == 0 ? standbys : draw_set() | draw_set());
  view.eligible_nodes = standbys & (draw(3) != 0 ? standbys : view.voters | draw_set());
  view.commit_lsn = primary.commit_lsn;
  for (int node = 0; node < node_count_; ++node) {
    if (primary.last_acks[node].token == 0) continue;
    view.tokens[node] = primary.last_acks[node].token;
    view.directory_ids[node] = primary.last_acks[node].directory_id;
  }
  if (view.is_freeze() && draw(4) != 0) return;
  primary.open_view_ids.push_back(static_cast<int>(views_.size()));
  views_.push_back(view);
}

void ProtocolModel::request_view(int index) {
  if (!nodes_[index].primary) return;
  const Primary& primary = *nodes_[index].primary;
  const int view_id = primary.open_view_ids.back();
  if (view_id != primary.record.view_id && std::ranges::count(view_requests_, view_id) < 2)
    view_requests_.push_back(view_id);
}

void ProtocolModel::record_view(int /*index*/) {
  if (view_requests_.empty()) return;
  const int view_id = take_message(view_requests_);
  if (views_[view_id].epoch != record_.epoch) return;
  // A fallback view has the lowest sequence number.
  if (view_id <= record_.view_id && !views_[record_.view_id].is_fallback && !is_mutated(kRecordOlderView))
    return;
  const bool is_claimed = record_.fence_epoch != record_.epoch;
  if (is_claimed && !is_mutated(kRecordDuringClaim)) return;
  record_.view_id = view_id;
  if (!is_claimed) record_.version = ++last_id_;
  published_records_.push_back(record_);
  ++event_counts_["views in etcd"];
}

// Delivers a recent record, possibly late or twice, to the primary that it names.
void ProtocolModel::deliver_record(int /*index*/) {
  if (published_records_.empty()) return;
  const Record& record =
      published_records_.rbegin()[draw(std::min<std::size_t>(3, published_records_.size()))];
  const View& view = views_[record.view_id];
  Node& node = nodes_[view.primary];
  if (node.process_id != record.primary_process_id || node.disk.promised_epoch != record.epoch) return;
  if (node.primary) {
    if (record.view_id <= node.primary->record.view_id) return;
    node.primary->record = record;
    std::erase_if(node.primary->open_view_ids, [&](int id) { return id < record.view_id; });
    return;
  }
  adopt_history(node, record.history);
  // The candidate may have found damage since it stored the tail.
  if (get_length(node.log) < view.commit_lsn && !is_mutated(kLeadWithShortLog)) return;
  node.primary = Primary{.record = record, .open_view_ids = {record.view_id}, .commit_lsn = view.commit_lsn};
  node.led_epoch = record.epoch;
  node.led_commit_lsn = 0;  // Until its first commit, it need not know that the inherited log is confirmed.
}

}  // namespace sitelog::model
