#include "node/checkpoint/log_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/system.h"

namespace sitelog::node {
namespace {

// So few segments are copied beside the store. The checkpoint's source retains them meanwhile.
constexpr std::size_t kMaxPinnedSegmentCount = 64;
// After a pass this small, the replication stream delivers the rest.
constexpr std::uint64_t kFinalPassBytes = 16 * kMiB;
constexpr Duration kPollInterval = std::chrono::milliseconds(100);

}  // namespace

template <class Pass>
auto LogFollower::use_assigned_source(const std::stop_token& stop_token, Pass run_pass) {
  const Assignment assignment = get_assignment_();
  std::stop_source stop_source;
  const auto cancel_pass = [&] { stop_source.request_stop(); };
  const std::stop_callback on_stop(stop_token, cancel_pass);
  const std::stop_callback on_change(assignment.change_token, cancel_pass);
  return assignment.source.and_then(
      [&](const CopySource& source) { return run_pass(source, stop_source.get_token()); });
}

bool LogFollower::record_pass(std::uint64_t byte_count) {
  const std::optional<std::uint64_t> previous_bytes = std::exchange(last_pass_bytes_, byte_count);
  return !previous_bytes || byte_count < *previous_bytes - *previous_bytes / 8;
}

Result<> LogFollower::copy_old_log(const std::stop_token& stop_token) {
  last_pass_bytes_.reset();
  const LsnRanges whole_log{{Lsn{}, Lsn::max()}};
  return use_assigned_source(
      stop_token, [&](const CopySource& source, const std::stop_token& token) -> Result<> {
        while (true) {
          auto plan = copier_.plan_copy(source, whole_log, /*omits_trimmable=*/true, token);
          SITELOG_RETURN_IF_ERROR(plan);
          if (plan->ranges.size() <= kMaxPinnedSegmentCount) return {};
          SITELOG_RETURN_IF_ERROR(copier_.remove_segments_below(plan->start_lsn));
          copier_.set_progress_goal(plan->ranges, plan->end_lsn);
          const std::uint64_t byte_count = count_bytes(plan->ranges);
          spdlog::info("copying {} bytes of log from {} for a rebuild", byte_count, source.target.name);
          // While payloads expire, the oldest segment can be trimmed before it arrives, which ends the pass.
          if (std::exchange(peer_start_lsn_, plan->start_lsn) < plan->start_lsn)
            std::ranges::reverse(plan->ranges);
          SITELOG_RETURN_IF_ERROR(copier_.copy_ranges(source, plan->ranges, token));
          if (!record_pass(byte_count)) return {};
        }
      });
}

void LogFollower::follow_log(Checkpoint& checkpoint, const std::stop_token& stop_token) {
  last_pass_bytes_.reset();
  std::string last_error;
  for (bool should_poll = false;
       sleep_unless_stopped(should_poll ? kPollInterval : Duration{}, stop_token);) {
    const Result<State> assigned_state =
        use_assigned_source(stop_token, [&](const CopySource& source, const std::stop_token& token) {
          return copy_new_log(checkpoint, source, token);
        });
    State state = assigned_state.value_or(State::kFollowing);
    if (state == State::kLost) {  // The checkpoint's source retains the log for this node.
      const LsnRanges missing_ranges = copier_.list_missing_ranges(checkpoint.required_ranges);
      if (copy_new_log(checkpoint, checkpoint.source, stop_token) != State::kLost) {
        const bool has_progressed = copier_.list_missing_ranges(checkpoint.required_ranges) != missing_ranges;
        state = has_progressed ? State::kFollowing : State::kBlocked;
      }
    } else if (!assigned_state && !stop_token.stop_requested()) {
      last_pass_bytes_.reset();
      if (std::exchange(last_error, assigned_state.error().message) != assigned_state.error().message)
        spdlog::warn("the rebuild's copy of the log will be retried: {}", last_error);
    }
    checkpoint.log_state = state;
    if (state == State::kLost || state == State::kComplete) return;
    should_poll = assigned_state != State::kFollowing || !last_pass_bytes_;
  }
}

Result<LogFollower::State> LogFollower::copy_new_log(const Checkpoint& checkpoint, const CopySource& source,
                                                     const std::stop_token& stop_token) {
  const bool is_store_complete = checkpoint.is_store_complete;
  auto plan = copier_.plan_copy(source, checkpoint.required_ranges, /*omits_trimmable=*/false, stop_token);
  SITELOG_RETURN_IF_ERROR(plan);
  // Copying the peer's last segment while it grows would split it into many files.
  if (!is_store_complete && !plan->ranges.empty() && plan->ranges.back().begin >= checkpoint.lsn &&
      plan->ranges.back().end == plan->end_lsn) {
    plan->ranges.pop_back();
  }
  // New log does not count as progress while the store is incomplete, so that a stalled store is noticed.
  copier_.set_progress_goal(checkpoint.required_ranges,
                            is_store_complete ? std::max(checkpoint.lsn, plan->end_lsn) : checkpoint.lsn);
  SITELOG_RETURN_IF_ERROR(copier_.copy_ranges(source, plan->ranges, stop_token));

  const LsnRanges missing_ranges = copier_.list_missing_ranges(checkpoint.required_ranges);
  const bool is_contiguous = missing_ranges.size() == 1 && missing_ranges[0].begin >= checkpoint.lsn;
  if (plan->has_gap || !is_store_complete || !is_contiguous) {
    last_pass_bytes_.reset();
    return plan->has_gap ? State::kLost : State::kFollowing;
  }
  const std::uint64_t byte_count = count_bytes(plan->ranges);
  return record_pass(byte_count) && byte_count > kFinalPassBytes ? State::kFollowing : State::kComplete;
}

}  // namespace sitelog::node
