#include "env/buffer_pool.h"

#include <pthread.h>

#include <new>

#include "base/mapped_memory.h"
#include "base/scheduling.h"
#include "base/threads.h"
#include "base/types.h"
#include "env/file_system.h"

namespace sitelog::env {
namespace {

constexpr std::size_t kHugePageBytes = 2 * kMiB;
constexpr std::size_t kPrefaultedBufferCount = 3;
constexpr std::size_t kMaxFreeBufferCount = 16;

// Returns null if there is no memory.
std::shared_ptr<char> map_prefaulted_buffer(std::size_t byte_count) {
  MappedMemory memory;
  try {
    memory = map_memory(byte_count, /*use_huge_pages=*/true);
  } catch (const std::bad_alloc&) {
    return nullptr;
  }
  prefault_memory(memory);
  return memory;
}

}  // namespace

std::shared_ptr<char> allocate_aligned(std::size_t byte_count) {
  constexpr std::align_val_t kAlignment{kBlockBytes};
  return {static_cast<char*>(::operator new(byte_count, kAlignment)),
          [](char* memory) { ::operator delete(memory, kAlignment); }};
}

std::shared_ptr<char> BufferPool::acquire_buffer() {
  const bool is_prefaulting = buffer_bytes_ % kHugePageBytes == 0;
  std::shared_ptr<char> buffer;
  {
    const std::lock_guard lock(mutex_);
    if (is_prefaulting && ++acquisition_count_ == 2) {
      // Without the thread, each caller takes its own page faults.
      if (auto thread = try_start_thread([this](const std::stop_token& token) { prefault_buffers(token); }))
        prefault_thread_ = std::move(*thread);
    }
    if (!free_buffers_.empty()) {
      buffer = std::move(free_buffers_.back());
      free_buffers_.pop_back();
    }
    if (free_buffers_.size() < kPrefaultedBufferCount) buffer_taken_.notify_one();
  }
  // Small pages spread the faults over the buffer's use. A buffer with huge pages will replace this one.
  if (!buffer && is_prefaulting) return allocate_aligned(buffer_bytes_);
  if (!buffer) buffer = allocate_aligned(buffer_bytes_);
  return {buffer.get(), [pool = shared_from_this(), buffer](char* /*memory*/) {
            const std::lock_guard lock(pool->mutex_);
            if (pool->free_buffers_.size() < kMaxFreeBufferCount) pool->free_buffers_.push_back(buffer);
          }};
}

void BufferPool::prefault_buffers(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "prefault");
  lower_thread_priority();
  std::unique_lock lock(mutex_);
  while (buffer_taken_.wait(lock, stop_token,
                            [this] { return free_buffers_.size() < kPrefaultedBufferCount; })) {
    lock.unlock();
    std::shared_ptr<char> buffer = map_prefaulted_buffer(buffer_bytes_);
    if (!buffer) return;
    lock.lock();
    free_buffers_.push_back(std::move(buffer));
  }
}

}  // namespace sitelog::env
