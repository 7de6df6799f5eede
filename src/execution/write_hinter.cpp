#include "execution/write_hinter.h"

#include <algorithm>

#include "base/prefetch.h"
#include "execution/request.h"

namespace sitelog::execution {
namespace {

constexpr std::size_t kGroupWriteCount = 8;
constexpr store::ReadSet::Index kMaxHintedKeyCount = 64;  // Of one request. The Transaction hints the rest.

// Hints the first arguments, and the reference count that a frame increments, which libstdc++ puts after
// them.
void hint_arguments(const Request& request) {
  if (request.steps.empty()) return;
  const Step& step = request.steps.front();
  prefetch_for_reading(
      std::span<const char>(step.bytes.get(), std::min(step.byte_count, 2 * kCacheLineBytes)));
  prefetch_line<true>(step.bytes.get() + step.byte_count + 2 * sizeof(void*));
}

void hint_arguments(const PreparedWrite& write) {
  prefetch_for_reading(std::span(write.values + write.booking.value_offset, write.booking.value_size));
  prefetch_line(write.is_session_killed);
  if (write.order.is_forwarded()) prefetch_line<true>(write.order.executed_number);
}

// `Write` is Request or PreparedWrite.
template <std::size_t kStep, class Write>
void hint_write(const Write& write, const store::Transaction& transaction) {
  if (kStep == 0) return prefetch_for_writing(std::span(&write, 1));
  const store::ReadSet::Index key_count = std::min(write.key_count, kMaxHintedKeyCount);
  if (kStep == 1) {
    store::Transaction::hint_slots(*write.keys, write.first_key_index, key_count);
    hint_arguments(write);
  }
  if (kStep == 2) transaction.hint_keys(*write.keys, write.first_key_index, key_count);
  if (kStep == 3) transaction.hint_versions(*write.keys, write.first_key_index, key_count);
}

}  // namespace

template <std::size_t kStep>
void WriteHinter::run_step(const WriteQueue& queue, const store::Transaction& transaction) {
  const std::size_t end_index = std::min(queue.size(), (kStepCount - kStep) * kGroupWriteCount);
  const std::size_t first_index =
      std::min(std::exchange(hinted_counts_[kStep], end_index) - removed_count_, end_index);
  auto write = queue.begin() + static_cast<std::ptrdiff_t>(first_index);
  for (std::size_t index = first_index; index < end_index; ++index, ++write) {
    if (write->prepared != nullptr) {
      hint_write<kStep>(*write->prepared, transaction);
    } else {
      hint_write<kStep>(*write->request, transaction);
    }
  }
}

[[gnu::flatten]] void WriteHinter::hint_group(const WriteQueue& queue,
                                              const store::Transaction& transaction) {
  run_step<0>(queue, transaction);
  run_step<1>(queue, transaction);
  run_step<2>(queue, transaction);
  run_step<3>(queue, transaction);
  group_size_ = hinted_counts_.back();
  removed_count_ = 0;
}

}  // namespace sitelog::execution
