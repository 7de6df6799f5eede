#include "consensus/replica/member_contacts.h"

#include <algorithm>

#include "base/mutation.h"
#include "base/timing.h"
#include "replication/commit_timeline.h"

namespace sitelog::consensus {

MemberContacts::MemberContacts(const config::Config& config, TimePoint now) {
  for (const config::ProcessConfig& monitor : config.monitors) monitor_contact_times_[monitor.name] = now;
}

void MemberContacts::set_members(const Configuration& configuration, const std::string& own_name,
                                 bool has_lost_all_data, TimePoint now) {
  const auto has_left = [&](const auto& entry) {
    return std::ranges::count(configuration.members(), entry.first, &Member::name) == 0;
  };
  std::erase_if(contact_times_, has_left);
  std::erase_if(data_contact_times_, has_left);
  for (const Member& member : configuration.members()) {
    const bool is_new = member.name() != own_name && contact_times_.try_emplace(member.name(), now).second;
    if (is_new && !has_lost_all_data) data_contact_times_[member.name()] = now;
  }
}

void MemberContacts::record_message(const std::string& peer, const PeerMessage& message, TimePoint now) {
  const Keepalive& keepalive = message.keepalive();
  if (message.has_keepalive() && !keepalive.has_lost_all_data() && !keepalive.is_behind_since_start())
    data_contact_times_[peer] = now;
  if (keepalive.has_blocked_range()) {
    blocked_ranges_[peer] = keepalive.blocked_range();
  } else if (message.has_keepalive()) {
    blocked_ranges_.erase(peer);
  }
  if (message.has_keepalive() || message.has_heartbeat()) heard_members_.insert(peer);
  for (auto* times : {&contact_times_, &monitor_contact_times_}) {
    const auto entry = times->find(peer);
    if (entry == times->end()) continue;
    entry->second = now;
    return;
  }
}

// Under load, every heartbeat can overtake the log of a current standby, so an earlier commit LSN is enough.
void MemberContacts::record_commit_lsn(Lsn commit_lsn, Lsn end_lsn, TimePoint now) {
  if (end_lsn >= std::min(commit_lsn, target_lsn_) && !is_mutated("weaken_for_slow_standby"))
    is_behind_since_start_ = false;
  if (now < target_expiry_time_) return;
  target_lsn_ = commit_lsn;
  target_expiry_time_ = now + replication::kMaxCurrentDelay;
}

void MemberContacts::skip_pause(Duration duration) {
  for (auto& [name, time] : contact_times_) time += duration;
  for (auto& [name, time] : data_contact_times_) time += duration;
  for (auto& [name, time] : monitor_contact_times_) time += duration;
}

Lsn MemberContacts::find_hidden_end_lsn(Lsn lsn, TimePoint now) const {
  Lsn end_lsn;
  for (const auto& [name, range] : blocked_ranges_) {
    const auto contact = contact_times_.find(name);
    if (contact != contact_times_.end() && now - contact->second < kStallTimeout &&
        Lsn{range.hole_lsn()} < lsn)
      end_lsn = std::max(end_lsn, Lsn{range.end_lsn()});
  }
  return end_lsn;
}

void MemberContacts::send_keepalives(ReplicaHost& host, const Keepalive& keepalive) const {
  PeerMessage message;
  *message.mutable_keepalive() = keepalive;
  message.mutable_keepalive()->set_is_behind_since_start(is_behind_since_start_);
  for (const auto& [name, time] : contact_times_) host.send_message(name, message);
}

void MemberContacts::add_silences(NodeStatus& status, TimePoint now) const {
  const auto set_silence = [&](Silence& silence, const std::string& name, TimePoint time) {
    silence.set_node(name);
    silence.set_duration_ms(to_milliseconds(now - time));
    if (const auto entry = data_contact_times_.find(name); entry != data_contact_times_.end())
      silence.set_data_duration_ms(to_milliseconds(now - entry->second));
  };
  for (const auto& [name, time] : contact_times_) set_silence(*status.add_member_silences(), name, time);
  for (const auto& [name, time] : monitor_contact_times_)
    set_silence(*status.add_monitor_silences(), name, time);
}

}  // namespace sitelog::consensus
