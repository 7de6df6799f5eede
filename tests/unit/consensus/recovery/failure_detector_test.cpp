// A monitor that has no status of the primary main1.
#include "consensus/recovery/failure_detector.h"

#include <gtest/gtest.h>

#include "test_records.h"

namespace sitelog::consensus {
namespace {

class FailureDetectorTest : public testing::Test {
 protected:
  void send_status(const std::string& name, std::uint32_t primary_silence_ms,
                   std::uint64_t epoch = kTestEpoch) {
    NodeStatus status = make_test_status(record_, name);
    status.set_sequence(++sequence_);
    status.set_epoch(epoch);
    status.set_primary_silence_ms(primary_silence_ms);
    peers_.update_node(name, status);
  }

  void send_standby_statuses(std::uint32_t primary_silence_ms, std::uint64_t epoch = kTestEpoch) {
    for (const std::string& name : get_standby_names(record_)) send_status(name, primary_silence_ms, epoch);
  }

  void refuse_connection() { peers_.update_connection("main1", PeerState::kRefused); }

  void let_failure_timeout_pass() {
    for (const TimePoint end_time = peers_.get_time() + config_.timeouts.failure_timeout;
         peers_.get_time() < end_time;)
      peers_.advance_time(peers_.get_time() + kTickInterval);
  }

  std::string find_recovery_cause() const {
    const Membership membership = Membership::load(record_);
    const auto operation =
        FailureDetector().find_needed_recovery({config_, record_, membership, peers_, Lsn{}});
    return operation ? operation->cause() : "none";
  }

  static constexpr std::uint32_t kLongSilenceMs = 6000;

  config::Config config_ = make_test_config();
  ClusterRecord record_ = make_test_record(config_);
  PeerTable peers_{config_.timeouts, TimePoint{1000s}};
  std::uint64_t sequence_ = 0;
};

TEST_F(FailureDetectorTest, CrashedPrimaryIsReplacedWithoutTheFailureTimeout) {
  send_standby_statuses(kLongSilenceMs);
  EXPECT_EQ(find_recovery_cause(), "none");
  refuse_connection();
  EXPECT_EQ(find_recovery_cause(), "primary main1 crashed");
}

TEST_F(FailureDetectorTest, RestartedPrimaryIsReplacedWithoutTheFailureTimeout) {
  send_standby_statuses(/*primary_silence_ms=*/0);
  send_status("main1", /*primary_silence_ms=*/0);
  EXPECT_EQ(find_recovery_cause(), "primary main1 restarted");
}

TEST_F(FailureDetectorTest, RefusalKeepsAPrimaryThatOneStandbyHears) {
  send_standby_statuses(kLongSilenceMs);
  send_status("dr2", /*primary_silence_ms=*/0);
  refuse_connection();
  EXPECT_EQ(find_recovery_cause(), "none");
}

TEST_F(FailureDetectorTest, RefusalIsNotConfirmedByStatusesOfAnEarlierEpoch) {
  send_standby_statuses(kLongSilenceMs, kTestEpoch - 1);
  refuse_connection();
  EXPECT_EQ(find_recovery_cause(), "none");
}

TEST_F(FailureDetectorTest, RefusalKeepsAPrimaryThatUnreachableStandbysMayAcknowledge) {
  for (const char* name : {"main2", "dr1"}) send_status(name, kLongSilenceMs);
  refuse_connection();
  EXPECT_EQ(find_recovery_cause(), "none");
}

// main1, main4 and dr2 meet the rule, but are no commit set.
TEST_F(FailureDetectorTest, SilentPrimaryIsReplacedOnceATakeoverSetDoesNotHearIt) {
  let_failure_timeout_pass();
  for (const char* name : {"main2", "dr1"}) send_status(name, kLongSilenceMs);
  EXPECT_EQ(find_recovery_cause(), "none");
  send_status("main3", kLongSilenceMs);
  EXPECT_EQ(find_recovery_cause(), "primary main1 was silent for 5000 ms");
}

}  // namespace
}  // namespace sitelog::consensus
