#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "config/config.h"
#include "consensus/health/ack_delay_meter.h"
#include "consensus/record/membership.h"
#include "consensus/record/record_send_limiter.h"
#include "consensus/replica/amendment_author.h"
#include "consensus/replica/barrier_requests.h"
#include "consensus/replica/flow_control.h"
#include "consensus/replica/flush_pacer.h"
#include "consensus/replica/replica_host.h"
#include "consensus/replica/voter_set.h"
#include "replication/catch_up_throttle.h"
#include "replication/live_stream.h"
#include "replication/log_routing.h"
#include "replication/progress.h"

namespace sitelog::consensus {

// The primary's role for one epoch: commits by the rule, and confirms read barriers.
//
// Invariant: the commit LSN never decreases, and passes the epoch's start LSN only when the primary has
// flushed that log and counted voters have acknowledged it in this epoch under the rule.
class Primary {
 public:
  // `membership` is that of `record` and must outlive this object. Barrier numbers follow `last_barrier`.
  Primary(const config::Config& config, const Membership& membership, const ClusterRecord& record,
          ReplicaHost& host, const ReplicaStorage& storage, replication::Engine& engine,
          std::uint64_t last_barrier, TimePoint now);

  const CommitProgress& get_progress() const { return progress_; }
  const std::string& get_write_refusal() const { return write_refusal_; }
  rule::NodeSet get_counted_voters() const { return voters_.get_counted(); }
  Lsn get_retain_lsn() const;
  Lsn get_quorum_lsn() const { return quorum_lsn_; }  // The rule over the standbys alone.
  Duration get_flush_interval() const { return flush_pacer_.get_flush_interval(index_); }
  PrimaryStatus make_status() const;
  void describe_topology(replication::ReplicationStatus& status) const;
  // Returns whether the monitors should hear from this node before the next heartbeat, and clears that.
  bool take_status_request() { return std::exchange(needs_status_, false); }

  // Both return whether the commit progress changed.
  bool handle_ack(const std::string& peer, const replication::Ack& ack, TimePoint now);
  bool update_commit(TimePoint now);

  AmendmentAuthor& get_amendments() { return amendments_; }
  // Returns the read barrier that a monitor should confirm, or 0.
  std::uint64_t get_monitor_barrier() const;
  BarrierRequests& get_barrier_requests() { return barrier_requests_; }
  void handle_barrier_grant(const std::string& monitor, const BarrierGrant& grant);
  void handle_peer_state(const std::string& peer, PeerState state);
  void adopt_record(const ClusterRecord& record) { voters_.adopt_record(record); }
  // The last `duration` counts towards no timeout, because this process was paused.
  void skip_pause(Duration duration);
  // Reassesses the standbys and sends what is due. A voter change starts only if `can_change_voters`.
  void supervise_epoch(const ClusterRecord& record, const std::string& disk_fault, bool can_change_voters,
                       TimePoint now);

  log::FrameHeader make_frame_header() const;
  void handle_append(const log::Frame& frame, TimePoint now);
  void handle_timer(TimePoint now) { live_stream_.handle_timer(now); }
  std::uint64_t get_write_budget(TimePoint now);
  Duration get_frame_interval() const { return live_stream_.get_frame_interval(); }
  std::uint64_t start_barrier(TimePoint now);

 private:
  const rule::Rule& get_rule() const { return membership_.get_rule(); }
  void record_commit_evidence();
  // Returns the standbys that must hear of a lower rate at once.
  rule::NodeSet update_throttle(TimePoint now);
  Lsn find_min_flushed_lsn() const;
  void send_heartbeats(rule::NodeSet recipients);
  void send_pending_barrier(TimePoint now);
  void confirm_barrier(std::uint64_t sequence);
  void resume_blocked_writes(TimePoint now);
  std::string find_write_refusal(const std::string& disk_fault, const AckForecast& forecast) const;
  std::string describe_unusable_standby(std::size_t index, const AckForecast& forecast) const;

  const config::Config& config_;
  const Membership& membership_;
  ReplicaHost& host_;
  const ReplicaStorage& storage_;
  Epoch epoch_;
  Lsn start_lsn_;
  std::size_t index_;
  rule::NodeSet all_standbys_;
  VoterSet voters_;
  replication::ProgressTable standbys_;
  AmendmentAuthor amendments_{membership_, index_, epoch_, voters_, standbys_};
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

  CommitProgress progress_;
  Lsn quorum_lsn_;
  log::AckedLsns commit_evidence_;  // What the counted voters held when the commit LSN last advanced.
  Duration paused_duration_{};
  StallDetector commit_stall_detector_;  // Its times exclude `paused_duration_`.
  rule::NodeSet unjoined_nodes_ = 0;     // Connected, with no acknowledgement in that session.
  bool has_active_monitor_ = false;
  std::string write_refusal_;
  ConditionTimer write_refusal_timer_;
  bool has_disk_fault_ = false;
  bool is_awaiting_catch_up_ = false;
  bool are_writes_blocked_ = false;
  bool needs_status_ = false;
  TimePoint next_heartbeat_time_;
  RecordSendLimiter record_limiter_;

  // confirmed <= sent <= requested <= sent + 1.
  std::uint64_t confirmed_barrier_;
  std::uint64_t sent_barrier_;
  std::uint64_t requested_barrier_;
  TimePoint barrier_send_time_;
  StallDetector barrier_stall_detector_;
  BarrierRequests barrier_requests_;
};

}  // namespace sitelog::consensus
