// Options and reports of Log.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/types.h"

namespace sitelog::log {

// Blocks until `can_read` returns true, and then returns false; or until the log at and after an unreadable
// block may be given up, and then returns true. `can_read` is thread-safe.
using LossApproval = std::function<bool(const std::string& error, const std::function<bool()>& can_read)>;

struct OpenReport;

// The entry of FrameHeader::acked_lsns that holds this log's flushed LSN, in the frames of `epoch`.
struct AckEntry {
  Epoch epoch{};
  std::size_t member_index = 0;
};

struct LogOptions {
  // The preallocated size of a segment. Frames never span segments, so a large frame extends its file.
  std::uint64_t segment_bytes = 64 * kMiB;
  // The most that is written between two syncs, and so the window that a power loss can tear. A multiple
  // of kBlockBytes. Only a catch-up writes this much (journal/decisions/catch-up.md). Lowering it would make
  // the torn write of an earlier version look like damage.
  std::uint64_t max_write_bytes = 8 * kMiB;
  // Flushed frames that stay in memory. Unflushed frames always do; the caller bounds those.
  std::uint64_t cache_bytes = 64 * kMiB;
  std::size_t max_open_segment_count = 128;
  // While writes are small, one that enters fresh space also writes this many zeros (at most
  // max_write_bytes), so that the next few syncs change no metadata. See journal/decisions/log-write-path.md.
  std::uint64_t prewrite_bytes = 256 * kKiB;
  // Log::open keeps the log that follows damage below `scan_from_lsn`, and reports that damage for repair.
  // It quarantines the log that follows any later damage.
  // Only for an owner that calls repair_frames; any other needs the cut. See journal/decisions/log-repair.md.
  bool can_repair = false;
  // If set, recovery treats an unreadable block as damage while the file with this name in the log's
  // directory is readable.
  const char* probe_name = nullptr;
  // If set, recovery asks it first, except for a block that it skips without a change.
  const LossApproval* loss_approval = nullptr;
  // If set, recovery passes it its findings before it cuts the log. Its error is returned without a cut.
  const std::function<Result<>(const OpenReport&)>* check_cut = nullptr;
  // If false, Log::open fails with ErrorCode::kCorruption instead of cutting the log at damage.
  bool can_cut_at_damage = true;
  // If set, recovery uses it to tell damage from a torn write when no write marker remains.
  std::optional<AckEntry> own_ack_entry = std::nullopt;
};

enum class LogCondition : std::uint8_t {
  kClean,
  kTornTail,            // A write that never completed was dropped. Nothing that was flushed is lost.
  kDamaged,             // Flushed log is lost. The valid prefix is kept.
  kEndsBelowScanStart,  // The valid prefix is kept. Without one, the log is empty at scan_from_lsn.
};

struct OpenReport {
  LogCondition condition = LogCondition::kClean;
  std::string detail;     // For operators; empty if the log is clean.
  Position end_position;  // The epoch is that of the last frame, or 0 if the scan saw no frame.
  Lsn max_commit_lsn;     // The highest in the scanned frames. It may exceed the end after damage.
  std::optional<Lsn> skipped_segment_lsn;  // The start of a segment with damage that can_repair skipped.
  // With kTornTail: the end of the data after the cut, if nothing shows that it is all from one write.
  std::optional<Lsn> ambiguous_end_lsn;

  bool has_lost_data() const { return condition > LogCondition::kTornTail; }
};

struct FlushCompletion {
  Lsn flushed_lsn;  // A later truncation can lower it, so decisions use Log::get_flushed_lsn.
};

// The first `end_lsn - start_lsn` bytes of the file are its flushed frames; a copy needs only those.
struct SegmentInfo {
  Lsn start_lsn;
  Lsn end_lsn;
  std::filesystem::path path;
};

}  // namespace sitelog::log
