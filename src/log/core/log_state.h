// The parts of an open Log. open.cpp opens it, reads.cpp reads it and writes.cpp changes it.
#pragma once

#include <set>
#include <shared_mutex>

#include "base/encoding.h"
#include "log/log.h"
#include "log/reader/boundary_index.h"
#include "log/reader/frame_cache.h"
#include "log/writer/end_bound.h"
#include "log/writer/repair_writer.h"
#include "log/writer/segment_writer.h"

namespace sitelog::log {

struct Log::State {
  State(const LogDirectory& log_directory, const LogOptions& log_options,
        const std::vector<SegmentName>& names)
      : options(log_options),
        directory(log_directory),
        segments(directory.get_file_system(), directory.get_path(), names, options.max_open_segment_count),
        spares(directory.get_file_system(), directory.get_path(),
               align_up(options.segment_bytes, env::kBlockBytes)),
        scanner(directory, segments, boundaries, options.segment_bytes),
        bound(directory),
        writer(segments, spares, options),
        repair_writer(directory, segments, spares, bound, options.segment_bytes) {}

  Result<LogScan> create_first_segment(Lsn start_lsn, std::optional<Lsn> saved_lsn);
  Result<LogScan> scan_segments(Lsn scan_from_lsn, std::optional<Lsn> saved_lsn,
                                const std::vector<std::filesystem::path>& unidentified_paths);

  // Makes the files agree with a log that is flushed up to `flushed_lsn`: saves the bound of a faulty range,
  // or else erases whatever follows. Requires write_mutex.
  Result<> settle_end(Lsn flushed_lsn);
  Result<> erase_from(Lsn end_lsn);
  Result<Lsn> write_batch(std::span<const Frame> frames);

  // As Log::find_segment_from, for a log that ends at `end_lsn`.
  std::optional<SegmentInfo> find_segment_from(Lsn lsn, Lsn end_lsn) const;
  // Opens the segment that holds `lsn`, limited to its flushed frames.
  Result<SegmentFile> open_flushed_segment(Lsn lsn);
  // These bypass the cache.
  Result<std::vector<Frame>> read_stored_frames(Lsn from_lsn, std::size_t max_bytes);
  Result<Frame> find_stored_frame(Lsn lsn);
  // Removes the first void frame and those after it. Fails if none remains.
  Result<> remove_void_frames(std::vector<Frame>& frames);

  std::shared_lock<std::shared_mutex> lock_for_reading() {
    const std::lock_guard gate_lock(reader_gate);
    return std::shared_lock(read_mutex);
  }

  const LogOptions options;
  const LogDirectory directory;
  SegmentSet segments;
  SpareSegments spares;
  BoundaryIndex boundaries;
  LogScanner scanner;
  EndBound bound;
  OpenReport open_report;
  std::unique_ptr<FrameCache> cache;

  std::mutex write_mutex;  // Guards the next three members, and changes to is_truncation_pending.
  SegmentWriter writer;
  RepairWriter repair_writer;
  bool is_writer_at_end = false;  // `writer` continues at the flushed LSN, and only padding follows that.
  std::atomic<bool> is_truncation_pending = false;  // The files still hold discarded frames.
  std::atomic<std::uint64_t> truncation_count = 0;

  // Disk reads share read_mutex and a truncation excludes them. The truncation holds reader_gate while it
  // waits, so that overlapping reads cannot starve it.
  std::mutex reader_gate;
  std::shared_mutex read_mutex;

  std::mutex damage_mutex;       // Guards the next two members.
  std::set<Lsn> damage_reports;  // Start LSNs of segments.
  FramePredicate is_void;
  std::atomic<bool> is_void_check_complete = true;
};

}  // namespace sitelog::log
