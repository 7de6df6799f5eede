#include "consensus/recovery/registrar.h"

#include <algorithm>

namespace sitelog::consensus {
namespace {

Position get_position(const Observation& observation) {
  return {Epoch{observation.epoch()}, Lsn{observation.durable_commit_lsn()}};
}

}  // namespace

void Registrar::observe_node(const std::string& name, const NodeStatus& status) {
  const ClusterRecord* record = etcd_.get_record();
  if (record == nullptr || !status.is_registered() || status.cluster_id() != record->cluster_id()) return;
  const Epoch epoch{status.epoch()};
  Position& durable_position = durable_commit_positions_[name];
  durable_position =
      std::max(durable_position, {epoch, Lsn{std::min(status.commit_lsn(), status.flushed_lsn())}});
  commit_position_ = std::max(commit_position_, {epoch, Lsn{status.commit_lsn()}});
  const auto entry = std::ranges::find(record->history(), status.epoch(), &EpochEntry::epoch);
  if (entry != record->history().end() && status.commit_lsn() > entry->start_lsn())
    confirmed_lsn_ = std::max(confirmed_lsn_, Lsn{status.commit_lsn()});
}

Lsn Registrar::get_known_commit_lsn() const {
  const ClusterRecord& record = *etcd_.get_record();
  if (record.history().empty()) return {};
  // The start LSN covers all that earlier epochs committed, except what a forced promotion gave up.
  Lsn commit_lsn{record.history().rbegin()->start_lsn()};
  const auto include = [&](Position position) {
    if (position.epoch == Epoch{record.epoch()}) commit_lsn = std::max(commit_lsn, position.lsn);
  };
  include(commit_position_);
  for (const auto& [name, observation] : etcd_.get_observations().nodes()) include(get_position(observation));
  return commit_lsn;
}

Lsn Registrar::get_confirmed_lsn() const {
  const auto& history = etcd_.get_record()->history();
  const Lsn commit_lsn = get_known_commit_lsn();
  if (!history.empty() && commit_lsn > Lsn{history.rbegin()->start_lsn()}) return commit_lsn;
  return std::min(confirmed_lsn_, commit_lsn);  // A forced promotion can void confirmed log.
}

const NodeStatus* Registrar::find_unregistered_node(const std::string& name) const {
  const NodeStatus* status = peers_.find_node(name);
  if (status == nullptr || status->is_registered() || !etcd_.get_membership().find_index(name))
    return nullptr;
  return status->cluster_id() == 0 || status->cluster_id() == etcd_.get_record()->cluster_id() ? status
                                                                                               : nullptr;
}

bool Registrar::is_verified(const std::string& name, const NodeStatus& status) const {
  const auto verified = verified_incarnations_.find(name);
  return verified != verified_incarnations_.end() && verified->second == status.incarnation();
}

const NodeStatus* Registrar::find_unsaved_start(const std::string& name) const {
  const NodeStatus* status = find_unregistered_node(name);
  return status != nullptr && status->start_count() > get_stored_observation(name).start_count() ? status
                                                                                                 : nullptr;
}

bool Registrar::needs_read() const {
  return std::ranges::any_of(etcd_.get_record()->configuration().members(), [&](const Member& member) {
    const NodeStatus* status = find_unregistered_node(member.name());
    return status != nullptr && !is_verified(member.name(), *status);
  });
}

bool Registrar::needs_write() const {
  return std::ranges::any_of(etcd_.get_record()->configuration().members(), [&](const Member& member) {
    return find_unsaved_start(member.name()) != nullptr;
  });
}

void Registrar::handle_read_started() {
  reading_incarnations_.clear();
  if (etcd_.get_record() == nullptr) return;
  for (const std::string& name : peers_.get_reachable_nodes()) {
    if (const NodeStatus* status = find_unregistered_node(name))
      reading_incarnations_[name] = status->incarnation();
  }
}

Observation Registrar::get_stored_observation(const std::string& name) const {
  const auto& stored = etcd_.get_observations().nodes();
  const auto entry = stored.find(name);
  return entry == stored.end() ? Observation{} : entry->second;
}

Observation Registrar::merge_observation(const std::string& name) const {
  Observation observation = get_stored_observation(name);
  const auto seen = durable_commit_positions_.find(name);
  if (seen != durable_commit_positions_.end() && seen->second > get_position(observation)) {
    observation.set_epoch(get_number(seen->second.epoch));
    observation.set_durable_commit_lsn(seen->second.lsn.get_offset());
  }
  return observation;
}

Observations Registrar::make_observations() const {
  // A removed member's entry stays: its start count must keep increasing if it is added again.
  Observations observations = etcd_.get_observations();
  observations.set_cluster_id(etcd_.get_record()->cluster_id());
  for (const Member& member : etcd_.get_record()->configuration().members()) {
    Observation merged = merge_observation(member.name());
    if (const NodeStatus* status = find_unsaved_start(member.name())) {
      merged.set_start_count(status->start_count());
      merged.set_incarnation(status->incarnation());
    }
    (*observations.mutable_nodes())[member.name()] = merged;
  }
  return observations;
}

void Registrar::send_registration(const std::string& name) {
  const NodeStatus* status = find_unregistered_node(name);
  if (status == nullptr || !is_verified(name, *status) || find_unsaved_start(name) != nullptr) return;
  const RecordSendLimiter::Recipient recipient{status->incarnation(),
                                               get_stored_observation(name).start_count()};
  if (record_limiter_.acquire_send(name, recipient, *etcd_.get_record(), peers_.get_time()))
    send_observation(name, status->incarnation());
}

bool Registrar::reject_superseded_process(const std::string& name, const NodeStatus& status) const {
  const bool is_superseded = etcd_.is_current() && status.is_registered() &&
                             status.cluster_id() == etcd_.get_record()->cluster_id() &&
                             status.start_count() < get_stored_observation(name).start_count();
  if (is_superseded) send_observation(name, status.incarnation());
  return is_superseded;
}

void Registrar::set_start_counts(ClusterRecord& record) const {
  record.clear_start_counts();
  for (const Member& member : record.configuration().members())
    record.add_start_counts(get_stored_observation(member.name()).start_count());
}

void Registrar::send_observation(const std::string& name, std::uint64_t incarnation) const {
  PeerMessage message;
  Registration& registration = *message.mutable_registration();
  registration.set_incarnation(incarnation);
  *registration.mutable_record() = *etcd_.get_record();
  *registration.mutable_observation() = merge_observation(name);
  host_.send_message(name, message);
}

}  // namespace sitelog::consensus
