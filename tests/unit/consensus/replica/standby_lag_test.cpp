// Which standbys the primary treats as lagging, at 80 MB/s and the smallest valid max_voter_lag.
#include "unit/consensus/replica/primary_fixture.h"

namespace sitelog::consensus {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class StandbyLagTest : public PrimaryFixture {
 protected:
  void SetUp() override {
    config_.replication.max_voter_lag_bytes = kMiB;
    start_primary({"main1", "main2", "dr1", "dr2"});
    get_standby("main2").delay = 40ms;
    get_standby("dr1").delay = get_standby("dr2").delay = 60ms;
  }
};

TEST_F(StandbyLagTest, UncommittedLogIsNoLag) {
  for (auto& [name, standby] : node_.standbys) standby.delay = 1500ms;
  run_load(10s);
  EXPECT_EQ(last_refusal_, "");
  EXPECT_EQ(voter_change_count_, 0);
  for (const auto& [name, standby] : node_.standbys)
    EXPECT_THAT(standby.sources, ElementsAre("main1")) << name;
}

TEST_F(StandbyLagTest, SpareThatKeepsPaceOnALongerRouteStaysAVoter) {
  get_standby("dr2").delay = 900ms;
  run_load(10s);
  EXPECT_EQ(voter_change_count_, 0);
  EXPECT_THAT(get_standby("dr2").sources, ElementsAre("main1"));
  set_answering({"dr1"}, false);
  get_primary().handle_peer_state("dr1", PeerState::kRefused);
  run_load(3s);
  EXPECT_EQ(last_refusal_, "");
}

TEST_F(StandbyLagTest, LaggingStandbyLeavesAndReturnsOnce) {
  run_load(3s);
  for (const Duration delay : {1500ms, 800ms, 1500ms, 800ms}) {
    get_standby("dr2").delay = delay;
    run_load(3s);
    EXPECT_THAT(get_voters(), ElementsAre("main2", "dr1"));
  }
  for (const Duration delay : {400ms, 800ms}) {
    get_standby("dr2").delay = delay;
    run_load(3s);
    EXPECT_THAT(get_voters(), ElementsAre("main2", "dr1", "dr2"));
  }
  EXPECT_EQ(voter_change_count_, 2);
  EXPECT_THAT(get_standby("dr2").sources, ElementsAre("main1", "dr1", "main1"));
  EXPECT_EQ(last_refusal_, "");
}

TEST_F(StandbyLagTest, DelayBelowMaxVoterLagIsNoLag) {
  config_.replication.max_voter_lag_bytes = 256 * kMiB;
  get_standby("dr2").delay = 1500ms;
  run_load(10s);
  EXPECT_EQ(voter_change_count_, 0);
}

TEST_F(StandbyLagTest, WritesAreRefusedAtOnceWhenOnlyALaggingStandbyRemains) {
  get_standby("dr2").delay = 1500ms;
  run_load(5s);
  set_answering({"dr1"}, false);
  get_primary().handle_peer_state("dr1", PeerState::kRefused);
  run_load(kTickInterval);
  EXPECT_THAT(last_refusal_, HasSubstr("dr2 is 115 MiB behind"));
}

}  // namespace
}  // namespace sitelog::consensus
