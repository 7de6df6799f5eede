#include "execution/limits.h"
#include "executor_fixture.h"

namespace sitelog::execution {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

constexpr std::size_t kKeyCount = 4 * SlicedWrite::kSliceKeyCount + 1;

Words make_large_command(const std::string& name) {
  Words words{name};
  for (std::size_t index = 0; index < kKeyCount; ++index) {
    words.push_back(fmt::format("k{}", index));
    if (name == "MSET") words.push_back(std::to_string(index));
  }
  return words;
}

class SlicedWriteTest : public ExecutorFixture {
 protected:
  using ExecutorFixture::ExecutorFixture;
};

TEST_F(SlicedWriteTest, OnlyPaymentsOfOtherConnectionsOvertake) {
  Request* const large_write = submit_write(0, make_large_command("MSET"));
  Request* const own_transfer = submit_write(0, {"TRANSFER", "t1", "a", "b", "1"});
  run_executor();
  run_executor();
  Request* const increment = submit_write(1, {"INCRBY", fmt::format("k{}", kKeyCount - 1), "1"});
  Request* const held_transfer = submit_write(1, {"TRANSFER", "t2", "a", "b", "1"});
  Request* const other_transfer = submit_write(2, {"TRANSFER", "t3", "a", "b", "1"});
  run_executor();
  EXPECT_THAT(answered_requests_, ElementsAre(other_transfer));

  run_until_idle();
  EXPECT_THAT(answered_requests_,
              ElementsAre(other_transfer, large_write, own_transfer, increment, held_transfer));
  EXPECT_EQ(format_reply(large_write), "+OK\r\n");
  EXPECT_EQ(format_reply(increment), fmt::format(":{}\r\n", kKeyCount));
}

TEST_F(SlicedWriteTest, CountsEachDeletedKeyOnceAcrossSlices) {
  submit_write(0, make_large_command("MSET"));
  Words words = make_large_command("DEL");
  words.insert(words.end(), SlicedWrite::kSliceKeyCount, "k0");
  const Request* deletion = submit_write(1, words);
  run_until_idle();
  EXPECT_EQ(format_reply(deletion), fmt::format(":{}\r\n", kKeyCount));
  EXPECT_TRUE(deletion->is_logged);
}

TEST_F(SlicedWriteTest, DeletionOfAbsentKeysWaitsForBarrier) {
  Request* const deletion = submit_write(0, make_large_command("DEL"));
  run_until_idle();
  EXPECT_THAT(answered_requests_, IsEmpty());
  executor_.complete_barrier(1);
  EXPECT_THAT(answered_requests_, ElementsAre(deletion));
  EXPECT_EQ(format_reply(deletion), ":0\r\n");
}

TEST_F(SlicedWriteTest, DeadlineThatPassesBetweenSlicesExpiresTheWholeWrite) {
  Words words = make_large_command("MSET");
  words.insert(words.begin(), {"BEFORE", "1"});
  const Request* large_write = submit_write(0, words);
  run_executor();
  run_executor();
  log_time_us_ = 1000;
  const Request* increment = submit_write(1, {"INCRBY", "k7", "1"});
  run_until_idle();
  EXPECT_THAT(format_reply(large_write), StartsWith("-EXPIRED "));
  EXPECT_EQ(format_reply(increment), ":1\r\n");
}

TEST_F(SlicedWriteTest, RepeatsStalePrefetch) {
  submit_write(0, {"SET", "k7", "1"});
  const Request* deletion = submit_write(0, make_large_command("DEL"), /*should_prefetch=*/false);
  run_until_idle();
  finish_prefetch();
  EXPECT_EQ(format_reply(deletion), ":1\r\n");
}

TEST_F(SlicedWriteTest, SlicesMayTakeLongerThanMaxQueueDelay) {
  const Request* large_write = submit_write(0, make_large_command("MSET"));
  for (int count = 0; count < 10; ++count, now_ += config_.timeouts.max_queue_delay / 2) {
    write_budget_ = count % 2 == 0 ? kGiB : 0;
    run_executor();
  }
  EXPECT_TRUE(large_write->is_logged) << large_write->reply;
}

TEST_F(SlicedWriteTest, DemotionRefusesRunningWriteAndHeldRequests) {
  const Lsn end_lsn = log_->get_end_lsn();
  Request* const large_write = submit_write(0, make_large_command("MSET"));
  Request* const held_write = submit_write(1, {"SET", "k0", "1"});
  run_executor();
  run_executor();
  set_primary(false);
  ASSERT_THAT(answered_requests_, ElementsAre(large_write, held_write));
  for (const Request* request : answered_requests_)
    EXPECT_THAT(format_reply(request), StartsWith("-READONLY"));
  run_until_idle();
  EXPECT_EQ(log_->get_end_lsn(), end_lsn);
}

TEST_F(SlicedWriteTest, RefusedWriteLeavesNoKey) {
  const Request* large_write = submit_write(0, make_large_command("MSET"));
  run_executor();
  write_budget_ = 0;
  run_until_idle();
  now_ += config_.timeouts.max_queue_delay;
  run_executor();
  EXPECT_THAT(format_reply(large_write), StartsWith("-BUSY"));

  write_budget_ = kGiB;
  submit_write(0, {"SET", "k7", "1"});
  const Request* deletion = submit_write(0, make_large_command("DEL"));
  run_until_idle();
  EXPECT_EQ(format_reply(deletion), ":1\r\n");
}

class ExecutorWorkTest : public SlicedWriteTest {
 protected:
  ExecutorWorkTest() {
    Words batch{"TRANSFER.BATCH", "batch"};
    for (std::size_t count = 0; count < ledger::kMaxLegCount; ++count)
      batch.insert(batch.end(), {"a", "a", "1"});
    submit_write(0, batch);
    submit_write(0, {"SET", "large", std::string(kMiB, 'v')});
    run_until_idle();
    answered_requests_.clear();
  }

  std::string run_exec(std::size_t value_count) {
    Words words{"MGET"};
    words.insert(words.end(), value_count, "large");
    Request* const request = submit_write(0, words);
    request->is_exec = true;
    run_until_idle();
    return request->reply;  // Empty unless it was refused.
  }
};

TEST_F(ExecutorWorkTest, PipelineOfLargeRepliesYieldsToOtherConnections) {
  constexpr std::size_t kRequestCount = 200;
  std::vector<Request*> pipeline(kRequestCount);
  for (Request*& request : pipeline) request = submit_write(0, {"TRANSFER.RESOLVE", "batch"});
  Request* const transfer = submit_write(1, {"TRANSFER", "t1", "a", "b", "1"});
  run_executor();
  EXPECT_LT(answered_requests_.size(), kRequestCount / 10);
  run_executor();
  EXPECT_TRUE(transfer->is_logged);
  EXPECT_LT(answered_requests_.size(), kRequestCount / 5);

  run_until_idle();
  std::erase(answered_requests_, transfer);
  EXPECT_EQ(answered_requests_, pipeline);
}

TEST_F(ExecutorWorkTest, LargeRepliesOfTransactionsAreLimitedToARate) {
  for (std::size_t bytes = 0; bytes <= kLargeReplyBytesPerSecond; bytes += kMaxReplyBytes)
    EXPECT_THAT(run_exec(kMaxReplyBytes / kMiB + 1), StartsWith("-ERR the reply exceeds"));
  EXPECT_THAT(run_exec(1), StartsWith("-BUSY transactions with replies above"));
  now_ += std::chrono::seconds(1);
  EXPECT_EQ(run_exec(1), "");
}

TEST_F(ExecutorWorkTest, QueuedTransactionsThatReadLargeValuesCauseNoBusyForTransfers) {
  Words words{"MGET"};
  words.insert(words.end(), 50, "large");
  std::vector<Request*> requests;
  for (int count = 0; count < 3; ++count) requests.emplace_back(submit_write(0, words))->is_exec = true;
  requests.push_back(submit_write(1, {"TRANSFER", "t1", "a", "b", "1"}));
  run_until_idle();
  for (const Request* request : requests)
    EXPECT_EQ(request->outcome, Request::Outcome::kSucceeded) << request->reply;
  EXPECT_TRUE(requests.back()->is_logged);
  EXPECT_THAT(requests.front()->count_reply_bytes(), testing::Ge(50 * kMiB));
}

TEST_F(SlicedWriteTest, MissingPrefetchIsRepeatedWithoutReordering) {
  for (const bool is_cold : {false, true}) {
    storage_.set_cache_cold(is_cold);
    const std::string key = is_cold ? "cold" : "cached";
    const Request* first = submit_write(0, {"INCRBY", key, "40"}, /*should_prefetch=*/false);
    const Request* second = submit_write(0, {"INCR", key});
    run_until_idle();
    ASSERT_EQ(prefetches_.size(), is_cold ? 1 : 0);
    if (is_cold) finish_prefetch();
    EXPECT_EQ(format_reply(first) + format_reply(second), ":40\r\n:41\r\n");
  }
}

class StalePrefetchTest : public SlicedWriteTest {
 protected:
  static constexpr std::size_t kFillerCount = 16;

  StalePrefetchTest() : SlicedWriteTest({.tail_bytes = 1 * kMiB}) {}

  // Writes and applies four times tail_bytes, so that earlier versions leave the tail.
  void write_fillers() {
    for (std::size_t index = 0; index < kFillerCount; ++index) {
      submit_write(1, {"SET", fmt::format("filler{}", index), std::string(256 * kKiB, 'v')});
      apply_writes();
    }
  }

  // The same without a key-value write.
  void write_transfers() {
    for (std::size_t index = 0; index < 20'000; ++index) {
      const bool is_even = index % 2 == 0;
      submit_write(1, {"TRANSFER", fmt::format("t{}", ++transfer_count_), is_even ? "a" : "b",
                       is_even ? "b" : "a", "1"});
      if (index % 500 == 0) apply_writes();
    }
    apply_writes();
  }

  void apply_writes() {
    run_until_idle();
    database_.set_commit_lsn(log_->get_end_lsn());
    database_.set_flushed_lsn(get_or_throw(log_->flush()).flushed_lsn);
    while (get_or_throw(database_.apply_step(/*force=*/true))) continue;
  }

  std::size_t transfer_count_ = 0;
};

// The INCRs are prefetched before their key changes and leaves the tail.
TEST_F(StalePrefetchTest, StalePrefetchIsRepeatedWithoutReordering) {
  for (const bool is_cold : {false, true}) {
    const std::string key = is_cold ? "cold" : "cached";
    const std::array requests{prepare_write(0, {"INCR", key}), prepare_write(0, {"INCR", key})};
    const auto stale_keys = requests[0]->keys;
    ASSERT_TRUE(requests[0]->is_loaded(*stale_keys));
    submit_write(1, {"SET", key, "40"});
    write_fillers();
    storage_.set_cache_cold(is_cold);
    executor_.add_requests(requests);
    run_until_idle();
    ASSERT_EQ(prefetches_.size(), is_cold ? 1 : 0);
    if (is_cold) finish_prefetch();
    EXPECT_NE(requests[0]->keys, stale_keys) << "the prefetch was not repeated";
    EXPECT_EQ(format_reply(requests[0]) + format_reply(requests[1]), ":41\r\n:42\r\n");
  }
}

TEST_F(StalePrefetchTest, TransfersMakeOnlyPrefetchesOfChangedSpacesStale) {
  submit_write(1, {"MSET", "k7", "1", "counter", "1"});
  apply_writes();
  const std::array requests{prepare_write(0, make_large_command("DEL")),
                            prepare_write(0, {"TRANSFER", "last", "a", "b", "1"})};
  const std::array old_keys{requests[0]->keys, requests[1]->keys};
  write_transfers();
  executor_.add_requests(requests);
  run_until_idle();
  EXPECT_EQ(format_reply(requests[0]), ":1\r\n");
  EXPECT_EQ(requests[0]->keys, old_keys[0]);
  EXPECT_NE(requests[1]->keys, old_keys[1]);

  apply_writes();
  Request* const increment = prepare_write(0, {"INCR", "counter"});
  submit_write(1, {"SET", "counter", "40"});
  write_transfers();
  executor_.add_requests({&increment, 1});
  run_until_idle();
  EXPECT_EQ(format_reply(increment), ":41\r\n");
}

TEST_F(StalePrefetchTest, WorkerRepeatsPresenceChecksOfLargeValues) {
  write_fillers();
  Words words{"DEL"};
  for (std::size_t index = 0; index < kFillerCount; ++index) words.push_back(fmt::format("filler{}", index));
  const Request* deletion = submit_write(0, words, /*should_prefetch=*/false);
  run_until_idle();
  ASSERT_EQ(prefetches_.size(), 1) << "the core thread read more than kMaxInlinePrefetchBytes";
  finish_prefetch();
  EXPECT_EQ(format_reply(deletion), fmt::format(":{}\r\n", kFillerCount));
}

TEST_F(StalePrefetchTest, SlowRepetitionDelaysOnlyItsOwnConnectionAndGetsNoBusy) {
  storage_.set_cache_cold(true);
  Request* const stale_write = submit_write(0, {"INCR", "counter"}, /*should_prefetch=*/false);
  Request* const own_transfer = submit_write(0, {"TRANSFER", "t1", "a", "b", "1"});
  Request* const other_write = submit_write(1, {"SET", "counter", "40"});
  run_until_idle();
  EXPECT_THAT(answered_requests_, ElementsAre(other_write));

  now_ += 10 * config_.timeouts.max_queue_delay;
  run_until_idle();
  finish_prefetch();
  EXPECT_THAT(answered_requests_, ElementsAre(other_write, stale_write, own_transfer));
  EXPECT_EQ(format_reply(stale_write), ":41\r\n");
  EXPECT_TRUE(own_transfer->is_logged);
}

// Catches: ignore_tracked_writes
TEST_F(StalePrefetchTest, OneRepetitionSufficesWhileItsKeysChangeAndLeaveTheTail) {
  submit_write(1, {"MSET", "deleted", "1", "changed", "1", "stored", "1"});
  write_fillers();
  submit_write(1, {"SET", "unapplied", "2"});
  storage_.set_cache_cold(true);
  Request* const request =
      submit_write(0, {"MGET", "deleted", "changed", "stored", "unapplied", "new", "absent"},
                   /*should_prefetch=*/false);
  request->is_exec = true;
  run_until_idle();
  const auto deliver_keys = load_prefetch();
  submit_write(1, {"MSET", "changed", "3", "new", "4"});
  submit_write(1, {"DEL", "deleted"});
  submit_write(1, {"INCRBY", "changed", "2"});
  write_fillers();
  deliver_keys();
  EXPECT_EQ(format_reply(request), "*1\r\n*6\r\n$-1\r\n$1\r\n5\r\n$1\r\n1\r\n$1\r\n2\r\n$1\r\n4\r\n$-1\r\n");
}

TEST_F(StalePrefetchTest, LargeDeletionCountsKeysThatChangeDuringItsRepetition) {
  submit_write(1, {"MSET", "k1", "1", "k2", "1"});
  const Request* deletion = submit_write(0, make_large_command("DEL"), /*should_prefetch=*/false);
  run_until_idle();
  const auto deliver_keys = load_prefetch();
  submit_write(1, {"DEL", "k1"});
  submit_write(1, {"MSET", "k3", "1", "k2048", "1"});
  write_fillers();
  write_transfers();
  deliver_keys();
  EXPECT_EQ(format_reply(deletion), ":3\r\n");
}

TEST_F(StalePrefetchTest, LargeLoadsRunOneAtATimeAndDelayNoSmallOne) {
  write_fillers();
  storage_.set_cache_cold(true);
  Words words{"MGET"};  // Few keys, whose values exceed a small load.
  words.insert(words.end(), StaleWrites::kMaxSmallLoadBytes / (256 * kKiB) + 1, "filler0");
  Request* const large_read = submit_write(0, words, /*should_prefetch=*/false);
  large_read->is_exec = true;
  const Request* deletion = submit_write(1, make_large_command("DEL"), /*should_prefetch=*/false);
  run_until_idle();
  finish_prefetch();  // The small load of the MGET.
  ASSERT_EQ(prefetches_.size(), 1);
  const auto deliver_deletion_keys = load_prefetch();

  const Request* transfer = submit_write(2, {"TRANSFER", "t1", "a", "b", "1"}, /*should_prefetch=*/false);
  run_until_idle();
  finish_prefetch();
  EXPECT_TRUE(transfer->is_logged);
  deliver_deletion_keys();
  EXPECT_EQ(format_reply(deletion), ":0\r\n");
  finish_prefetch();
  EXPECT_GT(format_reply(large_read).size(), StaleWrites::kMaxSmallLoadBytes);
}

TEST_F(StalePrefetchTest, DemotionRefusesWritesThatWaitForARepetition) {
  storage_.set_cache_cold(true);
  const Lsn end_lsn = log_->get_end_lsn();
  constexpr std::size_t kConnectionCount = StaleWrites::kMaxSmallLoadCount + 1;
  for (std::size_t index = 0; index < 2 * kConnectionCount; ++index)
    submit_write(index % kConnectionCount, {"INCR", "counter"}, /*should_prefetch=*/false);
  run_until_idle();
  EXPECT_EQ(prefetches_.size(), StaleWrites::kMaxSmallLoadCount);
  set_primary(false);
  EXPECT_EQ(answered_requests_.size(), 2 * kConnectionCount);
  for (const Request* request : answered_requests_)
    EXPECT_THAT(format_reply(request), StartsWith("-READONLY"));
  set_primary(true);
  while (!prefetches_.empty()) finish_prefetch();
  EXPECT_EQ(log_->get_end_lsn(), end_lsn);
}

TEST_F(StalePrefetchTest, RepeatedPrefetchesCountTowardsTheWorkOfABatch) {
  constexpr std::size_t kRequestCount = 100;
  write_fillers();
  std::vector<Request*> requests(kRequestCount);
  for (Request*& request : requests)
    request = submit_write(0, {"SET", "filler0", "1", "NX"}, /*should_prefetch=*/false);
  const auto missing_keys = requests.back()->keys;
  run_executor();
  EXPECT_EQ(requests.back()->keys, missing_keys);
  run_until_idle();
  EXPECT_NE(requests.back()->keys, missing_keys);
}

TEST_F(StalePrefetchTest, RepeatedPresenceChecksOfAKeyShareItsLookup) {
  constexpr std::size_t kRepetitionCount = 1000;
  write_fillers();
  store::ReadSet keys;
  for (std::size_t count = 0; count < kRepetitionCount; ++count) {
    for (const std::string_view name : {"filler0", "absent"})
      keys.add_key({store::KeySpace::kKeyValue, name}, store::ReadSet::Need::kPresence);
  }
  keys.set_max_value_bytes(4 * kMiB);
  ASSERT_EQ(get_or_throw(database_.read(keys, store::IoMode::kNonBlocking)), store::LoadStatus::kLoaded);
  EXPECT_GE(keys.get_discarded_byte_count(), 256 * kKiB);
  EXPECT_LE(keys.get_discarded_byte_count(), 2 * kMiB);
  for (store::ReadSet::Index index = 0; index < keys.get_key_count(); ++index) {
    EXPECT_EQ(keys.get_version(index).value.has_value(), index % 2 == 0);
    EXPECT_EQ(keys.get_version(index).position, keys.get_version(index % 2).position);
  }
}

}  // namespace
}  // namespace sitelog::execution
