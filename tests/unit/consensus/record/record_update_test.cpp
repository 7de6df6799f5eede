#include "consensus/record/record_update.h"

#include <gtest/gtest.h>

#include "consensus/record/epoch_list.h"

namespace sitelog::consensus {
namespace {

class RecordUpdateTest : public testing::Test {
 protected:
  RecordUpdateTest() {
    record_.mutable_configuration()->set_rule(std::string(2000, 'r'));
    activate_epochs(1);
    *record_.mutable_history(0)->mutable_configuration() = record_.configuration();
    own_record_ = record_;
  }

  void activate_epochs(int epoch_count) {
    for (int index = 0; index < epoch_count; ++index) {
      const std::uint64_t epoch = record_.epoch() + 1;
      record_.set_version(record_.version() + 2);
      record_.set_epoch(epoch);
      record_.set_fence_epoch(epoch);
      EpochEntry& entry = *record_.add_history();
      entry.set_epoch(epoch);
      entry.set_start_lsn(epoch * 1000);
      entry.set_claim_id(epoch * 7919);
      entry.set_unix_time_ms(static_cast<std::int64_t>(epoch) * 1700);
      entry.set_primary(epoch % 3 == 0 ? "main1" : "main2");
      entry.set_cause(std::string(200 + epoch % 5 * 100, 'c'));
      archive_epochs(record_);
    }
  }

  RecordUpdate make_update() const {
    return sender_.make_update("dr1", Epoch{own_record_.epoch()}, record_).record_update();
  }

  // Returns whether the update alone gives the receiver the sender's record.
  bool apply_update() {
    const auto record = receiver_.complete_update(make_update(), own_record_);
    if (!record) return false;
    EXPECT_EQ(record->SerializeAsString(), record_.SerializeAsString());
    own_record_ = *record;
    return true;
  }

  std::optional<PeerMessage> request_record(const RecordUpdate& update) {
    return sender_.answer_request("dr1", receiver_.make_request(update).record_request(), record_);
  }

  ClusterRecord record_;
  ClusterRecord own_record_;
  RecordSender sender_;
  RecordReceiver receiver_{/*incarnation=*/77};
};

TEST_F(RecordUpdateTest, ReceiverArchivesToTheSameBytes) {
  for (int index = 0; index < 300; ++index) {
    activate_epochs(index % 5);
    ASSERT_LT(make_update().ByteSizeLong(), 100U + index % 5 * 640);
    ASSERT_TRUE(apply_update()) << "epoch=" << record_.epoch();
  }
  EXPECT_GT(own_record_.archive().epoch_deltas_size(), 200);
}

TEST_F(RecordUpdateTest, NewEpochBringsItsConfiguration) {
  activate_epochs(2);
  record_.mutable_configuration()->set_rule("another rule");
  *record_.mutable_history(1)->mutable_configuration() = record_.configuration();
  EXPECT_TRUE(apply_update());
}

TEST_F(RecordUpdateTest, LargeConfigurationIsNotRepeated) {
  activate_epochs(1);
  record_.mutable_configuration()->set_rule(std::string(5000, 'r'));
  *record_.mutable_history(1)->mutable_configuration() = record_.configuration();
  EXPECT_LT(make_update().ByteSizeLong(), 100U);
  EXPECT_FALSE(apply_update());
}

TEST_F(RecordUpdateTest, RepeatedAndLateUpdatesNeedNoRequest) {
  activate_epochs(1);
  const RecordUpdate update = make_update();
  ASSERT_TRUE(apply_update());
  EXPECT_EQ(receiver_.complete_update(update, own_record_).value().epoch(), 2U);
  activate_epochs(1);
  ASSERT_TRUE(apply_update());
  EXPECT_EQ(receiver_.complete_update(update, own_record_).value().history_size(), 2);
}

// Catches: trust_record_update
TEST_F(RecordUpdateTest, DiscardedHistoryIsNotContinued) {
  own_record_.mutable_history(0)->set_claim_id(1);
  activate_epochs(1);
  EXPECT_FALSE(apply_update());
}

TEST_F(RecordUpdateTest, ChangeOfTheConfigurationWithinAnEpochNeedsTheWholeRecord) {
  record_.mutable_configuration()->set_preferred_site("dr");
  EXPECT_FALSE(apply_update());
}

// Catches: ask_for_record_once, repeat_large_record
TEST_F(RecordUpdateTest, WholeRecordIsRepeatedOnlyAfterItWasLost) {
  activate_epochs(50);
  const RecordUpdate earlier_update = make_update();
  EXPECT_LT(earlier_update.ByteSizeLong(), 100U);
  ASSERT_FALSE(apply_update());
  EXPECT_TRUE(request_record(earlier_update));
  EXPECT_FALSE(request_record(earlier_update));

  const RecordUpdate later_update = make_update();
  EXPECT_EQ(request_record(later_update).value_or(PeerMessage{}).record().history_size(), 51);
  EXPECT_FALSE(request_record(later_update));
}

TEST_F(RecordUpdateTest, RefusedRecordIsNotRequestedAgain) {
  own_record_.Clear();
  activate_epochs(50);
  receiver_.keep_whole_record(request_record(make_update()).value().record());
  EXPECT_TRUE(apply_update());
}

}  // namespace
}  // namespace sitelog::consensus
