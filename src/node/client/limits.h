// The bounds that a node's connections share, and what happens at each. docs/clients.md lists them for users.
#pragma once

#include "frontend/limits.h"

namespace sitelog::node {

using frontend::kMaxConnectionOutputBytes;
using frontend::kMaxConnectionRequestBytes;

// Requests without a reply, in one ThreadGroup. Beyond this, data commands get BUSY.
inline constexpr std::size_t kMaxTotalRequestBytes = 128 * kMiB;
// The memory of partial requests, queued MULTI commands, watched keys, and replies that are finished but
// unsent, in one ThreadGroup. Beyond this, the connection that holds the most is closed.
inline constexpr std::size_t kMaxTotalBufferBytes = 512 * kMiB;
// Old values that one I/O thread has prefetched for writes without a reply. Beyond this, writes that may read
// large values get BUSY. Beyond four times this, so do all writes that need a worker.
inline constexpr std::size_t kMaxPrefetchedBytes = 128 * kMiB;

}  // namespace sitelog::node
