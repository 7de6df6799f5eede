// The stored copy of the transfer id filter. docs/store-format.md gives the layout, and
// journal/decisions/transfer-id-lookup.md the reasons.
#pragma once

#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "store/id_filter/filter_journal.h"
#include "store/id_filter/key_filter.h"

namespace sitelog::store {

// The filter's bits are stored in parts, which are rewritten in turn. A part names a position of the store
// and covers every id below it; the journal has the later ids. The copy is used only if all of it has this
// store's seed and intact checksums, and the journal leads through each part's position to the store's. So a
// missing, old, foreign or damaged file causes an error, never a false negative.
//
// One thread may call append_batch and link_files while another calls the others.
class FilterFiles {
 public:
  static constexpr std::uint64_t kDefaultPartBytes = 1 * kMiB;

  // `part_bytes` is a multiple of KeyFilter::kBlockBytes.
  FilterFiles(env::FileSystem& file_system, const std::filesystem::path& directory, std::uint64_t seed,
              std::uint64_t part_bytes = kDefaultPartBytes);

  std::uint64_t get_seed() const { return seed_; }

  // Call it before the store writes a batch. After an error, the copy is unusable until every part is saved.
  Result<> append_batch(FilterPosition begin, FilterPosition end, std::span<const std::uint64_t> hashes);

  // Adds hard links to the current copy, which later calls do not modify, to `target_directory`.
  Result<> link_files(const std::filesystem::path& target_directory);

  // Loading has these three steps. After the last, `filter` contains every id below `store_position`.
  Result<std::uint64_t> read_filter_byte_count() const;
  Result<> read_parts(KeyFilter& filter, const std::stop_token& stop_token);
  Result<> replay_journal(KeyFilter& filter, FilterPosition store_position) const;

  // Call it before saving a filter that was not loaded. All its parts are then due.
  void reset_parts(const KeyFilter& filter);

  // Returns whether a part is missing, or enough ids have been appended to pay for rewriting the oldest.
  bool is_save_due(FilterPosition durable_position) const;

  // Saves the oldest part. `filter` must contain every id below `durable_position`, which the store must
  // reach after any crash.
  Result<> save_part(const KeyFilter& filter, FilterPosition durable_position);

 private:
  struct Part;

  Result<Part> read_part(std::size_t index) const;
  Result<FilterPosition> copy_part(std::size_t index, KeyFilter& filter) const;
  std::size_t count_parts(const KeyFilter& filter) const;
  std::filesystem::path get_part_path(std::size_t index) const;
  Result<> remove_unused_files(std::size_t part_count, std::optional<Lsn> oldest_lsn);

  env::FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::uint64_t seed_;
  const std::uint64_t part_bytes_;

  std::mutex file_mutex_;  // Held while files change.
  FilterJournal journal_;

  mutable std::mutex mutex_;  // Guards the rest. Never held during I/O.
  std::vector<std::optional<FilterPosition>> part_positions_;
  Lsn gap_end_lsn_;  // The journal lacks a batch that ends here, so parts below it are useless.
  std::uint64_t budget_bytes_ = 0;
};

}  // namespace sitelog::store
