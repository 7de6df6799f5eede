#include "consensus/replica/flow_control.h"

#include <gtest/gtest.h>

#include "consensus/record/record.h"

namespace sitelog::consensus {
namespace {

constexpr std::uint64_t kMegabyte = 1'000'000;
constexpr std::uint64_t kStepsPerSecond = 50;
static_assert(kTickInterval * kStepsPerSecond == 1s);

config::Config make_config() {
  config::Config config;
  for (const std::string name : {"main1", "main2", "dr1", "dr2"}) {
    config::NodeConfig& node = config.nodes.emplace_back();
    node.name = name;
    node.site = name.substr(0, name.size() - 1);
  }
  config.preferred_site = "main";
  return config;
}

// main1 is the primary. All standbys are current, except for the spare dr2.
class FlowControlTest : public testing::Test {
 protected:
  // Offers `offered_rate` while the spare takes at most `spare_rate`, and returns the admitted rate.
  std::uint64_t run_load(std::uint64_t seconds, std::uint64_t offered_rate, std::uint64_t spare_rate) {
    const Lsn start_lsn = end_lsn_;
    for (std::uint64_t step = 0; step < seconds * kStepsPerSecond; ++step) {
      now_ += kTickInterval;
      const std::uint64_t byte_count =
          std::min(offered_rate / kStepsPerSecond, control_.get_write_budget(now_));
      control_.record_append(byte_count, now_);
      end_lsn_ = end_lsn_ + byte_count;
      spare_lsn_ = std::min(end_lsn_, spare_lsn_ + spare_rate / kStepsPerSecond);
      for (std::size_t index = 1; index < membership_.size(); ++index) record_ack(index);
      standbys_.update_health(end_lsn_, end_lsn_, now_);
      control_.update(standbys_, end_lsn_, now_);
      max_lag_bytes_ = std::max(max_lag_bytes_, end_lsn_ - spare_lsn_);
    }
    return (end_lsn_ - start_lsn) / seconds;
  }

  void record_ack(std::size_t index) {
    const std::uint64_t offset = (membership_[index].name == "dr2" ? spare_lsn_ : end_lsn_).get_offset();
    replication::Ack ack;
    ack.set_incarnation(1);
    ack.set_received_lsn(offset);
    ack.set_flushed_lsn(offset);
    ack.set_replayed_lsn(offset);
    ack.set_arrived_bytes(is_log_arriving_ ? end_lsn_.get_offset() : 0);
    standbys_.record_ack(index, ack, now_);
  }

  config::Config config_ = make_config();
  Membership membership_ = Membership::load(get_or_throw(make_initial_record(config_, 1)));
  TimePoint now_{1000s};
  replication::ProgressTable standbys_{config_, membership_.get_rule().get_members(), 0, 0, Lsn{}, now_};
  FlowControl control_{config_.replication, membership_, 0};
  Lsn end_lsn_;
  Lsn spare_lsn_;
  bool is_log_arriving_ = false;  // Beyond spare_lsn_.
  std::uint64_t max_lag_bytes_ = 0;
};

TEST_F(FlowControlTest, BurstRunsAtTheRateOfTheSpareWithItsLagNearTheLimit) {
  run_load(5, 80 * kMegabyte, 150 * kMegabyte);
  run_load(5, 240 * kMegabyte, 150 * kMegabyte);
  EXPECT_NEAR(static_cast<double>(run_load(20, 240 * kMegabyte, 150 * kMegabyte)), 150e6, 1e6);
  EXPECT_LT(max_lag_bytes_, config_.replication.max_spare_lag_bytes + 5 * kMegabyte);
}

TEST_F(FlowControlTest, AdmitsGuaranteedRateUntilASlowerSpareCountsAsFailed) {
  run_load(3, 240 * kMegabyte, kMegabyte);
  EXPECT_NEAR(static_cast<double>(run_load(7, 240 * kMegabyte, kMegabyte)),
              static_cast<double>(config_.replication.guaranteed_rate), 1e3);
  run_load(1, 240 * kMegabyte, kMegabyte);
  EXPECT_EQ(run_load(20, 240 * kMegabyte, kMegabyte), 240 * kMegabyte);
}

TEST_F(FlowControlTest, FailureAndCatchUpOfTheSpareDoNotLimitASustainedLoad) {
  constexpr std::uint64_t kRate = 300 * kMegabyte;
  for (const std::uint64_t failed_rate : {std::uint64_t{0}, 3 * kMegabyte}) {
    EXPECT_EQ(run_load(1, kRate, 2 * kRate), kRate);
    EXPECT_EQ(run_load(20, kRate, failed_rate), kRate);
    EXPECT_EQ(run_load(90, kRate, kRate * 5 / 4), kRate);
    EXPECT_EQ(spare_lsn_, end_lsn_);
  }
}

TEST_F(FlowControlTest, SpareThatStaysSlowerThanASustainedLoadLimitsIt) {
  run_load(5, 300 * kMegabyte, 600 * kMegabyte);
  run_load(60, 300 * kMegabyte, 200 * kMegabyte);
  EXPECT_NEAR(static_cast<double>(run_load(20, 300 * kMegabyte, 200 * kMegabyte)), 200e6, 1e6);
  EXPECT_LT(end_lsn_ - spare_lsn_, config_.replication.max_spare_lag_bytes + 5 * kMegabyte);
}

TEST_F(FlowControlTest, LagFromBeforeThePromotionLimitsOnlyItsOwnGrowth) {
  end_lsn_ = Lsn{5000 * kMegabyte};
  EXPECT_EQ(run_load(2, 400 * kMegabyte, 500 * kMegabyte), 400 * kMegabyte);
  const std::uint64_t lag_bytes = end_lsn_ - spare_lsn_;
  run_load(30, 800 * kMegabyte, 500 * kMegabyte);
  EXPECT_LT(end_lsn_ - spare_lsn_, lag_bytes + config_.replication.max_spare_lag_bytes + 10 * kMegabyte);
}

TEST_F(FlowControlTest, LoadBelowGuaranteedRateHasCreditForABacklog) {
  EXPECT_EQ(run_load(10, 80 * kMegabyte, kMegabyte), 80 * kMegabyte);
  EXPECT_TRUE(control_.is_limiting());
  EXPECT_GT(control_.get_write_budget(now_), 80 * kMegabyte);
}

TEST_F(FlowControlTest, DoesNotLimitWhenOffOrWhenTheSpareIsStalled) {
  run_load(5, 240 * kMegabyte, 0);
  EXPECT_EQ(run_load(5, 240 * kMegabyte, 0), 240 * kMegabyte);
  config_.replication.flow_control = false;
  EXPECT_EQ(run_load(5, 240 * kMegabyte, kMegabyte), 240 * kMegabyte);
}

TEST_F(FlowControlTest, LimitsUntilTheLinkStallTimeoutWhileLogArrivesOutOfOrder) {
  is_log_arriving_ = true;
  run_load(5, 240 * kMegabyte, 0);
  EXPECT_NEAR(static_cast<double>(run_load(4, 240 * kMegabyte, 0)),
              static_cast<double>(config_.replication.guaranteed_rate), 1e3);
  run_load(2, 240 * kMegabyte, 0);
  EXPECT_EQ(run_load(5, 240 * kMegabyte, 0), 240 * kMegabyte);
}

}  // namespace
}  // namespace sitelog::consensus
