#pragma once

#include <array>

#include "execution/prepared_write.h"

namespace sitelog::execution {

// Starts loading the data of the next queued writes into the CPU cache, because other cores wrote it. Each of
// four steps hints what the following one reads. A group of writes takes a step together, since only adjacent
// hints overlap their page walks. No behavior depends on this class. Not thread-safe.
class WriteHinter {
 public:
  // Call it once before the first write of `queue` is removed.
  void hint_writes(const WriteQueue& queue, const store::Transaction& transaction) {
    if (removed_count_ == group_size_) hint_group(queue, transaction);
    ++removed_count_;
  }

 private:
  static constexpr std::size_t kStepCount = 4;

  void hint_group(const WriteQueue& queue, const store::Transaction& transaction);
  template <std::size_t kStep>
  void run_step(const WriteQueue& queue, const store::Transaction& transaction);

  // How many first writes had taken each step when the current group started.
  std::array<std::size_t, kStepCount> hinted_counts_{};
  std::size_t group_size_ = 0;
  std::size_t removed_count_ = 0;  // Of the current group.
};

}  // namespace sitelog::execution
