#include "ledger/value_coding.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "store/tail/tail_index.h"

namespace sitelog::ledger {
namespace {

TEST(ValueCodingTest, WordWiseVarintsEqualByteWiseOnes) {
  std::mt19937_64 random(1);
  for (unsigned shift = 0; shift < 64; ++shift) {
    for (const std::uint64_t number : {std::uint64_t{1} << shift, UINT64_MAX >> shift, random() >> shift}) {
      std::string expected;
      store::append_varint(expected, number);
      char buffer[kMaxVarintBytes];
      ASSERT_EQ(std::string_view(buffer, write_wide_varint(buffer, number)), expected) << number;
      ASSERT_EQ(store::compute_varint_size(number), expected.size()) << number;
      for (const std::string_view suffix : {"", "\x01", "\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF"}) {
        const std::string input = expected + std::string(suffix);
        ByteReader reader(input);
        ASSERT_EQ(reader.read_varint(), number);
        ASSERT_EQ(reader.get_remainder(), suffix) << number;
      }
      ByteReader truncated_reader(std::string_view(expected).substr(0, expected.size() - 1));
      truncated_reader.read_varint();
      ASSERT_TRUE(truncated_reader.has_failed()) << number;
    }
  }
}

TEST(ValueCodingTest, ShortCopiesAndComparisonsCoverEachByte) {
  for (std::size_t size = 0; size <= 70; ++size) {
    std::string name(size, '\0');
    std::iota(name.begin(), name.end(), '0');
    std::string output(size + 2, '-');
    ASSERT_EQ(store::write_bytes(&output[1], name), &output[size + 1]);
    ASSERT_EQ(output, "-" + name + "-");
    const store::Key key{store::KeySpace::kAccount, name};
    ASSERT_TRUE(store::is_same_key(key, {key.space, std::string_view(output).substr(1, size)}));
    ASSERT_FALSE(store::is_same_key(key, {store::KeySpace::kTransfer, name}));
    for (std::size_t index = 0; index < size; ++index) {
      std::string other_name = name;
      other_name[index] = '-';
      ASSERT_FALSE(store::is_same_key(key, {key.space, other_name})) << "size=" << size << " index=" << index;
    }
  }
}

}  // namespace
}  // namespace sitelog::ledger
