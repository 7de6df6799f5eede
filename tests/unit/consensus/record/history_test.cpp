#include "consensus/record/history.h"

#include <gtest/gtest.h>

#include "consensus/record/record.h"

namespace sitelog::consensus {
namespace {

using enum History::Validity;

void add_epoch(ClusterRecord& record, std::uint64_t epoch, std::uint64_t start_lsn, bool is_forced = false) {
  EpochEntry& entry = *record.add_history();
  entry.set_epoch(epoch);
  entry.set_start_lsn(start_lsn);
  entry.set_is_forced(is_forced);
  entry.set_claim_id(1000 + epoch);
  record.set_epoch(epoch);
  record.set_fence_epoch(epoch);
  record.set_claim_id(entry.claim_id());
}

// Epoch 2 was claimed but never activated, and epoch 3 wrote nothing.
ClusterRecord make_record() {
  ClusterRecord record;
  add_epoch(record, 1, 0);
  add_epoch(record, 3, 100);
  add_epoch(record, 4, 100);
  add_epoch(record, 5, 300);
  return record;
}

TEST(HistoryTest, ClassifiesPositions) {
  const History history(make_record());
  EXPECT_EQ(history.check_position({}), kValid);
  EXPECT_EQ(history.check_position({Epoch{0}, Lsn{1}}), kVoid);
  EXPECT_EQ(history.check_position({Epoch{1}, Lsn{100}}), kValid);
  EXPECT_EQ(history.check_position({Epoch{1}, Lsn{101}}), kVoid);
  EXPECT_EQ(history.check_position({Epoch{2}, Lsn{100}}), kVoid);
  EXPECT_EQ(history.check_position({Epoch{5}, Lsn{299}}), kVoid);
  EXPECT_EQ(history.check_position({Epoch{5}, Lsn::max()}), kValid);
  EXPECT_EQ(history.check_position({Epoch{6}, Lsn{}}), kFuture);
}

TEST(HistoryTest, BoundaryBelongsToTheEarlierEpochAndNextByteToTheLatest) {
  const History history(make_record());
  EXPECT_EQ(history.get_position(Lsn{100}).epoch, Epoch{1});
  EXPECT_EQ(history.get_epoch_at(Lsn{100}), Epoch{4});
}

TEST(HistoryTest, ForcedPromotionVoidsSeveralEpochs) {
  ClusterRecord record = make_record();
  add_epoch(record, 6, 50, /*is_forced=*/true);
  const History history(record);
  EXPECT_EQ(history.get_cut_lsn(Epoch{4}), Lsn{50});
  EXPECT_EQ(history.get_epoch_at(Lsn{200}), Epoch{6});
  EXPECT_EQ(history.check_position({Epoch{4}, Lsn{200}}), kVoid);
  EXPECT_TRUE(is_cut_by_force(record, {Epoch{1}, Lsn{51}}));
  EXPECT_FALSE(is_cut_by_force(record, {Epoch{1}, Lsn{50}}));
}

TEST(HistoryTest, TailThatAnOrdinaryRecoveryVoidedIsNotCutByALaterForcedPromotion) {
  ClusterRecord record = make_record();
  add_epoch(record, 6, 150, /*is_forced=*/true);
  EXPECT_FALSE(is_cut_by_force(record, {Epoch{1}, Lsn{200}}));
}

TEST(RecordTest, SuccessorKeepsEveryClaim) {
  const ClusterRecord older = make_record();
  ClusterRecord newer = older;
  add_epoch(newer, 6, 400);
  EXPECT_TRUE(is_successor(older, newer));
  EXPECT_FALSE(is_successor(newer, older));

  ClusterRecord fork = newer;
  fork.mutable_history(3)->set_claim_id(7);
  EXPECT_FALSE(is_successor(older, fork));

  ClusterRecord rival_claim = older;
  rival_claim.set_claim_id(7);
  EXPECT_FALSE(is_successor(older, rival_claim));
}

}  // namespace
}  // namespace sitelog::consensus
