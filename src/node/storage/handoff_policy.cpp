#include "node/storage/handoff_policy.h"

#include <algorithm>
#include <utility>

namespace sitelog::node {

void HandoffPolicy::record_sample(TimePoint now, Duration run_time, Lsn end_lsn) {
  if (last_sample_ && now - last_sample_->time < kSampleInterval) return;
  const std::optional<Sample> previous = std::exchange(last_sample_, Sample{now, run_time, end_lsn});
  if (!previous) return;
  const double seconds = to_seconds(now - previous->time);
  const double utilization = to_seconds(run_time - previous->run_time) / seconds;
  const double bytes_per_second = static_cast<double>(end_lsn - previous->end_lsn) / seconds;
  if (utilization > kMaxInlineUtilization) {
    if (!is_handoff_active())
      end_bytes_per_second_ = std::max(bytes_per_second * kEndRateFraction, kMinEndBytesPerSecond);
  } else if (bytes_per_second <= end_bytes_per_second_) {
    end_bytes_per_second_.reset();
  }
}

}  // namespace sitelog::node
