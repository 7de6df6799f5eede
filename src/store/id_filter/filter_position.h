#pragma once

#include <fmt/format.h>

#include "base/types.h"

namespace sitelog::store {

// Identifies the ids in the `transfer` column family after one checkpoint. A log position does not, because
// each attempt to reach it can put other ids in partitions. Without `checkpoint_id`: a crash or a truncated
// MANIFEST undoes a checkpoint, a later one ends at the same LSN, and the files of the first hide its ids.
struct FilterPosition {
  std::uint64_t checkpoint_id = 0;  // Random for each attempt.
  Lsn lsn;
  bool operator==(const FilterPosition&) const = default;
};

inline std::string format_filter_position(FilterPosition position) {
  return fmt::format("lsn={} checkpoint_id={:016x}", position.lsn, position.checkpoint_id);
}

}  // namespace sitelog::store
