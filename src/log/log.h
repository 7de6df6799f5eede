// One node's copy of the replicated log. docs/log-format.md describes the files and their recovery.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <vector>

#include "base/lsn_ranges.h"
#include "env/file_system.h"
#include "log/frame.h"
#include "log/log_types.h"

namespace sitelog::log {

// Starts no threads and reads no clocks: LogWriter, or a simulator, calls flush and prepare_segment.
// One owner thread calls append, truncate and the functions that change the maximum end LSN. All other
// functions are thread-safe.
//
// The end LSN is the node's verified LSN: the frames from `scan_from_lsn` up to it are intact. From the
// maximum end LSN on, this log has never reported a frame as flushed. The bytes in between are the faulty
// range. Appending repairs that range in place, and the range ends when the end LSN reaches its end.
//
// Invariants:
// - start LSN <= flushed LSN <= end LSN <= maximum end LSN. All but the last are frame boundaries.
// - Only truncate and lower_max_end_lsn give up a byte of the faulty range.
// - The maximum end LSN is durable before a repair overwrites the evidence for it.
class Log {
 public:
  // Blocks trim for as long as a copy exists. May outlive the log.
  using Pin = std::shared_ptr<const void>;
  // Returns true to keep the segment [start_lsn, end_lsn).
  using KeepPredicate = std::function<bool(Lsn start_lsn, Lsn end_lsn)>;
  using FramePredicate = std::function<bool(const Frame& frame)>;

  // Creates or opens the log in `directory`, and changes no byte of a segment. Damage and unreadable blocks
  // are no errors: they end the verified log, and start the faulty range.
  //
  // `scan_from_lsn` is the store's applied LSN, and the end LSN is never below it. Earlier damage is only
  // reported, by take_damage_reports. Pass nullopt if the store does not open: the scan then covers about the
  // last GiB. A log that was trimmed beyond `scan_from_lsn` is clean: compare get_start_lsn().
  //
  // `directory` may instead hold only synced copies of a peer's segments under their original names, the
  // last one cut at any frame boundary. Damage can leave the same files, so a copy needs
  // mark_as_copy. `file_system` must outlive the log.
  static Result<std::unique_ptr<Log>> open(env::FileSystem& file_system,
                                           const std::filesystem::path& directory, const LogOptions& options,
                                           std::optional<Lsn> scan_from_lsn);
  ~Log();  // Does not flush.

  const OpenReport& get_open_report() const;

  Lsn get_start_lsn() const;  // The log is contiguous from here to the end.
  Lsn get_end_lsn() const;
  Lsn get_flushed_lsn() const;
  // Equals the end LSN unless there is a faulty range. Lsn::max() if nothing bounds that range.
  Lsn get_max_end_lsn() const;
  bool has_faulty_range() const;

  // Neither waits for the disk. The next flush makes the change durable, even if it has no frames.
  //
  // For other evidence that the log reached `lsn`, such as the boot page. Only before the first append.
  void raise_max_end_lsn(Lsn lsn);
  // For proof that this node holds no valid log from `lsn` on: the history, the current primary's end LSN,
  // or the boot page in place of a missing bound. Never discards a verified frame.
  void lower_max_end_lsn(Lsn lsn);

  // Blocks. Returns the intact frames at the frame boundary `from_lsn`, which may lie in the faulty range,
  // also beyond damage. They end before the first that `is_in_history` refuses, and `max_bytes` applies as
  // in read_frames. Returns nothing if the frame is damaged, unreadable or absent.
  std::vector<Frame> read_intact_frames(Lsn from_lsn, std::size_t max_bytes,
                                        const FramePredicate& is_in_history) const;
  // Blocks. Continues the verification: returns read_intact_frames at the end LSN. The owner appends those
  // that still start at the end LSN, which rewrites nothing that is intact on the disk. Call it after each
  // frame from a peer, and from time to time, because a read error can end. If no frame follows, it calls
  // refresh_max_end_lsn.
  std::vector<Frame> verify_faulty_range(std::size_t max_bytes, const FramePredicate& is_in_history);
  // Blocks. Reads the evidence for the maximum end LSN again; after a repair, only the marker. That lowers
  // the bound if a read error or a misread has ended.
  void refresh_max_end_lsn();

  // Requires frame.get_lsn() == get_end_lsn(). Never waits for the disk. In the faulty range, the flush
  // preserves the bytes after the frame, even those of an unreadable block.
  void append(Frame frame);
  // Returns the offset of `lsn` within its disk block, if no new segment starts before it. Frames that have
  // the same offset within a memory page are written without a copy.
  std::size_t predict_block_offset(Lsn lsn) const;
  // Durably discards the log from `lsn`, the faulty range included, after waiting for a write in flight. Does
  // nothing if `lsn` is at or beyond the maximum end LSN. Refuses an LSN that is below the start or inside an
  // intact frame. After a disk error, the truncation is not durable until a later truncate or flush succeeds.
  Result<> truncate(Lsn lsn);
  std::uint64_t get_truncation_count() const;  // Of the truncations that discarded a verified frame.

  // Writes and syncs everything that was appended before the call. The first call also erases a torn write.
  // An error, such as a full disk, loses
  // nothing: call again later. A failed sync is fatal (see File::sync).
  // `may_prewrite` permits LogOptions::prewrite_bytes, which spends bandwidth to speed up later flushes.
  Result<FlushCompletion> flush(bool may_prewrite = true);
  // Blocks until there is something to flush. Returns false if `stop_token` is triggered first.
  bool wait_for_unflushed_frames(const std::stop_token& stop_token);
  // Creates a later segment's file in advance, unless `max_spare_count` exist or are being created. Optional:
  // otherwise flush does it when it needs one.
  Result<> prepare_segment(std::size_t max_spare_count = 1);
  std::size_t get_spare_segment_count() const;  // Includes those that are being created.
  std::uint64_t get_segment_bytes() const;

  // The read functions for frames start at the frame boundary `from_lsn`, include unflushed frames, and
  // return at most `max_bytes`, except that the first frame is returned whatever its size. They may return
  // less than is available, and return nothing at the end LSN.
  //
  // Never waits for the disk. Returns nothing if no cached frame starts at `from_lsn`.
  std::vector<Frame> read_cached_frames(Lsn from_lsn, std::size_t max_bytes) const;
  // Blocks, and verifies checksums. `from_lsn` must come from a frame or a peer; for a client's LSN use
  // find_frame first.
  Result<std::vector<Frame>> read_frames(Lsn from_lsn, std::size_t max_bytes) const;
  // Blocks. Returns the verified frame with get_lsn() <= lsn < get_end_lsn(), or an error if there is none.
  // For a Position, pass the LSN of the byte before it. Also reads segments that trim kept.
  Result<Frame> find_frame(Lsn lsn) const;
  // Blocks. Returns bytes that lie within one frame, also from segments that trim kept. Verifies no
  // checksum: store one beside the address.
  Result<SharedBytes> read_bytes(Lsn lsn, std::size_t byte_count) const;
  // The same without waiting for the disk. Returns nothing unless a cached frame has all the bytes.
  std::optional<SharedBytes> read_cached_bytes(Lsn lsn, std::size_t byte_count) const;
  // Both return a prefix of a range that may start and end inside frames, and verify nothing. The first never
  // waits for the disk, and returns nothing unless `lsn` is cached. The second also reads the faulty range,
  // and ends before an unreadable block.
  std::vector<SharedBytes> read_cached_range(Lsn lsn, std::size_t max_bytes) const;
  Result<SharedBytes> read_stored_range(Lsn lsn, std::size_t max_bytes) const;
  // Blocks. Hashes the verified bytes in [from_lsn, to_lsn); segment boundaries do not affect the result.
  Result<std::uint64_t> compute_digest(Lsn from_lsn, Lsn to_lsn) const;

  // A restored directory can hold intact frames that the history has voided. From now on, a stored frame for
  // which `is_void` holds is damage to every function that verifies frames. `is_void` must be thread-safe.
  // `is_complete` is false while the known history is too old to show every such frame.
  void set_void_check(FramePredicate is_void, bool is_complete);
  bool is_void_check_complete() const;  // Also true if set_void_check was never called.

  // Marks the segment that holds `lsn`, if any, as possibly damaged. Every failed read does this itself,
  // except a mismatch that only the caller of read_bytes can see.
  void report_damage(Lsn lsn) const;
  // Returns and clears the start LSNs of the marked segments. A read at an LSN that is no frame boundary
  // marks one too, so confirm with verify_frames from the segment's start.
  std::vector<Lsn> take_damage_reports();
  // Blocks. Verifies on the disk, whatever is cached, the frames that read_frames would return. Returns
  // their end, or an error if the first is invalid or unreadable.
  Result<Lsn> verify_frames(Lsn from_lsn, std::size_t max_bytes) const;
  // Blocks. Durably overwrites flushed log within one segment with a peer's copy of the same contiguous
  // frames. The caller ensures that they are the same. Unless they are committed, it passes the truncation
  // count at which it checked that. An unreadable block is left alone unless `frames` hold all of its log.
  Result<> repair_frames(std::span<const Frame> frames, std::optional<std::uint64_t> truncation_count = {});
  // Makes the gap between two segments a damaged segment, whose file repair_frames creates. Returns false
  // unless one segment ends at `start_lsn` and the next starts at `end_lsn`. Call it before other threads use
  // the log.
  bool add_missing_segment(Lsn start_lsn, Lsn end_lsn);

  // The missing ranges are gaps below the start LSN that were not trimmed, but have not been copied yet. None
  // of these functions waits for the disk. The first omits the parts of `ranges` that the log has.
  void set_missing_ranges(const LsnRanges& ranges);
  LsnRanges get_missing_ranges() const;
  // Adds a segment within a missing range. Its file is durable in the log's directory, with both ends in its
  // name. This can lower the start LSN.
  void insert_missing_segment(LsnRange segment);

  // Blocks. Removes each segment that ends at or below `below_lsn`, unless `should_keep` returns true for
  // it. Never removes the last flushed frame. Does nothing while the log is pinned.
  Result<> trim(Lsn below_lsn, const KeepPredicate& should_keep = {});
  // Blocks. Durably ends the segment that holds the frame boundary `lsn` there, so that its rest counts as
  // trimmed. Does nothing while the log is pinned, at the start of a segment, or in the last one.
  Result<> trim_segment_end(Lsn lsn);
  // Waits for a trim in progress. While the pin exists, paths from list_segments stay valid.
  [[nodiscard]] Pin pin_segments();
  // Returns the segments that a copy of the flushed log needs, kept ones included, in LSN order. The last one
  // is empty if the log was truncated at its start LSN.
  std::vector<SegmentInfo> list_segments() const;
  std::vector<std::pair<Lsn, Lsn>> list_segment_ranges() const;  // The same without paths, which is faster.
  // Of those, returns the one that holds `lsn`; and the first that ends above `lsn`.
  std::optional<SegmentInfo> find_segment(Lsn lsn) const;
  std::optional<SegmentInfo> find_segment_from(Lsn lsn) const;
  std::optional<SegmentInfo> find_stored_segment_from(Lsn lsn) const;  // Includes the faulty range.

 private:
  struct State;
  explicit Log(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

// Durably states that the last segment in `directory`, which is not open, is whole. That lasts until the
// first flush.
Result<> mark_as_copy(env::FileSystem& file_system, const std::filesystem::path& directory);

// Durably sets the maximum end LSN of the log in `directory`, which is not open. For a copy that replaces a
// log with a faulty range. An open accepts no frame beyond both `lsn` and its `scan_from_lsn`.
Result<> save_max_end_lsn(env::FileSystem& file_system, const std::filesystem::path& directory, Lsn lsn);

}  // namespace sitelog::log
