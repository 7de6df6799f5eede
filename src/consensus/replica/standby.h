#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "config/config.h"
#include "consensus/replica/local_state.h"
#include "consensus/replica/log_fetcher.h"
#include "consensus/replica/replica_host.h"

namespace sitelog::consensus {

// A standby's role for one epoch: follows the primary's heartbeats and acknowledges the log.
//
// Invariant: it exists only while the node's durable promise is this epoch, and the boot page covers every
// Ack before it is sent.
class Standby {
 public:
  // The record of `state` has an activated epoch, and lists this node. The references must outlive this
  // object.
  Standby(const config::Config& config, std::uint64_t incarnation, LocalState& state, ReplicaHost& host,
          const ReplicaStorage& storage, const LogFetcher& fetcher, TimePoint now);

  // Returns false unless `heartbeat` is from this epoch's primary.
  bool handle_heartbeat(const std::string& peer, const Heartbeat& heartbeat, TimePoint now);
  // Sends an Ack if the log advanced at a level that a commit can wait for, if a view was saved, or if a
  // heartbeat is due.
  void send_ack_if_due(TimePoint now);
  void skip_pause(Duration duration) { primary_contact_time_ += duration; }

  // For the next Ack. `checkpoint_bytes` is what a rebuild has left to copy.
  void set_condition(std::optional<std::uint64_t> checkpoint_bytes, bool has_disk_fault,
                     bool is_replay_blocked, const replication::Engine& engine, TimePoint now);
  void set_backfilling(bool is_backfilling) {
    ack_message_.mutable_ack()->set_is_backfilling(is_backfilling);
  }

  // Copies a checkpoint from the primary for a while, because the assigned source does not deliver.
  void avoid_assigned_source(TimePoint now);
  LogFetcher::Goal make_fetch_goal(bool is_assigned_source_connected, TimePoint now) const;
  const std::string& get_assigned_source() const { return goal_.sources.source(); }

  // Whether this node has flushed all log that the primary had at some time after this process started.
  bool has_caught_up() const { return catch_up_lsn_ && storage_.get_flushed_lsn() >= *catch_up_lsn_; }
  bool is_known_to_primary() const { return catch_up_lsn_.has_value(); }
  Duration get_primary_silence(TimePoint now) const { return now - primary_contact_time_; }
  const std::optional<WriteRefusal>& get_write_refusal() const { return write_refusal_; }  // The primary's.
  bool acks_on_replay() const { return acks_on_replay_; }
  Lsn get_retain_lsn() const { return retain_lsn_; }
  Duration get_flush_interval() const { return flush_interval_; }

 private:
  const config::Config& config_;
  LocalState& state_;
  const Membership& membership_;
  ReplicaHost& host_;
  const ReplicaStorage& storage_;
  const LogFetcher& fetcher_;
  Epoch epoch_;
  std::string primary_;
  AckLevel ack_level_;
  bool acks_on_replay_;

  TimePoint primary_contact_time_;
  std::optional<WriteRefusal> write_refusal_;
  Lsn retain_lsn_;
  Duration flush_interval_{};
  std::optional<Lsn> catch_up_lsn_;
  std::uint64_t barrier_sequence_ = 0;
  LogFetcher::Goal goal_;
  TimePoint source_retry_time_;

  PeerMessage ack_message_;  // As last sent.
  TimePoint next_ack_time_;
};

}  // namespace sitelog::consensus
