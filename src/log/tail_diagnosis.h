#pragma once

#include <string>

#include "log/log_types.h"
#include "log/segment_file.h"

namespace sitelog::log {

struct Diagnosis {
  LogCondition condition = LogCondition::kClean;
  std::string detail;
  // With kTornTail: the end of the data after the invalid frame, if no marker shows that it is all from one
  // write. It may then hold flushed frames.
  std::optional<Lsn> ambiguous_end_lsn = std::nullopt;
};

// Decides why the valid frames of `segment` end at `scan.end_lsn`, by the decision table in
// docs/log-format.md. Modifies nothing.
Result<Diagnosis> diagnose_segment_end(const SegmentFile& segment, const ScanResult& scan,
                                       std::uint64_t max_write_bytes,
                                       std::optional<AckEntry> own_ack_entry = std::nullopt);

// Returns whether the files prove that the log once reached the frame boundary `lsn`, without reading the
// frames before it.
Result<bool> has_reached_lsn(const SegmentFile& segment, Lsn lsn);

// Returns the highest end LSN in a write marker after `from_lsn`, or 0 if there is none.
Result<Lsn> find_marked_end_lsn(const SegmentFile& segment, Lsn from_lsn);

std::string_view format_log_condition(LogCondition condition);

}  // namespace sitelog::log
