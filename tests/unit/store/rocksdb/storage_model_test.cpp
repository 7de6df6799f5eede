// Compares the RocksDB storage, with both of its write paths, against the one in memory.
#include <gtest/gtest.h>

#include <atomic>
#include <deque>
#include <fstream>
#include <map>
#include <random>

#include "base/check.h"
#include "store/rocksdb/rocksdb_storage.h"
#include "store/snapshot.h"
#include "support/memory_storage.h"
#include "support/private_disk.h"
#include "support/temporary_directory.h"
#include "unit/store/test_replica.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kMinIngestedRowCount = 30;

// Writes the same random batches to both storages.
class StoragePair {
 public:
  using SnapshotPair =
      std::pair<std::shared_ptr<const StorageSnapshot>, std::shared_ptr<const StorageSnapshot>>;

  // A batch is one byte of log.
  StoragePair(std::filesystem::path directory, std::uint64_t max_replay_bytes)
      : directory_(std::move(directory)), max_replay_bytes_(max_replay_bytes) {
    reopen();
  }

  void reopen() {
    actual_.reset();
    has_failed_ = false;
    actual_ = get_or_throw(open_rocksdb_storage({.directory = directory_,
                                                 .memory_bytes = 24 * kMiB,
                                                 .max_replay_bytes = max_replay_bytes_,
                                                 .min_ingested_row_count = kMinIngestedRowCount,
                                                 .on_write_failure = [this] { has_failed_ = true; }}));
  }

  // As a node does: after a reported failure, reopens the store and replays the batches that it lacks.
  void reopen_if_failed() {
    if (!has_failed_) return;
    const Lsn durable_lsn = actual_->get_durable_state().position.lsn;
    reopen();
    const Lsn reopened_lsn = actual_->get_applied_state().position.lsn;
    SITELOG_CHECK(reopened_lsn >= durable_lsn, "reopened_lsn={} durable_lsn={}", reopened_lsn, durable_lsn);
    for (std::uint64_t index = reopened_lsn.get_offset(); index < batches_.size(); ++index)
      get_or_throw(write_changes(*actual_, batches_[index]));
  }

  Storage& get_actual() { return *actual_; }
  SnapshotPair create_snapshots() const { return {actual_->create_snapshot(), expected_.create_snapshot()}; }

  // Transfer keys ascend, so that their files do not overlap; the other keys repeat.
  Result<> write_batch(std::size_t change_count, std::size_t value_size) {
    Changes changes;
    for (std::size_t index = 0; index < change_count; ++index) {
      const auto space = static_cast<KeySpace>(random_() % kKeySpaceCount);
      const std::uint64_t number = space == KeySpace::kTransfer ? ++transfer_count_ : random_() % 100;
      changes[{space, fmt::format("{:08}", number)}] =
          random_() % 4 == 0 ? std::nullopt
                             : std::optional(std::string(value_size, static_cast<char>(random_())));
    }
    return write_changes(*actual_, changes).and_then([&] {
      return write_changes(expected_, batches_.emplace_back(std::move(changes)));
    });
  }

  bool has_equal_state() const {
    return actual_->get_applied_state() == expected_.get_applied_state() && is_equal(create_snapshots());
  }

  static bool is_equal(const SnapshotPair& snapshots) {
    const auto visit = [](const Row&) { return true; };
    return look_up_keys(*snapshots.first) == look_up_keys(*snapshots.second) &&
           get_or_throw(compute_digest(Snapshot({}, snapshots.first, {}), visit)) ==
               get_or_throw(compute_digest(Snapshot({}, snapshots.second, {}), visit));
  }

 private:
  using Changes = std::map<std::pair<KeySpace, std::string>, std::optional<std::string>>;

  static std::vector<std::optional<std::string>> look_up_keys(const StorageSnapshot& snapshot) {
    std::vector<std::string> names;
    for (int number = 0; number < 100; ++number) names.push_back(fmt::format("{:08}", number));
    std::vector<Key> keys;
    for (const std::string& name : names) {
      for (std::size_t space = 0; space < kKeySpaceCount; ++space)
        keys.push_back({static_cast<KeySpace>(space), name});
    }
    std::vector<std::optional<std::string>> values(keys.size(), "not visited");
    get_or_throw(snapshot.get_versions(
        keys, IoMode::kBlocking,
        [&](std::size_t index, const Version& version) { values[index] = version.value; }));
    return values;
  }

  static Result<> write_changes(Storage& storage, const Changes& changes) {
    const Position position{Epoch{1}, storage.get_applied_state().position.lsn + 1};
    std::vector<Row> rows;
    for (const auto& [key, value] : changes) rows.push_back({{key.first, key.second}, {value, position, {}}});
    return storage.write({.rows = rows, .state = {position}});
  }

  const std::filesystem::path directory_;
  const std::uint64_t max_replay_bytes_;
  std::vector<Changes> batches_;  // The batch at index N starts at LSN N.
  std::atomic<bool> has_failed_ = false;
  std::unique_ptr<Storage> actual_;
  test_support::MemoryStorage expected_;
  std::mt19937_64 random_{1};
  std::uint64_t transfer_count_ = 0;
};

class CheckpointModelTest : public testing::TestWithParam<std::uint64_t> {};

// A checkpoint for each batch, for a few, and for so many that their runs are merged in memory.
INSTANTIATE_TEST_SUITE_P(MaxReplayBytes, CheckpointModelTest, testing::Values(0, 8, kGiB));

TEST_P(CheckpointModelTest, OldSnapshotsAndReopenedStoresAgreeWithTheModel) {
  const test_support::TemporaryDirectory directory;
  StoragePair storages(directory.get_path() / "store", GetParam());
  std::deque<StoragePair::SnapshotPair> snapshots;
  std::mt19937_64 random(2);
  for (int step = 1; step <= 240; ++step) {
    ASSERT_TRUE(storages.write_batch(random() % (3 * kMinIngestedRowCount), random() % 50));
    snapshots.push_back(storages.create_snapshots());
    if (snapshots.size() > 10) snapshots.pop_front();
    ASSERT_TRUE(StoragePair::is_equal(snapshots[random() % snapshots.size()])) << "step=" << step;
    if (step % 80 != 0) continue;
    snapshots.clear();
    storages.reopen();
    ASSERT_TRUE(storages.has_equal_state()) << "step=" << step;
  }
}

TEST(StorageModelTest, IngestionMakesEarlierBatchesDurableToo) {
  const test_support::TemporaryDirectory directory;
  const auto storage = get_or_throw(
      open_rocksdb_storage({.directory = directory.get_path() / "store", .min_ingested_row_count = 2}));
  const Row rows[] = {{{KeySpace::kAccount, "a"}, {"1"}},
                      {{KeySpace::kTransfer, "b"}, {"2"}},
                      {{KeySpace::kTransfer, "c"}, {"3"}}};
  ASSERT_TRUE(storage->write({.rows = std::span(rows).first(1), .state = {{Epoch{1}, Lsn{1}}}}));
  EXPECT_EQ(storage->get_durable_state().position.lsn, Lsn{});
  ASSERT_TRUE(storage->write({.rows = std::span(rows).last(2), .state = {{Epoch{1}, Lsn{2}}}}));
  ASSERT_TRUE(storage->flush());
  EXPECT_EQ(storage->get_durable_state().position.lsn, Lsn{2});

  copy_crash_image(directory.get_path() / "store", directory.get_path() / "image");
  const auto image = get_or_throw(open_rocksdb_storage({.directory = directory.get_path() / "image"}));
  EXPECT_EQ(image->get_applied_state().position.lsn, Lsn{2});
  EXPECT_EQ(
      compute_digest(Snapshot({}, image->create_snapshot(), {}), [](const Row&) { return true; })->row_count,
      3U);
}

void fill_disk_and_recover(const std::filesystem::path& directory, std::size_t change_count) {
  StoragePair storages(directory / "store", /*max_replay_bytes=*/0);
  for (int round = 0; round < 2; ++round) {
    for (int index = 0; index < 5; ++index) get_or_throw(storages.write_batch(change_count, 10000));
    const std::string block(kMiB, 'x');
    for (std::ofstream filler(directory / "filler"); filler;) filler << block;
    for (int index = 0; storages.write_batch(change_count, 10000); ++index) {
      SITELOG_CHECK(index < 10000, "writes succeed on a full disk");
    }
    SITELOG_CHECK(storages.has_equal_state(), "a failed write changed the state");
    std::filesystem::remove(directory / "filler");
    storages.reopen_if_failed();
    SITELOG_CHECK(storages.has_equal_state(), "the state differs after space has returned");
    get_or_throw(storages.write_batch(change_count, 10000));
    get_or_throw(storages.get_actual().flush());
  }
  const Lsn applied_lsn = storages.get_actual().get_applied_state().position.lsn;
  const Lsn durable_lsn = storages.get_actual().get_durable_state().position.lsn;
  storages.reopen();
  SITELOG_CHECK(storages.has_equal_state(),
                "the state differs after recovery: applied_lsn={} durable_lsn={} reopened_lsn={}",
                applied_lsn, durable_lsn, storages.get_actual().get_applied_state().position.lsn);
}

class FullDiskDeathTest : public testing::TestWithParam<std::size_t> {};

TEST_P(FullDiskDeathTest, WritesFailCleanlyAndResumeWhenSpaceReturns) {
  test_support::run_on_private_disk(
      [](const std::filesystem::path& directory) { fill_disk_and_recover(directory, GetParam()); });
}

INSTANTIATE_TEST_SUITE_P(WritePaths, FullDiskDeathTest,
                         testing::Values(kMinIngestedRowCount / 2, kMinIngestedRowCount * 2));

// Each batch fills a memtable, so flush requests queue up. Only every second one has an account.
void overfill_disk(const std::filesystem::path& directory) {
  const auto storage =
      get_or_throw(open_rocksdb_storage({.directory = directory, .memory_bytes = 24 * kMiB}));
  const std::string value(2 * kMiB, 'x');
  for (std::uint64_t offset = 1;; ++offset) {
    const std::string name = fmt::format("{:08}", offset);
    const Row rows[] = {{{KeySpace::kAccount, name}, {"1"}}, {{KeySpace::kTransfer, name}, {value}}};
    if (!storage->write({.rows = std::span(rows).last(1 + offset % 2), .state = {{Epoch{1}, Lsn{offset}}}}))
      return;
    SITELOG_CHECK(offset < 1000, "writes succeed on a full disk");
  }
}

TEST(QueuedFlushDeathTest, FailsWithoutEndingTheProcess) {
  test_support::run_on_private_disk([](const std::filesystem::path& directory) {
    std::ofstream filler(directory / "filler");
    for (int round = 0; round < 20; ++round) {
      filler << std::string(5 * kMiB, 'x') << std::flush;
      overfill_disk(directory / "store");
      std::filesystem::remove_all(directory / "store");
    }
  });
}

}  // namespace
}  // namespace sitelog::store
