#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace sitelog::store {

// The upper limits of the parts of RocksDbOptions::memory_bytes. Each part grows with the data.
struct MemoryPlan {
  std::uint64_t account_table_bytes = 0;
  std::uint64_t block_cache_bytes = 0;  // The next three take what they use from it.
  std::uint64_t transfer_filter_bytes = 0;
  std::uint64_t pending_bytes = 0;       // The batches that await a checkpoint.
  std::uint64_t write_buffer_bytes = 0;  // Only a checkpoint that is not ingested uses them.
};

inline MemoryPlan plan_memory(std::uint64_t memory_bytes) {
  // Ids accumulate and accounts do not, so the filter gets most of a very large memory.
  const std::uint64_t excess_bytes = memory_bytes - std::min(memory_bytes, 20 * kGiB);
  const std::uint64_t filter_bytes =
      std::min(memory_bytes / 2, 1 * kGiB + memory_bytes / 8 + excess_bytes / 2);
  // A filter that grows also keeps its previous size, a quarter, for a while.
  const std::uint64_t block_bytes =
      std::max(std::min(memory_bytes / 3, 512 * kMiB + memory_bytes / 32), filter_bytes / 4);
  MemoryPlan plan{.block_cache_bytes = filter_bytes + block_bytes,
                  .transfer_filter_bytes = filter_bytes,
                  .pending_bytes = std::min(block_bytes / 3 * 2, 2 * kGiB),
                  .write_buffer_bytes = std::min(memory_bytes / 3, 512 * kMiB)};
  plan.account_table_bytes = memory_bytes - plan.block_cache_bytes;
  return plan;
}

}  // namespace sitelog::store
