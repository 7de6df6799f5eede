#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "consensus/health/health_meter.h"
#include "consensus/health/outage_meter.h"
#include "consensus/health/tenure_meter.h"
#include "consensus/record/cluster_settings.h"
#include "consensus/record/record_update.h"
#include "consensus/replica/fence_reporter.h"
#include "consensus/replica/local_state.h"
#include "consensus/replica/log_fetcher.h"
#include "consensus/replica/log_source.h"
#include "consensus/replica/member_contacts.h"
#include "consensus/replica/node_freshness.h"
#include "consensus/replica/primary.h"
#include "consensus/replica/record_filter.h"
#include "consensus/replica/replica_host.h"
#include "consensus/replica/serving_state_publisher.h"
#include "consensus/replica/silence_meter.h"
#include "consensus/replica/standby.h"
#include "consensus/replica/storage_stall_detector.h"

namespace sitelog::consensus {

// The state machine of one incarnation of `sitelog node`. Performs no I/O and is not thread-safe.
//
// The role follows from the record: primary if it names this incarnation, standby in any other activated
// epoch, and neither while fenced or not joined. A role starts only once that record is durable and the
// log conforms to it, and ends before a newer epoch or fence is saved. No call but prepare_shutdown waits for
// a disk, so keepalives and statuses continue during a save.
class Replica {
 public:
  // `incarnation` is random and nonzero. `storage` is flushed, and conforms to the history of `state`. The
  // last three references must outlive the replica. The host connects to the monitors of `config`.
  Replica(const config::Config& config, std::string name, std::uint64_t incarnation, DurableState state,
          ReplicaHost& host, ReplicaStorage& storage, BootPageStorage& page_storage, TimePoint now);
  // Does not call the host, whose network may be gone.
  ~Replica() { engine_.get_scheduler().disconnect_paths(); }

  void handle_tick(TimePoint now);  // Every kTickInterval.
  // Call it before each handle_tick.
  void record_cpu_usage(TimePoint now, const CpuUsage& usage) { health_.record_cpu_usage(usage, now); }
  // Likewise. `pending_call` is as in node::DiskProbe.
  void record_disk_probe(TimePoint now, std::optional<std::uint64_t> pending_call) {
    storage_stalls_.update_probe(pending_call, storage_.get_flushed_lsn(), now);
  }
  void record_state_probe(TimePoint now, std::optional<std::uint64_t> pending_call) {
    storage_stalls_.update_state_probe(pending_call, now);
  }
  void handle_message(TimePoint now, const std::string& peer, const PeerMessage& message);
  void handle_peer_state(TimePoint now, const std::string& peer, PeerState state);
  // The flushed or the replayed LSN advanced. Replay matters only if needs_replay_progress().
  void handle_storage_progress(TimePoint now);
  void handle_engine_timer(TimePoint now);
  // The host passes chunks and reports of packet loss to it.
  replication::Engine& get_engine() { return engine_; }
  // For the repair of a faulty range: frames from this node's own disk or from any member. The second
  // function appends those that continue the log on its history, and returns whether any did.
  bool can_append_repaired_frames() const;
  bool append_repaired_frames(std::span<const log::Frame> frames);
  // As in MemberContacts, for this node's end LSN. Zero while a primary can supply the log.
  Lsn find_hidden_end_lsn() const;
  // Asks the monitors to replace this process as the primary. The host stops it once
  // !is_awaiting_successor().
  void request_handover();
  // Whether this process is the primary of the record's epoch, and has a monitor that could replace it.
  bool is_awaiting_successor() const;
  // Call it last, after the whole log is flushed. It sends messages, which the host should still deliver.
  Result<> prepare_shutdown();
  Result<> attest();  // See FenceReporter.

  // For the executor, while the published ServingState has `is_primary`. See node::PrimaryPort.
  log::FrameHeader make_frame_header() { return primary_.value().make_frame_header(); }
  void append_frame(TimePoint now, log::Frame frame);
  std::uint64_t get_write_budget(TimePoint now);
  Duration get_frame_interval() const { return primary_.value().get_frame_interval(); }
  std::uint64_t start_barrier(TimePoint now);

  const LocalState& get_local_state() const { return local_state_; }
  bool is_joined() const { return record_filter_.is_joined(); }
  bool is_registered() const { return record_filter_.is_registered(); }
  const Result<>& get_level_check() const { return record_filter_.get_level_check(); }
  const ClusterRecord& get_record() const { return local_state_.get_record(); }
  const config::Config& get_config() const { return config_; }
  NodeStatus make_status() const;
  // Every member has flushed the log below this, as far as this node knows.
  Lsn get_retain_lsn() const;
  // The host may leave this long between the starts of two log flushes.
  Duration get_flush_interval() const;
  bool needs_replay_progress() const;
  // The host replays no log while this holds. It ends when the node becomes the primary.
  bool is_replay_paused() const { return is_replay_paused_ || !storage_.has_store(); }
  void set_replay_paused(bool is_paused) {
    is_replay_paused_ = is_paused && !primary_;
    next_status_time_ = now_;
  }
  // Replaces the catch-up status while the host copies a checkpoint.
  void set_rebuild_status(std::optional<CatchUpStatus> status) { rebuild_status_ = std::move(status); }
  // No member supplies a checkpoint, so an empty node may fetch the whole log instead.
  void allow_log_from_start() { may_fetch_log_from_start_ = true; }
  bool is_catching_up() const { return log_fetcher_.get_catch_up_status().has_value(); }
  void set_store_loading(bool is_loading) { is_store_loading_ = is_loading; }
  void set_write_load(const WriteLoad& write_load) { write_load_ = write_load; }
  void set_log_health(LogHealth health) { log_health_ = std::move(health); }
  void set_archive_status(std::optional<ArchiveStatus> status) { archive_status_ = std::move(status); }
  void set_unrepairable_lsn(std::optional<Lsn> lsn) { log_source_.set_unrepairable_lsn(lsn); }

 private:
  bool is_active() const { return is_joined() && local_state_.is_durable(); }
  // A directory that may be another cluster's or another host's stays as it is.
  bool can_save_state() const { return is_joined() || !local_state_.get_fields().log_conflict().empty(); }
  void advance_time(TimePoint now);
  void handle_heartbeat(const std::string& peer, const Heartbeat& heartbeat);
  void handle_ack(const std::string& peer, const replication::Ack& ack);
  void handle_monitor_status(const MonitorStatus& status);
  void handle_record(const ClusterRecord& record, bool is_from_monitor);
  void handle_record_update(const std::string& peer, const RecordUpdate& update, bool is_from_monitor);
  void handle_received_frames(Lsn commit_lsn);
  void handle_fetch_order(const FetchOrder& order);
  void adopt_record(const ClusterRecord& record);
  void correct_outdated_peer(const std::string& peer, std::uint64_t peer_epoch);

  // Derives the role, the subscription and the published state from `local_state_`.
  void reconcile_role();
  void end_role();
  void stop_serving();
  void update_local_state();
  void start_due_save();
  void start_role();
  void supervise_primary();
  void update_fetch_goal();
  void update_views();
  void query_record();
  void update_freshness();
  void update_contacts();
  void update_health();
  void raise_commit_lsn(Lsn commit_lsn);
  std::string find_disk_fault() const;
  PeerState get_peer_state(const std::string& peer) const;

  // In replica_reports.cpp, with make_status.
  void publish_serving_state();
  void send_status_if_due();
  void send_ping_if_due();
  void update_vote();

  config::Config config_;  // The file, overridden by the record's cluster settings.
  std::string name_;
  FileSettings file_settings_ = make_file_settings(config_, name_);
  std::uint64_t incarnation_;
  ReplicaHost& host_;
  ReplicaStorage& storage_;
  TimePoint now_;

  LocalState local_state_;
  RecordFilter record_filter_{config_, file_settings_, local_state_, storage_};
  RecordSender record_sender_;
  RecordReceiver record_receiver_{incarnation_};
  FenceReporter fence_reporter_{incarnation_, config_.storage.assume_no_rollback, local_state_, storage_};
  replication::Engine engine_;
  LogSource log_source_;
  LogFetcher log_fetcher_;
  NodeFreshness freshness_{config_, now_};
  ServingStatePublisher serving_state_{local_state_, freshness_, storage_, host_};
  std::optional<Primary> primary_;
  std::optional<Standby> standby_;
  bool is_executing_ = false;
  bool is_storage_executing_ = false;  // Outlasts `is_executing_` until the executor has been told.
  bool is_replay_paused_ = false;
  bool is_store_loading_ = false;
  bool is_stopping_ = false;
  std::uint64_t last_barrier_ = 0;

  // The highest known in the record's history. It can exceed this node's log.
  Lsn commit_lsn_;
  std::optional<FetchOrder> fetch_order_;

  std::map<std::string, PeerState> peer_states_;
  bool are_members_published_ = false;
  TimePoint next_query_time_;
  std::optional<TimePoint> active_monitor_time_;
  std::optional<TimePoint> etcd_answer_time_;
  MemberContacts contacts_{config_, now_};
  SilenceMeter silence_{config_, now_};
  TimePoint next_ping_time_;
  HealthMeter health_;
  OutageMeter outages_;
  TenureMeter tenure_{now_};
  TimePoint next_keepalive_time_;
  StorageStallDetector storage_stalls_{config_};
  RebuildStallDetector rebuild_stall_detector_;
  std::string save_error_;
  TimePoint next_save_time_;
  std::optional<CatchUpStatus> rebuild_status_;
  bool may_fetch_log_from_start_ = false;
  WriteLoad write_load_;
  LogHealth log_health_;
  std::optional<ArchiveStatus> archive_status_;
  std::uint64_t status_sequence_ = 0;
  TimePoint next_status_time_;
};

}  // namespace sitelog::consensus
