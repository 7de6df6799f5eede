#include "store/row_collector.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "store/tail/tail.h"

namespace sitelog::store {
namespace {

// Writes one frame for each batch, and compares its rows with a map.
class RowCollectorTest : public testing::Test {
 protected:
  void expect_sorted_rows(const std::vector<std::string>& names) {
    const FrameMark begin = tail_.get_frames().find_mark(lsn_);
    std::map<std::string, std::string> values;
    for (const std::string& name : names) {
      lsn_ = lsn_ + 100;
      const std::string& value = values[name] = std::to_string(lsn_.get_offset());
      const Key key{KeySpace::kKeyValue, name};
      tail_.insert(key, hash_key(key), {value, {Epoch{1}, lsn_}});
    }
    tail_.finish_frame({Epoch{1}, lsn_}, /*log_time_us=*/0, /*claim_id=*/0);
    collector_.collect_rows(tail_.get_arena(), begin, tail_.get_frames().find_mark(lsn_), std::nullopt);

    using Pairs = std::vector<std::pair<std::string, std::string>>;
    Pairs rows;
    for (const Row& row : collector_.get_rows()) rows.emplace_back(row.key.name, row.version.value.value());
    EXPECT_EQ(rows, Pairs(values.begin(), values.end()));
  }

  Tail tail_{4 * kMiB, {}, nullptr};
  Lsn lsn_;
  RowCollector collector_;
};

TEST_F(RowCollectorTest, LastKeyShortensTheSharedBytes) {
  expect_sorted_rows({"bank-a-z", "bank-a-b", "bank-a-c", "bank-b-a"});
  expect_sorted_rows({"bank-z", "bank-y", "bank", ""});
  expect_sorted_rows({"b", "a"});
}

TEST_F(RowCollectorTest, SortsKeysWhoseSharedBytesShrinkRepeatedly) {
  std::mt19937 random(1);
  for (const std::size_t key_count : {1000, 50, 2000, 1}) {
    std::vector<std::string> names;
    for (std::size_t index = 0; index < key_count; ++index) {
      std::string& name = names.emplace_back(20 - 15 * index / key_count, 'k');
      for (std::size_t count = random() % 12; count > 0; --count) name += "\0a\xff"[random() % 3];
    }
    expect_sorted_rows(names);
  }
}

}  // namespace
}  // namespace sitelog::store
