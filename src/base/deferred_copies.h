#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

namespace sitelog {

// Copies into one buffer, which its first readers perform instead of its producer. Thread-safe.
// See journal/decisions/scatter-gather-frames.md.
//
// Invariants:
// - Each copy is performed at most once, and all are before any call of `complete` returns.
// - A source is owned until it has been copied, and no longer. It must not change meanwhile.
class DeferredCopies {
 public:
  struct Copy {
    std::size_t offset = 0;  // Of the destination in the buffer.
    std::string_view source;
    std::shared_ptr<const void> source_owner;
  };

  // The destinations must not overlap.
  DeferredCopies(std::shared_ptr<char> buffer, std::vector<Copy> copies);

  // Concurrent callers share the work. One blocks only for copies that another has started.
  void complete() {
    if (!is_complete()) perform_copies();
  }
  bool is_complete() const { return remaining_count_.load(std::memory_order_acquire) == 0; }

 private:
  void perform_copies();
  void perform_group(std::size_t first_index, std::size_t end_index);

  const std::shared_ptr<char> buffer_;
  std::vector<Copy> copies_;  // Each belongs to the thread that claimed it. Freed once all are performed.
  const std::size_t copy_count_;
  std::atomic<std::size_t> next_index_ = 0;     // Of the first unclaimed copy.
  std::atomic<std::uint32_t> remaining_count_;  // The copies that have not ended.
};

}  // namespace sitelog
