#pragma once

#include <algorithm>

#include "config/config.h"

namespace sitelog::config {

// The free space that a node needs in its data directory itself, to replace `state`, which holds the cluster
// record. It matters only if log/ and store/ are volumes.
inline std::uint64_t get_min_state_free_bytes(const StorageConfig& storage) {
  return std::min<std::uint64_t>(storage.min_free_bytes, 4 * kMiB);
}

}  // namespace sitelog::config
