// A load must either fail or give a filter without false negatives, whatever happened to the files.
#include "store/id_filter/filter_files.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "base/encoding.h"
#include "support/simulated_file_system.h"

namespace sitelog::store {
namespace {

using test_support::SimulatedCrash;
using test_support::SimulatedFileSystem;

constexpr std::uint64_t kPartBytes = 1024;
constexpr std::uint64_t kFilterBytes = 3 * kPartBytes + 512;
constexpr const char* kDirectory = "/store";

// A store, of which only the ids' hashes are modelled, and its filter. All batches have the same length, so a
// history that forks differs only in its checkpoint ids and transfer ids.
class ModelStore {
 public:
  explicit ModelStore(std::uint64_t random_seed, std::uint64_t filter_seed = 7)
      : file_system(random_seed), random_(random_seed), filter_seed_(filter_seed) {
    get_or_throw(file_system.create_directory(kDirectory));
    open();
  }

  // Returns whether the stored filter was loaded. Otherwise it is built again, as a scan would.
  bool open() {
    files_.emplace(file_system, kDirectory, filter_seed_, kPartBytes);
    filter_.emplace(files_->read_filter_byte_count().value_or(kFilterBytes));
    const bool is_loaded =
        files_->read_parts(*filter_, {}) && files_->replay_journal(*filter_, batches_.back().end);
    if (!is_loaded) rebuild_filter(kFilterBytes);
    for (const Batch& batch : batches_) {
      for (const std::uint64_t hash : batch.hashes)
        EXPECT_TRUE(filter_->may_contain_hash(hash))
            << "false negative at " << format_filter_position(batch.end);
    }
    return is_loaded;
  }

  void close() { files_.reset(); }

  void rebuild_filter(std::uint64_t byte_count) {
    filter_.emplace(byte_count);
    for (const Batch& batch : batches_) filter_->insert_hashes(batch.hashes);
    files_->reset_parts(*filter_);
  }

  // The store refuses some batches after they are in the journal, and flushes after some.
  void write_batch(bool can_skip_journal = false) {
    Batch batch{{++checkpoint_count_, batches_.back().end.lsn + 100},
                std::vector<std::uint64_t>(random_() % 12)};
    std::ranges::generate(batch.hashes, std::ref(random_));
    if (!can_skip_journal) std::ignore = files_->append_batch(batches_.back().end, batch.end, batch.hashes);
    filter_->insert_hashes(batch.hashes);
    if (!can_skip_journal && random_() % 8 == 0) return;
    batches_.push_back(std::move(batch));
    if (random_() % 3 == 0) flush();
  }

  void flush() { durable_count_ = batches_.size(); }

  void save_due_parts() {
    const FilterPosition position = batches_[durable_count_ - 1].end;
    while (files_->is_save_due(position) && files_->save_part(*filter_, position)) {
    }
  }

  void run_steps(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      write_batch();
      save_due_parts();
    }
  }

  // Later batches have the LSNs of the lost ones, and other ids.
  void lose_unflushed_batches() {
    roll_back(durable_count_ + random_() % (batches_.size() - durable_count_ + 1));
  }

  void roll_back(std::size_t batch_count) {
    batches_.resize(batch_count);
    flush();
  }

  std::size_t get_batch_count() const { return batches_.size(); }

  std::map<std::string, std::string> read_files() {
    std::map<std::string, std::string> files;
    for (const std::string& name : get_or_throw(file_system.list_directory(kDirectory)))
      files[name] =
          get_or_throw(env::read_whole_file(file_system, get_path(name), env::Caching::kBuffered)).get_view();
    return files;
  }

  // Returns whether a store with these files loads its filter.
  bool open_with_files(const std::map<std::string, std::string>& files) {
    close();
    for (const auto& [name, content] : read_files()) get_or_throw(file_system.remove_file(get_path(name)));
    for (const auto& [name, content] : files) {
      const auto file =
          file_system.open_file(get_path(name), env::OpenMode::kCreate, env::Caching::kBuffered);
      get_or_throw(get_or_throw(file)->write(0, content));
    }
    return open();
  }

  SimulatedFileSystem file_system;

 private:
  struct Batch {
    FilterPosition end;
    std::vector<std::uint64_t> hashes;
  };

  static std::filesystem::path get_path(const std::string& name) {
    return std::filesystem::path(kDirectory) / name;
  }

  std::mt19937_64 random_;
  const std::uint64_t filter_seed_;
  std::vector<Batch> batches_{1};
  std::size_t durable_count_ = 1;
  std::uint64_t checkpoint_count_ = 0;
  std::optional<FilterFiles> files_;
  std::optional<KeyFilter> filter_;
};

TEST(FilterFilesTest, LoadsAfterACrashOrPowerLossAtEveryOperation) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    for (std::uint64_t operation_count = 0; operation_count < 200; ++operation_count) {
      SCOPED_TRACE(fmt::format("seed={} operation_count={}", seed, operation_count));
      ModelStore store(seed);
      store.save_due_parts();
      for (int crash_count = 0; crash_count < 3; ++crash_count) {
        (seed + crash_count) % 2 == 0 ? store.file_system.schedule_power_loss(operation_count)
                                      : store.file_system.schedule_process_crash(operation_count);
        ASSERT_THROW(store.run_steps(1000), SimulatedCrash);
        store.close();
        store.lose_unflushed_batches();
        ASSERT_TRUE(store.open());
      }
    }
  }
}

TEST(FilterFilesTest, CrashWhileAResizedFilterIsSavedCostsAtMostARebuild) {
  for (const std::uint64_t byte_count : {kFilterBytes * 4, kPartBytes}) {
    for (std::uint64_t operation_count = 0; operation_count < 100; ++operation_count) {
      ModelStore store(operation_count);
      store.run_steps(20);
      store.rebuild_filter(byte_count);
      store.file_system.schedule_power_loss(operation_count);
      ASSERT_THROW(store.run_steps(1000), SimulatedCrash);
      store.close();
      store.lose_unflushed_batches();
      store.open();
      store.run_steps(1);
      ASSERT_TRUE(store.open()) << operation_count;
    }
  }
}

TEST(FilterFilesTest, FullDiskMakesTheCopyUnusableOnlyUntilItIsSavedAgain) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    ModelStore store(seed);
    store.run_steps(20);
    store.file_system.set_disk_full(true);
    store.run_steps(10);
    store.file_system.set_disk_full(false);
    if (seed % 2 == 0) {
      ASSERT_FALSE(store.open()) << seed;
    }
    for (const std::size_t count = store.get_batch_count(); store.get_batch_count() == count;)
      store.write_batch();
    store.flush();
    store.save_due_parts();
    ASSERT_TRUE(store.open()) << seed;
  }
}

// As a release without a stored filter does.
TEST(FilterFilesTest, RecordFromBeforeACrashIsNotLoadedAfterItsBatchIsRepeatedWithoutTheJournal) {
  const std::array<FilterPosition, 3> positions{{{}, {1, Lsn{100}}, {2, Lsn{200}}}};
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SimulatedFileSystem file_system(seed);
    get_or_throw(file_system.create_directory(kDirectory));
    std::optional<FilterFiles> files;
    KeyFilter filter(kPartBytes);
    const auto load_after_crash = [&](FilterPosition store_position) {
      files.reset();
      file_system.lose_power();
      files.emplace(file_system, kDirectory, /*seed=*/7, kPartBytes);
      return files->read_parts(filter, {}) && files->replay_journal(filter, store_position);
    };
    ASSERT_FALSE(load_after_crash(positions[0]));
    files->reset_parts(filter);
    get_or_throw(files->save_part(filter, positions[0]));
    get_or_throw(files->append_batch(positions[0], positions[1], {}));
    get_or_throw(files->append_batch(positions[1], positions[2], {}));  // All its ids are in a partition.
    ASSERT_TRUE(load_after_crash(positions[1]));

    const std::uint64_t hash = 42;
    const FilterPosition repeated_position{3, positions[2].lsn};
    file_system.set_disk_full(true);
    ASSERT_FALSE(files->append_batch(positions[1], repeated_position, {&hash, 1}));
    EXPECT_FALSE(load_after_crash(repeated_position)) << "seed " << seed;
  }
}

TEST(FilterFilesTest, RefusesTheCopyAfterAWriteThatSkippedTheJournal) {
  for (const int later_batch_count : {0, 1}) {
    ModelStore store(1);
    store.run_steps(20);
    store.write_batch(/*can_skip_journal=*/true);
    for (int count = 0; count < later_batch_count; ++count) store.write_batch();
    EXPECT_FALSE(store.open());
  }
}

TEST(FilterFilesTest, RefusesEveryDamagedTruncatedOrMissingFileThatItNeeds) {
  ModelStore store(1);
  store.save_due_parts();
  for (int count = 0; count < 6; ++count) store.write_batch();
  const auto files = store.read_files();
  ASSERT_TRUE(store.open_with_files(files));
  int refused_journal_count = 0;
  for (const auto& [name, content] : files) {
    const auto check_refusal = [&, &name = name](const std::optional<std::string>& new_content) {
      auto changed_files = files;
      new_content ? void(changed_files[name] = *new_content) : void(changed_files.erase(name));
      const bool is_loaded = store.open_with_files(changed_files);
      // A journal may also hold batches that the store refused.
      name.ends_with(".part") ? [&] { EXPECT_FALSE(is_loaded) << name; }()
                              : void(refused_journal_count += !is_loaded);
    };
    check_refusal(std::nullopt);
    for (std::size_t offset = 0; offset < content.size(); ++offset) {
      check_refusal(content.substr(0, offset));
      std::string damaged = content;
      damaged[offset] = static_cast<char>(damaged[offset] ^ 1 << offset % 8);
      check_refusal(damaged);
    }
  }
  EXPECT_GT(refused_journal_count, 500);
}

TEST(FilterFilesTest, RefusesPartsThatAreSwappedOrBelongToAnotherStore) {
  ModelStore store(1);
  ModelStore other_store(1, /*filter_seed=*/8);  // It has the same positions.
  store.run_steps(20);
  other_store.run_steps(20);
  const auto files = store.read_files();
  for (const auto& [name, content] : other_store.read_files()) {
    if (!name.ends_with(".part") && name != files.rbegin()->first) continue;
    auto mixed_files = files;
    mixed_files[name] = content;
    EXPECT_FALSE(store.open_with_files(mixed_files)) << name;
  }
  auto swapped_files = files;
  swapped_files.at("filter-000001.part").swap(swapped_files.at("filter-000002.part"));
  EXPECT_FALSE(store.open_with_files(swapped_files));
  EXPECT_TRUE(store.open_with_files(files));
}

// As after a restore or a forced promotion, with files that someone copied from the abandoned history.
TEST(FilterFilesTest, AnyMixtureOfOldNewAndForkedFilesGivesNoFalseNegative) {
  std::array<int, 2> outcome_counts{};
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    ModelStore store(seed);
    std::vector<std::map<std::string, std::string>> copies;
    for (int round = 0; round < 10; ++round) {
      store.run_steps(1 + static_cast<int>(random() % 10));
      copies.push_back(store.read_files());
      if (random() % 3 == 0) store.roll_back(1 + random() % store.get_batch_count());
      auto files = copies[random() % 2 == 0 ? copies.size() - 1 : random() % copies.size()];
      for (const auto& [name, content] : copies[random() % copies.size()]) {
        if (random() % 4 == 0) files[name] = content;
      }
      ++outcome_counts[store.open_with_files(files)];
    }
  }
  EXPECT_GT(std::ranges::min(outcome_counts), 200);
}

TEST(FilterFilesTest, WritesAndJournalSizeAreBoundedForEachId) {
  constexpr std::uint64_t kLargeFilterBytes = 16 * kMiB;
  constexpr std::uint64_t kBatchCount = 60;
  SimulatedFileSystem file_system;
  get_or_throw(file_system.create_directory(kDirectory));
  FilterFiles files(file_system, kDirectory, 1);
  const KeyFilter filter(kLargeFilterBytes);
  files.reset_parts(filter);
  const std::vector<std::uint64_t> hashes(40000);
  for (std::uint64_t offset = 0; offset < kBatchCount; ++offset) {
    const FilterPosition position{1, Lsn{offset}};
    while (files.is_save_due(position)) ASSERT_TRUE(files.save_part(filter, position));
    ASSERT_TRUE(files.append_batch(position, {1, Lsn{offset + 1}}, hashes));
  }
  EXPECT_LT(file_system.get_written_byte_count(), kLargeFilterBytes + kBatchCount * hashes.size() * 41);
  std::uint64_t journal_bytes = 0;
  for (const auto& [lsn, path] : get_or_throw(FilterJournal(file_system, kDirectory, 1).list_files()))
    journal_bytes += get_or_throw(env::read_whole_file(file_system, path, env::Caching::kBuffered)).size();
  EXPECT_LT(journal_bytes, kLargeFilterBytes / 4 + 3 * kMiB);
}

// A change to this layout needs a new format version, or stored filters would give false negatives.
TEST(FilterFilesTest, HashAndChoiceOfBitsMatchFormatVersion1) {
  EXPECT_EQ(compute_checksum("transfer-1", 7), 5874310496611020652U);
  KeyFilter filter(4 * KeyFilter::kBlockBytes);
  filter.insert_hash(0x8000'0000'0000'0000 | 1 | 9 << 7 | 64 << 14 | 127 << 21);
  std::string expected(4 * KeyFilter::kBlockBytes, '\0');
  for (const int bit_index : {1, 128 + 9, 256 + 64, 384 + 127})
    expected[2 * KeyFilter::kBlockBytes + bit_index / 8] = static_cast<char>(1 << bit_index % 8);
  std::string actual;
  filter.read_bytes(0, filter.get_byte_count(), actual);
  EXPECT_EQ(actual, expected);
}

}  // namespace
}  // namespace sitelog::store
