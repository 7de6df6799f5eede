#include "copy/holder_set.h"

#include <gtest/gtest.h>

#include "base/timing.h"

namespace sitelog::replication {
namespace {

// The copy's source is "sibling", which is being rebuilt too. The two nodes take turns as the site's relay.
class AlternatingRelayTest : public testing::Test {
 protected:
  AlternatingRelayTest() {
    progress_.mutable_source()->set_name("sibling");
    progress_.mutable_manifest()->set_store_id("store");
  }

  // Returns the name of the first new source that is chosen during one turn, or an empty string.
  std::string run_turn(const std::string& assigned_name, std::uint64_t bytes_per_tick) {
    CopySources sources;
    sources.peers.resize(1);
    sources.peers.front().set_name(assigned_name);
    sources.peers.insert(sources.peers.end(), other_peers_.begin(), other_peers_.end());
    sources.initial_count = 1;
    holders_.set_sources(sources);
    for (Duration time{}; time < kLinkStallTimeout; time += kTickInterval) {
      holders_.get_assigned().offer.emplace();
      holders_.get_holder(progress_.source()).offer.emplace().set_is_forwarding(true);
      complete_bytes_ += bytes_per_tick;
      const Holder* holder = holders_.choose_new_source({.progress = progress_,
                                                         .complete_bytes = complete_bytes_,
                                                         .remaining_bytes = 1,
                                                         .needs_source = true});
      if (holder != nullptr) return holder->peer.name();
    }
    return "";
  }

  std::vector<CopyPeer> other_peers_;  // HolderSet discards the offer of a source that is no peer.
  CopyProgress progress_;
  HolderSet holders_;
  std::uint64_t complete_bytes_ = 0;
};

TEST_F(AlternatingRelayTest, LeavesASiblingThatDeliversNothingAsTheRelay) {
  ASSERT_EQ(run_turn("holder", 0), "");
  ASSERT_EQ(run_turn("sibling", 0), "");
  EXPECT_EQ(run_turn("holder", 0), "holder");
}

// Otherwise each node of a larger site would wait through a whole turn of its own.
TEST_F(AlternatingRelayTest, LeavesItInTheFirstTurnAsTheRelay) {
  ASSERT_EQ(run_turn("sibling", 0), "");
  holders_.forget_offers();  // As after it has adopted the checkpoint of a sibling.
  other_peers_ = {progress_.source()};
  EXPECT_EQ(run_turn("holder", 0), "holder");
}

TEST_F(AlternatingRelayTest, KeepsItInTheFirstTurnAsTheRelayIfItHasJustDelivered) {
  ASSERT_EQ(run_turn("sibling", 0), "");
  ASSERT_EQ(run_turn("sibling", 1), "");
  other_peers_ = {progress_.source()};
  EXPECT_EQ(run_turn("holder", 0), "");
}

TEST_F(AlternatingRelayTest, KeepsASiblingThatDeliversAsTheRelay) {
  ASSERT_EQ(run_turn("holder", 0), "");
  ASSERT_EQ(run_turn("sibling", 1), "");
  EXPECT_EQ(run_turn("holder", 0), "");
}

}  // namespace
}  // namespace sitelog::replication
