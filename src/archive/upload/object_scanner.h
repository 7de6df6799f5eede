// Object boundaries follow from the log and the trim record alone, so every uploader finds the same ones.
#pragma once

#include <vector>

#include "base/lsn_ranges.h"
#include "consensus/record/history.h"
#include "log/log.h"

namespace sitelog::archive {

// An object ends with the first frame that reaches a multiple of this LSN, that writes kArchiveCutKey, or
// that precedes a gap.
inline constexpr std::uint64_t kObjectBoundaryBytes = 16 * kMiB;

// Collects the frames of one object. Not thread-safe.
class ObjectScanner {
 public:
  // The object starts at `range.begin`, and the next gap at `range.end`.
  explicit ObjectScanner(LsnRange range) : range_(range), next_lsn_(range.begin) {}

  // Blocks. Reads on until the object is complete, or up to `commit_lsn`, a frame end on `history`. After an
  // error, get_next_lsn is that of the frame that could not be read.
  Result<> read_frames(const log::Log& log, const consensus::History& history, Lsn commit_lsn);

  Lsn get_start_lsn() const { return range_.begin; }
  Lsn get_next_lsn() const { return next_lsn_; }
  bool is_complete() const { return is_complete_; }
  const std::vector<log::Frame>& get_frames() const { return frames_; }

 private:
  const LsnRange range_;
  Lsn next_lsn_;
  std::vector<log::Frame> frames_;
  bool is_complete_ = false;
};

}  // namespace sitelog::archive
