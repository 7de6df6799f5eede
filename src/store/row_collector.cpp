#include "store/row_collector.h"

#include <algorithm>
#include <numeric>

#include "base/prefetch.h"
#include "store/model/coding.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kHintDistance = 16;
constexpr std::size_t kScanHintBytes = 2 * kKiB;
constexpr std::size_t kMinRadixSortItemCount = 128;

}  // namespace

void RowCollector::collect_rows(const TailArena& arena, const FrameMark& begin, const FrameMark& end,
                                std::optional<KeySpace> space) {
  rows_.clear();
  payloads_.clear();
  arena.visit_entries(begin.address, end.address, [&](TailAddress, const TailEntry& entry) {
    __builtin_prefetch(reinterpret_cast<const char*>(&entry) + kScanHintBytes);
    __builtin_prefetch(reinterpret_cast<const char*>(&entry) + kScanHintBytes + kCacheLineBytes);
    if (space && entry.space != *space) return;
    if (entry.kind == TailEntry::Kind::kValueWithPayload) payloads_.push_back(entry.get_payload());
    if (entry.get_superseded_lsn() > end.position.lsn)
      spaces_[static_cast<std::size_t>(entry.space)].add_entry(entry);
  });
  for (SpaceItems& space_items : spaces_) {
    append_sorted_rows(space_items);
    space_items.items.clear();
    space_items.stale_count = 0;
  }
}

// A batch exceeds the CPU cache, so the prefix is computed while the entry is in it.
void RowCollector::SpaceItems::add_entry(const TailEntry& entry) {
  const std::string_view name = entry.get_key().name;
  if (items.empty()) shared_bytes = name;
  if (!name.starts_with(shared_bytes)) {
    shared_bytes = {shared_bytes.begin(), std::ranges::mismatch(shared_bytes, name).in1};
    stale_count = items.size();
  }
  items.push_back({compute_sort_prefix(name.substr(shared_bytes.size())), &entry});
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

void RowCollector::append_sorted_rows(SpaceItems& space) {
  std::vector<SortItem>& items = space.items;
  for (SortItem& item : std::span(items).first(space.stale_count))
    item.prefix = compute_sort_prefix(item.entry->get_key().name.substr(space.shared_bytes.size()));
  sort_by_prefix(items);
  for (auto first = items.begin(); first != items.end();) {
    const auto last = std::find_if(first + 1, items.end(),
                                   [&](const SortItem& item) { return item.prefix != first->prefix; });
    if (last - first > 1)
      std::ranges::sort(first, last, {}, [](const SortItem& item) { return item.entry->get_key().name; });
    first = last;
  }
  for (std::size_t index = 0; index < items.size(); ++index) {
    if (index + kHintDistance < items.size()) {
      prefetch_for_reading(std::span(reinterpret_cast<const char*>(items[index + kHintDistance].entry),
                                     TailEntry::get_key_offset(TailEntry::Kind::kValueWithPayload)));
    }
    Row& row = rows_.emplace_back();
    row.key = items[index].entry->get_key();
    items[index].entry->load_version(row.version);
  }
}

}  // namespace sitelog::store
