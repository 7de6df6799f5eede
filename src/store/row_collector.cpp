#include "store/row_collector.h"

#include <algorithm>
#include <numeric>

#include "store/model/coding.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kHintDistance = 16;
constexpr std::size_t kMinRadixSortItemCount = 128;

}  // namespace

void RowCollector::collect_rows(const TailArena& arena, const FrameMark& begin, const FrameMark& end,
                                std::optional<KeySpace> space) {
  rows_.clear();
  payloads_.clear();
  arena.visit_entries(begin.address, end.address, [&](TailAddress, const TailEntry& entry) {
    if (space && entry.space != *space) return;
    if (entry.kind == TailEntry::Kind::kValueWithPayload) payloads_.push_back(entry.get_payload());
    if (entry.get_superseded_lsn() > end.position.lsn) {
      items_[static_cast<std::size_t>(entry.space)].push_back({0, &entry});
    }
  });
  for (std::vector<SortItem>& items : items_) {
    if (!items.empty()) append_sorted_rows(items);
    items.clear();
  }
}

// A radix sort, because a comparison sort of random ids mispredicts every second branch.
void RowCollector::sort_by_prefix(std::vector<SortItem>& items) {
  if (items.size() < kMinRadixSortItemCount) {
    std::ranges::sort(items, {}, &SortItem::prefix);
    return;
  }
  sort_buffer_.resize(items.size());
  for (unsigned shift = 0; shift < 64; shift += 8) {
    std::array<std::uint32_t, 256> offsets{};
    for (const SortItem& item : items) ++offsets[item.prefix >> shift & 0xFF];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    for (const SortItem& item : items) sort_buffer_[offsets[item.prefix >> shift & 0xFF]++] = item;
    items.swap(sort_buffer_);
  }
}

void RowCollector::append_sorted_rows(std::vector<SortItem>& items) {
  std::string_view common_prefix = items.front().entry->get_key().name;
  for (const SortItem& item : items) {
    const auto mismatch = std::ranges::mismatch(common_prefix, item.entry->get_key().name).in1;
    common_prefix = {common_prefix.begin(), mismatch};
    if (common_prefix.empty()) break;
  }
  for (SortItem& item : items) {
    item.prefix = compute_sort_prefix(item.entry->get_key().name.substr(common_prefix.size()));
  }
  sort_by_prefix(items);
  for (auto first = items.begin(); first != items.end();) {
    const auto last = std::find_if(first + 1, items.end(),
                                   [&](const SortItem& item) { return item.prefix != first->prefix; });
    if (last - first > 1)
      std::ranges::sort(first, last, {}, [](const SortItem& item) { return item.entry->get_key().name; });
    first = last;
  }
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (index + kHintDistance < items.size()) __builtin_prefetch(items[index + kHintDistance].entry);
    rows_.push_back({items[index].entry->get_key(), items[index].entry->get_version()});
  }
}

}  // namespace sitelog::store
