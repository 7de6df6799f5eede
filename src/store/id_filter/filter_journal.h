#pragma once

#include <functional>
#include <map>
#include <span>

#include "base/types.h"
#include "env/file_system.h"

namespace sitelog::store {

// The hashes of the transfer ids of each batch, in append-only files. docs/store-format.md gives the layout.
// Not thread-safe, except that read_hashes may run during any call other than remove_before. It can fail
// during remove_stale_records.
class FilterJournal {
 public:
  using HashVisitor = std::function<void(std::span<const std::uint64_t>)>;
  using FilePaths = std::map<Lsn, std::filesystem::path>;  // By the LSN at which the first record begins.

  // Records that were written with another `seed` count as damaged.
  FilterJournal(env::FileSystem& file_system, std::filesystem::path directory, std::uint64_t seed)
      : file_system_(file_system), directory_(std::move(directory)), seed_(seed) {}

  // Durably records the batch that takes the store from `begin` to `end`, in place of all records above
  // `begin`.
  Result<> append_batch(Position begin, Position end, std::span<const std::uint64_t> hashes);

  // Durably removes the files from before this object, unless append_batch has replaced their last records.
  Result<> remove_stale_records();

  // No existing file is modified after this call.
  void close_file() { file_.reset(); }

  // Visits the hashes from the first of `positions`, which ascend, to the last. Fails unless intact records
  // lead through exactly these positions without a gap.
  Result<> read_hashes(std::span<const Position> positions, const HashVisitor& visit) const;

  // Removes the files that hold only records below `lsn`.
  Result<> remove_before(Lsn lsn);

  Result<FilePaths> list_files() const;

 private:
  Result<> create_file(Lsn begin_lsn);

  env::FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::uint64_t seed_;
  std::shared_ptr<env::File> file_;
  std::uint64_t file_bytes_ = 0;
  Position end_position_;  // Of the last record in file_.
  bool may_have_stale_records_ = true;
};

}  // namespace sitelog::store
