// Names and contents of segment files. Nothing here modifies a file.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "env/file_system.h"
#include "log/frame.h"

namespace sitelog::log {

// "<start>.log" ends where the next segment starts. "<start>-<end>.log" precedes a gap. So the directory
// listing alone gives every segment's range, and opening a log touches no old segment.
struct SegmentName {
  Lsn start_lsn;
  std::optional<Lsn> end_lsn;
};

std::string format_segment_name(const SegmentName& name);
std::optional<SegmentName> parse_segment_name(std::string_view text);
// Returns the segments in `directory` in LSN order.
Result<std::vector<SegmentName>> list_segment_names(env::FileSystem& file_system,
                                                    const std::filesystem::path& directory);

// An open segment. The byte with LSN x is at offset x - start_lsn.
struct SegmentFile {
  std::shared_ptr<env::File> file;
  Lsn start_lsn;
  Lsn end_lsn;  // Reads stop here. Lsn::max() for the last segment.
};

struct FrameBatch {
  std::vector<Frame> frames;
  std::string failure;  // Why there is no valid frame at from_lsn, if `frames` is empty.
};

// Returns the valid frames within `max_bytes` of `from_lsn` and before any unreadable block; the first may be
// larger. An error is an I/O error in the first frame.
Result<FrameBatch> read_segment_frames(const SegmentFile& segment, Lsn from_lsn, std::size_t max_bytes);

// Verifies the header of the frame at `offset` of a file.
Result<FrameExtent> read_frame_extent(env::File& file, std::uint64_t offset);
Result<FrameExtent> read_first_frame_extent(env::FileSystem& file_system, const std::filesystem::path& path);

// As File::read, but an unreadable block ends the result, and sets `read_error`.
SharedBytes read_readable_prefix(env::File& file, std::uint64_t offset, std::size_t byte_count,
                                 std::optional<Error>& read_error);

// As File::read, but each byte of an unreadable block is 0xFF. After `max_bad_block_count` of them, so is
// each later byte.
SharedBytes read_around_bad_blocks(env::File& file, std::uint64_t offset, std::size_t byte_count,
                                   std::size_t max_bad_block_count = SIZE_MAX);

struct ScanResult {
  Lsn end_lsn;  // The end of the last visited frame.
  std::string
      failure;  // Why there is no valid frame at end_lsn. Empty if the scan stopped for another reason.
};

// Visits frames until the segment ends, a frame is invalid, or `visit_frame` returns false.
Result<ScanResult> scan_segment(const SegmentFile& segment, Lsn from_lsn, std::size_t batch_bytes,
                                const std::function<bool(const Frame&)>& visit_frame);

}  // namespace sitelog::log
