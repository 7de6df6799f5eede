// The bounds of the executor and the reader. docs/clients.md lists them for users.
#pragma once

#include <chrono>
#include <cstddef>

#include "base/types.h"

namespace sitelog::execution {

// Replies that wait for a commit. Beyond this, writes that may read large values get BUSY.
inline constexpr std::size_t kMaxHeldReplyBytes = 128 * kMiB;
inline constexpr std::size_t kMaxReplyBytes = 64 * kMiB;
// The executor builds replies above kMaxUnpacedReplyBytes at this rate, after a burst of one second's worth.
// Beyond that, a transaction with such a reply gets BUSY.
inline constexpr std::size_t kLargeReplyBytesPerSecond = 256 * kMiB;
inline constexpr std::size_t kMaxUnpacedReplyBytes = 256 * kKiB;

// See Request::is_large. The byte limit applies to the request, to its keys' values and to its reply.
inline constexpr std::size_t kMaxSmallRequestBytes = 64 * kKiB;
inline constexpr std::size_t kMaxSmallRequestKeyCount = 128;

}  // namespace sitelog::execution
