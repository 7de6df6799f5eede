#include "net/transport/receive_arena.h"

#include <algorithm>
#include <cstring>

#include "env/file_system.h"

namespace sitelog::net {

void ReceiveArena::replace_buffer() {
  std::erase_if(retained_buffers_, std::mem_fn(&std::weak_ptr<char>::expired));
  if (buffer_.use_count() > 1) retained_buffers_.push_back(buffer_);
  buffer_ = pool_->acquire_buffer();
  free_space_ = {buffer_.get(), pool_->get_buffer_bytes()};
}

std::span<char> ReceiveArena::get_free_space() {
  if (free_space_.size() < pool_->get_buffer_bytes() / 16) replace_buffer();
  if (retained_buffers_.size() >= kMaxRetainedBufferCount)
    std::erase_if(retained_buffers_, std::mem_fn(&std::weak_ptr<char>::expired));
  return free_space_;
}

// The frame is incomplete, so no other received bytes follow it.
std::shared_ptr<char> ReceiveArena::move_frame(std::span<char> received_bytes, std::size_t frame_bytes) {
  const std::shared_ptr<char> source_buffer = buffer_;
  if (free_space_.size() < env::kBlockBytes + frame_bytes) replace_buffer();
  const auto address = reinterpret_cast<std::uintptr_t>(free_space_.data());
  const std::size_t skipped_bytes =
      get_page_offset_
          ? (get_page_offset_({received_bytes.data(), received_bytes.size()}) - address) % env::kBlockBytes
          : 0;
  char* const memory = free_space_.data() + skipped_bytes;
  std::memmove(memory, received_bytes.data(), received_bytes.size());
  free_space_ = free_space_.subspan(skipped_bytes + frame_bytes);
  return {buffer_, memory};
}

std::shared_ptr<char> ReceiveArena::allocate_frame(std::span<char> received_bytes, std::size_t frame_bytes) {
  const bool may_share = retained_buffers_.size() < kMaxRetainedBufferCount;
  if (may_share && received_bytes.size() <= kMaxMovedBytes && frame_bytes >= kMinMovedFrameBytes &&
      frame_bytes <= pool_->get_buffer_bytes() / 2) {
    return move_frame(received_bytes, frame_bytes);
  }
  const std::size_t end_offset =
      static_cast<std::size_t>(received_bytes.data() - free_space_.data()) + frame_bytes;
  if (frame_bytes >= kMinSharedFrameBytes && end_offset <= free_space_.size() && may_share) {
    free_space_ = free_space_.subspan(end_offset);
    return {buffer_, received_bytes.data()};
  }
  const auto copy = std::make_shared_for_overwrite<char[]>(frame_bytes);
  std::ranges::copy(received_bytes, copy.get());
  return {copy, copy.get()};
}

}  // namespace sitelog::net
