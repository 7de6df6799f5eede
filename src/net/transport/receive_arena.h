#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/types.h"
#include "env/buffer_pool.h"

namespace sitelog::net {

// The memory into which one or more connections of a thread read. Frames lie in it one after another, so a
// stream that is spread over many connections touches and retains no more memory than on one. Not
// thread-safe, but any thread may release a frame.
class ReceiveArena {
 public:
  // A smaller frame is copied out, so that acknowledgements and keepalives use no space.
  static constexpr std::size_t kMinSharedFrameBytes = 512;
  // One frame retains its whole buffer. While this many buffers are retained, every frame is copied out.
  static constexpr std::size_t kMaxRetainedBufferCount = 32;

  explicit ReceiveArena(std::size_t buffer_bytes) : pool_(std::make_shared<env::BufferPool>(buffer_bytes)) {}

  // Returns the space for the next read, which stays valid until the next call.
  std::span<char> get_free_space();
  // Returns `frame_bytes` of memory that starts with `received_bytes`, which are in the last free space,
  // after those of the previous call. Copies them only if the frame cannot stay where it is.
  std::shared_ptr<char> allocate_frame(std::span<char> received_bytes, std::size_t frame_bytes);

 private:
  const std::shared_ptr<env::BufferPool> pool_;
  std::shared_ptr<char> buffer_;
  std::span<char> free_space_;
  std::vector<std::weak_ptr<char>> retained_buffers_;
};

}  // namespace sitelog::net
