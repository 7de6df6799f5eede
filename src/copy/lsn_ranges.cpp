#include "copy/lsn_ranges.h"

#include <algorithm>

namespace sitelog::replication {

LsnRanges subtract_ranges(const LsnRanges& ranges, const LsnRanges& removed_ranges) {
  LsnRanges result;
  for (store::LsnRange range : ranges) {
    auto removed = std::ranges::upper_bound(removed_ranges, range.begin, {}, &store::LsnRange::end);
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
  for (const store::LsnRange range : ranges) {
    if (result.empty() || result.back().end != range.begin) result.push_back(range);
    result.back().end = range.end;
  }
  return result;
}

bool contains_range(const LsnRanges& ranges, store::LsnRange range) {
  const auto next = std::ranges::upper_bound(ranges, range.begin, {}, &store::LsnRange::end);
  return next != ranges.end() && next->begin <= range.begin && range.end <= next->end;
}

bool overlaps_range(const LsnRanges& ranges, store::LsnRange range) {
  const auto next = std::ranges::upper_bound(ranges, range.begin, {}, &store::LsnRange::end);
  return next != ranges.end() && next->begin < range.end;
}

std::uint64_t count_bytes(const LsnRanges& ranges, Lsn end_lsn) {
  std::uint64_t byte_count = 0;
  for (const store::LsnRange range : ranges) byte_count += std::min(range.end, end_lsn) - range.begin;
  return byte_count;
}

Result<LsnRanges> parse_ranges(const LogRangeList& list) {
  LsnRanges ranges;
  for (const LogRange& entry : list) {
    const store::LsnRange range{Lsn{entry.start_lsn()}, Lsn{entry.end_lsn()}};
    if (range.begin >= range.end || (!ranges.empty() && range.begin < ranges.back().end))
      return make_error("the range from lsn={} to lsn={} is empty or out of order", range.begin, range.end);
    ranges.push_back(range);
  }
  return ranges;
}

LogRangeList encode_ranges(const LsnRanges& ranges) {
  LogRangeList list;
  for (const store::LsnRange range : ranges) {
    LogRange& entry = *list.Add();
    entry.set_start_lsn(range.begin.get_offset());
    entry.set_end_lsn(range.end.get_offset());
  }
  return list;
}

}  // namespace sitelog::replication
