#pragma once

#include <condition_variable>
#include <cstddef>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

namespace sitelog::env {

// Returns uninitialized memory that is aligned for direct I/O.
std::shared_ptr<char> allocate_aligned(std::size_t byte_count);

// Reuses buffers of one size, because the first access to fresh memory costs a page fault, and in a virtual
// machine often a second one in the host. Thread-safe. Must be owned by a shared_ptr.
//
// If the size is a multiple of a huge page, the second acquisition starts a thread that takes those faults in
// advance.
class BufferPool : public std::enable_shared_from_this<BufferPool> {
 public:
  explicit BufferPool(std::size_t buffer_bytes) : buffer_bytes_(buffer_bytes) {}

  std::size_t get_buffer_bytes() const { return buffer_bytes_; }
  // The buffer returns to the pool when its last reference is destroyed.
  std::shared_ptr<char> acquire_buffer();

 private:
  void prefault_buffers(const std::stop_token& stop_token);

  const std::size_t buffer_bytes_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable_any buffer_taken_;
  std::vector<std::shared_ptr<char>> free_buffers_;
  std::size_t acquisition_count_ = 0;
  std::jthread prefault_thread_;
};

}  // namespace sitelog::env
