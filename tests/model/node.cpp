// A node's start, its boot page, its bound, and what it does as a standby.
#include "model/protocol_model.h"

namespace sitelog::model {

using enum Mutation;

namespace {

int find_first_damage(const Log& log) {
  return static_cast<int>(std::ranges::find_if(log, [](int entry) { return entry < 0; }) - log.begin());
}

void limit_length(Log& log, int length) { log.resize(std::min(get_length(log), length)); }

}  // namespace

void ProtocolModel::start_process(int index, bool keeps_page) {
  Node& node = nodes_[index];
  Disk& disk = node.disk;
  Page& page = node.page;
  // A torn write without the prewrite pattern looks like damage.
  if (!keeps_page && get_length(node.log) > get_length(disk.log) && !disk.log.empty() && draw(4) == 0)
    disk.log.push_back(-disk.history.get_last_epoch());
  int verified_lsn = find_first_damage(disk.log);
  if (has_misreads_ && draw(4) == 0) verified_lsn = std::max(0, verified_lsn - draw(6));
  if (is_mutated(kTruncateAtOpen)) limit_length(disk.log, verified_lsn);

  int bound_lsn = std::max(get_length(disk.log), disk.saved_bound_lsn);
  if (disk.is_end_unknown && !is_mutated(kTrustZeroedEnd) &&
      !(is_mutated(kTrustSavedBound) && disk.saved_bound_lsn != 0))
    bound_lsn = kNoBound;
  const bool is_damaged = verified_lsn < bound_lsn;
  keeps_page &= page.lsn != kNoBound;
  const bool matches_page = keeps_page && disk.directory_id == page.directory_id &&
                            disk.promised_epoch >= page.promised_epoch && disk.view_id >= page.view_id &&
                            disk.history.get_last_epoch() >= page.epoch &&
                            (is_damaged || bound_lsn >= page.lsn);
  if (matches_page) {
    if (bound_lsn == kNoBound) bound_lsn = get_length(disk.log);
    if (!is_mutated(kOmitPageFromBound)) bound_lsn = std::max(bound_lsn, page.lsn);
  } else {
    if (keeps_page || node.acks_on_receive) {
      disk.directory_id = ++last_id_;
      disk.knows_of_loss = true;
    }
    page = {.token = ++last_id_,
            .directory_id = disk.directory_id,
            .promised_epoch = 0,
            .epoch = disk.history.get_last_epoch(),
            .lsn = is_mutated(kStartPageAtZero) ? 0 : bound_lsn};
  }

  node.log.assign(disk.log.begin(), disk.log.begin() + verified_lsn);
  node.flushed_lsn = verified_lsn;
  set_bound(node, bound_lsn > verified_lsn ? bound_lsn : 0);
  node.primary.reset();
  node.following_epoch = node.led_epoch = node.acked_lsn = 0;
  node.process_id = ++last_id_;
  forget_lost_entries(index);
}

void ProtocolModel::update_page(Node& node, int lsn) const {
  if (!is_mutated(kPageOmitsPromise)) node.page.promised_epoch = node.disk.promised_epoch;
  if (!is_mutated(kPageOmitsView)) node.page.view_id = node.disk.view_id;
  node.page.lsn = std::max(node.page.lsn, lsn);
}

void ProtocolModel::set_bound(Node& node, int lsn) const {
  node.bound_lsn = lsn;
  if (!is_mutated(kRepairBeforeSavingBound)) node.disk.saved_bound_lsn = lsn;
}

// Returns the LSN from which `history` voids whatever the node may hold, including its faulty range.
int ProtocolModel::get_history_limit(const Node& node, const History& history) const {
  if (is_mutated(kLimitByLastIntactEntry)) return history.get_cut_lsn(node.log.empty() ? 1 : node.log.back());
  return history.get_cut_lsn(node.disk.history.get_last_epoch());
}

void ProtocolModel::adopt_history(Node& node, const History& history) const {
  const int limit_lsn = get_history_limit(node, history);
  limit_length(node.log, std::min(limit_lsn, history.get_valid_length(node.log)));
  limit_length(node.disk.log, limit_lsn);
  node.disk.is_end_unknown &= limit_lsn == kNoBound;
  node.flushed_lsn = std::min(node.flushed_lsn, get_length(node.log));
  node.acked_lsn = std::min(node.acked_lsn, limit_lsn);
  set_bound(node, std::min(node.bound_lsn, limit_lsn));
  node.disk.history = history;
  node.page.epoch = history.get_last_epoch();
  node.page.lsn = std::min(node.page.lsn, limit_lsn);
}

void ProtocolModel::flush_log(int index) {
  Node& node = nodes_[index];
  Log& disk_log = node.disk.log;
  const int end_lsn = get_length(node.log);
  if (node.flushed_lsn == end_lsn) return;
  disk_log.resize(std::max(get_length(disk_log), end_lsn));
  std::copy(node.log.begin() + node.flushed_lsn, node.log.end(), disk_log.begin() + node.flushed_lsn);
  node.flushed_lsn = end_lsn;
  // The write can overwrite the only evidence that the log was longer.
  if (std::all_of(disk_log.begin() + end_lsn, disk_log.end(), [](int entry) { return entry < 0; })) {
    disk_log.resize(end_lsn);
    node.disk.is_end_unknown = false;
  }
}

void ProtocolModel::replicate_log(int index) {
  const int source_index = draw_primary();
  const Node& source = nodes_[source_index];
  Node& node = nodes_[index];
  if (!source.primary || index == source_index) return;
  if (contains(isolated_nodes_, index) != contains(isolated_nodes_, source_index)) return;
  const Record& record = source.primary->record;
  if (record.epoch < node.disk.promised_epoch) return;
  if (node.following_epoch != record.epoch) {
    node.primary.reset();
    node.disk.promised_epoch = node.following_epoch = record.epoch;
    adopt_history(node, record.history);
  }
  if (draw(8) == 0) post_message(heartbeats_, {index, node.process_id, record.epoch, get_length(source.log)});
  for (int count = draw(6); count > 0 && node.log.size() < source.log.size(); --count)
    node.log.push_back(source.log[node.log.size()]);

  const int view_id = source.primary->open_view_ids.back();
  const View& view = views_[view_id];
  const bool has_log = node.flushed_lsn >= view.commit_lsn || is_mutated(kSaveViewBeforeLog);
  if (node.disk.view_id != view_id && has_log && draw(2) == 0) {
    if (draw(2) == 0) take_snapshot(index);
    node.disk.view_id = view_id;
    node.disk.knows_of_loss &= view.directory_ids[index] != node.disk.directory_id;
  }
  const int lsn = node.acks_on_receive ? get_length(node.log) : node.flushed_lsn;
  const int view_lsn = node.disk.view_id == view_id ? std::min(view.commit_lsn, lsn) : 0;
  update_page(node, is_mutated(kPageOmitsAck) ? view_lsn : lsn);
  node.acked_lsn = std::max(node.acked_lsn, lsn);
  check_history(node);
  const bool has_view = node.disk.view_id >= 0 && views_[node.disk.view_id].epoch == record.epoch;
  post_message(acks_, {source_index, record.epoch, index, node.page.token, node.disk.directory_id, lsn,
                       has_view ? node.disk.view_id : -1, source.primary->barrier_id});
}

// The primary's end LSN lowers a bound that is too high. The heartbeat may be old.
void ProtocolModel::deliver_heartbeat(int /*index*/) {
  if (heartbeats_.empty()) return;
  const Heartbeat heartbeat = take_message(heartbeats_);
  Node& node = nodes_[heartbeat.node];
  if (node.following_epoch != heartbeat.epoch || node.disk.promised_epoch != heartbeat.epoch) return;
  if (node.process_id != heartbeat.process_id && !is_mutated(kLowerBoundForEarlierProcess)) return;
  const int lsn = std::max(
      {heartbeat.end_lsn, get_length(node.log), is_mutated(kLowerBoundBelowAck) ? 0 : node.acked_lsn});
  if (lsn >= node.bound_lsn) return;
  limit_length(node.disk.log, lsn);
  node.disk.is_end_unknown = false;
  node.page.lsn = std::min(node.page.lsn, lsn);
  set_bound(node, lsn);
  ++event_counts_["bounds lowered by a primary"];
}

// A running node finds damage.
void ProtocolModel::scrub_log(int index) {
  Node& node = nodes_[index];
  const int lsn = find_first_damage(node.disk.log);
  if (lsn >= node.flushed_lsn) return;
  if (node.primary) {
    if (lsn >= node.primary->commit_lsn) crash_process(index);
    return;
  }
  set_bound(node, node.get_max_end_lsn());
  node.log.resize(lsn);
  node.flushed_lsn = lsn;
  forget_lost_entries(index);
}

// Reads the faulty range from its own disk or any other, also from beyond that disk's damage.
void ProtocolModel::repair_log(int index) {
  Node& node = nodes_[index];
  const int source_index = draw(3) == 0 ? index : draw(node_count_);
  const Log& source = nodes_[source_index].disk.log;
  const int old_length = get_length(node.log);
  for (int lsn = old_length; lsn < std::min(node.bound_lsn, get_length(source)); ++lsn) {
    const int entry = source[lsn];
    if (entry < 0 || (entry != node.disk.history.get_epoch_at(lsn) && !is_mutated(kRepairFromOtherHistory)))
      break;
    node.log.push_back(entry);
    if (source_index != index && draw(2) == 0) break;
  }
  if (get_length(node.log) == old_length) return;
  flush_log(index);
  ++event_counts_["repairs"];
}

}  // namespace sitelog::model
