#include "consensus/record/epoch_list.h"

#include <gtest/gtest.h>

#include <random>

#include "consensus/record/history.h"
#include "consensus/record/record.h"

namespace sitelog::consensus {
namespace {

// Activates epochs as a cluster at the peak load does while its link flaps under a site_loss_rule.
class EpochListTest : public testing::Test {
 protected:
  EpochListTest() {
    for (int index = 0; index < 6; ++index) {
      Member& member = *configuration_.add_members();
      member.set_name(fmt::format("node{}", index));
      member.set_peer_address(fmt::format("node{}.example.net:7400", index));
      member.set_client_address(fmt::format("node{}.example.net:7401", index));
    }
  }

  EpochEntry make_next_entry(unsigned forced_percent) {
    entry_.set_epoch(entry_.epoch() + 1 + random_() % 2);
    entry_.set_is_forced(random_() % 100 < forced_percent);
    const std::uint64_t byte_count = random_() % 4 == 0 ? 0 : random_() % (4 * kGiB);
    entry_.set_start_lsn(entry_.is_forced() ? entry_.start_lsn() / 10 * 9 : entry_.start_lsn() + byte_count);
    entry_.set_claim_id(random_());
    entry_.set_primary(fmt::format("node{}", random_() % 6));
    entry_.set_unix_time_ms(entry_.unix_time_ms() + static_cast<std::int64_t>(random_() % 60'000) - 1000);
    entry_.set_cause(fmt::format("the primary was silent for {} ms", random_() % 100'000));
    EpochEntry entry = entry_;
    if (entry.epoch() <= 2 || random_() % 4 != 0) {
      configuration_.set_is_site_loss_rule_active(!configuration_.is_site_loss_rule_active());
      *entry.mutable_configuration() = configuration_;
    }
    return entry;
  }

  // Extends both records. Only the last few entries of `archived_` stay recent.
  void add_epoch() {
    const EpochEntry entry = make_next_entry(/*forced_percent=*/5);
    for (ClusterRecord* record : {&complete_, &archived_}) {
      *record->add_history() = entry;
      record->set_fence_epoch(entry.epoch());
    }
    archive_epochs(archived_, random_() % 3000);
  }

  static void expect_same_epochs(const ClusterRecord& actual, const ClusterRecord& expected) {
    const auto list_fields = [](const ClusterRecord& record) {
      std::vector<std::string> fields;
      for (const EpochView& view : list_epochs(record)) {
        fields.push_back(fmt::format("{} {} {} {} {} {}", view.epoch, view.start_lsn, view.primary,
                                     view.unix_time_ms / 1000, view.is_forced ? view.cause : "",
                                     view.configuration->SerializeAsString()));
      }
      return fields;
    };
    EXPECT_EQ(list_fields(actual), list_fields(expected));
  }

  std::mt19937_64 random_{1};
  Configuration configuration_;
  EpochEntry entry_;
  ClusterRecord complete_;
  ClusterRecord archived_;
};

TEST_F(EpochListTest, ArchivingChangesNoAnswer) {
  for (int count = 0; count < 200; ++count) add_epoch();
  ASSERT_LT(archived_.history_size(), 20);
  expect_same_epochs(archived_, complete_);

  const History actual(archived_);
  const History expected(complete_);
  for (std::uint64_t epoch = 0; epoch <= entry_.epoch() + 1; ++epoch) {
    ASSERT_EQ(has_forced_epoch_after(archived_, Epoch{epoch}),
              has_forced_epoch_after(complete_, Epoch{epoch}));
    for (const EpochEntry& entry : complete_.history()) {
      const Position position{Epoch{epoch}, Lsn{entry.start_lsn() + random_() % 2}};
      ASSERT_EQ(actual.check_position(position), expected.check_position(position));
      ASSERT_EQ(actual.get_cut_lsn(position.epoch), expected.get_cut_lsn(position.epoch));
      ASSERT_EQ(actual.get_epoch_at(position.lsn), expected.get_epoch_at(position.lsn));
      ASSERT_EQ(is_cut_by_force(archived_, position), is_cut_by_force(complete_, position));
    }
  }
}

TEST_F(EpochListTest, NodeThatMissedManyEpochsAdoptsOnlyItsOwnHistory) {
  for (int count = 0; count < 50; ++count) add_epoch();
  ClusterRecord older = archived_;
  for (int count = 0; count < 50; ++count) {
    add_epoch();
    EXPECT_TRUE(is_successor(older, archived_));
  }
  EXPECT_FALSE(is_successor(archived_, older));
  EpochEntry& last_entry = *older.mutable_history()->rbegin();
  last_entry.set_start_lsn(last_entry.start_lsn() + 1);
  EXPECT_FALSE(is_successor(older, archived_));
}

TEST_F(EpochListTest, CopyEndsAtAnyEpoch) {
  std::vector<ClusterRecord> prefixes;
  for (int count = 0; count < 40; ++count) {
    add_epoch();
    prefixes.push_back(complete_);
  }
  for (const ClusterRecord& expected : prefixes) {
    ClusterRecord copy;
    copy_epochs(archived_, Epoch{expected.fence_epoch()}, copy);
    expect_same_epochs(copy, expected);
  }
}

TEST_F(EpochListTest, RecordOfTheDocumentedEpochCountFitsInEtcd) {
  ClusterRecord record;
  for (int count = 1; count <= 75'000; ++count) {
    *record.add_history() = make_next_entry(/*forced_percent=*/0);
    if (count % 5000 == 0) archive_epochs(record);
  }
  EXPECT_LT(record.ByteSizeLong(), get_max_record_bytes({}));
}

}  // namespace
}  // namespace sitelog::consensus
