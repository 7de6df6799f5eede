#include "base/deferred_copies.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <latch>
#include <thread>

#include "base/shared_bytes.h"

namespace sitelog {
namespace {

constexpr std::size_t kSourceBytes = 300;

// A buffer in which each deferred copy follows one byte that is written at once.
struct DeferredBuffer {
  explicit DeferredBuffer(std::size_t copy_count) {
    const std::size_t byte_count = copy_count * (1 + kSourceBytes);
    const auto memory = std::make_shared<std::string>(byte_count, '-');
    std::vector<DeferredCopies::Copy> list;
    for (std::size_t index = 0; index < copy_count; ++index) {
      const auto source = std::make_shared<std::string>(kSourceBytes, static_cast<char>('a' + index % 26));
      expected_bytes += '-';
      list.push_back({expected_bytes.size(), *source, source});
      expected_bytes += *source;
      sources.push_back(source);
    }
    const auto copies =
        std::make_shared<DeferredCopies>(std::shared_ptr<char>(memory, memory->data()), std::move(list));
    bytes = SharedBytes::make_deferred(copies, *memory);
  }

  std::ptrdiff_t count_owned_sources() const {
    return std::ranges::count(sources, false, &std::weak_ptr<std::string>::expired);
  }

  SharedBytes bytes;
  std::string expected_bytes;
  std::vector<std::weak_ptr<std::string>> sources;
};

TEST(DeferredCopiesTest, OwnsTheSourcesUntilTheFirstReadOfAnySlice) {
  DeferredBuffer buffer(/*copy_count=*/40);
  const SharedBytes slice = std::exchange(buffer.bytes, {}).make_slice(5000);
  EXPECT_EQ(slice.size(), buffer.expected_bytes.size() - 5000);
  EXPECT_EQ(buffer.count_owned_sources(), 40);
  EXPECT_EQ(slice.get_view(), buffer.expected_bytes.substr(5000));
  EXPECT_EQ(buffer.count_owned_sources(), 0);
}

TEST(DeferredCopiesTest, UnreadBytesReleaseTheirSources) {
  DeferredBuffer buffer(/*copy_count=*/3);
  buffer.bytes = {};
  EXPECT_EQ(buffer.count_owned_sources(), 0);
}

TEST(DeferredCopiesTest, EachConcurrentReaderSeesEveryCopy) {
  constexpr int kReaderCount = 4;
  for (std::size_t copy_count = 1; copy_count < 2000; copy_count += 31) {
    const DeferredBuffer buffer(copy_count);
    std::latch start(kReaderCount);
    std::vector<std::jthread> readers;
    readers.reserve(kReaderCount);
    for (int index = 0; index < kReaderCount; ++index) {
      readers.emplace_back([&] {
        start.arrive_and_wait();
        // The last copies end last, so they are compared first.
        EXPECT_TRUE(std::equal(buffer.expected_bytes.rbegin(), buffer.expected_bytes.rend(),
                               buffer.bytes.get_view().rbegin()))
            << "copy_count=" << copy_count;
      });
    }
  }
}

}  // namespace
}  // namespace sitelog
