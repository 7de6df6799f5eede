#include "consensus/record/record.h"

#include <gmock/gmock.h>

#include "consensus/quorum/view.h"
#include "consensus/record/epoch_list.h"
#include "consensus/record/history.h"

namespace sitelog::consensus {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::int64_t kNowMs = 1'800'000'000'000;

ClusterRecord activate_epoch(ClusterRecord record, std::uint64_t start_lsn, std::uint64_t claim_id = 1) {
  record.set_version(record.version() + 2);
  record.set_fence_epoch(record.fence_epoch() + 1);
  record.set_epoch(record.fence_epoch());
  record.set_claim_id(claim_id);
  EpochEntry& entry = *record.add_history();
  entry.set_epoch(record.epoch());
  entry.set_start_lsn(start_lsn);
  entry.set_claim_id(claim_id);
  return record;
}

// Three restarted nodes in epoch 1.
class RebuiltHistoryTest : public testing::Test {
 protected:
  RebuiltHistoryTest() {
    record_.set_cluster_id(7);
    record_.set_primary("main1");
    record_.set_primary_incarnation(9);
    record_ = activate_epoch(record_, 0);
    record_.mutable_configuration()->set_rule("ANY 1 OF standbys");
    for (const char* name : {"main1", "main2", "dr1"}) {
      *record_.mutable_configuration()->add_members() = make_member({{name, "site"}});
      NodeState& node = nodes_.emplace_back(NodeState{.name = name});
      node.status.set_token(10 + nodes_.size());
      node.status.set_directory_id(20 + nodes_.size());
    }
    for (NodeState& node : nodes_) node.record = record_;
  }

  RebuiltRecords rebuild(std::int64_t unix_time_ms, std::uint64_t claim_id = 1) const {
    return get_or_throw(rebuild_records(nodes_, {}, destroyed_nodes_, claim_id, unix_time_ms));
  }

  ClusterRecord record_;
  std::vector<NodeState> nodes_;
  std::set<std::string> destroyed_nodes_;
};

TEST_F(RebuiltHistoryTest, LaterRebuildVoidsEveryEpochOfTheDiscardedHistory) {
  ClusterRecord discarded = rebuild(kNowMs).record;
  for (int count = 0; count < 100; ++count) discarded = activate_epoch(discarded, 500);
  const ClusterRecord kept = activate_epoch(rebuild(kNowMs + 1000).record, 500);

  EXPECT_GT(kept.version(), discarded.version());
  for (const EpochView& view : list_epochs(discarded)) {
    EXPECT_EQ(History(kept).check_position({view.epoch, Lsn{600}}), History::Validity::kVoid);
  }
}

TEST_F(RebuiltHistoryTest, ImmediateRepeatStaysCloseToTheClock) {
  nodes_[0].record = rebuild(kNowMs).record;
  EXPECT_EQ(rebuild(kNowMs + 200, /*claim_id=*/900'000).record.fence_epoch(), kNowMs + 1000);
}

TEST_F(RebuiltHistoryTest, RebuildsUseDistinctEpochsIfTheClockIsBehind) {
  const std::uint64_t first_epoch = rebuild(0, /*claim_id=*/5'000).record.fence_epoch();
  const std::uint64_t second_epoch = rebuild(-1, /*claim_id=*/90'000).record.fence_epoch();
  EXPECT_NE(first_epoch, second_epoch);
  EXPECT_GT(std::min(first_epoch, second_epoch), 1000);
}

TEST_F(RebuiltHistoryTest, FirstEpochAfterARebuildIsABranch) {
  EXPECT_EQ(find_last_branch_epoch(activate_epoch(record_, 500)), Epoch{});
  ClusterRecord record = activate_epoch(rebuild(kNowMs).record, 500);
  const Epoch branch_epoch{record.epoch()};
  record = activate_epoch(record, 600);
  archive_epochs(record, 0);
  EXPECT_EQ(find_last_branch_epoch(record), branch_epoch);
  // A returning node with more committed log keeps it, which it would not after a forced promotion.
  EXPECT_TRUE(voids_committed_log(record, {Epoch{1}, Lsn{700}}, Lsn{700}));

  record_.set_fence_epoch(1001);  // As release 0.2.0 rebuilt it.
  EXPECT_EQ(find_last_branch_epoch(activate_epoch(record_, 500)), Epoch{1002});
}

TEST_F(RebuiltHistoryTest, RecordsTheMembersWithoutData) {
  EXPECT_THAT(rebuild(kNowMs).record.rebuilds(0).missing_nodes(), IsEmpty());
  nodes_[1].record.Clear();
  nodes_.pop_back();
  destroyed_nodes_ = {"dr1"};
  EXPECT_THAT(rebuild(kNowMs).record.rebuilds(0).missing_nodes(), ElementsAre("main2", "dr1"));

  nodes_[0].record.clear_primary_incarnation();  // As `restore` writes it.
  EXPECT_THAT(rebuild(kNowMs).record.rebuilds(0).missing_nodes(), ElementsAre("dr1"));
}

TEST_F(RebuiltHistoryTest, RefusalNamesEverySilentMember) {
  nodes_.resize(1);
  EXPECT_THAT(rebuild_records(nodes_, {}, {}, /*claim_id=*/1, kNowMs).error().message,
              testing::HasSubstr("--destroyed main2,dr1 "));
}

TEST_F(RebuiltHistoryTest, FallbackViewListsOnlyTheSurvivorsWithoutAKnownLoss) {
  nodes_[1].status.mutable_loss()->set_cause(DataLoss::COPIED_DIRECTORY);
  nodes_.erase(nodes_.begin());
  destroyed_nodes_ = {"main1"};
  const View view = rebuild(kNowMs).record.view();
  EXPECT_EQ(format_view(view),
            "epoch=1 sequence=0 commit_lsn=0 primary=main1 voters=main2,dr1 successors= eligible=main2,dr1");
  EXPECT_EQ(get_listed_identity(view, "main2").ByteSizeLong(), 0);
  EXPECT_TRUE(lists_token(view, "dr1", 13) && lists_directory_id(view, "dr1", 23));
}

TEST_F(RebuiltHistoryTest, SurvivorIsUnprovenUnlessTheNewestViewListsItsToken) {
  EXPECT_THAT(rebuild(kNowMs).unproven_nodes, ElementsAre("main1", "main2", "dr1"));
  const View complete_view = rebuild(kNowMs).record.view();
  View& older_view = *nodes_[0].status.mutable_view() = complete_view;
  older_view.set_sequence(2);
  EXPECT_THAT(rebuild(kNowMs).unproven_nodes, IsEmpty());

  View& newer_view = *nodes_[1].status.mutable_view() = complete_view;
  newer_view.set_sequence(3);
  newer_view.set_commit_lsn(500);
  newer_view.mutable_nodes(2)->mutable_identity()->set_token(99);
  EXPECT_THAT(rebuild(kNowMs).unproven_nodes, ElementsAre("dr1"));
  EXPECT_EQ(rebuild(kNowMs).record.view().commit_lsn(), 500);

  nodes_[0].record.clear_primary_incarnation();  // As `restore` writes it.
  EXPECT_THAT(rebuild(kNowMs).unproven_nodes, IsEmpty());
}

TEST_F(RebuiltHistoryTest, UpgradeRefusesMalformedArchivedEpochs) {
  ClusterRecord record = activate_epoch(record_, 500);
  record.set_format_version(kRecordFormatVersion);
  archive_epochs(record, 0);
  get_or_throw(upgrade_record(record));
  ClusterRecord short_record = record;
  short_record.mutable_archive()->clear_start_lsn_deltas();
  EXPECT_FALSE(upgrade_record(short_record));
  record.mutable_archive()->set_shared_field_indexes(0, record.archive().shared_fields_size());
  EXPECT_FALSE(upgrade_record(record));
}

TEST_F(RebuiltHistoryTest, UpgradeKeepsTheVersionAndListsNoToken) {
  record_.set_format_version(1);
  get_or_throw(upgrade_record(record_));
  get_or_throw(check_record(record_));
  EXPECT_EQ(record_.format_version(), kRecordFormatVersion);
  EXPECT_EQ(record_.version(), nodes_[0].record.version());
  for (const NodeState& node : nodes_) {
    EXPECT_EQ(get_listed_identity(record_.view(), node.name).token(), 0);
    EXPECT_TRUE(lists_directory_id(record_.view(), node.name, kUpgradeDirectoryId));
  }
}

// After etcd went backwards, two recoveries can activate the same number.
TEST_F(RebuiltHistoryTest, EpochOfAnotherClaimIsALogConflict) {
  const ClusterRecord first = activate_epoch(record_, 500, /*claim_id=*/2);
  const ClusterRecord second = activate_epoch(record_, 500, /*claim_id=*/3);
  const Position end{Epoch{2}, Lsn{600}};
  EXPECT_THAT(describe_log_conflict(first, second, end, end.lsn), HasSubstr("epoch 2 is not in the history"));
  EXPECT_EQ(describe_log_conflict(first, record_, end, end.lsn), "");
  EXPECT_EQ(describe_log_conflict(first, activate_epoch(first, 600), end, end.lsn), "");
}

TEST_F(RebuiltHistoryTest, LogOfADiscardedEpochIsAConflictEvenWithoutAStateFile) {
  const ClusterRecord discarded = activate_epoch(rebuild(kNowMs).record, 500);
  const ClusterRecord kept = activate_epoch(rebuild(kNowMs + 1000).record, 900);
  const Position end{Epoch{discarded.epoch()}, Lsn{600}};
  EXPECT_NE(describe_log_conflict(discarded, kept, end, end.lsn), "");
  EXPECT_NE(describe_log_conflict({}, kept, end, end.lsn), "");
  EXPECT_EQ(describe_log_conflict({}, kept, {Epoch{1}, end.lsn}, end.lsn), "");
}

// The nodes can adopt the first rebuild's record after the second rebuild has read their states.
TEST(RebuildRecordsTest, RepeatedRebuildSucceedsTheStoredRecord) {
  NodeState node{.name = "main1"};
  node.record.set_cluster_id(7);
  node.record.set_version(30);
  node.record.set_fence_epoch(4);
  node.record.mutable_configuration()->add_members()->set_name(node.name);

  const ClusterRecord first = get_or_throw(rebuild_records({node}, {}, {}, /*claim_id=*/1, kNowMs)).record;
  const ClusterRecord second =
      get_or_throw(rebuild_records({node}, first, {}, /*claim_id=*/2, kNowMs)).record;
  EXPECT_TRUE(is_successor(node.record, first));
  EXPECT_TRUE(is_successor(first, second));
  EXPECT_GT(second.version(), first.version());
}

}  // namespace
}  // namespace sitelog::consensus
