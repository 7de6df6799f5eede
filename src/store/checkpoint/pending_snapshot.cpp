#include "store/checkpoint/pending_snapshot.h"

#include "store/checkpoint/run_merger.h"
#include "store/model/key_subset.h"
#include "store/model/row_overlay.h"

namespace sitelog::store {
namespace {

class PendingCursor {
 public:
  PendingCursor(const PendingRuns& runs, KeySpace space, const KeyRange& range)
      : merger_(runs, range), space_(space) {
    std::ignore = advance();
  }

  const Row* get_row() const { return row_ ? &*row_ : nullptr; }

  Result<> advance() {
    row_.reset();
    if (const std::optional<PendingRow> row = merger_.take_row())
      row_ = {{space_, row->get_name()}, row->decode_version()};
    return {};
  }

 private:
  RunMerger merger_;
  const KeySpace space_;
  std::optional<Row> row_;
};

}  // namespace

Result<> PendingSnapshot::get_versions(std::span<const Key> keys, IoMode mode,
                                       const VersionVisitor& visit) const {
  const KeySubset stored(keys, [&](std::size_t index) {
    const std::optional<PendingRow> row = find_pending_row(get_runs(keys[index].space), keys[index].name);
    if (row) visit(index, row->decode_version());
    return !row;
  });
  if (stored.keys.empty()) return {};
  if (stored.keys.size() == keys.size()) return base_->get_versions(keys, mode, visit);
  const auto visit_stored = [&](std::size_t index, const Version& version) {
    visit(stored.original_indexes[index], version);
  };
  return base_->get_versions(stored.keys, mode, std::cref(visit_stored));
}

Result<> PendingSnapshot::scan_range(KeySpace space, const KeyRange& range, const RowVisitor& visit) const {
  return scan_pending_rows(
      get_runs(space), space, range,
      [&](const RowVisitor& visit_stored) { return base_->scan_range(space, range, visit_stored); }, visit);
}

std::shared_ptr<const StorageSnapshot> PendingSnapshot::select_space(KeySpace space) const {
  SpaceRuns runs;
  runs[static_cast<std::size_t>(space)] = get_runs(space);
  return std::make_shared<const PendingSnapshot>(std::move(runs), base_);
}

std::size_t PendingSnapshot::get_memory_bytes() const {
  std::size_t byte_count = 0;
  for (const PendingRuns& runs : runs_) {
    for (const auto& run : runs) byte_count += run->get_memory_bytes() / run.use_count();
  }
  return byte_count;
}

Result<> scan_pending_rows(const PendingRuns& runs, KeySpace space, const KeyRange& range,
                           const std::function<Result<>(const RowVisitor&)>& scan_base,
                           const RowVisitor& visit) {
  PendingCursor cursor(runs, space, range);
  return cursor.get_row() == nullptr ? scan_base(visit) : scan_overlay(cursor, scan_base, visit);
}

}  // namespace sitelog::store
