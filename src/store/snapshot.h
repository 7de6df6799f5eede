#pragma once

#include <memory>
#include <string>
#include <vector>

#include "store/model/storage.h"

namespace sitelog::store {

// The committed state at one position, for ordered scans. It keeps old versions on disk and a copy of the
// unapplied ones in memory, so callers bound the count and lifetime of snapshots. It must not outlive the
// Storage. Thread-safe.
class Snapshot {
 public:
  // `recent_rows` are ascending, include deletions and take precedence over `base`. They are copied.
  Snapshot(Position position, std::shared_ptr<const StorageSnapshot> base, std::vector<Row> recent_rows);
  Snapshot(const Snapshot&) = delete;
  Snapshot& operator=(const Snapshot&) = delete;

  Position get_position() const { return position_; }
  std::size_t get_memory_bytes() const {
    return bytes_.size() + recent_rows_.size() * sizeof(Row) + base_->get_memory_bytes();
  }

  // Visits the present keys of `start.space` whose name is at least `start.name`, in ascending order. Blocks.
  // To resume after the name N, start at N + '\0'.
  Result<> scan(Key start, const RowVisitor& visit) const;

 private:
  Position position_;
  std::shared_ptr<const StorageSnapshot> base_;
  std::string bytes_;
  std::vector<Row> recent_rows_;  // Views into bytes_.
};

struct StateDigest {
  Position position;
  std::uint64_t row_count = 0;
  std::string hash;  // 32 hexadecimal digits.
  bool operator==(const StateDigest&) const = default;
};

// Hashes every key, value, position and payload reference of a snapshot of all key spaces. Equal on all
// replicas at one position, whatever their payload storage. `visit` sees each row, and may cancel by
// returning false, which yields an error.
Result<StateDigest> compute_digest(const Snapshot& snapshot, const RowVisitor& visit);

}  // namespace sitelog::store
