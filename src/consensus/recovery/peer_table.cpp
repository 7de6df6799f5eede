#include "consensus/recovery/peer_table.h"

#include <algorithm>
#include <utility>

#include "base/mutation.h"
#include "consensus/health/payload_copies.h"
#include "consensus/timeouts.h"

namespace sitelog::consensus {
namespace {

// Messages that were in transit when a process ended arrive within this time.
constexpr Duration kMaxTransitTime = 1s;

}  // namespace

PeerTable::PeerTable(const config::TimeoutConfig& timeouts, TimePoint now)
    : timeouts_(timeouts), now_(now), timer_start_time_(now) {}

Duration PeerTable::advance_time(TimePoint now) {
  const Duration interval = now - std::exchange(now_, now);
  if (interval <= get_pause_threshold(timeouts_)) return {};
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
  Peer& peer = peers_[silence.node()];
  if (peer.is_stopped && time - peer.refusal_start_time > kMaxTransitTime &&
      contains_name(connected_nodes, silence.node()))
    peer.is_stopped = false;
  if (silence.has_data_duration_ms())
    record_data_contact(silence.node(), now_ - std::chrono::milliseconds(silence.data_duration_ms()));
}

bool PeerTable::update_node(const std::string& name, const NodeStatus& status) {
  if (is_data_contact(status)) record_data_contact(name, now_);
  Peer& peer = peers_[name];
  if (const auto& stored = peer.node_status;
      stored && status.incarnation() == stored->incarnation() && status.sequence() <= stored->sequence())
    return false;
  peer.node_status = status;
  if (!status.archive().state().branches().empty() &&
      (status.epoch() >= archive_epoch_ || find_archive_status() == nullptr)) {
    archive_status_ = status.archive();
    archive_epoch_ = status.epoch();
    archive_status_time_ = now_;
  }
  peer.status_time = peer.silence_start_time = now_;
  // Otherwise a monitor that alone is cut off from a site would start the site-loss rule.
  if (is_mutated("weaken_on_own_view")) return true;
  for (const Silence& silence : status.member_silences()) record_silence(silence, status.connected_peers());
  return true;
}

void PeerTable::update_monitor(const std::string& name, const MonitorStatus& status) {
  Peer& peer = peers_[name];
  peer.monitor_status = status;
  peer.status_time = peer.silence_start_time = now_;
  for (const Silence& silence : status.node_silences()) record_silence(silence, status.reachable_nodes());
}

void PeerTable::update_connection(const std::string& name, PeerState state) {
  Peer& peer = peers_[name];
  const bool is_refusing = state == PeerState::kRefused;
  if (std::exchange(peer.is_refusing, is_refusing) == is_refusing) return;
  if (is_refusing) {
    peer.refusal_start_time = now_;
    // Otherwise the ended process's status describes its successor from the connection to its first message,
    // and a node that has returned empty is reported as a healthy voter.
    expire_status(name);
  }
  peer.is_stopped = is_refusing;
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

const ArchiveStatus* PeerTable::find_archive_status() const {
  return archive_status_ && now_ - archive_status_time_ < kMaxArchiveStatusAge ? &*archive_status_ : nullptr;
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

// A copy can take hours, so a node that returns empty or with old data is no better than one that stays away.
// Before it has registered, an empty node may belong to a new cluster.
bool PeerTable::is_node_lost(const std::string& name, const NameList& observers) const {
  const Peer* peer = find_peer(name);
  if (peer == nullptr) return true;
  const NodeStatus* status = find_node(name);
  const bool lacks_data = status != nullptr && status->is_registered() && !is_data_contact(*status);
  if (lacks_data && is_mutated("weaken_on_own_view_of_data")) return true;
  // The node can have acknowledged writes for one more interval after its last periodic message.
  const TimePoint last_time =
      lacks_data ? peer->data_time + timeouts_.heartbeat_interval : peer->contact_time;
  if (now_ - last_time < timeouts_.site_loss_timeout) return false;
  const auto is_recent_contact = [&](const Silence& silence) {
    return silence.node() == name && (!lacks_data || silence.has_data_duration_ms()) &&
           (lacks_data ? silence.data_duration_ms() : silence.duration_ms()) <
               to_milliseconds(timeouts_.site_loss_timeout);
  };
  return is_mutated("weaken_on_own_view") ||
         std::ranges::none_of(observers, [&](const std::string& observer) {
           return std::ranges::any_of(find_node(observer)->member_silences(), is_recent_contact);
         });
}

rule::NodeSet PeerTable::find_lost_sites(const Membership& membership, const NameList& observers) const {
  if (now_ - timer_start_time_ < timeouts_.site_loss_timeout) return 0;
  const rule::NodeSet surviving_nodes = membership.select_nodes(
      [&](std::size_t index) { return !is_node_lost(membership[index].name, observers); });
  return membership.get_all_nodes() & ~membership.get_quorum_rules().expand_to_sites(surviving_nodes);
}

bool PeerTable::is_required_site_lost(const Membership& membership, const NameList& observers) const {
  const rule::NodeSet lost_nodes = find_lost_sites(membership, observers);
  // Otherwise the loss of a site that the rule does not need would weaken it at the next failure of a node.
  if (lost_nodes == 0 || is_mutated("weaken_for_any_site")) return lost_nodes != 0;
  const rule::NodeSet remaining_nodes = membership.get_all_nodes() & ~lost_nodes;
  const rule::NodeSet possible_primaries = membership.select_nodes(
      [&](std::size_t index) { return membership.get_normal_rule().is_satisfied(index, remaining_nodes); });
  return (possible_primaries & remaining_nodes) == 0;
}

}  // namespace sitelog::consensus
