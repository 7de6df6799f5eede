#include "store/accounts/account_loader.h"

#include "store/model/key_ranges.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kBatchRowCount = 256;

// Copies of scanned rows, so that the table can overlap their cache misses.
class RowBatch {
 public:
  bool is_full() const { return row_count_ == kBatchRowCount; }

  void add_row(const Row& row) {
    const std::string_view bytes = buffers_[row_count_].assign(row.key.name).append(*row.version.value);
    Row& copy = rows_[row_count_++] = row;
    copy.key.name = bytes.substr(0, row.key.name.size());
    copy.version.value = bytes.substr(row.key.name.size());
  }

  // The rows are valid until the next add_row.
  std::span<const Row> take_rows() { return std::span(rows_).first(std::exchange(row_count_, 0)); }

 private:
  std::array<Row, kBatchRowCount> rows_;
  std::array<std::string, kBatchRowCount> buffers_;
  std::size_t row_count_ = 0;
};

}  // namespace

Result<std::uint64_t> load_accounts(AccountTable& table, const StorageSnapshot& snapshot, Lsn snapshot_lsn,
                                    const std::vector<std::string>& boundary_names,
                                    const std::stop_token& stop_token) {
  std::atomic<std::uint64_t> account_count = 0;
  std::atomic<bool> is_incomplete = false;
  const auto add_rows = [&](std::span<const Row> rows) {
    const std::size_t refused_count =
        table.add_stored_rows(rows, snapshot_lsn, AccountTable::Eviction::kForbidden);
    account_count += rows.size() - refused_count;
    if (refused_count > kBatchRowCount / 2 || stop_token.stop_requested()) is_incomplete = true;
    return !is_incomplete;
  };
  SITELOG_RETURN_IF_ERROR(visit_key_ranges(boundary_names, [&](const KeyRange& range) -> Result<> {
    if (is_incomplete) return {};
    RowBatch batch;
    const RowVisitor add_row = [&](const Row& row) {
      if (!range.ends_after(row.key.name)) return false;
      batch.add_row(row);
      return !batch.is_full() || add_rows(batch.take_rows());
    };
    return snapshot.scan({KeySpace::kAccount, range.start_name}, add_row).map([&] {
      add_rows(batch.take_rows());
    });
  }));
  if (!is_incomplete) table.mark_loaded();
  return account_count.load();
}

}  // namespace sitelog::store
