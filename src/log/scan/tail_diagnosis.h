// The decision table of docs/log-format.md: how far the last segment can have been flushed.
#pragma once

#include <cstdint>
#include <string>

#include "log/format/padding.h"
#include "log/log_types.h"
#include "log/segment_file.h"

namespace sitelog::log {

// What bounds the flushed log. Zeros are no evidence, because damage produces them too.
enum class EndEvidence : std::uint8_t {
  kNone,
  kTruncation,      // A truncation's marker.
  kMarker,          // A marker that no later write has replaced.
  kPattern,         // A sector that no write has replaced.
  kUnwrittenSpace,  // The file system has never written the rest of the file.
  kFileEnd,         // The file has its preallocated size, or it is a copy that ends with a whole frame.
};

struct TailDiagnosis {
  EndEvidence evidence = EndEvidence::kNone;
  // No frame beyond it was reported as flushed. It can be below the end of the valid frames.
  Lsn max_end_lsn = Lsn::max();
  LogCondition condition = LogCondition::kDamaged;
};

// Whether a whole frame fits between the two LSNs.
constexpr bool has_room_for_frame(Lsn end_lsn, Lsn max_end_lsn) {
  return max_end_lsn - end_lsn >= kFramePrefixBytes;
}

// `segment` is the last one, and has no valid frame at the frame boundary `lsn`. Modifies nothing. A read
// error only removes evidence.
TailDiagnosis diagnose_tail(const SegmentFile& segment, Lsn lsn, Salt salt, std::uint64_t segment_bytes);

// Returns the end LSN of the marker that bounds `segment`, if there is one after `lsn`.
std::optional<Lsn> find_marked_end(const SegmentFile& segment, Lsn lsn, Salt salt);

// Returns the text for operators about a log whose frames end as `scan` says. Empty if it is clean.
std::string describe_tail(const ScanResult& scan, const TailDiagnosis& diagnosis);

}  // namespace sitelog::log
