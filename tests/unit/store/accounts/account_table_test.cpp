#include <gtest/gtest.h>

#include <deque>
#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "store/accounts/account_loader.h"
#include "support/temporary_directory.h"
#include "unit/store/account_table_storage.h"
#include "unit/store/test_replica.h"

namespace sitelog::store {
namespace {

using Accounts = std::map<std::string, std::optional<std::string>>;

// Includes the empty name, the longest account id, and names that no page accepts.
std::string make_name(std::uint64_t number) {
  if (number == 0) return "";
  return fmt::format("{:>{}}", number,
                     std::array{1, 12, 22, 36, 128}[number % 5] + (number % 199 == 0 ? 300 : 0));
}

void write_accounts(Storage& storage, const Accounts& accounts) {
  const Position position{Epoch{1}, storage.get_applied_state().position.lsn + 100};
  std::vector<Row> rows;
  for (const auto& [name, value] : accounts)
    rows.push_back({{KeySpace::kAccount, name}, {value, position, {}}});
  get_or_throw(storage.write({.rows = rows, .state = {position}}));
}

// Returns the accounts that `snapshot` answers for.
Accounts look_up_accounts(const StorageSnapshot& snapshot, const Accounts& accounts, IoMode mode) {
  std::vector<Key> keys;
  for (const auto& [name, value] : accounts) keys.push_back({KeySpace::kAccount, name});
  Accounts found;
  get_or_throw(snapshot.get_versions(keys, mode, [&](std::size_t index, const Version& version) {
    EXPECT_TRUE(found.emplace(keys[index].name, version.value).second);
  }));
  return found;
}

Accounts make_accounts(int account_count, const std::optional<std::string>& value,
                       std::string_view prefix = "account") {
  Accounts accounts;
  for (int number = 0; number < account_count; ++number)
    accounts[fmt::format("{}:{}", prefix, number)] = value;
  return accounts;
}

TEST(AccountTableTest, OldAndNewSnapshotsAgreeWithTheModelThroughLoadsEvictionsAndDeletions) {
  for (unsigned seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    std::mt19937_64 random(seed);
    const std::uint64_t name_count = 20 + random() % 600;
    const bool has_deletions = seed % 3 == 0;
    AccountTableStorage storage(kKiB << random() % 9, seed);
    Accounts model;
    std::deque<std::pair<std::shared_ptr<const StorageSnapshot>, Accounts>> snapshots;
    for (int step = 0; step < 150; ++step) {
      Accounts changes;
      for (std::uint64_t count = random() % 40; count > 0; --count) {
        const std::string name = make_name(random() % name_count);
        const std::string value = fmt::format("{:>{}}", step, random() % (random() % 100 == 0 ? 400 : 40));
        model[name] = changes[name] =
            has_deletions && random() % 10 == 0 ? std::nullopt : std::optional(value);
      }
      write_accounts(storage, changes);
      if (random() % 40 == 0) {
        snapshots.clear();
        storage.reset_table();
      }
      storage.load_rows(random() % 60);
      snapshots.emplace_back(storage.create_snapshot(), model);
      if (snapshots.size() > 8) snapshots.pop_front();
      for (const std::size_t index : {random() % snapshots.size(), snapshots.size() - 1}) {
        auto& [snapshot, state] = snapshots[index];
        Accounts expected;
        for (std::uint64_t count = random() % 80; count > 0; --count) {
          const std::string name = make_name(random() % (name_count + 10));
          expected[name] = state[name];
        }
        ASSERT_EQ(look_up_accounts(*snapshot, expected, IoMode::kBlocking), expected)
            << "seed=" << seed << " step=" << step;
      }
    }
  }
}

TEST(AccountTableTest, ProvesAccountsAbsentOnlyOnceItIsLoaded) {
  AccountTableStorage storage(4 * kMiB, 1);
  const Accounts accounts = make_accounts(10000, "balance");
  const Accounts absent_accounts = make_accounts(1000, std::nullopt, "absent");
  write_accounts(storage, accounts);
  storage.reset_table();
  storage.set_cache_cold(true);
  const auto snapshot = storage.create_snapshot();
  storage.load_rows(accounts.size() - 1);
  EXPECT_EQ(look_up_accounts(*snapshot, accounts, IoMode::kNonBlocking).size(), accounts.size() - 1);
  EXPECT_TRUE(look_up_accounts(*snapshot, absent_accounts, IoMode::kNonBlocking).empty());
  storage.load_rows(1);
  EXPECT_EQ(look_up_accounts(*snapshot, accounts, IoMode::kNonBlocking), accounts);
  EXPECT_EQ(look_up_accounts(*snapshot, absent_accounts, IoMode::kNonBlocking), absent_accounts);
}

TEST(AccountTableTest, FullTableKeepsTheAccountsThatAreRead) {
  AccountTableStorage storage(64 * kKiB, 1);
  const Accounts hot_accounts = make_accounts(200, "balance", "hot");
  write_accounts(storage, hot_accounts);
  write_accounts(storage, make_accounts(10000, "balance"));
  look_up_accounts(*storage.create_snapshot(), hot_accounts, IoMode::kBlocking);
  storage.set_cache_cold(true);
  for (int step = 0; step < 30; ++step) {
    ASSERT_GE(look_up_accounts(*storage.create_snapshot(), hot_accounts, IoMode::kNonBlocking).size(), 190);
    write_accounts(storage, make_accounts(200, "balance", std::to_string(step)));
  }
}

TEST(AccountLoaderTest, LoadsEveryRangeOnceAndStaysWithinTheMemoryLimit) {
  test_support::MemoryStorage storage;
  write_accounts(storage, make_accounts(10000, "balance"));
  const std::vector<std::string> boundary_names{"a", "account:2", "account:50", "account:777", "z"};
  storage.set_cache_cold(true);
  const auto count_proven_absent = [&](AccountTable& loaded_table) {
    return look_up_accounts(AccountSnapshot(loaded_table, storage.create_snapshot(), Lsn{100}),
                            make_accounts(1000, std::nullopt, "absent"), IoMode::kNonBlocking)
        .size();
  };
  AccountTable table(4 * kMiB, 1);
  EXPECT_EQ(get_or_throw(load_accounts(table, *storage.create_snapshot(), Lsn{100}, boundary_names, {})),
            10000);
  EXPECT_EQ(count_proven_absent(table), 1000);

  AccountTable small_table(64 * kKiB, 1);
  EXPECT_GT(
      get_or_throw(load_accounts(small_table, *storage.create_snapshot(), Lsn{100}, boundary_names, {})),
      1000);
  EXPECT_EQ(count_proven_absent(small_table), 0);
  EXPECT_LE(small_table.get_used_bytes(), 64 * kKiB);
}

TEST(AccountTableTest, LookupOfADamagedAccountOutsideTheTableFails) {
  const test_support::TemporaryDirectory directory;
  const RocksDbOptions options{
      .directory = directory.get_path() / "store", .memory_bytes = 256 * kKiB, .min_ingested_row_count = 1};
  const Accounts accounts = make_accounts(20000, "balance");
  std::unique_ptr<Storage> storage = get_or_throw(open_rocksdb_storage(options));
  write_accounts(*storage, accounts);
  ASSERT_TRUE(storage->flush());
  const DataFiles files = storage->list_data_files();
  const std::filesystem::path path =
      std::ranges::max_element(files, {}, [](const auto& file) { return file_size(file.second); })->second;
  storage.reset();
  std::fstream(path, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(file_size(path) / 2))
      << std::string(100, '!');

  storage = get_or_throw(open_rocksdb_storage(options));
  std::vector<Key> keys;
  for (const auto& [name, value] : accounts) keys.push_back({KeySpace::kAccount, name});
  const Result<> result = storage->create_snapshot()->get_versions(
      keys, IoMode::kBlocking,
      [](std::size_t, const Version& version) { EXPECT_EQ(version.value, "balance"); });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kCorruption);
}

class ConcurrentAccountTest : public testing::TestWithParam<std::uint64_t> {};

// The accounts fit the table of the larger store only.
INSTANTIATE_TEST_SUITE_P(MemoryBytes, ConcurrentAccountTest, testing::Values(2 * kMiB, 48 * kMiB));

// Batch N sets each account whose number is N modulo kGroupCount to a value that starts with N.
TEST_P(ConcurrentAccountTest, ReadersSeeTheirSnapshotWhileAReopenedStoreLoadsAndApplies) {
  constexpr std::uint64_t kGroupCount = 20;
  constexpr std::uint64_t kAccountCount = 30000;
  const auto make_value = [](std::uint64_t batch_number) {
    return fmt::format("{:<{}}", batch_number, batch_number % 31);
  };
  const test_support::TemporaryDirectory directory;
  std::uint64_t batch_count = 0;
  for (int start_count = 0; start_count < 4; ++start_count) {
    const auto storage = get_or_throw(open_rocksdb_storage({.directory = directory.get_path() / "store",
                                                            .memory_bytes = GetParam(),
                                                            .max_replay_bytes = 8,
                                                            .min_ingested_row_count = 1}));
    std::mutex mutex;
    std::pair published{storage->create_snapshot(), batch_count};
    const auto check_lookups = [&](const std::stop_token& stop_token, unsigned seed) {
      std::mt19937_64 random(seed);
      while (!stop_token.stop_requested()) {
        std::unique_lock lock(mutex);
        const auto [snapshot, written_count] = published;
        lock.unlock();
        Accounts expected;
        for (int count = 0; count < 100; ++count) {
          const std::uint64_t number = random() % kAccountCount;
          const std::uint64_t group = number % kGroupCount;
          std::optional<std::string>& value = expected[make_name(number)];
          if (group < written_count)
            value = make_value(written_count - 1 - (written_count - 1 - group) % kGroupCount);
        }
        ASSERT_EQ(look_up_accounts(*snapshot, expected, IoMode::kBlocking), expected);
      }
    };
    const std::array readers{std::jthread(check_lookups, 1), std::jthread(check_lookups, 2)};
    for (int count = 0; count < 25; ++count) {
      Accounts changes;
      for (std::uint64_t number = batch_count % kGroupCount; number < kAccountCount; number += kGroupCount)
        changes[make_name(number)] = make_value(batch_count);
      write_accounts(*storage, changes);
      const std::lock_guard lock(mutex);
      published = {storage->create_snapshot(), ++batch_count};
    }
  }
}

}  // namespace
}  // namespace sitelog::store
