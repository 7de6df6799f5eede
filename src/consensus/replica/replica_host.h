// The actions of a Replica. No call may call back into the Replica before it returns.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "consensus/durable_state.pb.h"
#include "consensus/messages.pb.h"
#include "consensus/replica/serving_state.h"
#include "log/frame.h"
#include "replication/chunk.h"

namespace sitelog::consensus {

// The node's log, database and state file. Flushing and replay run elsewhere, and the host announces their
// progress with Replica::handle_storage_progress.
class ReplicaStorage {
 public:
  enum class Truncation : std::uint8_t {
    kDone,
    kNeedsRestart,  // A forced promotion voided log that may be visible or applied; reopening drops it.
  };

  virtual ~ReplicaStorage() = default;

  virtual Lsn get_start_lsn() const = 0;
  virtual Lsn get_end_lsn() const = 0;
  virtual Lsn get_flushed_lsn() const = 0;
  virtual Lsn get_replayed_lsn() const = 0;
  virtual Position get_end_position() const = 0;  // With the epoch of the last frame.
  virtual Lsn get_commit_lsn() const = 0;
  virtual Lsn get_applied_lsn() const = 0;
  virtual std::int64_t get_log_time_us() const = 0;  // At least that of every replayed frame.
  virtual bool is_tail_full() const = 0;             // Neither replay nor the executor can proceed.
  virtual bool is_disk_full() const = 0;

  // False while the store is unusable. The node then replays nothing, serves no read and cannot be the
  // primary, but it still appends, flushes and acknowledges.
  virtual bool has_store() const = 0;

  // The log from the applied LSN to this one is flushed and intact. It falls when the node finds damage.
  virtual Lsn get_verified_lsn() const = 0;
  // The node has acknowledged no log from here on. At least the end LSN, and Lsn::max() if damage hides the
  // bound. The log between the two LSNs is faulty.
  virtual Lsn get_max_end_lsn() const = 0;
  // For the position of the boot page, which also replaces a missing bound.
  virtual void raise_max_end_lsn(Lsn lsn) = 0;
  // For an end LSN that the primary has read after this process started. Keeps the log below the end LSN.
  virtual Result<> limit_max_end_lsn(Lsn lsn) = 0;
  // Whether the node has yet to look for its own intact frames at the verified LSN.
  virtual bool is_repair_pending() const = 0;

  virtual void append_frame(log::Frame frame) = 0;
  virtual std::vector<SharedBytes> read_cached_range(Lsn lsn, std::size_t max_bytes) const = 0;
  virtual void report_log_damage(Lsn lsn) = 0;
  virtual void set_commit_lsn(Lsn commit_lsn) = 0;  // At most the end LSN.

  // Hands the tail to the executor, once the whole log is replayed, or back to replay.
  virtual void start_executing(Epoch epoch) = 0;
  virtual void stop_executing() = 0;

  // Both block, so they run in ReplicaHost::start_state_job, one at a time. They are durable when they
  // return, and may be repeated after an error.
  virtual Result<> save_state(const DurableState& state) = 0;
  virtual Result<Truncation> truncate_to_history(const ClusterRecord& record) = 0;
  // Follows each truncate_to_history, on the replica's thread. Until then the replica appends no frame and
  // keeps the commit LSN, and get_end_position may still describe the void tail.
  virtual void finish_truncation() = 0;
};

class ReplicaHost : public replication::EngineHost {
 public:
  virtual void send_message(const std::string& peer, const PeerMessage& message) = 0;  // Best effort.
  // Runs Log::read_stored_range elsewhere, and then `handler` on the replica's thread.
  virtual void start_log_read(Lsn lsn, std::size_t max_bytes,
                              std::function<void(Result<SharedBytes>)> handler) = 0;
  // Runs `job` elsewhere, and then `on_done` on the replica's thread. The job may block on a disk, so
  // nothing else waits behind it. It has ended or is dropped before the Replica is destroyed.
  virtual void start_state_job(std::function<void()> job, std::function<void()> on_done) = 0;
  // For a shutdown. Blocks until the state job has ended or is dropped. Its `on_done` does not run.
  virtual void stop_state_jobs() = 0;
  // This node has appended log that another wrote.
  virtual void notify_log_received() = 0;

  // Announces a record with other members, which the host must connect to.
  virtual void publish_members(const Configuration& configuration) = 0;

  // For the client service, in this order when an epoch starts.
  virtual void publish_serving_state(std::shared_ptr<const ServingState> state) = 0;
  virtual void publish_commit_progress(CommitProgress progress) = 0;
  virtual void complete_barrier(std::uint64_t sequence) = 0;
  virtual void resume_writes() = 0;

  // Copies a checkpoint from `source`, and then restarts the node on it. Repeated while the log that this
  // node needs is gone. `rate_limit` is in bytes per second, and 0 is no limit.
  virtual void request_rebuild(const std::string& source, std::uint64_t rate_limit) = 0;
  // Destroys the Replica soon, reopens the storage, and starts a new incarnation.
  virtual void request_restart() = 0;

  virtual std::int64_t get_unix_time_us() = 0;
};

}  // namespace sitelog::consensus
