// For how long each side of a rebuild waits for the other. Giving up repeats the store files that are
// complete, so both timeouts grow with `complete_bytes`.
#pragma once

#include <cstdint>

#include "base/types.h"

namespace sitelog::node {

// Returns the time that repeating `complete_bytes` would take. A copy that commits wait for is unthrottled.
// Another one gets at least the log's rate for its store files, which is about 80 MiB/s at peak load.
constexpr Duration estimate_copy_duration(std::uint64_t complete_bytes, bool is_awaited) {
  const std::uint64_t bytes_per_millisecond = (is_awaited ? 400 : 80) * kMiB / 1000;
  return std::chrono::milliseconds(complete_bytes / bytes_per_millisecond);
}

// The receiver turns to another source after this time. The usual minimum covers a restart.
constexpr Duration compute_source_timeout(std::uint64_t complete_bytes, bool is_awaited) {
  return std::chrono::seconds(is_awaited ? 1 : 10) + estimate_copy_duration(complete_bytes, is_awaited);
}

// The source removes a checkpoint after this time without progress. The minimum lets the receiver restart on
// its copy and subscribe to the log that follows it.
constexpr Duration compute_checkpoint_timeout(std::uint64_t complete_bytes) {
  return std::chrono::seconds(60) + estimate_copy_duration(complete_bytes, /*is_awaited=*/false);
}

}  // namespace sitelog::node
