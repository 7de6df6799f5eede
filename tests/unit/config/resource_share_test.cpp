#include "config/resource_share.h"

#include <gtest/gtest.h>

namespace sitelog::config {
namespace {

TEST(ResourceShareTest, DividesLimitsAmongNodesOfOneHost) {
  Config config;
  for (const char* address :
       {"127.0.0.1:1", "127.0.0.2:1", "[::1]:1", "a.example:1", "a.example:2", "b.example:1"}) {
    config.nodes.emplace_back().peer_address = address;
  }
  const ResourceLimits limits{8, 12 * kGiB};
  EXPECT_EQ(compute_resource_share(config, config.nodes[0], limits), (ResourceLimits{3, 4 * kGiB}));
  EXPECT_EQ(compute_resource_share(config, config.nodes[3], limits), (ResourceLimits{4, 6 * kGiB}));
  EXPECT_EQ(compute_resource_share(config, config.nodes[5], limits), limits);
}

}  // namespace
}  // namespace sitelog::config
