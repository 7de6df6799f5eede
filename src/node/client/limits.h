// The bounds of the client path, and what happens at each. docs/clients.md lists them for users.
#pragma once

#include <chrono>
#include <cstddef>

#include "base/types.h"
#include "resp/request_parser.h"

namespace sitelog::node {

// A connection is not read while it has this much in requests without a reply, or in unsent replies. The
// output limit is large because many clients send a whole pipeline before they read.
inline constexpr std::size_t kMaxConnectionRequestBytes = 4 * kMiB;
inline constexpr std::size_t kMaxConnectionOutputBytes = 64 * kMiB;

// Requests without a reply, in one ThreadGroup. Beyond this, data commands get BUSY.
inline constexpr std::size_t kMaxTotalRequestBytes = 128 * kMiB;
// The memory of partial requests, queued MULTI commands, watched keys, and replies that are finished but
// unsent, in one ThreadGroup. Beyond this, the connection that holds the most is closed.
inline constexpr std::size_t kMaxTotalBufferBytes = 512 * kMiB;
// Old values that one I/O thread has prefetched for writes without a reply. Beyond this, writes that may read
// large values get BUSY. Beyond four times this, so do all writes that need a worker.
inline constexpr std::size_t kMaxPrefetchedBytes = 128 * kMiB;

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

}  // namespace sitelog::node
