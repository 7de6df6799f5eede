#include "store/rocksdb/cache_miss_tracker.h"

#include <gtest/gtest.h>

namespace sitelog::store {
namespace {

// Returns how many of 1,600 lookups of 10 keys searched the cache, after as many to settle the estimate.
int count_searches(CacheMissTracker& tracker, std::size_t miss_count) {
  int search_count = 0;
  for (int index = -1600; index < 1600; ++index) {
    if (!tracker.should_search_cache()) continue;
    tracker.record_search(10, miss_count);
    search_count += index >= 0 ? 1 : 0;
  }
  return search_count;
}

TEST(CacheMissTrackerTest, SearchesOnlyASampleWhileMostKeysMiss) {
  CacheMissTracker tracker;
  EXPECT_EQ(count_searches(tracker, 4), 1600);
  EXPECT_EQ(count_searches(tracker, 9), 100);
  EXPECT_EQ(count_searches(tracker, 0), 1600);
}

}  // namespace
}  // namespace sitelog::store
