// Operating-system services for the processes that host the state machines.
#pragma once

#include <cstdint>
#include <stop_token>

#include "base/types.h"

namespace sitelog {

// Returns an unpredictable, nonzero number.
std::uint64_t make_random_id();

inline TimePoint get_time() { return std::chrono::steady_clock::now(); }

std::int64_t get_unix_time_ms();

// Returns false, as early as possible, if `stop_token` is triggered.
bool sleep_unless_stopped(Duration duration, const std::stop_token& stop_token);

// Returns the core count of get_resource_limits.
int count_usable_cores();

// Raises the soft limit on open descriptors to the hard limit.
void raise_descriptor_limit();

}  // namespace sitelog
