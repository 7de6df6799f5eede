#include "consensus/record/cluster_identity.h"

#include <gmock/gmock.h>

#include "consensus/record/record.h"

namespace sitelog::consensus {
namespace {

class ClusterSelectorTest : public testing::Test {
 protected:
  ClusterSelectorTest() {
    for (const char* name : {"a", "b", "c"}) {
      config::NodeConfig& node = config_.nodes.emplace_back();
      node.name = node.peer_address = name;
    }
  }

  // The record has the file's names, and the first `shared_count` of its addresses.
  void add_record(std::uint64_t cluster_id, int shared_count) {
    ClusterRecord record;
    record.set_version(1);
    record.set_cluster_id(cluster_id);
    for (const config::NodeConfig& node : config_.nodes) {
      Member& member = *record.mutable_configuration()->add_members() = make_member(node);
      if (record.configuration().members_size() > shared_count) member.set_peer_address("elsewhere");
    }
    selector_.add_record(record, "monitor");
  }

  config::Config config_;
  ClusterSelector selector_{config_};
};

TEST_F(ClusterSelectorTest, SelectsOnlyTheClusterThatSharesMostMembers) {
  EXPECT_EQ(selector_.select_cluster(), 0U);
  add_record(1, 0);
  EXPECT_FALSE(selector_.select_cluster()) << "equal names alone are no match";
  add_record(2, 1);
  EXPECT_EQ(selector_.select_cluster(), 2U);
  EXPECT_FALSE(selector_.has_majority_match());
  add_record(3, 2);
  EXPECT_EQ(selector_.select_cluster(), 3U);
  EXPECT_TRUE(selector_.has_majority_match());
  add_record(4, 2);
  EXPECT_FALSE(selector_.select_cluster()) << "a tie is refused";
}

}  // namespace
}  // namespace sitelog::consensus
