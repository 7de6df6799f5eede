#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/timing.h"
#include "base/types.h"
#include "config/config.h"
#include "consensus/messages.pb.h"
#include "consensus/record/membership.h"

namespace sitelog::consensus {

// Whether `status` is from a node that is neither empty nor behind since its start.
inline bool is_data_contact(const NodeStatus& status) {
  return !status.has_lost_all_data() && !status.is_behind_since_start();
}

// Whether the node of `status`, whose log ends at `end_lsn`, has returned empty or without the committed log,
// and has not caught up since. Before the first epoch, every node is empty.
inline bool is_awaiting_data(const NodeStatus& status, Lsn end_lsn, Lsn commit_lsn) {
  if (status.is_registered() && status.epoch() == 0) return false;
  return status.has_lost_all_data() || (status.is_behind_since_start() && end_lsn < commit_lsn);
}

// What one monitor has heard from the nodes and the other monitors, and when. Its times decide when a
// recovery starts and which rule it activates. None of them is evidence in the recovery quorum.
class PeerTable {
 public:
  PeerTable(const config::TimeoutConfig& timeouts, TimePoint now);

  // Must precede every other call of an event. Returns for how long this process was paused before it, or
  // zero. That time counts as no peer's silence.
  Duration advance_time(TimePoint now);
  TimePoint get_time() const { return now_; }

  void record_message(const std::string& name) { record_contact(name, now_); }
  // Some process heard `name` at `time` or later.
  void record_contact(const std::string& name, TimePoint time);
  // The same for a message that `name` sent while it had its data.
  void record_data_contact(const std::string& name, TimePoint time);
  // Returns false if `status` is older than the stored one.
  bool update_node(const std::string& name, const NodeStatus& status);
  void update_monitor(const std::string& name, const MonitorStatus& status);
  void update_connection(const std::string& name, PeerState state);
  // Makes `name` unreachable until its next status.
  void expire_status(const std::string& name) {
    peers_[name].status_time = now_ - get_reachability_timeout();
  }

  // These return null unless the peer is reachable.
  const NodeStatus* find_node(const std::string& name) const;
  const MonitorStatus* find_monitor(const std::string& name) const;
  const NodeStatus* find_last_status(const std::string& name) const;
  // Returns the last one of any primary, even if its epoch has ended since; or null if it is too old.
  const ArchiveStatus* find_archive_status() const;

  Duration get_reachability_timeout() const { return timeouts_.heartbeat_interval * kMissedHeartbeatLimit; }
  NameList get_reachable_nodes() const;
  bool is_refusing(const std::string& name) const;
  // Whether `name` refuses connections, and no process has heard it since: a firewall refuses them too.
  bool is_stopped(const std::string& name) const;
  Duration get_silence(const std::string& name) const;
  // Returns for how long neither this monitor nor any process that it hears has had a message from `name`.
  Duration get_common_silence(const std::string& name) const;
  void add_silences(MonitorStatus& status) const;

  // Returns the members of the lost sites. A site is lost once each of its nodes is: for `site_loss_timeout`,
  // neither this monitor nor any node or monitor that it hears has had a message from the node. While a node
  // is empty or behind since its start, only its data contacts count.
  // A silence is assumed to continue after the status that reported it, except for the reachable nodes in
  // `observers`: the last status of each of those must show the whole timeout.
  rule::NodeSet find_lost_sites(const Membership& membership, const NameList& observers = {}) const;
  // Whether the normal rule cannot be met without the lost sites, whichever member is the primary.
  bool is_required_site_lost(const Membership& membership, const NameList& observers = {}) const;

 private:
  struct Peer {
    std::optional<NodeStatus> node_status;
    std::optional<MonitorStatus> monitor_status;
    TimePoint status_time;
    // Each pause of this process moves these three forward.
    TimePoint silence_start_time;
    TimePoint contact_time;
    TimePoint data_time;  // As `contact_time`, for data contacts.
    bool is_refusing = false;
    bool is_stopped = false;
    TimePoint refusal_start_time;
  };

  void record_silence(const Silence& silence, const NameList& connected_nodes);
  bool is_reachable(const Peer& peer) const;
  bool is_node_lost(const std::string& name, const NameList& observers) const;
  const Peer* find_peer(const std::string& name) const;

  const config::TimeoutConfig& timeouts_;
  TimePoint now_;
  TimePoint timer_start_time_;
  std::map<std::string, Peer> peers_;
  std::optional<ArchiveStatus> archive_status_;
  std::uint64_t archive_epoch_ = 0;
  TimePoint archive_status_time_;
};

}  // namespace sitelog::consensus
