#include "execution/write_admission.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sitelog::execution {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinInterval = 10ms;
// Less traffic, such as a health check's, does not slow a bulk load.
constexpr double kMinProtectedWritesPerSecond = 2'000;
constexpr Duration kProtectionDuration = 500ms;
constexpr double kRequestBytesPerLogByte = 1.5;
constexpr Duration kBacklogDuration = 2s;
constexpr std::size_t kInitialConnectionWindowBytes = 2 * WriteAdmission::kMinDeepBytes;
// A deep connection may have this multiple of a shallow one's bytes in flight. With a factor of 1, an
// ordinary connection that became deep would never drain its backlog.
constexpr double kMinDeepShareFactor = 1.5;

constexpr double kMinLatencyMarginSeconds = 400e-6;
constexpr double kLatencyMarginRatio = 0.06;
constexpr double kWindowIncrease = 1.03;
constexpr double kWindowDecrease = 0.6;
constexpr double kBaselineRiseWeight = 1.0 / 32;
constexpr double kBaselineFallWeight = 1.0 / 4;

// Keep the time in which large writes hold up the others near 1%.
constexpr Duration kPacingPerKey = 20us;
constexpr Duration kPacingPerByte = 20ns;

}  // namespace

WriteAdmission::WriteSums& WriteAdmission::WriteSums::operator+=(const WriteSums& other) {
  write_count += other.write_count;
  byte_count += other.byte_count;
  latency_seconds += other.latency_seconds;
  in_flight_bytes += other.in_flight_bytes;
  return *this;
}

WriteAdmission::WriteAdmission(std::uint64_t guaranteed_rate)
    : guaranteed_bytes_per_second_(kRequestBytesPerLogByte * static_cast<double>(guaranteed_rate)) {}

void WriteAdmission::add_sample(Sample& sample, TimePoint now) {
  if (sample.shallow.write_count + sample.deep.write_count == 0) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  sample_.shallow += sample.shallow;
  sample_.deep += sample.deep;
  sample = {};
  // A change of the window takes a round trip to show in the latency.
  if (now >= interval_start_time_ + std::max(kMinInterval, from_seconds(2 * baseline_seconds_)))
    end_interval(now);
}

void WriteAdmission::expect_backlog(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  backlog_end_time_ = now + kBacklogDuration;
  window_bytes_ = kMaxWindowBytes;
  max_connection_window_bytes_ = kInitialConnectionWindowBytes;
}

void WriteAdmission::end_interval(TimePoint now) {
  const auto& [shallow, deep] = sample_;
  const double interval_seconds = to_seconds(now - std::exchange(interval_start_time_, now));
  // In a long queue every connection has much in flight, and the modest ones must still be told apart.
  const double mean_in_flight_bytes =
      (shallow.in_flight_bytes + deep.in_flight_bytes) / (shallow.write_count + deep.write_count);
  deep_threshold_bytes_ = std::max(kMinDeepBytes, static_cast<std::size_t>(mean_in_flight_bytes / 2));

  const bool was_protecting = has_steady_writes(now);
  if (shallow.write_count >= kMinProtectedWritesPerSecond * interval_seconds) {
    protection_end_time_ = now + kProtectionDuration;
    min_connection_window_bytes_ =
        static_cast<std::size_t>(kMinDeepShareFactor * std::min(shallow.in_flight_bytes / shallow.write_count,
                                                                static_cast<double>(deep_threshold_bytes_)));
    window_bytes_ = std::min(
        kMaxWindowBytes, static_cast<std::size_t>(compute_window_bytes(interval_seconds, was_protecting)));
  } else if (!was_protecting) {
    window_bytes_ = kMaxWindowBytes;
  }
  if (now < backlog_end_time_) window_bytes_ = kMaxWindowBytes;
  max_connection_window_bytes_ = std::min(kMaxWindowBytes, max_connection_window_bytes_ * 5 / 4);
  sample_ = {};
}

double WriteAdmission::compute_window_bytes(double interval_seconds, bool was_protecting) {
  const auto& [shallow, deep] = sample_;
  const double latency_seconds = shallow.latency_seconds / shallow.write_count;
  if (baseline_seconds_ == 0) baseline_seconds_ = latency_seconds;
  const double excess_seconds = latency_seconds - baseline_seconds_;
  if (excess_seconds < 0) {
    baseline_seconds_ += kBaselineFallWeight * excess_seconds;
  } else if (is_window_minimal_) {
    baseline_seconds_ += kBaselineRiseWeight * std::min(excess_seconds, baseline_seconds_);
  }

  // The minimum and the bytes in use follow from Little's law.
  const double guaranteed_bytes =
      std::max(0.0, guaranteed_bytes_per_second_ - shallow.byte_count / interval_seconds) * baseline_seconds_;
  const double min_bytes =
      std::max(guaranteed_bytes, static_cast<double>(min_connection_window_bytes_) * deep_connection_count_);
  const double used_bytes = deep.byte_count / interval_seconds * latency_seconds;
  const auto old_bytes = static_cast<double>(was_protecting ? window_bytes_.load() : 0);
  // Latency far below the baseline shows that the baseline was measured behind a queue, which must drain.
  const bool is_at_baseline =
      std::abs(excess_seconds) <= std::max(kMinLatencyMarginSeconds, kLatencyMarginRatio * baseline_seconds_);
  const double bytes = is_at_baseline ? std::min(kWindowIncrease * old_bytes, 2 * used_bytes)
                                      : kWindowDecrease * std::min(old_bytes, used_bytes);
  is_window_minimal_ = bytes <= min_bytes;
  return std::max(bytes, min_bytes);
}

std::optional<TimePoint> WriteAdmission::schedule_large_write(std::size_t key_count, std::size_t byte_count,
                                                              TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (!has_steady_writes(now)) return now;
  const TimePoint start_time = std::max(now, next_large_write_time_);
  if (start_time > now + kMaxPacingDelay) return std::nullopt;
  next_large_write_time_ = start_time + kPacingPerKey * static_cast<Duration::rep>(key_count) +
                           kPacingPerByte * static_cast<Duration::rep>(byte_count);
  return start_time;
}

void WriteAdmission::extend_large_write(std::size_t byte_count, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (!has_steady_writes(now)) return;
  next_large_write_time_ =
      std::max(now, next_large_write_time_) + kPacingPerByte * static_cast<Duration::rep>(byte_count);
}

}  // namespace sitelog::execution
