#pragma once

#include <span>

#include "log/format/padding.h"
#include "log/log_types.h"
#include "log/segments/segment_set.h"
#include "log/segments/spare_segments.h"

namespace sitelog::log {

// Writes the end of the log. Not thread-safe.
//
// The scan relies on these invariants:
// - At most one write is unsynced, and it replaces the marker of the previous write to its segment.
// - Beyond that write, the last segment holds only the pattern and unwritten space.
// - A segment is preallocated before it gets a frame, and gets its name after all earlier frames are synced.
// - That name is durable before a frame of the segment counts as flushed.
class SegmentWriter {
 public:
  SegmentWriter(SegmentSet& segments, SpareSegments& spares, const LogOptions& options);

  // Durably erases everything from `end_lsn` and continues there. Must succeed before write_frames.
  // It rewrites the block that holds `end_lsn`. If that is unreadable, it starts a segment at `end_lsn`
  // instead, and returns the start LSN of the previous one, which may need a repair. It never changes a frame
  // before `end_lsn`.
  Result<std::optional<Lsn>> reset_end(Lsn end_lsn, Salt salt);
  // Writes and syncs one frame of any size, or several within max_write_bytes, that start at the flushed
  // LSN. After an error, the caller passes the same first frame again or calls reset_end.
  Result<> write_frames(std::span<const Frame> frames);
  // Returns how many bytes of frames the next write_frames should have at most.
  std::uint64_t get_batch_bytes() const;
  void set_may_prewrite(bool may_prewrite) { may_prewrite_ = may_prewrite; }

 private:
  Result<> erase_rest();
  Result<> allocate_segment();
  Result<> start_next_segment();
  // Writes from synced_lsn_ to `end_lsn` and syncs.
  Result<> write_range(std::span<const Frame> frames, Lsn flushed_lsn, Lsn end_lsn);
  // Returns how many bytes of the pattern to append to a write that ends at the file offset `end_offset`.
  std::size_t choose_prewrite_bytes(std::uint64_t end_offset) const;

  SegmentSet& segments_;
  SpareSegments& spares_;
  const LogOptions options_;

  Salt salt_{};
  SegmentFile segment_;
  bool is_allocated_ = false;
  bool is_name_synced_ = true;
  Lsn synced_lsn_;  // Inside a frame only while one larger than max_write_bytes is being written.
  bool has_incomplete_write_ = false;
  bool may_prewrite_ = true;
  std::uint64_t written_offset_ = 0;       // The file's blocks below it have been written.
  std::uint64_t average_write_bytes_ = 0;  // An exponential moving average, without prewrites.
  // Starts with the synced part of the block that holds synced_lsn_, which the next write repeats.
  std::shared_ptr<char> buffer_;
};

}  // namespace sitelog::log
