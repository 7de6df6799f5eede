#include "copy/source_failure_detector.h"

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

void SourceFailureDetector::record_new_checkpoint() {
  max_progress_bytes_ = 0;
  log_failures_.clear();
  idle_states_.clear();
}

void SourceFailureDetector::record_lost_checkpoint(const std::string& source, TimePoint now) {
  // A later loss is the source's timeout for a receiver that was paused, cut off or full.
  if (now - progress_time_ < kIdleTimeout) ++lost_checkpoint_counts_[source];
}

void SourceFailureDetector::record_error(const Error& error, bool is_local) {
  IdleState& idle = idle_states_[source_];
  (is_local ? idle.local_error : idle.source_error) = error.message;
}

void SourceFailureDetector::record_log_failure(Lsn lsn, const Error& error, TimePoint now) {
  LogFailure& failure = log_failures_.try_emplace(lsn, LogFailure{now}).first->second;
  // No attempt is made while the receiver is cut off, and that time says nothing about the source.
  failure.duration += std::min(now - std::exchange(failure.last_time, now), kStallTimeout);
  failure.reason = fmt::format("no member supplies its log at lsn={}: {}", lsn, error.message);
  idle_states_[source_].log_failure_reason = failure.reason;
}

bool SourceFailureDetector::has_log_failure(TimePoint now) const {
  return std::ranges::any_of(log_failures_, [&](const auto& entry) {
    return entry.second.duration >= kErrorTimeout && now - entry.second.last_time < kErrorTimeout;
  });
}

std::optional<CopyFailure> SourceFailureDetector::detect_failure(const CopyState& state, TimePoint now) {
  source_ = state.source;
  if (state.progress_bytes > max_progress_bytes_) {
    max_progress_bytes_ = state.progress_bytes;
    progress_time_ = now;
    idle_states_.clear();
  }
  std::erase_if(log_failures_,
                [&](const auto& entry) { return now - entry.second.last_time > kIdleTimeout; });
  if (!state.is_waiting) return std::nullopt;
  idle_states_[source_].duration += kTickInterval;
  std::optional<CopyFailure> failure = find_failure(state);
  if (failure) {
    lost_checkpoint_counts_.erase(failure->source);
    log_failures_.clear();
    idle_states_.erase(source_);
  }
  return failure;
}

std::optional<CopyFailure> SourceFailureDetector::find_failure(const CopyState& state) {
  if (const int count = lost_checkpoint_counts_[source_]; count >= kMaxLostCheckpointCount)
    return CopyFailure{source_, fmt::format("{} of its checkpoints were lost or damaged", count)};
  for (const auto& [lsn, failure] : log_failures_) {
    if (failure.duration >= kErrorTimeout + state.extra_timeout)
      return CopyFailure{source_, failure.reason, /*is_log_damaged=*/true};
  }
  const IdleState& idle = idle_states_[source_];
  const bool has_error = !idle.source_error.empty() || !idle.local_error.empty();
  if (idle.duration < (has_error ? kErrorTimeout : kIdleTimeout) + state.extra_timeout) return std::nullopt;
  if (!idle.local_error.empty()) return CopyFailure{"", idle.local_error};
  // The idle time starts before the first failed download, so it can expire before the frame's own timeout.
  if (!idle.log_failure_reason.empty())
    return CopyFailure{source_, idle.log_failure_reason, /*is_log_damaged=*/true};
  if (has_error) return CopyFailure{source_, idle.source_error};
  return CopyFailure{source_, state.awaited_checkpoint_lsn
                                  ? fmt::format("it has sent no checkpoint that includes LSN {}",
                                                *state.awaited_checkpoint_lsn)
                                  : "it sends no data"};
}

}  // namespace sitelog::replication
