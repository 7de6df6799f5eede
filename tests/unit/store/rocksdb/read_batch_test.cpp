#include "store/rocksdb/read_batch.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "env/buffer_pool.h"
#include "store/rocksdb/rocksdb_storage.h"
#include "support/temporary_directory.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kPageBytes = 4096;

// Each page of the file repeats the letter of its index.
class ReadBatchTest : public testing::Test {
 protected:
  void SetUp() override {
    for (std::ofstream stream(path_); const char letter : {'a', 'b', 'c'})
      stream << std::string(kPageBytes, letter);
    rocksdb::FileOptions options;
    options.use_direct_reads = true;
    if (!ReadBatch::is_supported() ||
        !file_system_->NewRandomAccessFile(path_, options, &file_, nullptr).ok())
      GTEST_SKIP() << "this host has no io_uring or no O_DIRECT";
  }

  // Returns the page's last byte, '-' after the end of the file, or '!' after an error.
  char read_page(std::size_t index) const {
    const std::shared_ptr<char> buffer = env::allocate_aligned(kPageBytes);
    rocksdb::Slice bytes;
    if (!file_->Read(index * kPageBytes, kPageBytes, {}, &bytes, buffer.get(), nullptr).ok()) return '!';
    return bytes.size() == kPageBytes ? bytes[kPageBytes - 1] : '-';
  }

  std::optional<std::string> try_pages(const std::vector<std::size_t>& indexes) {
    std::string letters;
    const bool is_complete = batch_.try_lookup([&] {
      for (const std::size_t index : indexes) letters += read_page(index);
    });
    return is_complete ? std::optional(letters) : std::nullopt;
  }

  test_support::TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "file";
  const std::shared_ptr<rocksdb::FileSystem> file_system_ =
      ReadBatch::wrap_file_system(rocksdb::FileSystem::Default());
  std::unique_ptr<rocksdb::FSRandomAccessFile> file_;
  ReadBatch batch_;
};

TEST_F(ReadBatchTest, LookupIsIncompleteUntilEachOfItsReadsHasEnded) {
  EXPECT_EQ(try_pages({0, 1}), std::nullopt);
  EXPECT_EQ(try_pages({0}), std::nullopt);
  EXPECT_EQ(try_pages({2}), std::nullopt);
  EXPECT_EQ(read_page(1), 'b');  // Outside a lookup.
  batch_.complete_reads();
  EXPECT_EQ(try_pages({0, 2}), "ac");
  EXPECT_EQ(try_pages({0, 1}), std::nullopt);
  batch_.complete_reads();
  EXPECT_EQ(try_pages({0, 1}), "ab");
}

TEST_F(ReadBatchTest, LookupRepeatsAShortReadItself) {
  EXPECT_EQ(try_pages({3}), std::nullopt);
  batch_.complete_reads();
  EXPECT_EQ(try_pages({3}), "-");
}

TEST_F(ReadBatchTest, LookupThatOpensAFileWaitsForItsReads) {
  EXPECT_EQ(try_pages({0}), std::nullopt);
  char letter = 0;
  EXPECT_TRUE(batch_.try_lookup([&] {
    ASSERT_TRUE(file_system_->NewRandomAccessFile(path_, {}, &file_, nullptr).ok());
    letter = read_page(1);
  }));
  EXPECT_EQ(letter, 'b');
  batch_.complete_reads();  // The file of the queued read has been closed.
}

void evict_files(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const int descriptor = ::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC);
    ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    ::close(descriptor);
  }
}

bool supports_direct_reads(const std::filesystem::path& directory) {
  const int descriptor = ::open((directory / "probe").c_str(), O_CREAT | O_RDWR | O_DIRECT | O_CLOEXEC, 0600);
  return descriptor >= 0 && ::close(descriptor) == 0;
}

class ColdLookupTest : public testing::TestWithParam<bool> {};

// The block cache is too small for the indexes and filters, and compactions replace the files meanwhile.
TEST_P(ColdLookupTest, BatchesOfAnySizeAgreeWithTheModel) {
  constexpr std::uint64_t kKeyCount = 40000;
  const test_support::TemporaryDirectory directory;
  if (GetParam() && !supports_direct_reads(directory.get_path())) GTEST_SKIP() << "this host has no O_DIRECT";
  const auto storage = open_rocksdb_storage({.directory = directory.get_path() / "store",
                                             .memory_bytes = 256 * kKiB,
                                             .min_ingested_row_count = 1,
                                             .use_direct_reads = GetParam()});
  ASSERT_TRUE(storage) << storage.error().message;
  std::mt19937_64 random(1);
  std::map<std::string, std::string> model;
  for (std::uint64_t step = 1; step <= 30; ++step) {
    std::map<std::string, std::string> changes;
    for (int index = 0; index < 2000; ++index)
      changes[std::to_string(random() % kKeyCount)] = std::string(random() % 100, 'v') + std::to_string(step);
    std::vector<Row> rows;
    for (const auto& [name, value] : changes)
      rows.push_back({{KeySpace::kAccount, name}, {model[name] = value}});
    ASSERT_TRUE(storage.value()->write({.rows = rows, .state = {{Epoch{1}, Lsn{step}}}}));
    ASSERT_TRUE(storage.value()->flush());
    evict_files(directory.get_path() / "store");

    std::vector<std::string> names(1 + random() % 200);
    std::vector<Key> keys;
    std::vector<std::optional<std::string>> expected;
    for (std::string& name : names) {
      name = std::to_string(random() % kKeyCount);
      keys.push_back({KeySpace::kAccount, name});
      expected.push_back(model.contains(name) ? std::optional(model[name]) : std::nullopt);
    }
    std::vector<std::optional<std::string>> actual(keys.size(), "not visited");
    ASSERT_TRUE(storage.value()->create_snapshot()->get_versions(
        keys, IoMode::kBlocking,
        [&](std::size_t index, const Version& version) { actual[index] = version.value; }));
    ASSERT_EQ(actual, expected) << "step=" << step;
  }
}

INSTANTIATE_TEST_SUITE_P(DirectReads, ColdLookupTest, testing::Bool());

}  // namespace
}  // namespace sitelog::store
