#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/timing.h"
#include "config/config.h"
#include "consensus/record/cluster_settings.h"
#include "consensus/record/record_update.h"
#include "consensus/recovery/commit_evidence.h"
#include "consensus/recovery/etcd_view.h"
#include "consensus/recovery/failure_detector.h"
#include "consensus/recovery/lease_policy.h"
#include "consensus/recovery/monitor_freshness.h"
#include "consensus/recovery/monitor_host.h"
#include "consensus/recovery/peer_table.h"
#include "consensus/recovery/recovery.h"
#include "consensus/recovery/silence_detector.h"
#include "replication/commit_timeline.h"

namespace sitelog::consensus {

// The state machine of `sitelog monitor`. Performs no I/O and is not thread-safe.
//
// Every monitor tracks the nodes, relays the record and confirms read barriers. Only the lease holder
// writes the record, but two monitors that both believe they hold it are safe.
class Monitor {
 public:
  // `host` must outlive the monitor. The host connects to the other monitors, to the nodes of
  // `config`, and to the members of each published record.
  Monitor(const config::Config& config, std::string name, MonitorHost& host, TimePoint now);

  void handle_tick(TimePoint now);  // Every kTickInterval.
  void handle_message(TimePoint now, const std::string& peer, const PeerMessage& message);
  // The two steps of handle_message, so that one plan can serve all the statuses that have arrived. If
  // record_message returns true, handle_recorded_messages must follow soon.
  bool record_message(TimePoint now, const std::string& peer, const PeerMessage& message);
  void handle_recorded_messages(TimePoint now);
  void handle_peer_state(TimePoint now, const std::string& peer, PeerState state);
  void handle_lease(TimePoint now, bool is_holder);
  // `snapshot` is empty if the read failed.
  void handle_etcd_read(TimePoint now, std::optional<EtcdSnapshot> snapshot);
  // `revision` is the key's new revision, or empty if the comparison failed or the outcome is unknown.
  void handle_etcd_write(TimePoint now, std::optional<std::int64_t> revision);
  // `alarm` says why etcd refuses every write, or is empty once it no longer does.
  void handle_etcd_alarm(TimePoint now, std::string alarm);
  // Leads to exactly one MonitorHost::complete_operation, possibly before this call returns.
  void handle_operation(TimePoint now, std::uint64_t operation_id, const Operation& operation);

  // Returns the node that discovery should name, or an empty string. Cheap enough to poll after each event.
  std::string get_serving_primary() const;
  // Whether the host should take the lease from the other monitor `name` without waiting for it to expire.
  bool may_take_lease_from(const std::string& name) const;
  ClusterView get_view() const;
  const config::Config& get_config() const { return config_; }

 private:
  struct PendingOperation {
    std::uint64_t id = 0;
    Operation operation;
    TimePoint deadline;
    OperationResult result;
    bool has_claimed = false;
    ConditionTimer failed_check_timer;
    ConditionTimer etcd_wait_timer;
    std::optional<TimePoint> activation_time;  // It completes once the new primary serves.
  };

  RecoveryContext make_context() const;
  bool is_active() const;
  void advance_time(TimePoint now);
  void handle_node_status(const std::string& name, const NodeStatus& status);
  bool needs_record(const std::string& name) const;
  void send_record(const std::string& name);
  void answer_nodes();
  MonitorStatus make_status() const;
  void broadcast_status();
  std::string find_monitor_problem() const;

  // Runs after every event.
  void start_due_work();
  void update_recovery();
  void start_recovery();
  bool has_epoch_started() const;
  void update_operation();
  void finish_operation(const std::string& error);
  void start_etcd_call();
  std::optional<Observations> make_due_observations();
  std::optional<ClusterRecord> find_view_change() const;
  std::optional<ClusterRecord> find_record_change() const;

  config::Config config_;  // The file, overridden by the record's cluster settings.
  std::string name_;
  FileSettings file_settings_ = make_file_settings(config_, name_);
  std::uint64_t settings_version_ = 0;     // Of the record that `config_` follows.
  std::uint32_t fast_failover_count_ = 0;  // Likewise.
  MonitorHost& host_;
  PeerTable peers_;
  EtcdView etcd_;
  CommitEvidence commit_evidence_;
  RecordSender record_sender_;
  replication::CommitTimeline commits_;
  FailureDetector failure_detector_;
  SilenceDetector silence_detector_{*config_.find_monitor(name_).value()};
  MonitorFreshness freshness_{config_, peers_};
  std::optional<Recovery> recovery_;
  std::optional<PendingOperation> operation_;

  std::string etcd_alarm_;
  bool is_lease_holder_ = false;
  bool is_lease_new_ = false;  // No read has succeeded since it was acquired.
  bool is_campaigning_ = true;
  LeasePolicy lease_policy_{name_, peers_};
  TimePoint next_heartbeat_time_;
  TimePoint next_read_time_;

  struct BarrierRequest {
    std::string primary;
    BarrierGrant grant;
  };
  std::optional<BarrierRequest> waiting_barrier_;  // Needs a read that starts later.
  std::optional<BarrierRequest> reading_barrier_;
};

}  // namespace sitelog::consensus
