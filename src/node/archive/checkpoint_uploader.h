#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "archive/format/checkpoint.h"
#include "store/database.h"

namespace sitelog::node {

// Keeps a recent store checkpoint in one location, on a background thread. A checkpoint is due if the branch
// has none, if the newest is older than the interval, or if a gap in the log objects follows it.
class CheckpointUploader {
 public:
  // The references must outlive this object. Cancel the requests of `store` before destroying it.
  CheckpointUploader(std::shared_ptr<archive::ObjectStore> store, const replication::CopyDisk& disk,
                     replication::CopyOrigin origin, const store::Database& database, Duration interval);

  // Never blocks. `branch` is set while this node uploads that branch to the location. A change cancels an
  // upload in progress.
  void set_branch(const std::optional<archive::BranchId>& branch);
  // The frames that this node has failed to repair. The next checkpoint carries them as they are.
  void set_unrepairable_log(const LsnRanges& ranges);
  // Of the newest checkpoint that this node has found or uploaded, or 0.
  std::int64_t get_checkpoint_time_ms() const { return checkpoint_time_ms_; }

 private:
  void run_uploads(const std::stop_token& stop_token, const archive::BranchId& branch);
  Result<> upload_if_due(const std::stop_token& stop_token, std::optional<archive::CheckpointName>& newest,
                         const archive::BranchId& branch);

  const std::shared_ptr<archive::ObjectStore> store_;
  const replication::CopyDisk& disk_;
  const replication::CopyOrigin origin_;
  const store::Database& database_;
  const Duration interval_;
  std::atomic<std::int64_t> checkpoint_time_ms_ = 0;
  std::optional<archive::BranchId> branch_;  // Of the thread.
  std::atomic<bool> is_running_ = false;
  std::mutex mutex_;  // Guards the next member.
  LsnRanges unrepairable_log_;
  std::jthread thread_;
};

}  // namespace sitelog::node
