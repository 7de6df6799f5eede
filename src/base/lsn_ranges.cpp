#include "base/lsn_ranges.h"

#include <algorithm>
#include <iterator>

namespace sitelog {

LsnRanges subtract_ranges(const LsnRanges& ranges, const LsnRanges& removed_ranges) {
  LsnRanges result;
  for (LsnRange range : ranges) {
    auto removed = std::ranges::upper_bound(removed_ranges, range.begin, {}, &LsnRange::end);
    for (; removed != removed_ranges.end() && removed->begin < range.end; ++removed) {
      if (range.begin < removed->begin) result.push_back({range.begin, removed->begin});
      range.begin = removed->end;
    }
    if (range.begin < range.end) result.push_back(range);
  }
  return result;
}

LsnRanges intersect_ranges(const LsnRanges& ranges, const LsnRanges& other_ranges) {
  return subtract_ranges(ranges, subtract_ranges(ranges, other_ranges));
}

LsnRanges merge_ranges(const LsnRanges& ranges) {
  LsnRanges result;
  for (const LsnRange range : ranges) {
    if (result.empty() || result.back().end != range.begin) result.push_back(range);
    result.back().end = range.end;
  }
  return result;
}

LsnRanges unite_ranges(const LsnRanges& ranges, const LsnRanges& other_ranges) {
  LsnRanges result;
  std::ranges::merge(ranges, subtract_ranges(other_ranges, ranges), std::back_inserter(result), {},
                     &LsnRange::begin, &LsnRange::begin);
  return merge_ranges(result);
}

bool contains_range(const LsnRanges& ranges, LsnRange range) {
  const auto next = std::ranges::upper_bound(ranges, range.begin, {}, &LsnRange::end);
  return next != ranges.end() && next->begin <= range.begin && range.end <= next->end;
}

bool overlaps_range(const LsnRanges& ranges, LsnRange range) {
  const auto next = std::ranges::upper_bound(ranges, range.begin, {}, &LsnRange::end);
  return next != ranges.end() && next->begin < range.end;
}

std::uint64_t count_bytes(const LsnRanges& ranges, Lsn end_lsn) {
  std::uint64_t byte_count = 0;
  for (const LsnRange range : ranges) byte_count += std::min(range.end, end_lsn) - range.begin;
  return byte_count;
}

}  // namespace sitelog
