#include "base/deferred_copies.h"

#include <algorithm>
#include <cstring>

#include "base/prefetch.h"

namespace sitelog {
namespace {

// A thread claims this many copies at once. With payloads of 2 KB, the others wait at most microseconds.
constexpr std::size_t kGroupCopyCount = 16;
constexpr std::size_t kMaxHintedBytes = 4096;  // The hardware follows a longer copy by itself.

}  // namespace

DeferredCopies::DeferredCopies(std::shared_ptr<char> buffer, std::vector<Copy> copies)
    : buffer_(std::move(buffer)),
      copies_(std::move(copies)),
      copy_count_(copies_.size()),
      remaining_count_(static_cast<std::uint32_t>(copy_count_)) {}

void DeferredCopies::perform_copies() {
  for (std::size_t index = 0; (index = next_index_.fetch_add(kGroupCopyCount)) < copy_count_;) {
    const auto count = static_cast<std::uint32_t>(std::min(kGroupCopyCount, copy_count_ - index));
    perform_group(index, index + count);
    if (remaining_count_.fetch_sub(count) != count) continue;
    remaining_count_.notify_all();
    std::vector<Copy>().swap(copies_);
  }
  for (std::uint32_t count = 0; (count = remaining_count_.load()) != 0;) remaining_count_.wait(count);
}

// Another core wrote each source, and no cache holds a destination. So the next copy's memory is hinted.
void DeferredCopies::perform_group(std::size_t first_index, std::size_t end_index) {
  for (std::size_t index = first_index; index < end_index; ++index) {
    if (index + 1 < end_index) {
      const Copy& next = copies_[index + 1];
      const std::size_t hinted_bytes = std::min(next.source.size(), kMaxHintedBytes);
      prefetch_for_reading(std::span(next.source.data(), hinted_bytes));
      prefetch_for_writing(std::span<const char>(buffer_.get() + next.offset, hinted_bytes));
    }
    const Copy& copy = copies_[index];
    std::memcpy(buffer_.get() + copy.offset, copy.source.data(), copy.source.size());
  }
  // An atomic decrement waits for all earlier stores, so none lies between two copies.
  for (std::size_t index = first_index; index < end_index; ++index) copies_[index].source_owner.reset();
}

}  // namespace sitelog
