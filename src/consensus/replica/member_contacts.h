#pragma once

#include <map>
#include <set>
#include <string>

#include "base/types.h"
#include "config/config.h"
#include "consensus/messages.pb.h"
#include "consensus/replica/replica_host.h"

namespace sitelog::consensus {

// When this node last heard each other member. The monitors need it, because a site that they cannot reach
// may still reach this node. The same for each monitor, which cannot otherwise tell that its messages are
// lost.
class MemberContacts {
 public:
  MemberContacts(const config::Config& config, TimePoint now);

  // Starts to measure the silence of the members that are new, and forgets those that have left.
  // An earlier process of this node may have heard them with their data until `now`. A node that
  // `has_lost_all_data` does not report that, or the nodes of an empty site would vouch for each other.
  void set_members(const Configuration& configuration, const std::string& own_name, bool has_lost_all_data,
                   TimePoint now);
  void record_message(const std::string& peer, const PeerMessage& message, TimePoint now);
  // A heartbeat has carried `commit_lsn`, while this node's log ends at `end_lsn`.
  void record_commit_lsn(Lsn commit_lsn, Lsn end_lsn, TimePoint now);
  void record_primary_role() { is_behind_since_start_ = false; }
  // Time in which this process did not run is no silence.
  void skip_pause(Duration duration);

  // Whether this process has had a keepalive or a heartbeat from `member`.
  bool has_heard(const std::string& member) const { return heard_members_.contains(member); }
  // Returns zero for this node itself.
  Duration get_silence(const std::string& member, TimePoint now) const {
    const auto entry = contact_times_.find(member);
    return entry == contact_times_.end() ? Duration{} : now - entry->second;
  }
  // As in NodeStatus.
  bool is_behind_since_start() const { return is_behind_since_start_; }
  // Returns the LSN up to which a member may hold frames from `lsn` on, beyond a hole that it cannot repair.
  // Returns zero if there is no such member.
  Lsn find_hidden_end_lsn(Lsn lsn, TimePoint now) const;
  void send_keepalives(ReplicaHost& host, const Keepalive& keepalive) const;
  void add_silences(NodeStatus& status, TimePoint now) const;

 private:
  std::map<std::string, TimePoint> contact_times_;
  std::map<std::string, TimePoint> data_contact_times_;  // As `data_duration_ms` in Silence.
  std::map<std::string, TimePoint> monitor_contact_times_;
  std::set<std::string> heard_members_;
  std::map<std::string, Keepalive::BlockedRange> blocked_ranges_;  // From the last keepalives.
  Lsn target_lsn_ = Lsn::max();                                    // A recent commit LSN.
  TimePoint target_expiry_time_;
  bool is_behind_since_start_ = true;
};

}  // namespace sitelog::consensus
