#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string_view>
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
  // A frame of at least the first size, of which at most the second has arrived, is moved to the best
  // address.
  static constexpr std::size_t kMinMovedFrameBytes = 64 * kKiB;
  static constexpr std::size_t kMaxMovedBytes = 1 * kKiB;

  // Returns the offset within a memory page at which a frame that starts with `first_bytes` should lie.
  using PageOffsetFunction = std::function<std::size_t(std::string_view first_bytes)>;

  explicit ReceiveArena(std::size_t buffer_bytes) : pool_(std::make_shared<env::BufferPool>(buffer_bytes)) {}

  void set_page_offset_function(PageOffsetFunction function) { get_page_offset_ = std::move(function); }

  // Returns the space for the next read, which stays valid until the next call.
  std::span<char> get_free_space();
  // Returns `frame_bytes` of memory that starts with `received_bytes`, which are in the last free space,
  // after those of the previous call. Copies them only if they are few, or if the frame cannot stay there.
  std::shared_ptr<char> allocate_frame(std::span<char> received_bytes, std::size_t frame_bytes);

 private:
  void replace_buffer();
  std::shared_ptr<char> move_frame(std::span<char> received_bytes, std::size_t frame_bytes);

  const std::shared_ptr<env::BufferPool> pool_;
  PageOffsetFunction get_page_offset_;
  std::shared_ptr<char> buffer_;
  std::span<char> free_space_;
  std::vector<std::weak_ptr<char>> retained_buffers_;
};

}  // namespace sitelog::net
