#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "config/config.h"
#include "consensus/health/ack_delay_meter.h"
#include "consensus/record/membership.h"
#include "consensus/replica/barrier_requests.h"
#include "consensus/replica/boot_page.h"
#include "consensus/replica/flow_control.h"
#include "consensus/replica/flush_pacer.h"
#include "consensus/replica/log_clock.h"
#include "consensus/replica/open_views.h"
#include "consensus/replica/replica_host.h"
#include "consensus/replica/view_policy.h"
#include "replication/catch_up_throttle.h"
#include "replication/live_stream.h"
#include "replication/log_routing.h"
#include "replication/progress.h"

namespace sitelog::consensus {

// The primary's role for one epoch: commits, confirms read barriers, and issues views.
//
// Invariant: the commit LSN never decreases, and passes the epoch's start LSN only when the primary has
// flushed that log and a commit set of every open view has acknowledged it in this epoch. The boot page has
// it before anything else does.
class Primary {
 public:
  struct Conditions {
    std::string disk_fault;  // Empty unless the primary cannot flush.
    bool has_active_monitor = false;
    std::optional<TimePoint> etcd_answer_time;  // The last time at which etcd is known to have answered one.
    rule::NodeSet silent_members = 0;  // They have missed several keepalives, also before this epoch.
  };

  // `record` has activated this process, and `membership` is its own. The other references must outlive this
  // object. Barrier numbers follow `last_barrier`.
  Primary(const config::Config& config, const Membership& membership, const ClusterRecord& record,
          BootPage& page, ReplicaHost& host, const ReplicaStorage& storage, replication::Engine& engine,
          std::uint64_t last_barrier, TimePoint now);

  const CommitProgress& get_progress() const { return progress_; }
  const std::string& get_write_refusal() const { return write_refusal_; }
  rule::NodeSet get_counted_voters() const { return views_.get_counted_voters(); }
  const View& get_newest_view() const { return views_.get_newest_view(); }
  Lsn get_retain_lsn() const;
  Lsn get_quorum_lsn() const { return quorum_lsn_; }  // What the standbys alone would commit.
  Duration get_flush_interval() const { return flush_pacer_.get_flush_interval(index_); }
  PrimaryStatus make_status() const;
  void describe_topology(replication::ReplicationStatus& status) const;
  // Returns whether the monitors should hear from this node before the next heartbeat, and clears that.
  bool take_status_request() { return std::exchange(needs_status_, false); }

  // Both return whether the commit progress changed.
  bool handle_ack(const std::string& peer, const replication::Ack& ack, TimePoint now);
  bool update_commit(TimePoint now);

  // Returns the read barrier that a monitor should confirm, or 0.
  std::uint64_t get_monitor_barrier() const;
  BarrierRequests& get_barrier_requests() { return barrier_requests_; }
  void handle_barrier_grant(const std::string& monitor, const BarrierGrant& grant);
  void handle_peer_state(const std::string& peer, PeerState state);
  // `record` is a newer one of this epoch. Call update_commit afterwards.
  void adopt_record(const ClusterRecord& record) { views_.handle_etcd_view(record.view()); }
  // The last `duration` counts towards no timeout, because this process was paused.
  void skip_pause(Duration duration);
  // Reassesses the standbys, issues a view if one is due, and sends what is due. Call it on every tick.
  void supervise_epoch(const Conditions& conditions, TimePoint now);
  // For a clean stop: sends the standbys a freeze, which the caller saves and reports. Any one node that has
  // the committed log can then recover. This object must be destroyed next.
  const View& issue_final_freeze();

  // Call it once the whole log is replayed, before the first frame.
  void resume_log_time() { log_clock_.raise_time(storage_.get_log_time_us()); }
  log::FrameHeader make_frame_header();  // Requires that get_write_budget has returned more than 0.
  void handle_append(const log::Frame& frame, TimePoint now);
  void handle_timer(TimePoint now) { live_stream_.handle_timer(now); }
  std::uint64_t get_write_budget(TimePoint now);
  Duration get_frame_interval() const { return live_stream_.get_frame_interval(); }
  std::uint64_t start_barrier(TimePoint now);

 private:
  const rule::Rule& get_rule() const { return membership_.get_rule(); }
  void update_log_clock(TimePoint now);
  void record_commit_evidence();
  // Returns the standbys that must hear of a lower rate at once.
  rule::NodeSet update_throttle(TimePoint now);
  Lsn find_min_flushed_lsn() const;
  void send_heartbeats(rule::NodeSet recipients);
  void send_pending_barrier(TimePoint now);
  void confirm_barrier(std::uint64_t sequence);
  void resume_blocked_writes(TimePoint now);
  const View& issue_view(const ViewPolicy::Proposal& proposal);
  void update_write_refusal(const Conditions& conditions, TimePoint now);
  std::string find_write_refusal(const Conditions& conditions, const AckForecast& forecast) const;
  std::string describe_unmet_rule(std::string unmet_clauses, rule::NodeSet usable_voters,
                                  const AckForecast& forecast) const;
  std::string describe_unusable_standby(std::size_t index, const AckForecast& forecast) const;

  const config::Config& config_;
  const Membership& membership_;
  BootPage& page_;
  ReplicaHost& host_;
  const ReplicaStorage& storage_;
  Epoch epoch_;
  std::uint64_t claim_id_;
  Lsn start_lsn_;
  std::size_t index_;
  rule::NodeSet all_standbys_;
  replication::ProgressTable standbys_;
  OpenViews views_;
  ViewPolicy view_policy_;
  AckDelayMeter ack_delays_{config_.replication, membership_.size()};
  FlowControl flow_control_;
  replication::LogRouting routing_;
  replication::CatchUpThrottle throttle_;
  // Freeing log as fast as a catch-up releases it can occupy a disk as much as the copy. So until it ends,
  // only `unawaited_nodes_`, which catch up without delaying commits, trim beyond this. See
  // journal/decisions/catch-up-discards.md.
  Lsn held_retain_lsn_ = Lsn::max();
  rule::NodeSet unawaited_nodes_ = 0;
  FlushPacer flush_pacer_;
  replication::LiveStream live_stream_;
  std::optional<std::size_t> limiting_index_;

  LogClock log_clock_{membership_.size()};
  CommitProgress progress_;
  Lsn quorum_lsn_;
  log::AckedLsns commit_evidence_;  // What the counted voters held when the commit LSN last advanced.
  Duration paused_duration_{};
  StallDetector commit_stall_detector_;  // Its times exclude `paused_duration_`.
  rule::NodeSet unjoined_nodes_ = 0;     // Connected, with no acknowledgement in that session.
  ConditionTimer view_blockage_timer_;   // The responsive standbys are no commit set of some open view.
  std::string write_refusal_;
  ConditionTimer write_refusal_timer_;
  bool has_disk_fault_ = false;
  bool has_active_monitor_ = false;
  bool is_awaiting_catch_up_ = false;
  bool is_awaiting_etcd_ = false;
  bool are_writes_blocked_ = false;
  bool needs_status_ = false;
  TimePoint next_heartbeat_time_;

  // confirmed <= sent <= requested <= sent + 1.
  std::uint64_t confirmed_barrier_;
  std::uint64_t sent_barrier_;
  std::uint64_t requested_barrier_;
  TimePoint barrier_send_time_;
  StallDetector barrier_stall_detector_;
  BarrierRequests barrier_requests_;
};

}  // namespace sitelog::consensus
