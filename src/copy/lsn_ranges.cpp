#include "copy/lsn_ranges.h"

namespace sitelog::replication {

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
