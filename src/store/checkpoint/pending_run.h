#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/encoding.h"
#include "base/mapped_memory.h"
#include "base/prefetch.h"
#include "store/model/storage.h"

namespace sitelog::store {

// A view of one row in a PendingRun: value_size:u32 name_size:u16 name value.
class PendingRow {
 public:
  static constexpr std::size_t kHeaderBytes = sizeof(std::uint32_t) + sizeof(std::uint16_t);

  explicit PendingRow(const char* address) : address_(address) {}

  std::string_view get_name() const {
    return {address_ + kHeaderBytes, load_value<std::uint16_t>(address_ + sizeof(std::uint32_t))};
  }
  // As write_version encodes it, or empty for a deletion.
  std::string_view get_stored_value() const {
    return {get_name().end(), load_value<std::uint32_t>(address_)};
  }
  std::string_view get_bytes() const { return {address_, get_stored_value().end()}; }
  Version decode_version() const;

  // Starts loading a row of the usual size into the CPU cache.
  [[gnu::always_inline]] void hint_bytes() const {
    prefetch_for_reading(std::span(address_, 2 * kCacheLineBytes));
  }

 private:
  const char* address_;
};

// Rows of one key space in memory, in ascending order and without duplicates. Immutable and thread-safe.
class PendingRun {
 public:
  // Both copy `rows`, which must not be empty.
  explicit PendingRun(std::span<const Row> rows);
  explicit PendingRun(std::span<const PendingRow> rows);

  static std::uint64_t hash_name(std::string_view name) { return compute_checksum(name); }

  std::size_t get_row_count() const { return offsets_.size(); }
  std::size_t get_memory_bytes() const;
  PendingRow get_row(std::size_t index) const { return PendingRow(memory_.get() + offsets_[index]); }

  // Returns the index of the first row whose name is at least `name`.
  std::size_t find_lower_bound(std::string_view name) const;

  // Wrong for 1% of the absent names. `hash` comes from hash_name.
  bool may_contain_hash(std::uint64_t hash) const {
    const std::uint64_t mask = get_filter_mask(hash);
    return (filter_[get_filter_index(hash)] & mask) == mask;
  }

 private:
  PendingRun(std::size_t row_count, std::size_t max_byte_count);

  // Completes the row of `byte_count` bytes that has been written at the end of the used memory.
  void index_row(std::string_view name, std::size_t byte_count);

  // Each name sets four bits of one word.
  std::size_t get_filter_index(std::uint64_t hash) const { return (hash >> 32) * filter_.size() >> 32; }
  static std::uint64_t get_filter_mask(std::uint64_t hash) {
    return 1ULL << (hash & 63) | 1ULL << (hash >> 6 & 63) | 1ULL << (hash >> 12 & 63) |
           1ULL << (hash >> 18 & 63);
  }

  std::vector<std::uint64_t> filter_;
  std::vector<std::uint32_t> offsets_;
  MappedMemory memory_;
  std::size_t used_bytes_ = 0;
};

using PendingRuns = std::vector<std::shared_ptr<const PendingRun>>;  // Oldest first.

// Returns the newest row of `name`, which may be a deletion.
std::optional<PendingRow> find_pending_row(const PendingRuns& runs, std::string_view name);

}  // namespace sitelog::store
