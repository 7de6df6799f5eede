#pragma once

#include <array>
#include <cstdint>

#include "base/types.h"
#include "frontend/session_metrics.h"

namespace sitelog::node {

// Counters since the ClientService started, summed over its threads.
struct ClientMetrics : frontend::SessionMetrics {
  // Inclusive upper bounds of the commit latency buckets. One more bucket counts everything slower.
  static constexpr auto kLatencyBoundsUs = std::to_array<std::uint64_t>(
      {500,       1'000,     2'000,     3'000,     4'000,     4'500,     5'000,      5'500,     6'000,
       7'000,     8'000,     10'000,    15'000,    20'000,    30'000,    40'000,     50'000,    75'000,
       100'000,   150'000,   200'000,   250'000,   350'000,   500'000,   750'000,    1'000'000, 1'250'000,
       1'500'000, 2'000'000, 3'000'000, 4'000'000, 5'000'000, 7'500'000, 10'000'000, 15'000'000});

  std::uint64_t connection_move_count = 0;  // Between I/O threads of different roles.
  std::uint64_t read_count = 0;
  std::uint64_t redirect_count = 0;
  std::uint64_t confirmed_write_count = 0;  // Writes answered with their outcome, declines included.
  std::uint64_t busy_count = 0;
  std::uint64_t no_quorum_count = 0;
  std::uint64_t read_only_count = 0;
  std::uint64_t unknown_count = 0;
  std::uint64_t cold_prefetch_count = 0;  // Requests whose keys were read from disk before execution.

  // Time from reading a write's request to releasing its confirmation. Buckets are not cumulative.
  std::array<std::uint64_t, kLatencyBoundsUs.size() + 1> commit_latency_counts{};
  std::uint64_t commit_latency_sum_us = 0;

  void add_confirmed_write(Duration latency);
  ClientMetrics& operator+=(const ClientMetrics& other);
};

}  // namespace sitelog::node
