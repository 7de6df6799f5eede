// The results of a benchmark run. docs/bench.md defines each figure.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "tools/bench/options.h"

namespace sitelog::bench {

struct LatencySummary {
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
  double max_ms = 0;
};

// The replies that arrived in about Options::interval_ms.
struct Interval {
  double end_seconds = 0;  // Since the load started.
  std::uint64_t confirmed_count = 0;
  std::uint64_t read_count = 0;
  std::uint64_t retry_count = 0;
  LatencySummary latency;
  std::string primary_address;
  LatencySummary read_latency;
  std::uint64_t backlog_count = 0;     // The writes that were due but not confirmed at the end.
  std::uint64_t connection_count = 0;  // The accepted connections for writes at the end.
  double max_gap_ms = 0;               // The longest gap in confirmations that ended in the interval.
};

struct DisturbanceReport {
  Disturbance disturbance;
  std::uint64_t accepted_count = 0;  // Connections, reopened ones included.
  std::uint64_t request_count = 0;
  std::uint64_t success_count = 0;
  LatencySummary latency;  // From the sending of a successful request to its reply.
  std::map<std::string, std::uint64_t> error_counts;  // By error code, or "DISCONNECTED".
};

struct Report {
  Options options;  // With the automatic values filled in.

  // These exclude the warm-up.
  double elapsed_seconds = 0;
  std::uint64_t confirmed_count = 0;
  double confirmed_per_second = 0;
  double log_bytes_per_second = 0;
  LatencySummary latency;  // From each write's scheduled time to its confirmation, retries included.
  double max_gap_ms = 0;
  std::uint64_t read_count = 0;
  double reads_per_second = 0;
  LatencySummary read_latency;
  LatencySummary send_lag;  // The part of `latency` before the first attempt.

  std::uint64_t error_count = 0;    // Scheduled requests that got no final answer.
  std::uint64_t expired_count = 0;  // Payments that were declined at or after their deadline.
  std::uint64_t wrong_count = 0;
  std::map<std::string, std::uint64_t> retry_counts;  // Failed attempts, by error code.
  std::uint64_t failover_count = 0;
  std::uint64_t checked_balance_count = 0;
  std::uint64_t read_back_count = 0;
  bool is_verified = false;           // The final checks ran to completion.
  std::vector<std::string> problems;  // Descriptions of the first wrong answers and errors.
  std::vector<Interval> timeline;
  double max_gap_end_seconds = 0;          // Since the load started.
  std::optional<double> recovery_seconds;  // From max_gap_end_seconds; see compute_recovery_seconds.
  std::vector<DisturbanceReport> disturbances;
};

// Returns the time from `start_seconds` to the first second in which each interval has a p99 of at most
// `target_p99_ms`, or nothing if there is none. An interval with a backlog and no confirmation misses the
// target.
std::optional<double> compute_recovery_seconds(const std::vector<Interval>& timeline, double start_seconds,
                                               double target_p99_ms);

std::string format_interval(const Interval& interval);  // One line, without a newline.
std::string format_report(const Report& report);
nlohmann::ordered_json convert_to_json(const Report& report);

}  // namespace sitelog::bench
