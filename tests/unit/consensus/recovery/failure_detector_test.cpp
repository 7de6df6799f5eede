// A new monitor that has no status of the primary main1, but its report that it is opening its data.
#include "consensus/recovery/failure_detector.h"

#include <gtest/gtest.h>

#include "consensus/record/record.h"

namespace sitelog::consensus {
namespace {

class StartingPrimaryTest : public testing::Test {
 protected:
  StartingPrimaryTest() {
    for (const std::string name : {"main1", "main2", "main3", "dr1", "dr2"}) {
      config::NodeConfig& node = config_.nodes.emplace_back();
      node.name = name;
      node.site = name.substr(0, name.size() - 1);
    }
    config_.preferred_site = "main";
    record_ = get_or_throw(make_initial_record(config_, 1));
    record_.set_epoch(kEpoch);
    record_.set_fence_epoch(kEpoch);
    record_.set_primary("main1");
    record_.set_primary_incarnation(kPrimaryIncarnation);
    for (const char* name : kStandbyNames) record_.add_voters(name);
  }

  void send_status(const std::string& name, std::uint32_t primary_silence_ms, std::uint64_t epoch = kEpoch) {
    NodeStatus status;
    status.set_sequence(++sequence_);
    status.set_incarnation(name == "main1" ? kPrimaryIncarnation : 1);
    status.set_is_registered(true);
    status.set_cluster_id(record_.cluster_id());
    status.set_epoch(epoch);
    status.set_primary_silence_ms(primary_silence_ms);
    for (const config::NodeConfig& node : config_.nodes) status.add_connected_peers(node.name);
    peers_.update_node(name, status);
  }

  void send_standby_statuses(std::uint32_t primary_silence_ms, std::uint64_t epoch = kEpoch) {
    for (const char* name : kStandbyNames) send_status(name, primary_silence_ms, epoch);
  }

  void send_unopened_report() {
    StoreReport report;
    report.set_max_data_end_epoch(kEpoch);
    peers_.update_unopened_node("main1", report);
  }

  std::string find_recovery_cause() const {
    const Membership membership = Membership::load(record_);
    const auto operation =
        FailureDetector().find_needed_recovery({config_, record_, membership, peers_, Lsn{}});
    return operation ? operation->cause() : "none";
  }

  static constexpr std::uint64_t kEpoch = 2;
  static constexpr std::uint64_t kPrimaryIncarnation = 77;
  static constexpr std::uint32_t kLongSilenceMs = 2000;
  static constexpr std::array kStandbyNames{"main2", "main3", "dr1", "dr2"};

  config::Config config_;
  ClusterRecord record_;
  PeerTable peers_{config_.timeouts, TimePoint{1000s}};
  std::uint64_t sequence_ = 0;
};

TEST_F(StartingPrimaryTest, IsReplacedWithoutTheFailureTimeout) {
  send_standby_statuses(kLongSilenceMs);
  EXPECT_EQ(find_recovery_cause(), "none");
  send_unopened_report();
  EXPECT_EQ(find_recovery_cause(), "primary main1 restarted");
}

TEST_F(StartingPrimaryTest, DelayedReportKeepsAPrimaryThatOneStandbyHears) {
  send_standby_statuses(kLongSilenceMs);
  send_status("dr2", /*primary_silence_ms=*/0);
  send_unopened_report();
  EXPECT_EQ(find_recovery_cause(), "none");
}

TEST_F(StartingPrimaryTest, DelayedReportKeepsAReachablePrimary) {
  send_standby_statuses(kLongSilenceMs);
  send_status("main1", /*primary_silence_ms=*/0);
  send_unopened_report();
  EXPECT_EQ(find_recovery_cause(), "none");
}

TEST_F(StartingPrimaryTest, DelayedReportIsNotConfirmedByStatusesOfAnEarlierEpoch) {
  send_standby_statuses(kLongSilenceMs, kEpoch - 1);
  send_unopened_report();
  EXPECT_EQ(find_recovery_cause(), "none");
}

TEST_F(StartingPrimaryTest, DelayedReportKeepsAPrimaryThatUnreachableStandbysMayAcknowledge) {
  send_status("main2", kLongSilenceMs);
  send_status("dr1", kLongSilenceMs);
  send_unopened_report();
  EXPECT_EQ(find_recovery_cause(), "none");
}

}  // namespace
}  // namespace sitelog::consensus
