#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "log/frame.h"
#include "log/log.h"
#include "store/model/storage.h"
#include "store/payload_cache.h"
#include "store/read_set.h"
#include "store/snapshot.h"

namespace sitelog::store {

class Applier;
class Replayer;
class Tail;
class WriteTracker;

struct DatabaseOptions {
  // Unapplied versions may take half of this; recently applied ones stay in the rest as a cache. The
  // tail's index takes another fifth.
  std::uint64_t tail_bytes = 256 * kMiB;
  // A batch has up to a quarter of tail_bytes of rows, and copies about this many payload bytes at most.
  std::uint64_t apply_batch_bytes = 16 * kMiB;
  std::uint64_t payload_cache_bytes = 0;  // For payloads that were read.
  // True leaves new payloads in the log (config::PayloadStorage::kLog); false copies all to the Storage.
  bool keep_payloads_in_log = false;
};

enum class LoadStatus : std::uint8_t {
  kLoaded,
  kWouldBlock,  // Some keys are not loaded. Repeat the call on a worker thread with IoMode::kBlocking.
  kTooLarge,    // The values exceed ReadSet::kMaxValueByteCount. Some keys are not loaded.
};

// Payloads at addresses below `lsn` have expired, as the record at `position` says.
struct PayloadExpiry {
  Lsn lsn;
  Position position;
};

// The tail over a Storage. It starts no thread and reads no clock; see DatabaseDriver.
//
// Invariant: durable <= applied <= visible = min(commit, replayed), and applied <= flushed. All are frame
// ends. A new Database is replaying, and all of these LSNs are at the Storage's applied position.
class Database {
 public:
  // `storage` and `log` must outlive the Database. The log must hold storage.get_applied_state().position.
  Database(const DatabaseOptions& options, Storage& storage, const log::Log& log);
  ~Database();

  // ---- Any thread ----

  // Loads every key at the visible position. Never returns uncommitted data. An error is an I/O error.
  Result<LoadStatus> read(ReadSet& keys, IoMode mode) const;

  // Loads what Transaction::get needs. Keys that are in the tail cost no storage read.
  Result<LoadStatus> prefetch(ReadSet& keys, IoMode mode) const;

  // Returns the verified bytes of a payload of a committed version, or nullopt if it has expired. Blocks.
  Result<std::optional<std::string>> read_payload(const PayloadReference& payload) const;

  // The same if the payload is in memory and has not expired. Otherwise returns nullopt: call read_payload.
  std::optional<std::string> read_cached_payload(const PayloadReference& payload) const;

  // Returns the newest visible expiry, or nullopt if the read would block.
  Result<std::optional<PayloadExpiry>> read_payload_expiry(IoMode mode) const;

  // Visits the applied rows, which trail the visible ones by about a second, and returns their LSN. Blocks.
  Result<Lsn> scan_applied_rows(KeySpace space, const KeyRange& range, const RowVisitor& visit) const;

  // Returns the state of `space` (default: of all) at the visible position. For worker threads: it copies the
  // unapplied versions of that space.
  std::shared_ptr<const Snapshot> create_snapshot(std::optional<KeySpace> space = std::nullopt) const;

  // Returns the state of all key spaces at the last frame end at or below `lsn`. Fails unless
  // applied <= lsn <= visible. Under load: hold_apply on every node, choose an `lsn` that is at least the
  // highest result, wait until it is visible, create the snapshot, then release_apply.
  Result<std::shared_ptr<const Snapshot>> create_snapshot_at(Lsn lsn) const;

  // Waits for a running apply_step, stops later ones at `max_lsn` and returns the applied position. There is
  // one holder, and a second call replaces its limit. Keep a hold short: the tail fills meanwhile.
  Position hold_apply(Lsn max_lsn = {});
  void release_apply();

  Lsn get_replayed_lsn() const;
  Lsn get_visible_lsn() const;
  Position get_visible_position() const;
  Position get_applied_position() const;

  // At least the log time of every replayed frame, including those that were applied before a restart.
  std::int64_t get_log_time_us() const;

  // Replay starts here after a crash, so the log must be kept from here.
  Position get_durable_position() const;

  // Returns the log ranges that must be kept for their payloads. Call get_durable_position first.
  std::vector<LsnRange> get_log_payload_ranges() const;

  // While this is true, the executor must start no transaction and replay_step does nothing.
  bool is_tail_full() const;
  std::uint64_t get_unapplied_tail_bytes() const;

  // Replays a bounded number of frames from the log into the tail and returns whether it replayed any. Does
  // nothing while executing. Blocks if the frames are not cached. May be repeated after an error.
  Result<bool> replay_step();
  // Replays to the end of the log if that is little work and needs no wait. Otherwise returns false.
  bool try_replay_new_frames();

  // Writes one batch of committed and flushed log to the Storage and returns whether there was one. `force`
  // accepts a small batch. Blocks. May be repeated after an error.
  Result<bool> apply_step(bool force);

  // ---- Core thread ----

  // Ignores a lower value. The commit LSN may exceed the end of the local log, but the local log below it
  // must be part of the committed history: truncate first.
  void set_commit_lsn(Lsn commit_lsn);
  void set_flushed_lsn(Lsn flushed_lsn);

  // Discards every version above `lsn`, a frame end, and lowers the flushed and commit LSNs to it. Call it
  // right AFTER Log::truncate(lsn), before any append or set_commit_lsn. Waits for a running replay_step, so
  // another thread may call it meanwhile; the core thread then calls set_flushed_lsn again.
  // Requires replaying. Fails, changing nothing, if `lsn` is below the visible LSN (a forced promotion):
  // reopen the Database if `lsn` is at least the applied position, else rebuild the Storage.
  Result<> truncate(Lsn lsn);

  // Lets Transaction write to the tail in `epoch`. Requires that the replayed LSN is the end of the log.
  void start_executing(Epoch epoch);

  // While executing, every frame that is appended to the log passes through here, in order and before a
  // commit LSN can cover it. Advances the replayed LSN.
  void finish_frame(const log::Frame& frame);

  // Resumes replay. Discards the transactions of a frame that was not finished. Does nothing if replaying.
  void stop_executing();

 private:
  friend class PayloadVerifier;
  friend class Transaction;
  friend class WriteTracker;

  Storage& storage_;
  const log::Log& log_;
  mutable PayloadCache payload_cache_;
  std::unique_ptr<Tail> tail_;
  std::unique_ptr<Replayer> replayer_;
  std::unique_ptr<Applier> applier_;
  std::vector<WriteTracker*> write_trackers_;  // The core thread's.
};

}  // namespace sitelog::store
