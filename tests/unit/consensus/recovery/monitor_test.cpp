// The active monitor, with a scripted etcd and scripted nodes.
#include "consensus/recovery/monitor.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "test_records.h"

namespace sitelog::consensus {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RecordingHost : public MonitorHost {
 public:
  void send_message(const std::string& peer, const PeerMessage& message) override {
    if (message.has_fence_request()) request_numbers[peer] = message.fence_request().request_number();
    if (message.has_record_update()) record_recipients.insert(peer);
    barrier_grant_count += message.has_barrier_grant() ? 1 : 0;
  }
  void read_etcd(ReadOrder order) override { read_order = order; }
  void write_record(const ClusterRecord& record, std::int64_t /*expected_revision*/) override {
    written_record = record;
  }
  void write_observations(const Observations& observations, std::int64_t /*expected_revision*/) override {
    written_observations = observations;
  }
  void set_campaigning(bool /*is_campaigning*/) override {}
  void publish_record(const ClusterRecord& /*record*/) override {}
  void complete_operation(std::uint64_t /*operation_id*/, const OperationResult& /*result*/) override {}
  std::uint64_t make_random_id() override { return 1; }
  std::int64_t get_unix_time_ms() override { return 0; }

  // The call to etcd that is in flight.
  std::optional<ReadOrder> read_order;
  std::optional<ClusterRecord> written_record;
  std::optional<Observations> written_observations;

  std::map<std::string, std::uint64_t> request_numbers;
  std::set<std::string> record_recipients;
  int barrier_grant_count = 0;
};

class MonitorTest : public testing::Test {
 protected:
  void start_monitor_without_record() {
    monitor_.emplace(config_, "monitor1", host_, now_);
    get_monitor().handle_lease(now_, /*is_holder=*/true);
  }

  void start_monitor() {
    start_monitor_without_record();
    answer_etcd_calls();
  }

  Monitor& get_monitor() { return monitor_.value(); }

  void answer_etcd_calls() {
    while (true) {
      if (const auto order = std::exchange(host_.read_order, std::nullopt)) {
        logged_read_count_ += order == ReadOrder::kLogged ? 1 : 0;
        get_monitor().handle_etcd_read(
            now_, EtcdSnapshot{record_, static_cast<std::int64_t>(record_.version()), observations_});
      } else if (auto record = std::exchange(host_.written_record, std::nullopt)) {
        record_ = *record;
        get_monitor().handle_etcd_write(now_, record_.version());
      } else if (auto observations = std::exchange(host_.written_observations, std::nullopt)) {
        observations_ = *observations;
        get_monitor().handle_etcd_write(now_, 1);
      } else {
        return;
      }
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += kTickInterval;
      get_monitor().handle_tick(now_);
      answer_etcd_calls();
    }
  }

  PeerMessage make_message(const NodeStatus& status) {
    PeerMessage message;
    *message.mutable_node_status() = status;
    message.mutable_node_status()->set_sequence(++sequence_);
    return message;
  }

  void send_status(const std::string& name, const NodeStatus& status) {
    get_monitor().handle_message(now_, name, make_message(status));
    answer_etcd_calls();
  }

  NodeStatus make_primary_status(std::uint64_t view_sequence = kActivationViewSequence) const {
    NodeStatus status = make_test_status(record_, "main1");
    status.set_incarnation(kPrimaryIncarnation);
    status.mutable_primary()->set_is_serving(true);
    View& view = *status.mutable_primary()->add_open_views() = record_.view();
    view.set_sequence(view_sequence);
    return status;
  }

  // The node has a new token, and answers the fence if the record has one.
  void send_rebooted_status(const std::string& name, std::uint64_t request_number = 0,
                            bool is_attested = false) {
    NodeStatus status = make_test_status(record_, name, 100);
    status.set_token(get_test_id(name) + 1);
    status.set_is_attested(is_attested);
    status.set_primary_silence_ms(UINT32_MAX);
    FenceReport& report = *status.mutable_fence_report();
    report.set_fence_epoch(record_.fence_epoch());
    report.set_claim_id(record_.claim_id());
    report.set_request_number(request_number);
    report.set_token(status.token());
    report.set_directory_id(status.directory_id());
    report.set_verified_lsn(100);
    report.set_is_attested(is_attested);
    send_status(name, status);
  }

  config::Config config_ = make_test_config();
  ClusterRecord record_ = make_test_record(config_);
  Observations observations_;
  RecordingHost host_;
  TimePoint now_{1000s};
  std::uint64_t sequence_ = 0;
  int logged_read_count_ = 0;

 private:
  std::optional<Monitor> monitor_;
};

// A plan after each status would claim the next epoch as soon as the statuses form a recovery quorum.
TEST_F(MonitorTest, PlansOnlyAfterTheLastStatusOfABatch) {
  config_.nodes.clear();
  for (std::size_t index = 0; index < rule::kMaxMemberCount; ++index)
    config_.nodes.push_back(
        {{fmt::format("node{}", index), index < rule::kMaxMemberCount / 2 ? "main" : "dr"}});
  record_ = make_test_record(config_);
  start_monitor();
  get_monitor().handle_peer_state(now_, record_.primary(), PeerState::kRefused);

  for (const std::string& name : get_standby_names(record_)) {
    NodeStatus status = make_test_status(record_, name);
    status.set_primary_silence_ms(2000);
    ASSERT_TRUE(get_monitor().record_message(now_, name, make_message(status))) << name;
  }
  ASSERT_FALSE(host_.written_record);
  get_monitor().handle_recorded_messages(now_);
  EXPECT_EQ(host_.written_record.value().fence_epoch(), kTestEpoch + 1);
}

// Catches: record_older_view
TEST_F(MonitorTest, WritesOnlyANewerView) {
  start_monitor();
  send_status("main1", make_primary_status(/*view_sequence=*/3));
  EXPECT_EQ(record_.view().sequence(), 3);
  send_status("main1", make_primary_status(/*view_sequence=*/2));
  EXPECT_EQ(record_.view().sequence(), 3);
}

// Catches: record_during_claim
TEST_F(MonitorTest, WritesNoViewDuringAnotherMonitorsClaim) {
  const NodeStatus status = make_primary_status(/*view_sequence=*/2);
  start_monitor();
  record_.set_version(record_.version() + 1);
  record_.set_fence_epoch(kTestEpoch + 1);
  record_.set_claim_id(9);
  run_for(300ms);
  send_status("main1", status);
  EXPECT_EQ(record_.claim_id(), 9);
  EXPECT_EQ(record_.view().sequence(), kActivationViewSequence);
}

TEST_F(MonitorTest, FencesTwiceAfterEveryNodeHasRebooted) {
  start_monitor();
  for (const config::NodeConfig& node : config_.nodes) send_rebooted_status(node.name);
  ASSERT_EQ(record_.fence_epoch(), kTestEpoch + 1);
  for (const config::NodeConfig& node : config_.nodes) send_rebooted_status(node.name);
  run_for(200ms);
  ASSERT_EQ(record_.epoch(), kTestEpoch);

  for (const config::NodeConfig& node : config_.nodes)
    send_rebooted_status(node.name, host_.request_numbers.at(node.name));
  ASSERT_EQ(record_.epoch(), kTestEpoch + 1);
  EXPECT_EQ(format_view(record_.view()),
            "epoch=3 sequence=1 commit_lsn=100 primary=main1 voters=main2,main3,main4,dr1,dr2 "
            "successors=main2,main3,main4,dr1,dr2 eligible=main1,main2,main3,main4,dr1,dr2");
  EXPECT_TRUE(lists_token(record_.view(), "dr2", get_test_id("dr2") + 1));
}

// Catches: weaken_at_first_record
TEST_F(MonitorTest, RestartedSiteWithEveryWriteIsNotLostWhenTheFirstRecordArrives) {
  record_.mutable_configuration()->set_site_loss_rule("ANY 1 OF standbys");
  start_monitor_without_record();
  const TimePoint end_time = now_ + 2 * config_.timeouts.site_loss_timeout;
  for (; now_ < end_time; now_ += kTickInterval) {
    get_monitor().handle_tick(now_);
    for (const config::NodeConfig& node : config_.nodes) {
      NodeStatus status = node.name == "main1" ? make_primary_status() : make_test_status(record_, node.name);
      set_log_end(100, status);
      if (status.has_primary()) status.mutable_primary()->set_write_refusal("the rule cannot be met");
      if (node.site == "dr") {
        status.set_is_behind_since_start(true);
        status.set_disk_fault("its disk is full");
      }
      get_monitor().handle_message(now_, node.name, make_message(status));
    }
  }
  answer_etcd_calls();
  run_for(2 * kTickInterval);
  EXPECT_EQ(record_.fence_epoch(), kTestEpoch);
}

TEST_F(MonitorTest, ForcedPromotionIsNotAdvisedWhileRunningNodesAreJoining) {
  start_monitor();
  get_monitor().handle_peer_state(now_, "main1", PeerState::kRefused);
  run_for(config_.timeouts.site_loss_timeout);
  send_status("dr1", make_test_status(record_, "dr1", 100));
  ASSERT_EQ(get_monitor().get_view().last_resort(), LAST_RESORT_FORCE_PROMOTION);

  NodeStatus status;
  send_status("dr2", status);
  EXPECT_EQ(get_monitor().get_view().last_resort(), LAST_RESORT_NONE);
  EXPECT_THAT(get_monitor().get_view().reason(), HasSubstr("still joining: dr2"));

  status.set_disk_fault("its disk is full");
  send_status("dr2", status);
  EXPECT_EQ(get_monitor().get_view().last_resort(), LAST_RESORT_FORCE_PROMOTION);
}

TEST_F(MonitorTest, AttestationEndsTheWaitAndALostSiteIsNotEligible) {
  start_monitor();
  get_monitor().handle_peer_state(now_, "main1", PeerState::kRefused);
  run_for(config_.timeouts.site_loss_timeout);
  for (const char* name : {"dr1", "dr2"}) {
    get_monitor().handle_message(now_, name, {});
    send_rebooted_status(name);
  }
  const ClusterView view = get_monitor().get_view();
  EXPECT_THAT(view.recovery_wait().rebooted_nodes(), ElementsAre("dr1", "dr2"));
  EXPECT_THAT(view.next_command(), HasSubstr("sitelog attest"));
  EXPECT_EQ(view.last_resort(), LAST_RESORT_NONE);
  ASSERT_EQ(record_.fence_epoch(), kTestEpoch);

  for (const char* name : {"dr1", "dr2", "dr1", "dr2"}) send_rebooted_status(name, 0, /*is_attested=*/true);
  EXPECT_EQ(format_view(record_.view()),
            "epoch=3 sequence=1 commit_lsn=100 primary=dr1 voters=dr2 successors=dr2 eligible=dr1,dr2");
}

TEST_F(MonitorTest, EmptyNodesOfANewClusterAreNoLostSite) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  record_ = get_or_throw(make_initial_record(config_, 1));
  start_monitor();
  run_for(2 * config_.timeouts.site_loss_timeout);
  for (int round = 0; round < 5 && record_.epoch() == 0; ++round) {
    for (const config::NodeConfig& node : config_.nodes) {
      NodeStatus status = make_test_status(record_, node.name);
      status.set_has_lost_all_data(true);
      status.mutable_fence_report()->set_fence_epoch(record_.fence_epoch());
      status.mutable_fence_report()->set_claim_id(record_.claim_id());
      send_status(node.name, status);
    }
    run_for(kTickInterval);
  }
  ASSERT_EQ(record_.epoch(), 1);
  EXPECT_FALSE(record_.configuration().is_site_loss_rule_active());
}

TEST_F(MonitorTest, FirstPrimaryDependsOnNeitherALoadingStoreNorASlowSave) {
  record_ = get_or_throw(make_initial_record(config_, 1));
  start_monitor();
  const std::string& first_name = config_.nodes.front().name;
  Duration save_duration{};
  for (int round = 0; round < 200 && record_.epoch() == 0; ++round) {
    if (record_.fence_epoch() != 0) save_duration += kTickInterval;
    for (const config::NodeConfig& node : config_.nodes) {
      NodeStatus status = make_test_status(record_, node.name);
      status.set_is_store_loading(node.name == first_name);
      status.mutable_fence_report()->set_fence_epoch(record_.fence_epoch());
      status.mutable_fence_report()->set_claim_id(record_.claim_id());
      status.set_claim_id(record_.claim_id());
      if (node.name == first_name && save_duration < 3s) status.clear_fence_report();
      send_status(node.name, status);
    }
    run_for(kTickInterval);
  }
  EXPECT_EQ(record_.primary(), first_name);
}

TEST_F(MonitorTest, CommitLsnInEtcdOutlivesTheMonitorThatSawIt) {
  start_monitor();
  NodeStatus status = make_primary_status();
  status.set_commit_lsn(101);
  send_status("main1", status);
  run_for(2s);
  start_monitor();
  for (const config::NodeConfig& node : config_.nodes) send_rebooted_status(node.name);
  EXPECT_EQ(get_monitor().get_view().recovery_wait().reason(), RecoveryWait::MISSING_COMMITTED_LOG);
  EXPECT_EQ(record_.fence_epoch(), kTestEpoch);
}

TEST_F(MonitorTest, RecordOfAnEarlierReleaseNeedsEveryMemberAndIsWrittenInTheNewFormat) {
  record_.set_format_version(1);
  record_.clear_view();
  start_monitor();
  for (const config::NodeConfig& node : config_.nodes) {
    ASSERT_EQ(record_.format_version(), 1);
    NodeStatus status = make_test_status(record_, node.name);
    status.set_directory_id(kUpgradeDirectoryId);
    send_status(node.name, status);
  }
  EXPECT_EQ(record_.format_version(), kRecordFormatVersion);
  EXPECT_EQ(record_.fence_epoch(), kTestEpoch + 1);
  EXPECT_EQ(record_.view().sequence(), kFallbackViewSequence);
}

TEST_F(MonitorTest, DoesNotActOnARecordWithoutAViewOrOfAnUnknownFormat) {
  record_.clear_view();
  start_monitor();
  EXPECT_THAT(get_monitor().get_view().reason(), HasSubstr("but the view (epoch=0"));
  record_.set_format_version(kRecordFormatVersion + 1);
  start_monitor();
  EXPECT_THAT(get_monitor().get_view().reason(), HasSubstr("has format version 3"));
}

TEST_F(MonitorTest, KeepsItsClusterWhenEtcdGetsAnotherRecord) {
  start_monitor();
  record_.set_cluster_id(2);
  run_for(1s);
  EXPECT_EQ(get_monitor().get_view().record().cluster_id(), 1U);
  EXPECT_THAT(get_monitor().get_view().failover_blocker(), HasSubstr("cluster 0000000000000002, but"));
}

TEST_F(MonitorTest, SendsItsRecordToAnEmptyMemberButNotToOtherNodes) {
  start_monitor();
  for (const char* name : {"dr1", "dr3"}) send_status(name, {});
  NodeStatus foreign_status;
  foreign_status.set_cluster_id(2);
  send_status("dr2", foreign_status);
  EXPECT_THAT(host_.record_recipients, ElementsAre("dr1"));
}

// Catches: unchecked_barrier_grant
TEST_F(MonitorTest, GrantsABarrierOnlyAfterALoggedReadWithoutAClaim) {
  start_monitor();
  NodeStatus status = make_primary_status();
  send_status("main1", status);
  run_for(1s);
  EXPECT_EQ(logged_read_count_, 0);
  status.mutable_primary()->set_barrier_sequence(1);
  send_status("main1", status);
  EXPECT_EQ(logged_read_count_, 1);
  EXPECT_EQ(host_.barrier_grant_count, 1);

  record_.set_version(record_.version() + 1);
  record_.set_fence_epoch(kTestEpoch + 1);
  status.mutable_primary()->set_barrier_sequence(2);
  send_status("main1", status);
  EXPECT_EQ(host_.barrier_grant_count, 1);
}

}  // namespace
}  // namespace sitelog::consensus
