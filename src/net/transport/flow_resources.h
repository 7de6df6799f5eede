#pragma once

#include <memory>

#include "net/transport/receive_arena.h"
#include "net/transport/write_pool.h"

namespace sitelog::net {

// Decides which writes the event loop hands to other threads. A hand-off costs a wake-up, which is more CPU
// than most writes, so it pays only where the writes would occupy the event loop. Not thread-safe.
class WriteOffloadPolicy {
 public:
  bool should_offload(std::size_t byte_count, bool is_encrypted, TimePoint now);

 private:
  TimePoint drain_time_;  // When the large writes so far would end at the rate that the event loop may write.
};

// What the connections that carry one transport's bulks share.
struct FlowResources {
  static constexpr std::size_t kReceiveBufferBytes = 4 * kMiB;

  std::shared_ptr<ReceiveArena> receive_arena = std::make_shared<ReceiveArena>(kReceiveBufferBytes);
  WriteOffloadPolicy offload_policy;
  WritePool write_pool;
};

}  // namespace sitelog::net
