#include "replication/source_selector.h"

#include <gtest/gtest.h>

#include <array>

namespace sitelog::replication {
namespace {

constexpr std::size_t kMain1 = 0, kMain2 = 1, kDr1 = 2, kDr2 = 3, kDr3 = 4;
constexpr Lsn kTargetLsn{20 * kGiB};

config::Config make_config() {
  config::Config config;
  for (const std::string name : {"main1", "main2", "dr1", "dr2", "dr3"}) {
    config::NodeConfig& node = config.nodes.emplace_back();
    node.name = name;
    node.site = name.substr(0, name.size() - 1);
  }
  return config;
}

// main1 is the primary, main2 is current, and commits wait for one of three empty nodes in dr.
class SourceSelectorTest : public testing::Test {
 protected:
  SourceSelectorTest() { snapshot_.members[kMain1].end_lsn = snapshot_.members[kMain2].end_lsn = kTargetLsn; }

  const Route& get_route(std::size_t index) {
    selector_.update(members_, snapshot_, now_);
    return selector_.get_route(index);
  }
  std::size_t find_relay() { return get_route(kDr1).is_relayed ? get_route(kDr1).source : kDr1; }
  void trim_main() { snapshot_.members[kMain1].start_lsn = snapshot_.members[kMain2].start_lsn = Lsn{kGiB}; }

  // The relay fetches at its entry in `rates`. Returns how often the relay changed.
  int run_copy(Duration duration, std::array<std::uint64_t, 3> rates) {
    int change_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      const std::size_t relay = find_relay();
      const Lsn end_lsn = snapshot_.members[relay].end_lsn + rates.at(relay - kDr1);
      for (const std::size_t index : {kDr1, kDr2, kDr3}) snapshot_.members[index].end_lsn = end_lsn;
      now_ += 1s;
      change_count += find_relay() != relay ? 1 : 0;
    }
    return change_count;
  }

  config::Config config_ = make_config();
  std::vector<rule::Member> members_ = config_.get_rule_members();
  ProgressSnapshot snapshot_{.members = std::vector<ProgressSnapshot::Member>(5),
                             .target_lsn = kTargetLsn,
                             .primary_index = kMain1,
                             .holders = 0b00011,
                             .receivers = 0b11100,
                             .awaited = 0b11100};
  SourceSelector selector_{config_.replication};
  TimePoint now_{1000s};
};

TEST_F(SourceSelectorTest, OthersStreamTheLogOfTheRelayWithTheSmallestGap) {
  snapshot_.members[kDr2].end_lsn = Lsn{kGiB};
  EXPECT_EQ(get_route(kDr2), Route{kMain1});
  EXPECT_EQ(get_route(kDr1), (Route{.source = kDr2, .needs_checkpoint = true, .is_relayed = true}));
  snapshot_.members[kDr1].end_lsn = Lsn{kKiB};  // Only an empty node prefers a checkpoint.
  EXPECT_EQ(get_route(kDr1), (Route{.source = kDr2, .is_relayed = true}));
  snapshot_.members[kDr2].start_lsn = Lsn{kMiB};
  EXPECT_TRUE(get_route(kDr1).is_deferred);
}

TEST_F(SourceSelectorTest, OthersWaitForACheckpointAndThenCopyItInTheSite) {
  trim_main();
  EXPECT_EQ(get_route(kDr1), (Route{.source = kMain1, .needs_checkpoint = true}));
  EXPECT_TRUE(get_route(kDr2).is_deferred);
  snapshot_.members[kDr1] = snapshot_.members[kMain1];
  snapshot_.holders = 0b00111;
  snapshot_.receivers = 0b11000;
  for (const std::size_t index : {kDr2, kDr3})
    EXPECT_EQ(get_route(index), (Route{.source = kDr1, .needs_checkpoint = true}));
}

TEST_F(SourceSelectorTest, RebuildInProgressStaysTheRelayInANewEpochAndThroughItsRestart) {
  trim_main();
  snapshot_.members[kDr3].checkpoint_bytes = kGiB;
  EXPECT_EQ(find_relay(), kDr3);
  snapshot_.receivers = 0b01100;
  now_ += 2s;
  EXPECT_EQ(find_relay(), kDr3);
  now_ += 2s;
  EXPECT_EQ(find_relay(), kDr1);
}

TEST_F(SourceSelectorTest, LongRebuildSurvivesABriefStallOrOutageButNotALongOne) {
  trim_main();
  std::uint64_t& remaining_bytes = snapshot_.members[kDr1].checkpoint_bytes.emplace(3000 * kGiB);
  for (int second = 0; second < 3600; ++second, now_ += 1s, remaining_bytes -= 400 * kMiB)
    ASSERT_EQ(find_relay(), kDr1);
  EXPECT_EQ(run_copy(120s, {0, 0, 0}), 0);
  snapshot_.receivers = 0b11000;
  now_ += 120s;
  EXPECT_EQ(get_route(kDr2).source, kDr1);
  snapshot_.receivers = 0b11100;
  EXPECT_EQ(run_copy(120s, {0, 0, 0}), 0);
  EXPECT_GE(run_copy(1000s, {0, 0, 0}), 1);
}

TEST_F(SourceSelectorTest, NodeThatNeedsOnlyTheLogDoesNotWaitForADeadLongRebuild) {
  trim_main();
  std::uint64_t& remaining_bytes = snapshot_.members[kDr1].checkpoint_bytes.emplace(3000 * kGiB);
  for (int second = 0; second < 3600; ++second, now_ += 1s, remaining_bytes -= 400 * kMiB)
    ASSERT_EQ(find_relay(), kDr1);
  snapshot_.receivers = 0b11000;
  snapshot_.members[kDr3].end_lsn = Lsn{2 * kGiB};
  now_ += 3s;
  EXPECT_EQ(get_route(kDr3), Route{kMain1});
}

TEST_F(SourceSelectorTest, RelayWithADiskFaultIsReplacedAtOnce) {
  EXPECT_EQ(find_relay(), kDr1);
  snapshot_.members[kDr1].has_disk_fault = true;
  EXPECT_EQ(find_relay(), kDr2);
}

TEST_F(SourceSelectorTest, SlowRelayIsReplacedOnlyWhileCommitsWait) {
  snapshot_.awaited = 0;
  EXPECT_EQ(run_copy(60s, {kMiB, 100 * kMiB, kMiB}), 0);
  snapshot_.awaited = snapshot_.receivers;
  EXPECT_EQ(run_copy(60s, {kMiB, 100 * kMiB, kMiB}), 1);
  EXPECT_EQ(find_relay(), kDr2);
}

TEST_F(SourceSelectorTest, SlowLinkTriesEachRelayOnce) {
  EXPECT_EQ(run_copy(600s, {6 * kMiB, 5 * kMiB, 4 * kMiB}), 2);
}

TEST_F(SourceSelectorTest, StuckRelaysAreRetriedUntilOneRecovers) {
  run_copy(100s, {0, 0, 0});
  run_copy(40s, {0, 0, 100 * kMiB});
  EXPECT_EQ(find_relay(), kDr3);
}

TEST_F(SourceSelectorTest, OrderSparesTheLinkAndThePrimaryUnlessCommitsWait) {
  snapshot_.members[kDr1] = snapshot_.members[kDr2] = snapshot_.members[kMain1];
  snapshot_.holders = 0b01111;
  snapshot_.receivers = snapshot_.awaited = 0b10000;
  EXPECT_EQ(make_source_order(members_, snapshot_, kDr3, get_route(kDr3)).holders(), 0b01111);
  snapshot_.awaited = 0;
  const SourceOrder order = make_source_order(members_, snapshot_, kDr3, get_route(kDr3));
  EXPECT_EQ(order.holders(), 0b01100);
  EXPECT_EQ(order.fallback_holders(), 0b01111);
  snapshot_.primary_index = kDr1;
  EXPECT_EQ(make_source_order(members_, snapshot_, kDr3, get_route(kDr3)).holders(), 0b01000);
}

}  // namespace
}  // namespace sitelog::replication
