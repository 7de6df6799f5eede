#include "copy/frame_combination.h"

#include "base/encoding.h"
#include "copy/damaged_frames.h"

namespace sitelog::replication {
namespace {

constexpr std::uint64_t kMaxVerifiedBytes = 1 * kGiB;  // Of all candidates together.

}  // namespace

std::optional<log::Frame> combine_frame_copies(const log::Log& log, Lsn lsn, std::string_view other_bytes) {
  const Result<log::FrameExtent> extent = log::parse_frame_extent(other_bytes);
  const std::optional<log::SegmentInfo> segment = log.find_stored_segment_from(lsn);
  if (!extent || extent->lsn != lsn || !segment || segment->start_lsn > lsn) return std::nullopt;
  other_bytes = other_bytes.substr(0, extent->byte_count);
  std::string bytes = read_unverified_bytes(log, *segment, lsn, extent->byte_count);
  const std::uint64_t offset = lsn - segment->start_lsn;
  std::uint64_t verified_bytes = 0;
  for (std::size_t index = 0; index < other_bytes.size() && verified_bytes < kMaxVerifiedBytes;) {
    const std::string_view sector =
        other_bytes.substr(index, align_up(offset + index + 1, env::kSectorBytes) - offset - index);
    if (bytes.compare(index, sector.size(), sector) != 0) {
      sector.copy(&bytes[index], sector.size());
      verified_bytes += bytes.size();
      if (Result<log::Frame> frame = log::parse_first_frame(SharedBytes(std::string(bytes)))) return *frame;
    }
    index += sector.size();
  }
  return std::nullopt;
}

}  // namespace sitelog::replication
