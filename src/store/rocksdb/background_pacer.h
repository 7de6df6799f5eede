// Spreads compactions and scans over time. journal/decisions/merge-pacing.md has the measurements.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>

#include "base/types.h"
#include "store/model/change.h"

namespace sitelog::store {

// Limits each background job of a key space to a multiple of the rate at which that space is written. The
// jobs then keep up with any load, and their CPU and disk use follows the load instead of coming in bursts,
// which all replicas would have at the same moment. Reads no clock. Thread-safe.
class BackgroundPacer {
 public:
  static constexpr double kWriteRateMultiple = 4;
  static constexpr double kMinBytesPerSecond = 16 * kMiB;
  // A longer job continues at full speed. Until a merge ends, it occupies disk space, newer runs stay in
  // level 0, and a restart discards its work.
  static constexpr Duration kMaxPacedDuration = std::chrono::minutes(5);

  // One compaction or scan. Not thread-safe.
  class Job {
   public:
    Job(std::shared_ptr<const BackgroundPacer> pacer, KeySpace space, TimePoint now)
        : pacer_(std::move(pacer)), space_(space), start_time_(now), resume_time_(now) {}

    // Returns how long the job must sleep after it has processed `byte_count` more bytes.
    Duration add_progress(std::uint64_t byte_count, TimePoint now);

   private:
    const std::shared_ptr<const BackgroundPacer> pacer_;
    const KeySpace space_;
    const TimePoint start_time_;
    TimePoint resume_time_;
  };

  void record_write(KeySpace space, std::uint64_t byte_count, TimePoint now);

  // Spaces are paced initially. A change also applies to running jobs.
  void set_paced(KeySpace space, bool is_paced);

 private:
  struct SpaceState {
    double compute_write_rate(TimePoint now) const;

    double bytes_per_second = 0;  // An exponential moving average, as of write_time.
    TimePoint write_time;
    bool is_paced = true;
  };

  Duration compute_min_duration(KeySpace space, std::uint64_t byte_count, TimePoint now) const;

  mutable std::mutex mutex_;
  std::array<SpaceState, kKeySpaceCount> spaces_;
};

}  // namespace sitelog::store
