#include "node/archive/checkpoint_uploader.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "archive/format/object_download.h"
#include "base/scheduling.h"
#include "base/system.h"
#include "base/text.h"
#include "base/threads.h"

namespace sitelog::node {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kScanInterval = 10s;  // While nothing changes.
constexpr int kScanPauseFactor = 20;     // A worker pauses this many times as long as its last scan took.
constexpr Duration kFirstRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = std::chrono::minutes(10);
constexpr Duration kUploadStallTimeout = std::chrono::minutes(5);

// What an upload must not outlive.
auto get_identity(const CheckpointTarget& target) {
  return std::tuple(target.location_id,
                    target.state ? std::optional(archive::get_last_branch_id(*target.state)) : std::nullopt);
}

// Whether the newest checkpoint is known to restore the location's end.
bool is_settled(const archive::CheckpointAssessment& assessment) {
  return assessment.newest && assessment.restorable_lsn == assessment.newest->lsn;
}

// Limits the scans of a location, whose cost grows with its objects.
class ScanTimer {
 public:
  // `is_urgent` says that the last result depends on the location's end.
  bool is_due(const CheckpointTarget& target, bool is_urgent) const {
    const Duration elapsed = get_time() - end_time_;
    const bool has_changed =
        target.state->generation() != generation_ || (is_urgent && target.end_lsn != end_lsn_);
    return has_changed ? elapsed >= duration_
                       : elapsed >= std::max(kScanInterval, kScanPauseFactor * duration_);
  }
  void record_scan(const CheckpointTarget& target, TimePoint start_time) {
    generation_ = target.state->generation();
    end_lsn_ = target.end_lsn;
    end_time_ = get_time();
    duration_ = end_time_ - start_time;
  }
  void request_scan() { generation_ = 0; }

 private:
  std::uint64_t generation_ = 0;  // No state has 0.
  std::optional<Lsn> end_lsn_;
  TimePoint end_time_;
  Duration duration_{};
};

}  // namespace

void CheckpointUploader::update(const CheckpointTarget& target, const CheckpointConditions& conditions) {
  const std::lock_guard lock(mutex_);
  const bool has_changed = get_identity(target) != get_identity(inputs_.target);
  // A checkpoint keeps files that compactions have replaced.
  if (has_changed || (conditions.is_space_low && !inputs_.conditions.is_space_low))
    upload_worker_.thread.request_stop();
  if (has_changed) copy_worker_.thread.request_stop();
  if (has_changed || !target.end_lsn) {
    report_.reset();
    upload_error_.clear();
  }
  if (has_changed) lacks_older_checkpoint_ = false;
  inputs_ = {target, conditions};
  if (!target.end_lsn) return;
  start_worker(upload_worker_, &CheckpointUploader::run_uploads);
  start_worker(copy_worker_, &CheckpointUploader::run_copies);
}

CheckpointProgress CheckpointUploader::get_progress() const {
  const std::lock_guard lock(mutex_);
  CheckpointProgress progress{
      inputs_.target.location_id, report_,
      /*is_uploading=*/upload_progress_time_ && get_time() - *upload_progress_time_ < kUploadStallTimeout};
  if (!progress.report) return progress;
  progress.report->set_lacks_older_checkpoint(lacks_older_checkpoint_);
  progress.report->set_error(
      make_printable(upload_error_.empty() && lacks_older_checkpoint_ ? copy_error_ : upload_error_));
  return progress;
}

void CheckpointUploader::start_worker(Worker& worker,
                                      void (CheckpointUploader::*run)(const std::stop_token&)) {
  if (worker.is_running.exchange(true)) return;
  Result<std::jthread> thread = try_start_thread([this, &worker, run](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "checkpoint");
    lower_thread_priority();
    (this->*run)(stop_token);
    worker.is_running = false;
  });
  if (thread) {
    worker.thread = std::move(*thread);
  } else {
    upload_error_ = thread.error().message;
    worker.is_running = false;
  }
}

std::optional<CheckpointUploader::Inputs> CheckpointUploader::read_inputs(
    const std::stop_token& stop_token) const {
  const std::lock_guard lock(mutex_);
  return stop_token.stop_requested() || !inputs_.target.end_lsn ? std::nullopt : std::optional(inputs_);
}

void CheckpointUploader::publish_result(const std::stop_token& stop_token,
                                        const std::function<void()>& change) {
  const std::lock_guard lock(mutex_);
  if (!stop_token.stop_requested()) change();
}

void CheckpointUploader::run_uploads(const std::stop_token& stop_token) {
  std::optional<archive::CheckpointPlanner> planner;
  archive::CheckpointAssessment assessment;
  bool can_improve = false;
  ScanTimer scan_timer;
  Duration retry_delay = kFirstRetryDelay;
  TimePoint upload_time = get_time() + retry_delay;
  for (; const std::optional<Inputs> inputs = read_inputs(stop_token);
       sleep_unless_stopped(kPollInterval, stop_token)) {
    const CheckpointTarget& target = inputs->target;
    if (!planner)
      planner.emplace(target.location.store, archive::get_last_branch_id(*target.state), stop_token);
    const auto is_due = [&] { return can_improve || assessment.is_due(get_unix_time_ms(), interval_); };
    const bool may_upload = target.may_start_upload && !inputs->conditions.is_space_low &&
                            get_time() >= upload_time &&
                            origin_.get_applied_state().position.lsn >= assessment.min_lsn &&
                            origin_.get_store_corruption().empty();
    // An upload follows only a current scan, because another node may have finished one.
    if (!scan_timer.is_due(target, !is_settled(assessment)) && !(may_upload && is_due())) continue;

    const TimePoint start_time = get_time();
    const Result<> scanned =
        planner->assess_checkpoints(*target.state, target.end_lsn.value(), get_unix_time_ms())
            .and_then([&](const archive::CheckpointAssessment& result) {
              return can_improve_newest(*inputs, result).map([&](bool value) {
                assessment = result;
                can_improve = value;
              });
            });
    if (!scanned) {
      publish_result(stop_token, [&] { upload_error_ = scanned.error().message; });
      sleep_unless_stopped(kFirstRetryDelay, stop_token);
      continue;
    }
    scan_timer.record_scan(target, start_time);
    publish_result(stop_token, [&] {
      report_.emplace().set_generation(target.state->generation());
      report_->set_time_ms(assessment.time_ms);
      if (assessment.restorable_lsn) report_->set_restorable_lsn(assessment.restorable_lsn->get_offset());
      if (!is_due()) upload_error_ = assessment.defect;
    });
    if (!is_due() && is_settled(assessment)) retry_delay = kFirstRetryDelay;
    if (!is_due() || !may_upload || origin_.get_applied_state().position.lsn < assessment.min_lsn) continue;

    const Result<> uploaded = upload_checkpoint(*inputs, assessment, stop_token);
    if (!uploaded && !stop_token.stop_requested())
      spdlog::warn("cannot upload a checkpoint to {}: {}", target.location.store->get_url(),
                   uploaded.error().message);
    publish_result(stop_token, [&] { upload_error_ = uploaded ? "" : uploaded.error().message; });
    // The delay grows until a scan finds a usable checkpoint, so that unusable ones do not fill the location.
    upload_time = get_time() + retry_delay;
    retry_delay = std::min({2 * retry_delay, kMaxRetryDelay, std::max(interval_, kFirstRetryDelay)});
    scan_timer.request_scan();
  }
}

Result<bool> CheckpointUploader::can_improve_newest(const Inputs& inputs,
                                                    const archive::CheckpointAssessment& assessment) const {
  if (!assessment.newest || archive::list_unarchived_ranges(*inputs.target.state).empty()) return false;
  const Result<archive::CheckpointManifest> manifest =
      archive::read_manifest({inputs.target.location.store}, *assessment.newest);
  if (!manifest && archive::is_missing_or_damaged(manifest.error())) return true;
  SITELOG_RETURN_IF_ERROR(manifest);
  const LsnRanges payload_ranges = archive::list_unarchived_payloads(
      origin_.get_applied_state(), archive::list_unarchived_ranges(*inputs.target.state));
  if (archive::can_improve_checkpoint(*manifest, origin_.log, payload_ranges)) return true;
  if (assessment.earlier_checkpoints.back() == assessment.newest) return false;
  const Result<archive::CheckpointManifest> first_manifest =
      archive::read_manifest({inputs.target.location.store}, assessment.earlier_checkpoints.back());
  if (!first_manifest && archive::is_missing_or_damaged(first_manifest.error())) return false;
  SITELOG_RETURN_IF_ERROR(first_manifest);
  return archive::has_omitted_payloads(*manifest, *first_manifest, payload_ranges);
}

Result<> CheckpointUploader::upload_checkpoint(const Inputs& inputs,
                                               const archive::CheckpointAssessment& assessment,
                                               const std::stop_token& stop_token) {
  const auto set_progress_time = [this](std::optional<TimePoint> time) {
    const std::lock_guard lock(mutex_);
    upload_progress_time_ = time;
  };
  const archive::ArchiveState& state = *inputs.target.state;
  archive::ObjectStore& store = *inputs.target.location.store;
  set_progress_time(get_time());
  const Result<archive::CheckpointName> name =
      archive::upload_checkpoint(store, disk_, origin_,
                                 {.branch = archive::get_last_branch_id(state),
                                  .unix_time_ms = get_unix_time_ms(),
                                  .unarchived_ranges = archive::list_unarchived_ranges(state),
                                  .unrepairable_log = inputs.conditions.unrepairable_log,
                                  .earlier_checkpoints = assessment.earlier_checkpoints,
                                  .may_omit_payloads = !inputs.conditions.can_copy_missing_log},
                                 {stop_token, [&] { set_progress_time(get_time()); }});
  set_progress_time(std::nullopt);
  return name.map([&](const archive::CheckpointName& uploaded) {
    spdlog::info("uploaded the checkpoint at lsn={} to {}", uploaded.lsn, store.get_url());
  });
}

void CheckpointUploader::run_copies(const std::stop_token& stop_token) {
  std::optional<archive::CheckpointPlanner> planner;
  ScanTimer scan_timer;
  // While the location is being filled, and shortly after, its end reaches the source's checkpoints.
  TimePoint urgent_end_time = get_time() + kScanInterval;
  for (; const std::optional<Inputs> inputs = read_inputs(stop_token);
       sleep_unless_stopped(kPollInterval, stop_token)) {
    const CheckpointTarget& target = inputs->target;
    archive::ObjectStore& store = *target.location.store;
    if (!planner)
      planner.emplace(target.location.store, archive::get_last_branch_id(*target.state), stop_token);
    if (target.end_lsn.value() < Lsn{target.state->archived_lsn()})
      urgent_end_time = get_time() + kScanInterval;
    if (!scan_timer.is_due(target, get_time() < urgent_end_time)) continue;
    for (const std::shared_ptr<archive::ObjectStore>& source : target.sources) {
      const TimePoint start_time = get_time();
      const Result<std::optional<archive::CheckpointName>> missing =
          planner->find_missing_checkpoint(*target.state, target.end_lsn.value(), source);
      scan_timer.record_scan(target, start_time);
      publish_result(stop_token, [&] {
        if (missing) lacks_older_checkpoint_ = missing->has_value();
        copy_error_ = missing ? "" : missing.error().message;
      });
      if (!missing || !*missing) continue;
      const archive::CheckpointName name = **missing;
      const Result<> copied = archive::copy_checkpoint({source}, name, store, {stop_token});
      if (copied) {
        spdlog::info("copied the checkpoint at lsn={} from {} to {}", name.lsn, source->get_url(),
                     store.get_url());
        planner->record_copy(name);
        scan_timer.request_scan();
      } else {
        publish_result(stop_token, [&] { copy_error_ = copied.error().message; });
        scan_timer.record_scan(target, start_time);
      }
      break;
    }
  }
}

}  // namespace sitelog::node
