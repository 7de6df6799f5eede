#pragma once

#include "store/checkpoint/pending_run.h"

namespace sitelog::store {

// Yields the newest row of each name in several runs, deletions included, in ascending order.
class RunMerger {
 public:
  // The runs must outlive the object and its rows.
  explicit RunMerger(std::span<const std::shared_ptr<const PendingRun>> runs, const KeyRange& range = {});

  // Returns nullopt at the end.
  std::optional<PendingRow> take_row();

 private:
  struct Cursor {
    std::uint64_t sort_prefix = 0;  // Of the current name, after the bytes that all names share.
    const PendingRun* run = nullptr;
    std::uint32_t row_index = 0;
    std::uint32_t run_index = 0;

    PendingRow get_row() const { return run->get_row(row_index); }
  };

  static bool precedes(const Cursor& first, const Cursor& second);
  void load_prefix(Cursor& cursor) const;
  void advance_first_cursor();

  const KeyRange range_;
  std::size_t shared_byte_count_ = 0;
  std::vector<Cursor> heap_;  // A binary min-heap by `precedes`.
};

// Returns all rows of a RunMerger.
std::vector<PendingRow> merge_runs(std::span<const std::shared_ptr<const PendingRun>> runs);

}  // namespace sitelog::store
