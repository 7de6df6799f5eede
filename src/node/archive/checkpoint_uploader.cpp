#include "node/archive/checkpoint_uploader.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "archive/state/archive_state.h"
#include "base/scheduling.h"
#include "base/system.h"

namespace sitelog::node {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);
constexpr Duration kMaxRetryDelay = std::chrono::minutes(10);

}  // namespace

CheckpointUploader::CheckpointUploader(std::shared_ptr<archive::ObjectStore> store,
                                       const replication::CopyDisk& disk, replication::CopyOrigin origin,
                                       const store::Database& database, Duration interval)
    : store_(std::move(store)),
      disk_(disk),
      origin_(std::move(origin)),
      database_(database),
      interval_(interval) {}

void CheckpointUploader::set_branch(const std::optional<archive::BranchId>& branch) {
  if (branch != branch_) thread_.request_stop();
  if (!branch || is_running_) return;
  branch_ = branch;
  is_running_ = true;
  thread_ = std::jthread([this, id = *branch](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "checkpoint");
    lower_thread_priority();
    run_uploads(stop_token, id);
    is_running_ = false;
  });
}

void CheckpointUploader::set_unrepairable_log(const LsnRanges& ranges) {
  const std::lock_guard lock(mutex_);
  unrepairable_log_ = ranges;
}

void CheckpointUploader::run_uploads(const std::stop_token& stop_token, const archive::BranchId& branch) {
  std::optional<archive::CheckpointName> newest;
  for (Duration delay = kPollInterval; sleep_unless_stopped(delay, stop_token);) {
    const Result<> result = upload_if_due(stop_token, newest, branch);
    delay =
        result ? kPollInterval : std::min({2 * delay, kMaxRetryDelay, std::max(interval_, kPollInterval)});
    if (!result && !stop_token.stop_requested())
      spdlog::warn("cannot upload a checkpoint to {}: {}", store_->get_url(), result.error().message);
  }
}

Result<> CheckpointUploader::upload_if_due(const std::stop_token& stop_token,
                                           std::optional<archive::CheckpointName>& newest,
                                           const archive::BranchId& branch) {
  if (!newest) {
    const auto names = archive::list_checkpoints({store_}, branch);
    SITELOG_RETURN_IF_ERROR(names);
    newest = names->empty() ? archive::CheckpointName() : names->back();
    checkpoint_time_ms_ = newest->unix_time_ms;
  }
  const Result<archive::VisibleState> visible = archive::read_archive_state(database_);
  SITELOG_RETURN_IF_ERROR(visible);
  if (!visible->state) return {};
  const LsnRanges unarchived_ranges =
      subtract_ranges({{Lsn{}, Lsn::max()}}, archive::list_object_ranges(*visible->state));
  // A restore takes the frame before the checkpoint from a log object.
  const Lsn gap_end_lsn = unarchived_ranges.empty() ? Lsn{} : unarchived_ranges.back().end;
  // A checkpoint from a clock that was far ahead must not postpone the next one.
  const auto age = std::chrono::milliseconds(std::abs(get_unix_time_ms() - newest->unix_time_ms));
  if (newest->lsn > gap_end_lsn && age < interval_) return {};
  if (origin_.get_applied_state().position.lsn <= gap_end_lsn || !origin_.get_store_corruption().empty())
    return {};

  std::unique_lock lock(mutex_);
  const archive::CheckpointUpload upload{branch, get_unix_time_ms(), unarchived_ranges, unrepairable_log_,
                                         stop_token};
  lock.unlock();
  const auto name = archive::upload_checkpoint(*store_, disk_, origin_, upload);
  SITELOG_RETURN_IF_ERROR(name);
  spdlog::info("uploaded the checkpoint at lsn={} to {}", name->lsn, store_->get_url());
  newest = *name;
  checkpoint_time_ms_ = name->unix_time_ms;
  return {};
}

}  // namespace sitelog::node
