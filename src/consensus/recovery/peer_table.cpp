#include "consensus/recovery/peer_table.h"

#include <algorithm>
#include <utility>

#include "consensus/timeouts.h"

namespace sitelog::consensus {
namespace {

// A rollback of a disk by up to this much can go unnoticed.
constexpr Duration kMaxObservationGap = 1s;

}  // namespace

PeerTable::PeerTable(const config::TimeoutConfig& timeouts, TimePoint now)
    : timeouts_(timeouts), now_(now), timer_start_time_(now) {}

// Whether the epoch of `record` can commit no more. Silence does not show that: the primary may be paused.
bool PeerTable::has_primary_stopped(const ClusterRecord& record) const {
  if (is_stopped(record.primary())) return true;
  const NodeStatus* status = find_last_status(record.primary());
  return status != nullptr && status->epoch() == record.epoch() &&
         (status->incarnation() != record.primary_incarnation() || status->fence_epoch() > record.epoch() ||
          find_peer(record.primary())->process_state == ProcessState::kEnded);
}

// Whether `name` may be taking part in commits that it does not report: a cut is as silent as a power loss.
bool PeerTable::can_commit_unobserved(const ClusterRecord& record, const std::string& name) const {
  const Duration max_silence = std::max(kMaxObservationGap, get_reachability_timeout());
  if (get_silence(name) <= max_silence) return false;
  const Peer* peer = find_peer(name);
  if (peer == nullptr) return true;
  const bool is_fenced = peer->node_status && peer->node_status->fence_epoch() > record.epoch();
  return !is_fenced && !peer->is_stopped && now_ - peer->stop_time > max_silence;
}

void PeerTable::record_observation_gaps(const ClusterRecord& record) {
  if (!can_commit_unobserved(record, record.primary()) || has_primary_stopped(record)) return;
  for (const Member& member : record.configuration().members()) {
    if (can_commit_unobserved(record, member.name()))
      peers_[member.name()].min_observation_time = now_ + kMaxObservationGap;
  }
}

Duration PeerTable::advance_time(TimePoint now, const ClusterRecord* record) {
  if (now - now_ > kMaxObservationGap) {
    next_observation_time_ = now + kMaxObservationGap;
    const std::uint64_t ended_epoch = record != nullptr && has_primary_stopped(*record) ? record->epoch() : 0;
    for (auto& [name, peer] : peers_)
      peer.commit_observation.is_interrupted |= peer.commit_observation.epoch != ended_epoch;
  }
  const Duration interval = now - std::exchange(now_, now);
  if (interval <= get_pause_threshold(timeouts_)) {
    if (record != nullptr && record->epoch() != 0) record_observation_gaps(*record);
    return {};
  }
  timer_start_time_ += interval;
  for (auto& [name, peer] : peers_) {
    peer.silence_start_time += interval;
    peer.contact_time += interval;
    peer.data_time += interval;
  }
  return interval;
}

void PeerTable::record_contact(const std::string& name, TimePoint time) {
  TimePoint& contact_time = peers_[name].contact_time;
  contact_time = std::max(contact_time, time);
}

void PeerTable::record_data_contact(const std::string& name, TimePoint time) {
  TimePoint& data_time = peers_[name].data_time;
  data_time = std::max(data_time, time);
}

// A silence of a node outside `connected_nodes` may be counted from its observer's start.
void PeerTable::record_silence(const Silence& silence, const NameList& connected_nodes) {
  const TimePoint time = now_ - std::chrono::milliseconds(silence.duration_ms());
  record_contact(silence.node(), time);
  // The margin is for the messages that were in transit when the process ended.
  const auto is_heard_after = [&](TimePoint refusal_time) {
    return time - refusal_time > kMaxObservationGap && contains_name(connected_nodes, silence.node());
  };
  Peer& peer = peers_[silence.node()];
  if (peer.is_stopped && is_heard_after(peer.refusal_start_time)) {
    peer.is_stopped = false;
    peer.stop_time = now_;
  }
  if (peer.process_state == ProcessState::kEnded && is_heard_after(peer.process_end_time))
    peer.process_state = ProcessState::kUnknown;
  if (silence.has_data_duration_ms())
    record_data_contact(silence.node(), now_ - std::chrono::milliseconds(silence.data_duration_ms()));
}

void PeerTable::record_flushed_lsns(const std::string& name, const NodeStatus& status) {
  if (!status.is_registered()) return;  // Its epoch may belong to a discarded history.
  const auto raise_flushed_lsn = [&](const std::string& node_name, std::uint64_t flushed_lsn) {
    Lsn& max_lsn = peers_[node_name].max_flushed_lsns[{status.cluster_id(), status.epoch()}];
    max_lsn = std::max(max_lsn, Lsn{flushed_lsn});
  };
  raise_flushed_lsn(name, status.flushed_lsn());
  for (const AckedLog& acked_log : status.primary().acked_logs())
    raise_flushed_lsn(acked_log.node(), acked_log.flushed_lsn());
}

bool PeerTable::update_node(const std::string& name, const NodeStatus& status) {
  record_flushed_lsns(name, status);
  if (is_data_contact(status)) record_data_contact(name, now_);
  Peer& peer = peers_[name];
  if (const auto& stored = peer.node_status) {
    const bool is_outdated = status.incarnation() == stored->incarnation()
                                 ? status.sequence() <= stored->sequence()
                                 : status.is_registered() && stored->is_registered() &&
                                       status.cluster_id() == stored->cluster_id() &&
                                       status.start_count() < stored->start_count();
    if (is_outdated) return false;
  }
  peer.node_status = status;
  peer.process_state = ProcessState::kRunning;
  peer.status_time = peer.silence_start_time = now_;
  for (const Silence& silence : status.member_silences()) record_silence(silence, status.connected_peers());
  return true;
}

void PeerTable::update_monitor(const std::string& name, const MonitorStatus& status) {
  Peer& peer = peers_[name];
  peer.monitor_status = status;
  peer.status_time = peer.silence_start_time = now_;
  for (const Silence& silence : status.node_silences()) record_silence(silence, status.reachable_nodes());
}

void PeerTable::update_unopened_node(const std::string& name, const StoreReport& report) {
  Peer& peer = peers_[name];
  peer.unopened_data_end = {Epoch{report.max_data_end_epoch()}, Lsn{report.max_data_end_lsn()}};
  peer.unopened_expiry_time = now_ + get_reachability_timeout();
  peer.stop_time = now_;
}

std::optional<Position> PeerTable::find_unopened_data_end(const std::string& name,
                                                          Duration grace_period) const {
  const Peer* peer = find_peer(name);
  if (peer == nullptr || now_ >= peer->unopened_expiry_time + grace_period) return std::nullopt;
  return peer->unopened_data_end;
}

void PeerTable::update_connection(const std::string& name, PeerState state) {
  Peer& peer = peers_[name];
  const bool is_refusing = state == PeerState::kRefused;
  if (std::exchange(peer.is_refusing, is_refusing) == is_refusing) return;
  if (is_refusing) peer.refusal_start_time = now_;
  if (is_refusing && peer.process_state == ProcessState::kRunning) {
    peer.process_state = ProcessState::kEnded;
    peer.process_end_time = now_;
  }
  if (std::exchange(peer.is_stopped, is_refusing)) peer.stop_time = now_;
}

bool PeerTable::is_reachable(const Peer& peer) const {
  return !peer.is_refusing && now_ - peer.status_time < get_reachability_timeout();
}

const PeerTable::Peer* PeerTable::find_peer(const std::string& name) const {
  const auto entry = peers_.find(name);
  return entry == peers_.end() ? nullptr : &entry->second;
}

const NodeStatus* PeerTable::find_last_status(const std::string& name) const {
  const Peer* peer = find_peer(name);
  return peer != nullptr && peer->node_status ? &*peer->node_status : nullptr;
}

const NodeStatus* PeerTable::find_node(const std::string& name) const {
  const Peer* peer = find_peer(name);
  return peer != nullptr && peer->node_status && is_reachable(*peer) ? &*peer->node_status : nullptr;
}

const MonitorStatus* PeerTable::find_monitor(const std::string& name) const {
  const Peer* peer = find_peer(name);
  return peer != nullptr && peer->monitor_status && is_reachable(*peer) ? &*peer->monitor_status : nullptr;
}

NameList PeerTable::get_reachable_nodes() const {
  NameList names;
  for (const auto& [name, peer] : peers_) {
    if (peer.node_status && is_reachable(peer)) *names.Add() = name;
  }
  return names;
}

bool PeerTable::is_refusing(const std::string& name) const {
  const Peer* peer = find_peer(name);
  return peer != nullptr && peer->is_refusing;
}

bool PeerTable::is_stopped(const std::string& name) const {
  const Peer* peer = find_peer(name);
  return peer != nullptr && peer->is_stopped;
}

Duration PeerTable::get_silence(const std::string& name) const {
  const Peer* peer = find_peer(name);
  return now_ - (peer == nullptr ? timer_start_time_ : std::max(peer->silence_start_time, timer_start_time_));
}

Duration PeerTable::get_common_silence(const std::string& name) const {
  const Peer* peer = find_peer(name);
  return now_ - (peer == nullptr ? timer_start_time_ : std::max(peer->contact_time, timer_start_time_));
}

void PeerTable::add_silences(MonitorStatus& status) const {
  for (const std::string& name : status.reachable_nodes()) {
    Silence& silence = *status.add_node_silences();
    silence.set_node(name);
    silence.set_duration_ms(to_milliseconds(get_silence(name)));
    if (is_data_contact(*find_last_status(name))) silence.set_data_duration_ms(silence.duration_ms());
  }
}

void PeerTable::record_commit_observation(const ClusterRecord& record, const std::string& name) {
  Peer& peer = peers_.at(name);
  const NodeStatus& status = peer.node_status.value();
  const Lsn received_lsn{status.received_lsn()};
  std::erase_if(peer.max_flushed_lsns,
                [&](const auto& entry) { return entry.first.second < record.epoch(); });
  if (status.is_registered() && !status.is_log_unverified()) {
    if (now_ >= next_observation_time_) peer.commit_observation = {status.epoch(), now_, received_lsn};
  } else if (const CommitObservation* observation = find_valid_observation(record, name);
             observation != nullptr && received_lsn >= observation->received_lsn) {
    peer.checked_process = {record.epoch(), status.incarnation()};
  }
}

bool PeerTable::has_observed_commits(const ClusterRecord& record, const std::string& name) const {
  const NodeStatus* status = find_last_status(name);
  return find_valid_observation(record, name) != nullptr ||
         (status != nullptr && !has_lost_flushed_log(record, name) &&
          find_peer(name)->checked_process == std::pair(record.epoch(), status->incarnation()));
}

const PeerTable::CommitObservation* PeerTable::find_valid_observation(const ClusterRecord& record,
                                                                      const std::string& name) const {
  const CommitObservation* last_observation = nullptr;
  for (const Peer* peer : {find_peer(record.primary()), find_peer(name)}) {
    if (peer == nullptr || peer->commit_observation.epoch != record.epoch()) continue;
    if (last_observation == nullptr || peer->commit_observation.time > last_observation->time)
      last_observation = &peer->commit_observation;
  }
  const Peer* node = find_peer(name);
  const bool is_valid = last_observation != nullptr && !last_observation->is_interrupted &&
                        (node == nullptr || last_observation->time >= node->min_observation_time);
  return is_valid && !has_lost_flushed_log(record, name) ? last_observation : nullptr;
}

// Whether `name` has less log than it had flushed in the epoch of `record`. The primary keeps the
// acknowledgements of an earlier process, so it can commit that log after the last observation.
bool PeerTable::has_lost_flushed_log(const ClusterRecord& record, const std::string& name) const {
  const NodeStatus* status = find_last_status(name);
  if (status == nullptr) return false;
  const auto& max_flushed_lsns = find_peer(name)->max_flushed_lsns;
  const auto entry = max_flushed_lsns.find({record.cluster_id(), record.epoch()});
  return entry != max_flushed_lsns.end() && Lsn{status->received_lsn()} < entry->second;
}

// A copy can take hours, so a node that returns empty or with old data is no better than one that stays away.
// Before it has registered, an empty node may belong to a new cluster.
bool PeerTable::is_node_lost(const std::string& name) const {
  const Peer* peer = find_peer(name);
  if (peer == nullptr) return true;
  const NodeStatus* status = find_node(name);
  const bool lacks_data = status != nullptr && status->is_registered() && !is_data_contact(*status);
  // The node can have acknowledged writes for one more interval after its last periodic message.
  const TimePoint last_time =
      lacks_data ? peer->data_time + timeouts_.heartbeat_interval : peer->contact_time;
  return now_ - last_time >= timeouts_.site_loss_timeout;
}

bool PeerTable::is_required_site_lost(const Membership& membership) const {
  if (now_ - timer_start_time_ < timeouts_.site_loss_timeout) return false;
  const rule::NodeSet surviving_nodes =
      membership.select_nodes([&](std::size_t index) { return !is_node_lost(membership[index].name); });
  const rule::NodeSet remaining_nodes = membership.select_nodes([&](std::size_t index) {
    return (membership.get_site_nodes(membership[index].site) & surviving_nodes) != 0;
  });
  const rule::NodeSet possible_primaries = membership.select_nodes(
      [&](std::size_t index) { return membership.get_normal_rule().is_satisfied(index, remaining_nodes); });
  return (possible_primaries & remaining_nodes) == 0;
}

}  // namespace sitelog::consensus
