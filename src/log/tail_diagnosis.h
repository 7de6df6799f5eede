#pragma once

#include <string>

#include "log/log_types.h"
#include "log/segment_file.h"

namespace sitelog::log {

struct Diagnosis {
  LogCondition condition = LogCondition::kClean;
  std::string detail;
  // With kTornTail: data follows the invalid frame, and no marker shows that it is all from one write.
  bool may_hide_flushed_frames = false;
};

// Decides why the valid frames of `segment` end at `scan.end_lsn`, by the decision table in
// docs/log-format.md. Modifies nothing.
Result<Diagnosis> diagnose_segment_end(const SegmentFile& segment, const ScanResult& scan,
                                       std::uint64_t max_write_bytes);

// Returns whether the files prove that the log once reached the frame boundary `lsn`, without reading the
// frames before it.
Result<bool> has_reached_lsn(const SegmentFile& segment, Lsn lsn);

// Returns the highest end LSN in a write marker after `from_lsn`, or 0 if there is none.
Result<Lsn> find_marked_end_lsn(const SegmentFile& segment, Lsn from_lsn);

std::string_view format_log_condition(LogCondition condition);

}  // namespace sitelog::log
