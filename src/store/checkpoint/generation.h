#pragma once

#include <array>

#include "store/checkpoint/pending_run.h"

namespace sitelog::store {

// A key-value row of at least this size is stored in a blob file.
inline constexpr std::size_t kMinBlobValueBytes = 1 * kKiB;

using SpaceRuns = std::array<PendingRuns, kKeySpaceCount>;  // By key space.

// Consecutive batches in memory, which one checkpoint writes. A copy shares the runs.
class Generation {
 public:
  // The first batch follows `begin_state`.
  explicit Generation(const StorageState& begin_state) : begin_state_(begin_state), end_state_(begin_state) {}

  // Copies the rows and payloads of `batch`. Merges runs of similar size, which bounds their number.
  void add_batch(const StorageBatch& batch);

  const StorageState& get_begin_state() const { return begin_state_; }
  const StorageState& get_end_state() const { return end_state_; }
  std::int64_t get_first_log_time_us() const { return first_log_time_us_; }
  const SpaceRuns& get_row_runs() const { return row_runs_; }
  // Each row has a payload's key as its name, and the payload as its value.
  const PendingRuns& get_payload_runs() const { return payload_runs_; }

  bool has_same_runs(const Generation& other) const {
    return row_runs_ == other.row_runs_ && payload_runs_ == other.payload_runs_;
  }
  bool is_empty() const { return batch_count_ == 0; }
  std::uint64_t get_log_bytes() const { return end_state_.position.lsn - begin_state_.position.lsn; }
  std::uint64_t get_memory_bytes() const;
  // Counts a key once for each batch that has it.
  std::uint64_t get_added_row_count() const { return added_row_count_; }
  std::uint64_t get_added_blob_value_bytes() const { return added_blob_value_bytes_; }

  // Returns whether it has payloads, or consists mostly of large values. Only a flush writes blob files.
  bool needs_blob_files() const;

 private:
  StorageState begin_state_;
  StorageState end_state_;
  std::int64_t first_log_time_us_ = 0;
  SpaceRuns row_runs_;
  PendingRuns payload_runs_;
  std::uint64_t batch_count_ = 0;
  std::uint64_t added_row_count_ = 0;
  std::uint64_t added_blob_value_bytes_ = 0;
};

}  // namespace sitelog::store
