#include "log/scan/tail_diagnosis.h"

#include <algorithm>
#include <array>

#include "base/encoding.h"
#include "base/mutation.h"

namespace sitelog::log {
namespace {

constexpr std::size_t kReadBytes = 1 * kMiB;
// A failed read can take seconds, and an outage of the disk fails them all.
constexpr std::size_t kMaxBadBlockCount = 8;
// A frame's last bytes can equal the pattern by chance, but not this many.
constexpr std::size_t kMaxChanceMatchBytes = 8;

struct Bound {
  Lsn lsn;
  EndEvidence evidence = EndEvidence::kNone;
  auto operator<=>(const Bound&) const = default;
};

struct TailContent {
  std::vector<Bound> bounds;
  Lsn flushed_lsn;        // The highest in any marker.
  bool has_data = false;  // A byte is neither padding nor zero.
};

// `bytes` end at `end_address`, the end of a sector.
void inspect_sector(std::string_view bytes, Lsn end_address, bool ends_block, Salt salt,
                    TailContent& content) {
  const Lsn address{end_address.get_offset() - bytes.size()};
  if (ends_block && bytes.size() >= WriteMarker::kBytes) {
    const std::size_t offset = bytes.size() - WriteMarker::kBytes;
    if (const auto marker = WriteMarker::parse(bytes.data() + offset, address + offset, salt)) {
      content.flushed_lsn = std::max(content.flushed_lsn, marker->flushed_lsn);
      content.bounds.push_back(
          {marker->end_lsn, marker->is_truncation ? EndEvidence::kTruncation : EndEvidence::kMarker});
      bytes.remove_suffix(WriteMarker::kBytes);
    }
  }
  const bool is_zero = bytes.find_first_not_of('\0') == std::string_view::npos;
  // A flushed frame whose last block, with its marker, was zeroed later must not look unwritten.
  const std::size_t pattern_bytes = is_zero && is_mutated("take_zeros_for_pattern")
                                        ? bytes.size()
                                        : count_pattern_suffix(bytes, end_address, salt);
  if (pattern_bytes >= 2 * kMaxChanceMatchBytes) {
    content.bounds.push_back(
        {address + (bytes.size() - pattern_bytes + kMaxChanceMatchBytes), EndEvidence::kPattern});
  }
  content.has_data |= !is_zero && pattern_bytes < bytes.size();
}

TailContent inspect_tail(const SegmentFile& segment, Lsn lsn, Salt salt, std::uint64_t segment_bytes) {
  TailContent content;
  const Result<std::uint64_t> file_bytes = segment.file->get_size();
  const Result<std::uint64_t> written_bytes = segment.file->get_written_size();
  if (!file_bytes || !written_bytes) return content;
  for (std::uint64_t offset = lsn - segment.start_lsn; offset < *written_bytes;) {
    const std::uint64_t end_offset = std::min(align_up(offset + 1, kReadBytes), *file_bytes);
    const SharedBytes bytes =
        read_around_bad_blocks(*segment.file, offset, end_offset - offset, kMaxBadBlockCount);
    for (std::string_view rest = bytes.get_view(); !rest.empty();) {
      const std::size_t sector_bytes = env::kSectorBytes - offset % env::kSectorBytes;
      if (rest.size() < sector_bytes) break;
      offset += sector_bytes;
      inspect_sector(rest.substr(0, sector_bytes), segment.start_lsn + offset, offset % env::kBlockBytes == 0,
                     salt, content);
      rest.remove_prefix(sector_bytes);
    }
    offset = end_offset;
  }
  // Any other size means that something has cut the file, and with it perhaps flushed frames.
  const bool is_whole_copy = salt == Salt::kNone && segment.start_lsn + *file_bytes == lsn;
  if (*written_bytes < *file_bytes && !is_whole_copy) {
    content.bounds.push_back({segment.start_lsn + *written_bytes, EndEvidence::kUnwrittenSpace});
  } else if (is_whole_copy || *file_bytes >= segment_bytes || is_mutated("trust_cut_segment")) {
    content.bounds.push_back({segment.start_lsn + *file_bytes, EndEvidence::kFileEnd});
  }
  return content;
}

Bound choose_bound(const TailContent& content) {
  Bound lowest{Lsn::max()};
  for (const Bound bound : content.bounds) {
    if (bound.evidence == EndEvidence::kTruncation) return bound;
    // A disk that lost a write shows the old pattern or marker in the middle of flushed log.
    if (bound.lsn >= content.flushed_lsn || is_mutated("trust_stale_padding"))
      lowest = std::min(lowest, bound);
  }
  return lowest;
}

// Only a header with a valid checksum counts: a flipped length could reach into the padding.
bool does_frame_exceed(const SegmentFile& segment, Lsn lsn, Lsn max_end_lsn) {
  const auto extent = read_frame_extent(*segment.file, lsn - segment.start_lsn);
  return extent && extent->lsn == lsn && lsn + extent->byte_count > max_end_lsn;
}

}  // namespace

TailDiagnosis diagnose_tail(const SegmentFile& segment, Lsn lsn, Salt salt, std::uint64_t segment_bytes) {
  const TailContent content = inspect_tail(segment, lsn, salt, segment_bytes);
  const Bound bound = choose_bound(content);
  if (has_room_for_frame(lsn, bound.lsn) && !does_frame_exceed(segment, lsn, bound.lsn))
    return {bound.evidence, bound.lsn, LogCondition::kDamaged};
  const bool is_torn = content.has_data || bound.lsn < lsn;
  return {bound.evidence, std::min(lsn, bound.lsn), is_torn ? LogCondition::kTornTail : LogCondition::kClean};
}

std::optional<Lsn> find_marked_end(const SegmentFile& segment, Lsn lsn, Salt salt) {
  TailContent content = inspect_tail(segment, lsn, salt, /*segment_bytes=*/0);
  std::erase_if(content.bounds, [](const Bound& bound) { return bound.evidence != EndEvidence::kMarker; });
  const Bound bound = choose_bound(content);
  return bound.evidence == EndEvidence::kMarker ? std::optional(bound.lsn) : std::nullopt;
}

std::string describe_tail(const ScanResult& scan, const TailDiagnosis& diagnosis) {
  if (diagnosis.condition == LogCondition::kClean) return "";
  if (diagnosis.condition == LogCondition::kTornTail)
    return fmt::format("an incomplete write follows lsn={}", scan.end_lsn);
  return fmt::format("the log is damaged at lsn={} ({}): {}", scan.end_lsn, scan.failure,
                     diagnosis.max_end_lsn == Lsn::max()
                         ? "nothing shows where it ended"
                         : fmt::format("it may have been flushed up to lsn={}", diagnosis.max_end_lsn));
}

std::string_view format_log_condition(LogCondition condition) {
  constexpr std::array<std::string_view, 4> kNames = {"clean", "torn_tail", "damaged",
                                                      "ends_below_scan_start"};
  return kNames.at(static_cast<std::size_t>(condition));
}

}  // namespace sitelog::log
