// The bounds of one connection, and what happens at each. docs/clients.md lists them for users.
#pragma once

#include <chrono>
#include <cstddef>

#include "base/types.h"
#include "resp/request_parser.h"

namespace sitelog::frontend {

// A connection is not read while it has this much in requests without a reply, or in unsent replies. The
// output limit is large because many clients send a whole pipeline before they read.
inline constexpr std::size_t kMaxConnectionRequestBytes = 4 * kMiB;
inline constexpr std::size_t kMaxConnectionOutputBytes = 64 * kMiB;

// The memory of a MULTI's queued commands, which is several hundred bytes more than each command's text.
inline constexpr std::size_t kMaxQueuedCommandBytes = 32 * kMiB;
inline constexpr std::size_t kMaxWatchedKeyBytes = 4 * kMiB;

// Before authentication.
inline constexpr resp::RequestLimits kUnauthenticatedLimits{.max_argument_bytes = 1 * kKiB,
                                                            .max_request_bytes = 4 * kKiB,
                                                            .max_argument_count = 16,
                                                            .max_inline_bytes = 4 * kKiB};
inline constexpr std::size_t kMaxUnauthenticatedOutputBytes = 16 * kKiB;
inline constexpr unsigned kMaxAuthenticationFailureCount = 5;
inline constexpr Duration kAuthenticationTimeout = std::chrono::seconds(10);

// A closing connection is closed at most this long after its client's host has acknowledged the last reply.
inline constexpr Duration kCloseTimeout = std::chrono::seconds(10);

}  // namespace sitelog::frontend
