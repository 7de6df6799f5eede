#include "copy/lsn_ranges.h"

#include <gtest/gtest.h>

#include <random>

namespace sitelog::replication {
namespace {

// Returns ranges below LSN 64.
LsnRanges draw_ranges(std::minstd_rand& random) {
  LsnRanges ranges;
  for (Lsn lsn; lsn < Lsn{56};) {
    const Lsn end_lsn = lsn + (1 + random() % 8);
    if (random() % 3 != 0) ranges.push_back({lsn, end_lsn});
    lsn = end_lsn;
  }
  return ranges;
}

std::uint64_t make_bitmap(const LsnRanges& ranges) {
  std::uint64_t bitmap = 0;
  for (const store::LsnRange range : ranges) {
    bitmap |= ((std::uint64_t{1} << (range.end - range.begin)) - 1) << range.begin.get_offset();
  }
  EXPECT_TRUE(parse_ranges(encode_ranges(ranges)));
  return bitmap;
}

TEST(LsnRangesTest, AgreesWithBitmaps) {
  for (unsigned seed = 1; seed <= 1000; ++seed) {
    std::minstd_rand random(seed);
    const LsnRanges left = draw_ranges(random);
    const LsnRanges right = draw_ranges(random);
    EXPECT_EQ(make_bitmap(subtract_ranges(left, right)), make_bitmap(left) & ~make_bitmap(right)) << seed;
    EXPECT_EQ(make_bitmap(intersect_ranges(left, right)), make_bitmap(left) & make_bitmap(right)) << seed;
    EXPECT_EQ(make_bitmap(merge_ranges(left)), make_bitmap(left)) << seed;
    for (const store::LsnRange range : right) {
      EXPECT_EQ(contains_range(merge_ranges(left), range), (make_bitmap({range}) & ~make_bitmap(left)) == 0)
          << seed;
      EXPECT_EQ(overlaps_range(left, range), (make_bitmap({range}) & make_bitmap(left)) != 0) << seed;
    }
    EXPECT_EQ(intersect_ranges(left, {{Lsn{}, Lsn::max()}}), left) << seed;
  }
}

TEST(LsnRangesTest, RejectsEmptyAndOverlappingRanges) {
  for (const store::LsnRange range : {store::LsnRange{Lsn{9}, Lsn{12}}, {Lsn{12}, Lsn{12}}}) {
    EXPECT_FALSE(parse_ranges(encode_ranges({{Lsn{5}, Lsn{10}}, range})));
  }
}

}  // namespace
}  // namespace sitelog::replication
