// Keeps connections with deep pipelines or large writes from delaying the others. No I/O, no clock.
// journal/decisions/write-admission.md has the reasons for the constants.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/types.h"

namespace sitelog::execution {

// A connection is deep while it has far more write bytes outstanding than is usual, and has no burst credit
// left (see ConnectionWindow). Otherwise it is shallow.
// Shallow connections are never held back here. The deep ones share one window of write bytes in flight
// equally. While shallow connections are active, that window shrinks when their latency rises above its
// baseline, so the deep ones get the capacity that is spare in whichever stage is the bottleneck.
// Thread-safe.
//
// The window always admits `guaranteed_rate` in all, and more for a deep connection than a shallow one uses.
// Byte counts are those of Request::byte_count.
class WriteAdmission {
 public:
  static constexpr std::size_t kMinDeepBytes = 96 * kKiB;
  static constexpr std::size_t kMaxWindowBytes = 32 * kMiB;
  static constexpr std::size_t kMinPacedWriteBytes = 256 * kKiB;
  // Below the documented client timeouts: a write that its client abandons leaves its interval unused.
  static constexpr Duration kMaxPacingDelay = std::chrono::milliseconds(500);

  // Sums over confirmed writes.
  struct WriteSums {
    double write_count = 0;
    double byte_count = 0;
    double latency_seconds = 0;
    double in_flight_bytes = 0;  // Of each write's connection.

    WriteSums& operator+=(const WriteSums& other);
  };
  struct Sample {
    WriteSums shallow;
    WriteSums deep;
  };

  // `guaranteed_rate` is in log bytes per second.
  explicit WriteAdmission(std::uint64_t guaranteed_rate);

  // Takes the sums out of `sample`, unless another thread is doing so. Never blocks.
  void add_sample(Sample& sample, TimePoint now);
  // For a new primary. Shallow connections do not shrink the window for the next seconds, in which the
  // backlog of the failover drains. Each connection's share starts small: otherwise the first to arrive would
  // queue their newest writes ahead of the others' oldest.
  void expect_backlog(TimePoint now);
  // For deep connections that have writes in flight.
  void add_deep_connections(int count) { deep_connection_count_ += count; }

  bool has_steady_writes(TimePoint now) const { return now < protection_end_time_.load(); }
  std::size_t get_deep_threshold_bytes() const { return deep_threshold_bytes_; }
  // A deep connection may start a write while it has at most this much in flight.
  std::size_t get_connection_window_bytes() const {
    const std::size_t share_bytes =
        window_bytes_ / static_cast<std::size_t>(std::max(1, deep_connection_count_.load()));
    return std::min(max_connection_window_bytes_.load(),
                    std::max(min_connection_window_bytes_.load(), share_bytes));
  }

  // Returns when a write of at least kMinPacedWriteBytes may start, or nullopt if that is beyond
  // kMaxPacingDelay. It stops all other writes while it executes and replicates, so such writes are spaced.
  std::optional<TimePoint> schedule_large_write(std::size_t key_count, std::size_t byte_count, TimePoint now);
  // Adds `byte_count` to the cost of a write that was scheduled already. It delays only later writes.
  void extend_large_write(std::size_t byte_count, TimePoint now);

 private:
  void end_interval(TimePoint now);
  double compute_window_bytes(double interval_seconds, bool was_protecting);

  const double guaranteed_bytes_per_second_;
  std::atomic<std::size_t> window_bytes_ = kMaxWindowBytes;
  std::atomic<std::size_t> min_connection_window_bytes_ = 0;
  std::atomic<std::size_t> max_connection_window_bytes_ = kMaxWindowBytes;
  std::atomic<std::size_t> deep_threshold_bytes_ = kMinDeepBytes;
  std::atomic<int> deep_connection_count_ = 0;
  std::atomic<TimePoint> protection_end_time_;  // Until then, shallow connections count as active.

  alignas(64) std::mutex mutex_;  // Guards the members below.
  Sample sample_;
  TimePoint interval_start_time_;
  TimePoint next_large_write_time_;
  double baseline_seconds_ = 0;  // The mean latency of shallow writes while the window adds nothing to it.
  TimePoint backlog_end_time_;
  bool is_window_minimal_ = false;
};

// One connection's writes in flight. Not thread-safe.
//
// A stall gives an ordinary connection the same backlog as a bulk load has, and holding that backlog back
// would prolong the stall. Only their history differs. So writes below the deep threshold earn burst credit,
// and writes above it spend that credit. A bulk load has none, and is deep at once.
class ConnectionWindow {
 public:
  void add_write(std::size_t byte_count, const WriteAdmission& admission, TimePoint now) {
    in_flight_bytes_ += byte_count;
    backlog_bytes_ += byte_count;
    if (backlog_bytes_ <= admission.get_deep_threshold_bytes()) {
      if (now >= deep_end_time_) credit_bytes_ = std::min(kMaxCreditBytes, credit_bytes_ + byte_count / 2);
    } else if (credit_bytes_ >= byte_count) {
      credit_bytes_ -= byte_count;
    } else {
      credit_bytes_ = 0;
      deep_end_time_ = now + kDeepDuration;
    }
  }
  void remove_write(std::size_t byte_count) { in_flight_bytes_ -= byte_count; }
  // Call it when all input has been parsed.
  void end_backlog() { backlog_bytes_ = in_flight_bytes_; }
  // For a connection whose input waits in a gateway.
  void set_backlog(std::size_t byte_count) { backlog_bytes_ = byte_count; }

  // Adds a confirmed write, which is still in flight, to `sample`.
  void record_write(std::size_t byte_count, Duration latency, TimePoint now,
                    WriteAdmission::Sample& sample) const {
    (is_deep(now) ? sample.deep : sample.shallow) +=
        {1, static_cast<double>(byte_count), to_seconds(latency), static_cast<double>(in_flight_bytes_)};
  }

  std::size_t get_credit_bytes() const { return credit_bytes_; }
  bool has_writes() const { return in_flight_bytes_ > 0; }
  bool is_deep(TimePoint now) const { return has_writes() && now < deep_end_time_; }
  bool is_full(const WriteAdmission& admission, TimePoint now) const {
    return is_deep(now) && in_flight_bytes_ > admission.get_connection_window_bytes();
  }

 private:
  // Covers the pause of a client that waits for all replies before it sends the next pipeline.
  static constexpr Duration kDeepDuration = std::chrono::milliseconds(250);
  // Half a second of one among 64 connections at 150,000 transfers/s.
  static constexpr std::size_t kMaxCreditBytes = 4 * kMiB;

  std::size_t in_flight_bytes_ = 0;
  std::size_t backlog_bytes_ = 0;  // What would be in flight without a window.
  std::size_t credit_bytes_ = 0;
  TimePoint deep_end_time_;
};

}  // namespace sitelog::execution
