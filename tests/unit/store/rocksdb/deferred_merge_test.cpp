// A merge that does not fit on the disk must not keep smaller merges from running, or writes would stop.
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/check.h"
#include "store/rocksdb/rocksdb_schema.h"
#include "store/rocksdb/rocksdb_storage.h"
#include "store/rocksdb/transfer_merge_policy.h"
#include "support/private_disk.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kValueBytes = 1000;
// More than a test writes while a merge runs, as a node reserves room for its log.
constexpr std::uint64_t kReservedBytes = 16 * kMiB;
constexpr unsigned kHangTimeoutSeconds = 120;

// Each batch becomes one sorted run that overlaps all others.
class RunWriter {
 public:
  RunWriter(const std::filesystem::path& directory, KeySpace space,
            std::optional<Duration> merge_wait_timeout = {})
      : directory_(directory),
        space_(space),
        storage_(get_or_throw(open_rocksdb_storage({.directory = directory / "store",
                                                    .memory_bytes = 24 * kMiB,
                                                    .min_ingested_row_count = 1,
                                                    .min_free_bytes = kReservedBytes,
                                                    .merge_wait_timeout = merge_wait_timeout}))) {
    alarm(kHangTimeoutSeconds);
  }

  void write_run(std::uint64_t first_number, std::uint64_t row_count) {
    std::vector<std::string> names;
    for (std::uint64_t number = first_number; number < first_number + row_count; ++number)
      names.push_back(fmt::format("{:016x}", number * 0x9e3779b97f4a7c15));
    std::ranges::sort(names);
    const std::string value(kValueBytes, 'v');
    std::vector<Row> rows;
    rows.reserve(names.size());
    for (const std::string& name : names) rows.push_back({{space_, name}, {value}});
    get_or_throw(storage_->write(
        {.rows = rows, .state = {{Epoch{1}, storage_->get_applied_state().position.lsn + 1}}}));
    get_or_throw(storage_->flush());
  }

  void limit_merge_space(std::uint64_t byte_count) const {
    std::ofstream(directory_ / "filler") << std::string(get_free_bytes() - kReservedBytes - byte_count, 'x');
    std::this_thread::sleep_for(std::chrono::milliseconds(1500));  // CompactionBudget polls every second.
  }

  void remove_filler() const { std::filesystem::remove(directory_ / "filler"); }
  std::uint64_t get_free_bytes() const { return std::filesystem::space(directory_).available; }

  std::uint64_t count_rows() const {
    std::uint64_t row_count = 0;
    get_or_throw(
        storage_->create_snapshot()->scan({space_, ""}, [&](const Row&) { return ++row_count != 0; }));
    return row_count;
  }

 private:
  const std::filesystem::path directory_;
  const KeySpace space_;
  const std::unique_ptr<Storage> storage_;
};

TEST(DeferredMergeDeathTest, AccountWritesContinueAndTheFullMergeRunsWhenSpaceReturns) {
  test_support::run_on_private_disk([](const std::filesystem::path& directory) {
    RunWriter writer(directory, KeySpace::kAccount);
    writer.write_run(0, 20000);
    const std::uint64_t merged_free_bytes = writer.get_free_bytes();
    writer.limit_merge_space(24 * kMiB);
    writer.write_run(0, 6000);  // Over a quarter of the accounts, so the full merge is due.
    for (std::uint64_t number = 0; number < 100; ++number) writer.write_run(6000 + 10 * number, 10);

    writer.remove_filler();
    SITELOG_CHECK(writer.get_free_bytes() < merged_free_bytes - 7 * kMiB, "the merge was not deferred");
    // A running merge also takes space, so the old versions are gone only when this ends.
    while (writer.get_free_bytes() < merged_free_bytes - 4 * kMiB) {
      writer.write_run(0, 2);
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    SITELOG_CHECK(writer.count_rows() == 20000, "row_count={}", writer.count_rows());
  });
}

TEST(DeferredMergeDeathTest, WriteThatWaitsForAMergeWithoutSpaceTimesOutAndCanBeRepeated) {
  test_support::run_on_private_disk([](const std::filesystem::path& directory) {
    RunWriter writer(directory, KeySpace::kTransfer, std::chrono::milliseconds(50));
    std::uint64_t row_count = 0;
    const auto try_write = [&] {
      try {
        writer.write_run(row_count, 20);
      } catch (const ErrorException& error) {
        SITELOG_CHECK(std::string_view(error.what()).find("merges") != std::string_view::npos, "{}",
                      error.what());
        return false;
      }
      row_count += 20;
      return true;
    };
    writer.limit_merge_space(0);
    while (try_write()) {
    }
    writer.remove_filler();
    while (!try_write()) {
    }
    SITELOG_CHECK(writer.count_rows() == row_count, "row_count={}", writer.count_rows());
  });
}

// Each run is about as large as all newer ones together, so all of them qualify for one merge.
TEST(DeferredMergeDeathTest, TransferWritesContinueWhileAMergeOfAllRunsDoesNotFit) {
  test_support::run_on_private_disk([](const std::filesystem::path& directory) {
    RunWriter writer(directory, KeySpace::kTransfer);
    std::uint64_t row_count = 0;
    const auto add_run = [&](std::uint64_t count) {
      writer.write_run(std::exchange(row_count, row_count + count), count);
    };
    for (std::uint64_t count = 25600; count >= 200; count /= 2) add_run(count);
    writer.limit_merge_space(40 * kMiB);
    for (int count = 0; count < 60; ++count) add_run(200);
    SITELOG_CHECK(writer.count_rows() == row_count, "row_count={}; expected {}", writer.count_rows(),
                  row_count);
  });
}

// The newer runs are over 1,000 times as large as the first, and a merge of all runs does not fit.
TEST(DeferredMergeDeathTest, TransferWritesContinueAfterASmallFirstRun) {
  test_support::run_on_private_disk([](const std::filesystem::path& directory) {
    RunWriter writer(directory, KeySpace::kTransfer);
    writer.write_run(0, 2);
    writer.write_run(2, 30000);
    writer.limit_merge_space(24 * kMiB);
    for (std::uint64_t index = 0; index < 100; ++index) writer.write_run(30002 + 10 * index, 10);
    SITELOG_CHECK(writer.count_rows() == 31002, "row_count={}; expected 31002", writer.count_rows());
  });
}

TEST(DeferredMergeDeathTest, ASmallFirstRunOfTransfersIsMergedOnceIfTheMergeFits) {
  test_support::run_on_private_disk([](const std::filesystem::path& directory) {
    alarm(kHangTimeoutSeconds);
    const Schema schema = make_schema({.directory = directory, .memory_bytes = 24 * kMiB});
    rocksdb::DB* opened_database = nullptr;
    get_or_throw(
        convert_status(rocksdb::DB::Open({schema.database, schema.families[kTransferFamilyIndex].options},
                                         directory / "store", &opened_database),
                       "open"));
    const std::unique_ptr<rocksdb::DB> database(opened_database);
    const auto add_run = [&](int index, std::size_t value_bytes) {
      get_or_throw(
          convert_status(database->Put({}, fmt::to_string(index), std::string(value_bytes, 'v')), "write"));
      get_or_throw(convert_status(database->Flush({}), "flush"));
    };
    const auto update_and_check = [&](std::uint64_t spare_bytes, bool expects_full_merge) {
      get_or_throw(update_transfer_merges(*database, database->DefaultColumnFamily(), spare_bytes));
      const unsigned percent =
          database->GetOptions().compaction_options_universal.max_size_amplification_percent;
      SITELOG_CHECK((percent != kUnlimitedNewRunPercent) == expects_full_merge, "percent={} spare_bytes={}",
                    percent, spare_bytes);
    };
    add_run(0, 1);
    for (int index = 1; index < kTransferMerges.trigger_run_count - 1; ++index) add_run(index, 100 * kKiB);
    update_and_check(kGiB, /*expects_full_merge=*/true);
    update_and_check(kMiB, /*expects_full_merge=*/false);
    update_and_check(kGiB, /*expects_full_merge=*/true);

    add_run(kTransferMerges.trigger_run_count, 100 * kKiB);
    for (rocksdb::ColumnFamilyMetaData metadata; metadata.file_count != 1;) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      metadata = {};
      database->GetColumnFamilyMetaData(&metadata);
    }
    for (int index = 1; index < kTransferMerges.trigger_run_count - 1; ++index) add_run(index, 1);
    update_and_check(kGiB, /*expects_full_merge=*/false);
  });
}

}  // namespace
}  // namespace sitelog::store
