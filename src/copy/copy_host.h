// What the state machines of this directory need from a node, from `sitelog backup` or from the simulator.
// They run on one thread, and use the disk only inside jobs.
#pragma once

#include <functional>
#include <string>

#include "env/file_system.h"
#include "replication/chunk.h"
#include "replication/copy/copy.pb.h"
#include "store/model/storage.h"

namespace sitelog::replication {

// The host runs no job or callback once it has begun to destroy the state machines.
class CopyHost {
 public:
  using Callback = std::function<void()>;

  virtual ~CopyHost() = default;
  virtual TimePoint get_time() const = 0;
  virtual void set_timer(Duration delay, Callback on_expiry) = 0;
  // The reply, if any, goes to CopyClient::handle_reply.
  virtual void send_request(const std::string& peer, const CopyRequest& request) = 0;
  // Runs `job`, which may block, beside the other jobs. Then runs its result on the state machines' thread.
  virtual void post_job(std::function<Callback()> job) = 0;

  // The same for a job that shares no state with the state machines. The host need not wait for it to stop.
  virtual void post_detached_job(std::function<Callback()> job) { post_job(std::move(job)); }

  template <class Job, class ResultHandler>
  void run_job(Job job, ResultHandler handle_result) {
    post_job([job = std::move(job), handle_result = std::move(handle_result)]() -> Callback {
      return [handle_result, result = job()]() mutable { handle_result(std::move(result)); };
    });
  }
  template <class Job>
  void run_job(Job job) {
    post_job([job = std::move(job)]() -> Callback {
      job();
      return [] {};
    });
  }
};

// The disk and the format of the store on it. Thread-safe. Damage is returned as ErrorCode::kCorruption.
struct CopyDisk {
  env::FileSystem& file_system;
  std::function<Result<store::StorageState>(const std::filesystem::path& directory)> inspect_store;
  std::function<Result<>(const std::filesystem::path& path, const std::filesystem::path& extension)>
      verify_store_file;
  // The size of a write, and a multiple of env::kBlockBytes. A flush of the log queues behind each, and a
  // delayed commit lowers the copy's rate limit. See journal/decisions/retention-and-rebuild.md.
  std::uint64_t chunk_bytes = 256 * kKiB;
};

// Returns the operating system's files, with RocksDB as the store.
const CopyDisk& get_posix_copy_disk();

using ReplyHandler = std::function<void(Result<CopyOffer>)>;

inline bool operator==(const HistoryId& left, const HistoryId& right) {
  return left.cluster_id() == right.cluster_id() && left.forced_epoch() == right.forced_epoch();
}

inline Object make_log_object(ObjectKind kind, const HistoryId& history_id) {
  return {kind, history_id.claim_tag(), history_id.cluster_id() + history_id.forced_epoch()};
}

// Without a `range`, returns the committed log.
inline Object make_object(const HistoryId& history_id, const ByteRange& range = {}) {
  if (range.checkpoint_id() == 0) return make_log_object(ObjectKind::kCommittedLog, history_id);
  return {ObjectKind::kCheckpoint, static_cast<std::uint32_t>(range.file_index()), range.checkpoint_id()};
}

inline ByteRange make_byte_range(LsnRange log_range) {
  ByteRange range;
  range.set_offset(log_range.begin.get_offset());
  range.set_byte_count(log_range.end - log_range.begin);
  return range;
}

inline Position get_position(const CheckpointManifest& manifest) {
  return {Epoch{manifest.epoch()}, Lsn{manifest.lsn()}};
}

// Returns the time that repeating `byte_count` bytes of store files would take, by which each side extends
// its timeout for the other. A copy that commits wait for is unthrottled; another gets at least the log's
// rate.
constexpr Duration estimate_copy_duration(std::uint64_t byte_count, bool is_awaited) {
  return std::chrono::milliseconds(byte_count / ((is_awaited ? 400 : 80) * kMiB / 1000));
}

}  // namespace sitelog::replication
