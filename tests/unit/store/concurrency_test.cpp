// Readers, prefetchers, replay and apply run against the executor, with a tail small enough to be reused
// often.
#include <gtest/gtest.h>

#include <atomic>
#include <random>
#include <thread>

#include "store/database_driver.h"
#include "support/memory_storage.h"
#include "support/temporary_directory.h"
#include "test_replica.h"

namespace sitelog::store {
namespace {

constexpr int kAccountCount = 200;

// Each value holds a balance that starts at 0, padded so that the tail cycles through its chunks.
std::int64_t parse_balance(const Version& version) {
  return std::stoll(std::string(version.value.value_or("0")));
}

ReadSet make_account_keys(std::initializer_list<std::uint64_t> numbers) {
  ReadSet keys;
  for (const std::uint64_t number : numbers) keys.add_key(make_key(std::to_string(number)));
  return keys;
}

class ConcurrentReplica {
 public:
  explicit ConcurrentReplica(bool use_rocksdb)
      : storage_(use_rocksdb ? open_small_rocksdb(directory_.get_path() / "store")
                             : std::make_unique<test_support::MemoryStorage>()),
        reader_([this](const std::stop_token& stop_token) { check_until_stopped(stop_token); }) {}

  TestReplica& get_replica() { return replica_; }
  DatabaseDriver& get_driver() { return driver_; }

  void append_frame(const log::Frame& frame) {
    replica_.log->append(frame);
    driver_.notify_log_appended();
  }

  void commit(Lsn lsn) {
    replica_.flush_log();
    replica_.database->set_commit_lsn(lsn);
    get_or_throw(replica_.database->apply_step(/*force=*/false));  // Races with the driver's own steps.
    driver_.notify_log_appended();
  }

 private:
  // Money is conserved in every committed state. A frame that is later truncated breaks that on purpose.
  void check_until_stopped(const std::stop_token& stop_token) const {
    ReadSet keys;
    for (int number = 0; number < kAccountCount; ++number) keys.add_key(make_key(std::to_string(number)));
    for (Position last_position; !stop_token.stop_requested(); last_position = keys.get_position()) {
      ASSERT_EQ(replica_.database->read(keys, IoMode::kBlocking), LoadStatus::kLoaded);
      ASSERT_GE(keys.get_position(), last_position);
      std::int64_t total = 0;
      for (int index = 0; index < kAccountCount; ++index) total += parse_balance(keys.get_version(index));
      ASSERT_EQ(total, 0);
      ASSERT_TRUE(
          replica_.database->create_snapshot(KeySpace::kKeyValue)->scan(make_key(""), [&](const Row& row) {
            total += parse_balance(row.version);
            return true;
          }));
      ASSERT_EQ(total, 0);
    }
  }

  test_support::TemporaryDirectory directory_;
  std::unique_ptr<Storage> storage_;
  TestReplica replica_{*storage_, {.tail_bytes = 128 * kKiB}};
  DatabaseDriver driver_{*replica_.database,
                         {[] {}, [] {}, [](const Error& error) { ADD_FAILURE() << error.message; }}};
  std::jthread reader_;
};

void execute_transfer(TestReplica& replica, ReadSet& keys, std::int64_t amount) {
  Transaction& transaction = *replica.transaction;
  for (ReadSet::Index index = 0; index < 2;) {
    if (const std::optional<Version> version = transaction.get(keys, index)) {
      const std::int64_t balance = parse_balance(*version) + (index == 0 ? -amount : amount);
      transaction.put(keys.get_key(index++), fmt::format("{:400}", balance));
    } else {
      transaction.abort();
      get_or_throw(replica.database->prefetch(keys, IoMode::kBlocking));
      index = 0;
    }
  }
  get_or_throw(replica.commit_transaction());
}

void wait_for_replay(const TestReplica& replica) {
  while (replica.database->get_replayed_lsn() < replica.log->get_end_lsn()) std::this_thread::yield();
}

// Appends a frame that creates money to both replicas, and truncates it while they read and replay.
void append_and_truncate_frame(ConcurrentReplica& primary, ConcurrentReplica& standby) {
  TestReplica& replica = primary.get_replica();
  replica.put("0", "1000000000");
  const log::Frame frame = replica.seal_frame();
  standby.append_frame(frame);
  replica.database->stop_executing();
  for (const TestReplica* target : {&replica, &standby.get_replica()}) {
    ASSERT_TRUE(target->log->truncate(frame.get_lsn()));
    ASSERT_TRUE(target->database->truncate(frame.get_lsn()));
  }
  replica.start_executing();
}

// ThreadSanitizer cannot see the atomics inside the RocksDB library, so only the other variant suits it.
class ConcurrencyTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Storages, ConcurrencyTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "RocksDb" : "Memory"; });

TEST_P(ConcurrencyTest, EveryReadOnAPrimaryAndAStandbyConservesMoney) {
  ConcurrentReplica primary(GetParam());
  ConcurrentReplica standby(GetParam());
  TestReplica& replica = primary.get_replica();
  replica.start_executing();
  std::mt19937_64 random(1);
  std::array<ReadSet, 64> queue;  // Each prefetch ages while the others execute.
  for (ReadSet& keys : queue) keys = make_account_keys({0, 1});

  for (int index = 0; index < 40000; ++index) {
    ReadSet& keys = queue[index % queue.size()];
    execute_transfer(replica, keys, index % 100);
    keys = make_account_keys({random() % 4, random() % kAccountCount});
    ASSERT_TRUE(replica.database->prefetch(keys, IoMode::kNonBlocking));
    if (random() % 8 != 0) continue;
    const log::Frame frame = replica.seal_frame();
    standby.append_frame(frame);
    for (ConcurrentReplica* target : {&primary, &standby}) target->commit(frame.get_lsn());
    if (random() % 16 == 0) append_and_truncate_frame(primary, standby);
  }
  standby.append_frame(replica.seal_frame());
  for (ConcurrentReplica* target : {&primary, &standby}) target->commit(replica.log->get_end_lsn());
  wait_for_replay(standby.get_replica());
  EXPECT_EQ(standby.get_replica().compute_visible_digest(), replica.compute_visible_digest());
}

TEST_P(ConcurrencyTest, PausedReplayResumes) {
  ConcurrentReplica primary(GetParam());
  ConcurrentReplica standby(GetParam());
  primary.get_replica().start_executing();
  standby.get_driver().set_replay_paused(true);
  primary.get_replica().put("key", "0");
  standby.append_frame(primary.get_replica().seal_frame());
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  EXPECT_EQ(standby.get_replica().database->get_replayed_lsn(), Lsn{});
  standby.get_driver().set_replay_paused(false);
  wait_for_replay(standby.get_replica());
}

}  // namespace
}  // namespace sitelog::store
