// The active monitor of 64 members, whose primary node0 refuses connections.
#include "consensus/recovery/monitor.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "consensus/record/record.h"

namespace sitelog::consensus {
namespace {

using testing::_;

class MockMonitorHost : public MonitorHost {
 public:
  MOCK_METHOD(void, send_message, (const std::string&, const PeerMessage&), (override));
  MOCK_METHOD(void, read_etcd, (ReadOrder), (override));
  MOCK_METHOD(void, write_record, (const ClusterRecord&, std::int64_t), (override));
  MOCK_METHOD(void, write_observations, (const Observations&, std::int64_t), (override));
  MOCK_METHOD(void, set_campaigning, (bool), (override));
  MOCK_METHOD(void, publish_record, (const ClusterRecord&), (override));
  MOCK_METHOD(void, complete_operation, (std::uint64_t, const OperationResult&), (override));
  std::uint64_t make_random_id() override { return 1; }
  std::int64_t get_unix_time_ms() override { return 0; }
};

constexpr int kMemberCount = 64;
constexpr std::uint64_t kEpoch = 2;
constexpr TimePoint kTime{1000s};

config::Config make_config() {
  config::Config config;
  for (int index = 0; index < kMemberCount; ++index) {
    config::NodeConfig& node = config.nodes.emplace_back();
    node.name = fmt::format("node{}", index);
    node.site = index < kMemberCount / 2 ? "main" : "dr";
  }
  config.monitors = {{.name = "monitor1", .site = "main"}};
  config.preferred_site = "main";
  return config;
}

ClusterRecord make_record(const config::Config& config) {
  ClusterRecord record = get_or_throw(make_initial_record(config, 1));
  record.set_epoch(kEpoch);
  record.set_fence_epoch(kEpoch);
  record.set_primary("node0");
  for (const config::NodeConfig& node : config.nodes)
    if (node.name != record.primary()) record.add_voters(node.name);
  return record;
}

PeerMessage make_standby_status(const ClusterRecord& record) {
  PeerMessage message;
  NodeStatus& status = *message.mutable_node_status();
  status.set_sequence(1);
  status.set_incarnation(1);
  status.set_is_registered(true);
  status.set_cluster_id(record.cluster_id());
  status.set_record_version(record.version());
  status.set_epoch(kEpoch);
  status.set_primary_silence_ms(2000);
  *status.mutable_connected_peers() = record.voters();
  return message;
}

// A plan after each status would claim the next epoch as soon as the statuses form a recovery quorum.
TEST(MonitorTest, PlansOnlyAfterTheLastStatusOfABatch) {
  const config::Config config = make_config();
  const ClusterRecord record = make_record(config);
  testing::NiceMock<MockMonitorHost> host;
  Monitor monitor(config, "monitor1", host, kTime);
  monitor.handle_lease(kTime, /*is_holder=*/true);
  monitor.handle_etcd_read(kTime, EtcdSnapshot{.record = record, .record_revision = 1});
  monitor.handle_peer_state(kTime, record.primary(), PeerState::kRefused);

  EXPECT_CALL(host, write_record).Times(0);
  for (const std::string& name : record.voters())
    ASSERT_TRUE(monitor.record_message(kTime, name, make_standby_status(record))) << name;
  ASSERT_TRUE(testing::Mock::VerifyAndClearExpectations(&host));

  EXPECT_CALL(host, write_record(testing::Property(&ClusterRecord::fence_epoch, kEpoch + 1), _));
  monitor.handle_recorded_messages(kTime);
}

}  // namespace
}  // namespace sitelog::consensus
