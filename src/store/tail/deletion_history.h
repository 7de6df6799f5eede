#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "base/types.h"
#include "store/model/change.h"

namespace sitelog::store {

// When each key was last deleted, in bounded memory. A deleted key leaves no row, so WATCH needs this once
// the deletion has left the tail. Not thread-safe.
class DeletionHistory {
 public:
  static constexpr std::size_t kExactDeletionCount = 65'536;

  // `lsn` must not be below that of an earlier call, unless truncate came between.
  void record_deletion(Key key, Lsn lsn);
  // Returns an upper bound, which only deletions older than the last kExactDeletionCount make inexact.
  Lsn get_max_deletion_lsn(Key key) const;
  void truncate(Lsn lsn);

 private:
  static constexpr std::size_t kSlotCount = 4096;

  std::deque<std::pair<std::uint64_t, Lsn>> recent_deletions_;  // With the key's hash; oldest first.
  absl::flat_hash_map<std::uint64_t, Lsn> recent_lsns_;         // The last of those for each hash.
  std::vector<Lsn> older_lsns_ = std::vector<Lsn>(kSlotCount);  // Keys share these slots.
};

}  // namespace sitelog::store
