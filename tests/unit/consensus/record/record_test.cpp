#include "consensus/record/record.h"

#include <gtest/gtest.h>

namespace sitelog::consensus {
namespace {

// The nodes can adopt the first rebuild's record after the second rebuild has read their states.
TEST(RebuildRecordsTest, RepeatedRebuildSucceedsTheStoredRecord) {
  NodeState node{.name = "main1"};
  node.record.set_cluster_id(7);
  node.record.set_version(30);
  node.record.set_fence_epoch(4);
  node.record.mutable_configuration()->add_members()->set_name(node.name);

  const ClusterRecord first = get_or_throw(rebuild_records({node}, {}, {}, /*claim_id=*/1)).record;
  const ClusterRecord second = get_or_throw(rebuild_records({node}, first, {}, /*claim_id=*/2)).record;
  EXPECT_TRUE(is_successor(node.record, first));
  EXPECT_TRUE(is_successor(first, second));
  EXPECT_GT(second.version(), first.version());
}

}  // namespace
}  // namespace sitelog::consensus
