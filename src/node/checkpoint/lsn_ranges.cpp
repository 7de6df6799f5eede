#include "node/checkpoint/lsn_ranges.h"

#include <algorithm>

namespace sitelog::node {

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

void append_range(LogRangeList& list, store::LsnRange range) {
  LogRange& entry = *list.Add();
  entry.set_start_lsn(range.begin.get_offset());
  entry.set_end_lsn(range.end.get_offset());
}

}  // namespace sitelog::node
