#include "gateway/route_table.h"

#include <gtest/gtest.h>

#include <set>

namespace sitelog::gateway {
namespace {

using namespace std::chrono_literals;
using Indexes = std::set<std::uint32_t>;

link::Status make_status(std::uint64_t epoch, bool is_primary, std::uint64_t visible_lsn = 0) {
  return {.state_version = epoch,
          .epoch = Epoch{epoch},
          .visible_position = {Epoch{epoch}, Lsn{visible_lsn}},
          .is_primary = is_primary,
          .is_readable = 1,
          .is_current = 1};
}

class RouteTableTest : public testing::Test {
 protected:
  RouteTableTest() {
    for (std::uint32_t index = 0; index < 4; ++index) routes_.set_status(index, make_status(1, index == 0));
  }

  Indexes list_read_nodes() const {
    Indexes indexes;
    for (std::uint32_t client_index = 0; client_index < 12; ++client_index) {
      if (const auto route = routes_.select_route({.target = Operation::Target::kStandby}, client_index))
        indexes.insert(route->node_index);
    }
    return indexes;
  }

  RouteTable routes_;
};

TEST_F(RouteTableTest, LeavesThePrimaryOnceAStandbyReportsANewerEpoch) {
  routes_.set_status(1, make_status(2, false));
  EXPECT_FALSE(routes_.get_primary_index());
  EXPECT_TRUE(routes_.is_deposed(0));
  routes_.set_status(2, make_status(2, true));
  EXPECT_EQ(routes_.get_primary_index(), 2);
  routes_.set_status(2, make_status(1, false));  // From a slower link.
  EXPECT_EQ(routes_.get_primary_index(), 2);
}

TEST_F(RouteTableTest, IgnoresTheEpochOfANodeThatIsNotAccepted) {
  routes_.set_status(1, {.state_version = 2, .epoch = Epoch{9}});
  EXPECT_EQ(routes_.get_primary_index(), 0);
  EXPECT_EQ(list_read_nodes(), (Indexes{2, 3}));
}

TEST_F(RouteTableTest, KeepsItsAddressForAPrimaryThatHasTwo) {
  routes_.remove_node(0);
  routes_.set_status(4, make_status(1, true));
  routes_.set_status(0, make_status(1, true));
  EXPECT_EQ(routes_.get_primary_index(), 4);
}

TEST_F(RouteTableTest, ReadsGoToTheNearestStandbysThatDoNotLag) {
  routes_.record_round_trip(1, 100us);
  routes_.record_round_trip(2, 300us);
  routes_.record_round_trip(3, 4ms);
  routes_.measure_lag();
  EXPECT_EQ(list_read_nodes(), (Indexes{1, 2}));

  for (const std::uint32_t index : {0, 3}) routes_.set_status(index, make_status(1, index == 0, 100));
  for (int count = 0; count < 3; ++count) routes_.measure_lag();
  EXPECT_EQ(list_read_nodes(), Indexes{3});
  routes_.remove_node(3);
  EXPECT_EQ(list_read_nodes(), Indexes{0});
  routes_.remove_node(0);
  EXPECT_EQ(list_read_nodes(), Indexes{2});
}

TEST(ClusterClaimTest, SelectsTheClusterOfMostMembers) {
  constexpr ClusterClaim kOpen, kDown{true}, kStandby{true, 7}, kPrimary{true, 7, true},
      kForeignPrimary{true, 9, true};
  const auto select_id = [](std::vector<ClusterClaim> claims) { return select_cluster_id(claims); };
  EXPECT_EQ(select_id({kForeignPrimary, kOpen, kOpen}), 0);
  EXPECT_EQ(select_id({kForeignPrimary, kStandby, kStandby}), 7);
  EXPECT_EQ(select_id({kForeignPrimary, kStandby, kDown}), 0);
  EXPECT_EQ(select_id({kDown, kDown, kStandby, kStandby}), 0);
  EXPECT_EQ(select_id({kDown, kDown, kPrimary, kStandby}), 7);
}

}  // namespace
}  // namespace sitelog::gateway
