#pragma once

#include <array>
#include <optional>
#include <vector>

#include "store/model/storage.h"
#include "store/tail/frame_tracker.h"

namespace sitelog::store {

// Turns a range of frames in the tail into sorted rows, one for each key. Reuses its buffers.
class RowCollector {
 public:
  // The caller keeps the entries from being evicted while it uses the rows.
  void collect_rows(const TailArena& arena, const FrameMark& begin, const FrameMark& end,
                    std::optional<KeySpace> space);

  // Each key's last version in the range, deletions included, in ascending key order.
  std::vector<Row>& get_rows() { return rows_; }
  // Every payload in the range, in ascending address order.
  const std::vector<PayloadReference>& get_payloads() const { return payloads_; }

 private:
  // Sorting compares `prefix` first, to avoid a cache miss on the entry for each comparison.
  struct SortItem {
    std::uint64_t prefix = 0;
    const TailEntry* entry = nullptr;
  };

  // The items of one key space. An item's `prefix` starts after the bytes that all of their keys share.
  struct SpaceItems {
    void add_entry(const TailEntry& entry);

    std::vector<SortItem> items;
    std::string_view shared_bytes;
    std::size_t stale_count = 0;  // This many first items got their `prefix` before shared_bytes shrank.
  };

  void sort_by_prefix(std::vector<SortItem>& items);
  void append_sorted_rows(SpaceItems& space);

  std::array<SpaceItems, kKeySpaceCount> spaces_;
  std::vector<SortItem> sort_buffer_;
  std::vector<Row> rows_;
  std::vector<PayloadReference> payloads_;
};

}  // namespace sitelog::store
