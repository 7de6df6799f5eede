#include "monitor/node_records.h"

#include <gtest/gtest.h>

namespace sitelog::monitor {
namespace {

class NodeRecordsTest : public testing::Test {
 protected:
  NodeRecordsTest() {
    view_.set_last_resort(consensus::LAST_RESORT_CREATE_RECORD);
    node_.set_name("main1");
    node_.set_is_reachable(true);
    node_.mutable_status()->set_cluster_id(7);
    node_.mutable_status()->set_record_version(3);
    record_.set_cluster_id(7);
    record_.set_version(3);
  }

  std::size_t count_node_states(int time_ms) {
    const auto count_query = [&](const std::string&, const consensus::PeerMessage& message) {
      query_count_ += message.has_record_query() ? 1 : 0;
    };
    return records_.collect_node_states(view_, TimePoint{} + std::chrono::milliseconds(time_ms), count_query)
        .size();
  }

  consensus::ClusterView view_;
  consensus::NodeView& node_ = *view_.add_nodes();
  consensus::ClusterRecord record_;
  NodeRecords records_;
  int query_count_ = 0;
};

TEST_F(NodeRecordsTest, QueriesOnceASecondUntilTheRecordArrives) {
  for (const int time_ms : {0, 500, 1000}) EXPECT_EQ(count_node_states(time_ms), 0);
  records_.handle_record("main1", record_);
  EXPECT_EQ(count_node_states(2000), 1);
  EXPECT_EQ(query_count_, 2);
}

TEST_F(NodeRecordsTest, OmitsAnUnreachableNodeAndAnOutdatedRecord) {
  records_.handle_record("main1", record_);
  node_.set_is_reachable(false);
  EXPECT_EQ(count_node_states(0), 0);
  EXPECT_EQ(query_count_, 0);
  node_.set_is_reachable(true);
  node_.clear_status();
  EXPECT_EQ(count_node_states(1000), 0);
}

TEST_F(NodeRecordsTest, SendsNoQueryWhileEtcdIsIntact) {
  view_.clear_last_resort();
  EXPECT_EQ(count_node_states(0), 0);
  EXPECT_EQ(query_count_, 0);
}

}  // namespace
}  // namespace sitelog::monitor
