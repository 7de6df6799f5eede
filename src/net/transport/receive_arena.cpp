#include "net/transport/receive_arena.h"

#include <algorithm>

namespace sitelog::net {

std::span<char> ReceiveArena::get_free_space() {
  const bool is_full = free_space_.size() < pool_->get_buffer_bytes() / 16;
  if (is_full) {
    retained_buffers_.push_back(buffer_);
    buffer_ = pool_->acquire_buffer();
    free_space_ = {buffer_.get(), pool_->get_buffer_bytes()};
  }
  if (is_full || retained_buffers_.size() >= kMaxRetainedBufferCount)
    std::erase_if(retained_buffers_, [](const std::weak_ptr<char>& buffer) { return buffer.expired(); });
  return free_space_;
}

std::shared_ptr<char> ReceiveArena::allocate_frame(std::span<char> received_bytes, std::size_t frame_bytes) {
  const std::size_t end_offset =
      static_cast<std::size_t>(received_bytes.data() - free_space_.data()) + frame_bytes;
  if (frame_bytes >= kMinSharedFrameBytes && end_offset <= free_space_.size() &&
      retained_buffers_.size() < kMaxRetainedBufferCount) {
    free_space_ = free_space_.subspan(end_offset);
    return {buffer_, received_bytes.data()};
  }
  const auto copy = std::make_shared_for_overwrite<char[]>(frame_bytes);
  std::ranges::copy(received_bytes, copy.get());
  return {copy, copy.get()};
}

}  // namespace sitelog::net
