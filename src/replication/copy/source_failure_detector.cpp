#include "replication/copy/source_failure_detector.h"

#include <algorithm>
#include <utility>

#include "base/timing.h"

namespace sitelog::replication {
namespace {

// A source first applies its log and flushes its store.
constexpr Duration kIdleTimeout = 30s;
// A source that finds damage in its log repairs it meanwhile.
constexpr Duration kErrorTimeout = 5s;
constexpr int kMaxLostCheckpointCount = 3;

}  // namespace

void SourceFailureDetector::reset_idle_time() {
  idle_time_ = {};
  source_error_.clear();
  local_error_.clear();
}

void SourceFailureDetector::record_new_checkpoint() {
  max_progress_bytes_ = 0;
  log_failures_.clear();
  reset_idle_time();
}

void SourceFailureDetector::record_lost_checkpoint(const std::string& source, TimePoint now) {
  // A later loss is the source's timeout for a receiver that was paused, cut off or full.
  if (now - progress_time_ < kIdleTimeout) ++lost_checkpoint_counts_[source];
}

void SourceFailureDetector::record_error(const Error& error, bool is_local) {
  (is_local ? local_error_ : source_error_) = error.message;
}

void SourceFailureDetector::record_log_failure(Lsn lsn, const Error& error, TimePoint now) {
  LogFailure& failure = log_failures_.try_emplace(lsn, LogFailure{now}).first->second;
  // No attempt is made while the receiver is cut off, and that time says nothing about the source.
  failure.duration += std::min(now - std::exchange(failure.last_time, now), kStallTimeout);
  failure.reason = fmt::format("no member supplies its log at lsn={}: {}", lsn, error.message);
}

std::optional<CopyFailure> SourceFailureDetector::detect_failure(const CopyState& state, TimePoint now) {
  if (std::exchange(source_, state.source) != state.source) reset_idle_time();
  if (state.progress_bytes > max_progress_bytes_) {
    max_progress_bytes_ = state.progress_bytes;
    progress_time_ = now;
    reset_idle_time();
  }
  std::erase_if(log_failures_,
                [&](const auto& entry) { return now - entry.second.last_time > kIdleTimeout; });
  if (!state.is_waiting) return std::nullopt;
  idle_time_ += kTickInterval;
  std::optional<CopyFailure> failure = find_failure(state);
  if (failure) {
    lost_checkpoint_counts_.erase(failure->source);
    log_failures_.clear();
    reset_idle_time();
  }
  return failure;
}

std::optional<CopyFailure> SourceFailureDetector::find_failure(const CopyState& state) {
  if (const int count = lost_checkpoint_counts_[source_]; count >= kMaxLostCheckpointCount)
    return CopyFailure{source_, fmt::format("{} of its checkpoints were lost or damaged", count)};
  for (const auto& [lsn, failure] : log_failures_) {
    if (failure.duration >= kErrorTimeout + state.extra_timeout) return CopyFailure{source_, failure.reason};
  }
  const bool has_error = !source_error_.empty() || !local_error_.empty();
  if (idle_time_ < (has_error ? kErrorTimeout : kIdleTimeout) + state.extra_timeout) return std::nullopt;
  if (!local_error_.empty()) return CopyFailure{"", local_error_};
  if (has_error) return CopyFailure{source_, source_error_};
  return CopyFailure{source_, state.awaited_checkpoint_lsn
                                  ? fmt::format("it has sent no checkpoint that includes LSN {}",
                                                *state.awaited_checkpoint_lsn)
                                  : "it sends no data"};
}

}  // namespace sitelog::replication
