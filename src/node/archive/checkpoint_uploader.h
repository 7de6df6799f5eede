#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "archive/format/checkpoint_writer.h"
#include "archive/upload/checkpoint_planner.h"
#include "node/archive/archive_service.h"

namespace sitelog::node {

// What limits a node's checkpoints.
struct CheckpointConditions {
  bool is_space_low = false;
  bool can_copy_missing_log = false;
  LsnRanges unrepairable_log;  // The next checkpoint carries these frames as they are.
};

// Uploads the checkpoints that CheckpointPlanner asks for, to one location. One thread uploads this node's
// store, and another copies from the other locations, so that a location that hangs delays only the copies.
//
// Invariant: an upload that has begun continues while its location and its branch are current, also if
// another node becomes the uploader.
class CheckpointUploader {
 public:
  // The references must outlive this object. Cancel the requests of the stores before destroying it.
  CheckpointUploader(const replication::CopyDisk& disk, replication::CopyOrigin origin, Duration interval)
      : disk_(disk), origin_(std::move(origin)), interval_(interval) {}

  // Neither blocks.
  void update(const CheckpointTarget& target, const CheckpointConditions& conditions);
  CheckpointProgress get_progress() const;

 private:
  struct Worker {
    std::atomic<bool> is_running = false;
    std::jthread thread;
  };
  struct Inputs {
    CheckpointTarget target;
    CheckpointConditions conditions;
  };

  void start_worker(Worker& worker, void (CheckpointUploader::*run)(const std::stop_token&));
  // Returns nothing once the worker must end.
  std::optional<Inputs> read_inputs(const std::stop_token& stop_token) const;
  void run_uploads(const std::stop_token& stop_token);
  Result<bool> can_improve_newest(const Inputs& inputs,
                                  const archive::CheckpointAssessment& assessment) const;
  Result<> upload_checkpoint(const Inputs& inputs, const archive::CheckpointAssessment& assessment,
                             const std::stop_token& stop_token);
  void run_copies(const std::stop_token& stop_token);
  // Applies `change` under the mutex, unless the worker was stopped.
  void publish_result(const std::stop_token& stop_token, const std::function<void()>& change);

  const replication::CopyDisk& disk_;
  const replication::CopyOrigin origin_;
  const Duration interval_;
  mutable std::mutex mutex_;  // Guards the next six members.
  Inputs inputs_;
  std::optional<consensus::CheckpointReport> report_;
  std::string upload_error_;
  bool lacks_older_checkpoint_ = false;
  std::string copy_error_;
  std::optional<TimePoint> upload_progress_time_;  // Set during an upload.
  Worker upload_worker_;
  Worker copy_worker_;
};

}  // namespace sitelog::node
