#include "node/storage/storage_options.h"

#include <gtest/gtest.h>

#include "store/rocksdb/memory_plan.h"

namespace sitelog::node {
namespace {

TEST(StorageOptionsTest, AutomaticMemoryLeavesRoomOnSmallAndLargeHosts) {
  EXPECT_EQ(choose_memory_bytes(512 * kMiB), 128 * kMiB);
  EXPECT_EQ(choose_memory_bytes(4 * kGiB), 2 * kGiB);
  EXPECT_EQ(choose_memory_bytes(64 * kGiB), 42 * kGiB);
}

TEST(StorageOptionsTest, AllPartsFitInAnExplicitMemoryLimit) {
  for (std::uint64_t memory_bytes = 64 * kMiB; memory_bytes <= 1024 * kGiB;
       memory_bytes += memory_bytes / 2) {
    const config::StorageConfig config{.memory_bytes = memory_bytes};
    const store::DatabaseOptions database = make_storage_options(config, "data").database;
    const store::MemoryPlan plan = store::plan_memory(make_store_options(config, "data").memory_bytes);
    EXPECT_LE(database.tail_bytes + database.payload_cache_bytes + plan.account_table_bytes +
                  plan.block_cache_bytes,
              memory_bytes);
    // While the filter grows, its previous size exists too.
    EXPECT_GE(plan.block_cache_bytes, plan.transfer_filter_bytes / 4 * 5) << memory_bytes;
  }
}

}  // namespace
}  // namespace sitelog::node
