#pragma once

#include <map>
#include <string>
#include <utility>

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
// and has not caught up since.
inline bool is_awaiting_data(const NodeStatus& status, Lsn end_lsn, Lsn commit_lsn) {
  return status.has_lost_all_data() || (status.is_behind_since_start() && end_lsn < commit_lsn);
}

// What one monitor has heard from the nodes and the other monitors.
class PeerTable {
 public:
  PeerTable(const config::TimeoutConfig& timeouts, TimePoint now);

  // Must precede every other call of an event. Returns for how long this process was paused before it, or
  // zero. That time counts as no peer's silence. `record` is the monitor's, if it has one.
  Duration advance_time(TimePoint now, const ClusterRecord* record = nullptr);
  TimePoint get_time() const { return now_; }

  void record_message(const std::string& name) { record_contact(name, now_); }
  // Some process heard `name` at `time` or later.
  void record_contact(const std::string& name, TimePoint time);
  // The same for a message that `name` sent while it had its data.
  void record_data_contact(const std::string& name, TimePoint time);
  // Returns false if `status` is older than the stored one.
  bool update_node(const std::string& name, const NodeStatus& status);
  void update_monitor(const std::string& name, const MonitorStatus& status);
  // `report` is from a node that runs, but cannot open its data. That does not make it reachable.
  void update_unopened_node(const std::string& name, const StoreReport& report);
  void update_connection(const std::string& name, PeerState state);

  // These return null unless the peer is reachable.
  const NodeStatus* find_node(const std::string& name) const;
  const MonitorStatus* find_monitor(const std::string& name) const;
  const NodeStatus* find_last_status(const std::string& name) const;
  // Returns an upper bound of the end of the data of `name`, while that node reports that it cannot open it,
  // and for `grace_period` afterwards.
  std::optional<Position> find_unopened_data_end(const std::string& name, Duration grace_period = {}) const;

  Duration get_reachability_timeout() const { return timeouts_.heartbeat_interval * kMissedHeartbeatLimit; }
  NameList get_reachable_nodes() const;
  bool is_refusing(const std::string& name) const;
  // Whether `name` refuses connections, and no process has heard it since: a firewall refuses them too.
  bool is_stopped(const std::string& name) const;
  Duration get_silence(const std::string& name) const;
  // Returns for how long neither this monitor nor any process that it hears has had a message from `name`.
  Duration get_common_silence(const std::string& name) const;
  void add_silences(MonitorStatus& status) const;

  // The monitor has taken the commit LSN from the last status of `name`, if that process is registered.
  void record_commit_observation(const ClusterRecord& record, const std::string& name);
  // Whether this monitor saw how far `name` could acknowledge in the epoch of `record`: it heard the epoch's
  // primary, or a process of `name` with a verified log, and neither a pause nor an observation gap has
  // followed. In such a gap, both nodes are silent, and neither is known to be stopped or fenced.
  // Neither matters to a process that had the observed log before it, because a rollback needs a restart.
  bool has_observed_commits(const ClusterRecord& record, const std::string& name) const;

  // Whether the normal rule cannot be met without the lost sites, whichever member is the primary. A site is
  // lost once each of its nodes is: for `site_loss_timeout`, neither this monitor nor any node or monitor
  // that it hears has had a message from the node. While a node is empty or behind since its start, only
  // its data contacts count.
  bool is_required_site_lost(const Membership& membership) const;

 private:
  // The last status of a process that knew how far its node had come in `epoch`.
  struct CommitObservation {
    std::uint64_t epoch = 0;
    TimePoint time;
    Lsn received_lsn;
    bool is_interrupted = false;  // A long pause of this monitor followed, in which `epoch` could commit.
  };
  // What is known of the process that sent a node's last status.
  enum class ProcessState : std::uint8_t { kUnknown, kRunning, kEnded };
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
    ProcessState process_state = ProcessState::kUnknown;  // Unlike `is_stopped`, it outlasts the refusal.
    TimePoint refusal_start_time;
    TimePoint process_end_time;
    TimePoint stop_time;  // When `is_stopped` last ended, or it last reported that it cannot open its data.
    CommitObservation commit_observation;
    // By cluster id and epoch: the highest flushed LSN that any process of the node, or the primary,
    // reported.
    std::map<std::pair<std::uint64_t, std::uint64_t>, Lsn> max_flushed_lsns;
    TimePoint
        min_observation_time;  // Earlier statuses preceded an observation gap, or may have waited in it.
    // The epoch and the incarnation of an unverified process that had the whole log of a valid observation.
    std::pair<std::uint64_t, std::uint64_t> checked_process;
    Position unopened_data_end;
    TimePoint unopened_expiry_time;
  };

  void record_silence(const Silence& silence, const NameList& connected_nodes);
  void record_flushed_lsns(const std::string& name, const NodeStatus& status);
  bool is_reachable(const Peer& peer) const;
  bool has_primary_stopped(const ClusterRecord& record) const;
  bool can_commit_unobserved(const ClusterRecord& record, const std::string& name) const;
  void record_observation_gaps(const ClusterRecord& record);
  const CommitObservation* find_valid_observation(const ClusterRecord& record, const std::string& name) const;
  bool has_lost_flushed_log(const ClusterRecord& record, const std::string& name) const;
  bool is_node_lost(const std::string& name) const;
  const Peer* find_peer(const std::string& name) const;

  const config::TimeoutConfig& timeouts_;
  TimePoint now_;
  TimePoint timer_start_time_;
  TimePoint next_observation_time_;  // Statuses that arrive earlier may have waited during a long pause.
  std::map<std::string, Peer> peers_;
};

}  // namespace sitelog::consensus
