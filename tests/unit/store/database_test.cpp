#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "store/tail/deletion_history.h"
#include "support/memory_storage.h"
#include "test_replica.h"

namespace sitelog::store {
namespace {

using testing::HasSubstr;

class DatabaseTest : public testing::Test {
 protected:
  DatabaseTest() { replica_.start_executing(); }

  // Writes enough other keys to evict everything from the tail.
  void evict_tail() {
    replica_.put("filler", std::string(kOptions.tail_bytes, 'x'));
    replica_.commit_and_apply_all();
  }

  static constexpr DatabaseOptions kOptions{.tail_bytes = 8 * kKiB};
  test_support::MemoryStorage storage_;
  TestReplica replica_{storage_, kOptions};
  Database& database_ = *replica_.database;
  Transaction& transaction_ = *replica_.transaction;
};

TEST_F(DatabaseTest, SortsManyUnappliedKeysWithEqualAndZeroPaddedPrefixes) {
  std::set<std::string> names;
  for (int number = 0; number < 2000; ++number) {
    const std::string name = std::string(number % 13, static_cast<char>(number % 3 * 127)) +
                             (number % 5 == 0 ? "" : std::to_string(number * 7919 % 2003));
    replica_.put(*names.insert(name).first, "value");
  }
  database_.set_commit_lsn(replica_.seal_frame().get_end_lsn());
  std::vector<std::string> scanned_names;
  get_or_throw(database_.create_snapshot()->scan(make_key(""), [&](const Row& row) {
    scanned_names.emplace_back(row.key.name);
    return true;
  }));
  EXPECT_THAT(scanned_names, testing::ElementsAreArray(names));
}

TEST_F(DatabaseTest, AppliesOnlyLogThatIsCommittedAndFlushed) {
  const Position first = replica_.put("a", "1");
  replica_.seal_frame();
  replica_.flush_log();
  EXPECT_FALSE(*database_.apply_step(true));
  EXPECT_EQ(replica_.read_value("a"), std::nullopt);
  EXPECT_EQ(replica_.read("a").get_uncommitted_lsn(0), first.lsn);

  replica_.put("a", "2");
  database_.set_commit_lsn(replica_.seal_frame().get_end_lsn());
  EXPECT_FALSE(*database_.apply_step(false));
  EXPECT_TRUE(*database_.apply_step(true));
  EXPECT_EQ(database_.get_applied_position(), first);
  EXPECT_EQ(replica_.read_value("a"), "2");
}

TEST_F(DatabaseTest, PrefetchIsStaleOnceANewerWriteHasLeftTheTail) {
  const ReadSet keys = replica_.prefetch(make_key("a"));
  replica_.put("a", "1");
  EXPECT_EQ(transaction_.get(keys, 0)->value, "1");
  evict_tail();
  EXPECT_FALSE(transaction_.get(keys, 0));
  const ReadSet repeated_keys = replica_.prefetch(make_key("a"));
  EXPECT_EQ(transaction_.get(repeated_keys, 0)->value, "1");
}

TEST_F(DatabaseTest, RememberedKeyIsLoadedAgainOnceItHasLeftTheTail) {
  replica_.put("a", "1");
  ReadSet keys;
  keys.add_key(make_key("a"));
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(database_.prefetch(keys, IoMode::kOpportunistic));
  replica_.put("a", "2");
  EXPECT_EQ(transaction_.get(keys, 0)->value, "2");
  evict_tail();
  EXPECT_FALSE(transaction_.get(keys, 0));
  ASSERT_TRUE(database_.prefetch(keys, IoMode::kOpportunistic));
  EXPECT_EQ(transaction_.get(keys, 0).value().value, "2");
}

TEST_F(DatabaseTest, OnlyKeysOutsideTheTailWouldBlock) {
  replica_.put("hot", "1");
  replica_.commit_and_apply_all();
  storage_.set_cache_cold(true);
  ReadSet keys;
  keys.add_key(make_key("hot"));
  EXPECT_EQ(*database_.prefetch(keys, IoMode::kNonBlocking), LoadStatus::kLoaded);
  keys.add_key(make_key("cold"));
  EXPECT_EQ(*database_.prefetch(keys, IoMode::kNonBlocking), LoadStatus::kWouldBlock);
  EXPECT_TRUE(keys.is_loaded(0));
  EXPECT_FALSE(transaction_.get(keys, 1));
  EXPECT_EQ(*database_.prefetch(keys, IoMode::kBlocking), LoadStatus::kLoaded);
}

TEST_F(DatabaseTest, WatchSeesCreationAndDeletionAfterBothLeftTheTail) {
  const Lsn watch_lsn = database_.get_visible_lsn();
  replica_.put("a", "1");
  transaction_.remove(make_key("a"));
  ASSERT_TRUE(replica_.commit_transaction());
  evict_tail();
  EXPECT_EQ(transaction_.has_changed_since(replica_.prefetch(make_key("a")), 0, watch_lsn), true);
  EXPECT_EQ(transaction_.has_changed_since(replica_.prefetch(make_key("b")), 0, watch_lsn), false);
  EXPECT_EQ(transaction_.has_changed_since(replica_.prefetch(make_key("a")), 0, database_.get_visible_lsn()),
            false);
}

TEST_F(DatabaseTest, WatchIgnoresDeletionsOfOtherKeysAndNeverForgetsItsOwn) {
  const auto delete_keys = [&](std::size_t begin, std::size_t end) {
    for (std::size_t index = begin; index < end; ++index)
      transaction_.remove(make_key(std::to_string(index)));
    ASSERT_TRUE(replica_.commit_transaction());
    evict_tail();
  };
  const Lsn watch_lsn = database_.get_visible_lsn();
  const auto has_changed = [&](const std::string& name) {
    return transaction_.has_changed_since(replica_.prefetch(make_key(name)), 0, watch_lsn);
  };
  delete_keys(0, 10'000);
  for (int index = 0; index < 100; ++index) ASSERT_EQ(has_changed(fmt::format("lock{}", index)), false);
  delete_keys(10'000, 10'000 + DeletionHistory::kExactDeletionCount);
  for (int index = 0; index < 20'000; index += 97) ASSERT_EQ(has_changed(std::to_string(index)), true);
}

TEST_F(DatabaseTest, RefusesAnOversizedTransactionAndWritesNothing) {
  const std::string value(kMiB, 'v');
  for (int index = 0; index < 16; ++index) transaction_.put(make_key(std::to_string(index)), value);
  EXPECT_THAT(replica_.commit_transaction().error().message, HasSubstr("limit of 16777216 bytes"));
  transaction_.put(make_key(std::string(kMaxKeyBytes + 1, 'k')), "");
  EXPECT_THAT(replica_.commit_transaction().error().message, HasSubstr("key of 65536 bytes"));
  EXPECT_EQ(replica_.builder.get_record_count(), 0U);
  EXPECT_EQ(database_.get_unapplied_tail_bytes(), 0U);
}

TEST_F(DatabaseTest, TransactionsLargerThanTheTailCrossChunksAndReadTheirOwnWrites) {
  const auto make_value = [](int round, int index) {
    return std::string(index % 1000 == 0 ? kMaxValueBytes - index : 3, static_cast<char>(round + index));
  };
  for (int round = 0; round < 3; ++round) {
    for (int index = 0; index < 5000; ++index)
      transaction_.put(make_key(std::to_string(index)), make_value(round, index));
    transaction_.remove(make_key("7"));
    EXPECT_EQ(transaction_.get(replica_.prefetch(make_key("7")), 0)->value, std::nullopt);
    EXPECT_EQ(transaction_.get(replica_.prefetch(make_key("4999")), 0)->value, make_value(round, 4999));
    ASSERT_TRUE(replica_.commit_transaction());
    EXPECT_TRUE(database_.is_tail_full());
    replica_.commit_and_apply_all();
    EXPECT_FALSE(database_.is_tail_full());
    for (int index = 0; index < 5000; ++index) {
      ASSERT_TRUE(index == 7 || replica_.read_value(std::to_string(index)) == make_value(round, index))
          << index;
    }
  }
}

TEST_F(DatabaseTest, BoundsTheBytesOfOneRead) {
  replica_.put("large", std::string(kMaxValueBytes, 'v'));
  database_.set_commit_lsn(replica_.seal_frame().get_end_lsn());
  ReadSet keys;
  for (std::size_t index = 0; index <= ReadSet::kMaxValueByteCount / kMaxValueBytes; ++index) {
    keys.add_key(make_key("large"));
  }
  EXPECT_EQ(*database_.read(keys, IoMode::kBlocking), LoadStatus::kTooLarge);
  EXPECT_FALSE(keys.is_loaded(keys.get_key_count() - 1));
}

TEST_F(DatabaseTest, RefusesToTruncateVisibleLog) {
  replica_.put("a", "1");
  database_.set_commit_lsn(replica_.seal_frame().get_end_lsn());
  database_.stop_executing();
  EXPECT_FALSE(database_.truncate(Lsn{}));
  EXPECT_EQ(replica_.read_value("a"), "1");
}

TEST_F(DatabaseTest, HoldKeepsAPositionAvailableForASnapshot) {
  const Position position = replica_.put("a", "1");
  replica_.commit_and_apply_all();
  const StateDigest expected = replica_.compute_visible_digest();
  EXPECT_EQ(database_.hold_apply(), position);
  replica_.put("a", "2");
  replica_.commit_and_apply_all();
  EXPECT_EQ(compute_digest(**database_.create_snapshot_at(position.lsn), [](const Row&) { return true; }),
            expected);
  EXPECT_NE(replica_.compute_visible_digest().hash, expected.hash);
  database_.release_apply();
  replica_.commit_and_apply_all();
  EXPECT_FALSE(database_.create_snapshot_at(position.lsn));
}

TEST_F(DatabaseTest, HoldWithALimitAppliesUpToThatLimit) {
  database_.hold_apply();
  const Position position = replica_.put("a", "1");
  replica_.commit_and_apply_all();
  replica_.put("a", "2");
  replica_.commit_and_apply_all();
  EXPECT_EQ(database_.hold_apply(position.lsn), Position{});
  replica_.commit_and_apply_all();
  EXPECT_EQ(database_.get_applied_position(), position);
}

TEST_F(DatabaseTest, ReplayReportsAMalformedRecordAndKeepsItsFrameInvisible) {
  database_.stop_executing();
  replica_.open_frame();
  replica_.builder.append_record("\x01\x13\x01k\x01v");
  replica_.builder.append_record("\x01\x13\x09");
  replica_.log->append(replica_.builder.seal({.epoch = replica_.epoch}));
  EXPECT_THAT(database_.replay_step().error().message, HasSubstr("malformed change"));
  EXPECT_EQ(database_.get_unapplied_tail_bytes(), 0U);
}

TEST(PayloadCacheTest, CachedPayloadNeedsNoDiskReadAndStillExpires) {
  test_support::MemoryStorage storage;
  TestReplica replica(storage,
                      {.tail_bytes = 8 * kKiB, .payload_cache_bytes = kMiB, .keep_payloads_in_log = true});
  replica.start_executing();
  const Database& database = *replica.database;
  replica.put("a", "", "first payload");
  replica.seal_frame();
  replica.put("filler", std::string(32 * kKiB, 'x'));  // Evicts that frame from the log's cache.
  replica.seal_frame();
  replica.put("b", "", "second payload");
  replica.commit_and_apply_all();
  const PayloadReference payload = replica.read("a").get_version(0).payload;
  EXPECT_EQ(database.read_cached_payload(replica.read("b").get_version(0).payload), "second payload");
  EXPECT_EQ(database.read_cached_payload(payload), std::nullopt);
  EXPECT_EQ(database.read_payload(payload), "first payload");

  const std::uint64_t read_byte_count = replica.file_system.get_read_byte_count();
  EXPECT_EQ(database.read_cached_payload(payload), "first payload");
  EXPECT_EQ(database.read_payload(payload), "first payload");
  EXPECT_EQ(replica.file_system.get_read_byte_count(), read_byte_count);
  EXPECT_EQ(database.read_cached_payload({payload.address, payload.size, payload.checksum + 1}),
            std::nullopt);

  ASSERT_TRUE(
      replica.transaction->expire_payloads(replica.prefetch(kPayloadExpiryKey), 0, payload.address + 1));
  ASSERT_TRUE(replica.commit_transaction());
  replica.commit_and_apply_all();
  EXPECT_EQ(database.read_cached_payload(payload), std::nullopt);
  EXPECT_EQ(*database.read_payload(payload), std::nullopt);
}

}  // namespace
}  // namespace sitelog::store
