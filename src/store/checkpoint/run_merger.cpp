#include "store/checkpoint/run_merger.h"

#include <algorithm>

#include "base/prefetch.h"
#include "store/model/coding.h"

namespace sitelog::store {
namespace {

// The hardware does not follow as many streams as there are runs.
constexpr std::size_t kHintDistanceBytes = 6 * kCacheLineBytes;

}  // namespace

RunMerger::RunMerger(std::span<const std::shared_ptr<const PendingRun>> runs, const KeyRange& range)
    : range_(range) {
  std::optional<std::string_view> shared_bytes;
  for (std::uint32_t run_index = 0; run_index < runs.size(); ++run_index) {
    const PendingRun& run = *runs[run_index];
    const std::size_t row_index = run.find_lower_bound(range.start_name);
    if (row_index == run.get_row_count()) continue;
    heap_.push_back({0, &run, static_cast<std::uint32_t>(row_index), run_index});
    for (const std::size_t index : {row_index, run.get_row_count() - 1}) {
      const std::string_view name = run.get_row(index).get_name();
      shared_bytes = {name.begin(), std::ranges::mismatch(name, shared_bytes.value_or(name)).in1};
    }
  }
  shared_byte_count_ = shared_bytes.value_or("").size();
  for (Cursor& cursor : heap_) load_prefix(cursor);
  std::ranges::sort(heap_, precedes);
}

std::optional<PendingRow> RunMerger::take_row() {
  if (heap_.empty()) return std::nullopt;
  const std::uint64_t sort_prefix = heap_.front().sort_prefix;
  const PendingRow row = heap_.front().get_row();
  if (!range_.ends_after(row.get_name())) return std::nullopt;
  do {
    advance_first_cursor();
  } while (!heap_.empty() && heap_.front().sort_prefix == sort_prefix &&
           heap_.front().get_row().get_name() == row.get_name());
  return row;
}

// Of equal names, that of the newer run comes first.
inline bool RunMerger::precedes(const Cursor& first, const Cursor& second) {
  if (first.sort_prefix != second.sort_prefix) [[likely]]
    return first.sort_prefix < second.sort_prefix;
  return std::pair(first.get_row().get_name(), second.run_index) <
         std::pair(second.get_row().get_name(), first.run_index);
}

void RunMerger::load_prefix(Cursor& cursor) const {
  const std::string_view name = cursor.get_row().get_name();
  __builtin_prefetch(name.data() + kHintDistanceBytes);
  __builtin_prefetch(name.data() + kHintDistanceBytes + kCacheLineBytes);
  cursor.sort_prefix = compute_sort_prefix(name.substr(shared_byte_count_));
}

// One descent replaces std::pop_heap and std::push_heap, and ends at once while one run has the next rows.
void RunMerger::advance_first_cursor() {
  Cursor cursor = heap_.front();
  if (++cursor.row_index < cursor.run->get_row_count()) {
    load_prefix(cursor);
  } else {
    cursor = heap_.back();
    heap_.pop_back();
    if (heap_.empty()) return;
  }
  std::size_t index = 0;
  for (std::size_t child = 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size()) child += static_cast<std::size_t>(precedes(heap_[child + 1], heap_[child]));
    if (precedes(cursor, heap_[child])) break;
    heap_[std::exchange(index, child)] = heap_[child];
  }
  heap_[index] = cursor;
}

std::vector<PendingRow> merge_runs(std::span<const std::shared_ptr<const PendingRun>> runs) {
  std::vector<PendingRow> rows;
  RunMerger merger(runs);
  while (const std::optional<PendingRow> row = merger.take_row()) rows.push_back(*row);
  return rows;
}

}  // namespace sitelog::store
