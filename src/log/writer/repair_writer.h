#pragma once

#include <span>

#include "log/segments/segment_set.h"
#include "log/segments/spare_segments.h"
#include "log/writer/end_bound.h"

namespace sitelog::log {

// Writes frames into the faulty range. Writes no marker or pattern, and changes no byte that can belong to
// another frame of the same history. Not thread-safe.
//
// If a frame shares an unreadable block with such bytes, the log continues in a new segment. The old file
// stays readable as a side file, because the read error may end.
class RepairWriter {
 public:
  RepairWriter(const LogDirectory& directory, SegmentSet& segments, SpareSegments& spares, EndBound& bound,
               std::uint64_t segment_bytes)
      : directory_(directory),
        segments_(segments),
        spares_(spares),
        bound_(bound),
        segment_bytes_(segment_bytes) {}

  // Writes and syncs the first of `frames`, which starts at the flushed LSN, and perhaps more of them.
  // Returns their end.
  Result<Lsn> write_frames(std::span<const Frame> frames);

 private:
  Result<bool> is_full_at(const SegmentFile& segment, Lsn lsn) const;
  Result<SegmentFile> start_segment(Lsn lsn);

  const LogDirectory& directory_;
  SegmentSet& segments_;
  SpareSegments& spares_;
  EndBound& bound_;
  const std::uint64_t segment_bytes_;
};

}  // namespace sitelog::log
