// Options and reports of Log.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/types.h"

namespace sitelog::log {

struct LogOptions {
  // The preallocated size of a segment. Frames never span segments, so a large frame extends its file.
  std::uint64_t segment_bytes = 64 * kMiB;
  // The most that is written between two syncs, and so the window that a power loss can tear. A multiple
  // of kBlockBytes. Only a catch-up writes this much (journal/decisions/catch-up.md).
  std::uint64_t max_write_bytes = 8 * kMiB;
  // Flushed frames that stay in memory. Unflushed frames always do; the caller bounds those.
  std::uint64_t cache_bytes = 64 * kMiB;
  std::size_t max_open_segment_count = 128;
  // While writes are small, one that enters fresh space also writes this much of the pattern (at most
  // max_write_bytes), so that the next few syncs change no metadata. See journal/decisions/log-write-path.md.
  std::uint64_t prewrite_bytes = 256 * kKiB;
  // The salt for a directory that has none. 0 chooses a random one; a simulation sets it to be repeatable.
  std::uint64_t salt = 0;
};

enum class LogCondition : std::uint8_t {
  kClean,
  kTornTail,            // A write that never completed follows the end. Nothing that was flushed is lost.
  kDamaged,             // The log has a faulty range.
  kEndsBelowScanStart,  // The files end below scan_from_lsn. The faulty range starts there, and has no bound.
};
std::string_view format_log_condition(LogCondition condition);

struct OpenReport {
  LogCondition condition = LogCondition::kClean;
  std::string detail;     // For operators; empty if the log is clean.
  Position end_position;  // The epoch is that of the last frame, or 0 if the scan did not verify that frame.
  std::uint64_t end_claim_id = 0;          // Of that frame.
  Lsn max_commit_lsn;                      // The highest in the verified frames.
  std::optional<Lsn> skipped_segment_lsn;  // The start of a segment with damage below scan_from_lsn.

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
