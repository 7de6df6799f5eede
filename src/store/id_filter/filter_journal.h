#pragma once

#include <functional>
#include <map>
#include <span>

#include "env/file_system.h"
#include "store/id_filter/filter_position.h"

namespace sitelog::store {

// The hashes of the transfer ids of each batch, in append-only files. docs/store-format.md gives the layout.
// Not thread-safe, except that read_hashes may run during any call other than remove_before.
class FilterJournal {
 public:
  using HashVisitor = std::function<void(std::span<const std::uint64_t>)>;
  using FilePaths = std::map<Lsn, std::filesystem::path>;  // By the LSN at which the first record begins.

  // Records that were written with another `seed` count as damaged.
  FilterJournal(env::FileSystem& file_system, std::filesystem::path directory, std::uint64_t seed)
      : file_system_(file_system), directory_(std::move(directory)), seed_(seed) {}

  // Durably records the batch that takes the store from `begin` to `end`, in place of all records above
  // `begin`.
  Result<> append_batch(FilterPosition begin, FilterPosition end, std::span<const std::uint64_t> hashes);

  // No existing file is modified after this call.
  void close_file() { file_.reset(); }

  // Visits the hashes from the first of `positions`, which ascend, to the last. Fails unless intact records
  // lead through exactly these positions without a gap.
  Result<> read_hashes(std::span<const FilterPosition> positions, const HashVisitor& visit) const;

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
  FilterPosition end_position_;  // Of the last record in file_.
};

}  // namespace sitelog::store
