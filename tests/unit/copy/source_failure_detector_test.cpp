#include "copy/source_failure_detector.h"

#include <gtest/gtest.h>

#include "base/timing.h"

namespace sitelog::replication {
namespace {

// The idle time and the frame's own timeout compete, and the delay of the first download decides between
// them.
TEST(SourceFailureDetectorTest, FrameThatNoMemberSuppliesIsDamagedLogWhicheverTimeoutEnds) {
  for (const Duration first_download_delay : {Duration{}, Duration{1s}, Duration{4s}}) {
    SourceFailureDetector detector;
    std::optional<CopyFailure> failure;
    for (Duration time{}; !failure; time += kTickInterval) {
      failure = detector.detect_failure({.source = "dr1", .is_waiting = true}, TimePoint{} + time);
      if (time < first_download_delay) continue;
      const Error error{"checksum mismatch", ErrorCode::kCorruption};
      detector.record_error(error, /*is_local=*/false);
      detector.record_log_failure(Lsn{4096}, error, TimePoint{} + time);
    }
    EXPECT_TRUE(failure->is_log_damaged) << failure->reason;
  }
}

}  // namespace
}  // namespace sitelog::replication
