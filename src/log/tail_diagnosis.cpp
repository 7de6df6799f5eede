#include "log/tail_diagnosis.h"

#include <algorithm>
#include <array>

#include "log/write_marker.h"

namespace sitelog::log {
namespace {

constexpr std::size_t kReadBytes = 1 * kMiB;
constexpr std::string_view kFrameMagicBytes = "SF";

// What the last segment holds after its valid frames.
struct TailEvidence {
  Lsn marked_flushed_lsn;  // The highest in any write marker.
  Lsn marked_end_lsn;
  Lsn nonzero_end_lsn;                   // The end of the last sector that holds data.
  Lsn nonzero_byte_end_lsn;              // The end of the last nonzero byte in that sector.
  Lsn first_unwritten_lsn = Lsn::max();  // The start of the first sector that holds none.
};

// `bytes` runs from `lsn` to the end of a sector or of the file. A sector that a write did not reach holds
// zeros there, and possibly the previous write's marker.
void inspect_sector(std::string_view bytes, Lsn lsn, bool ends_block, TailEvidence& evidence) {
  static constexpr std::array<char, env::kSectorBytes> kZeros{};
  if (ends_block && bytes.size() >= sizeof(WriteMarker)) {
    const std::size_t marker_offset = bytes.size() - sizeof(WriteMarker);
    if (const auto marker = WriteMarker::parse(bytes.data() + marker_offset, lsn + marker_offset)) {
      evidence.marked_flushed_lsn = std::max(evidence.marked_flushed_lsn, marker->flushed_lsn);
      evidence.marked_end_lsn = std::max(evidence.marked_end_lsn, marker->end_lsn);
      bytes.remove_suffix(sizeof(WriteMarker));
    }
  }
  if (bytes == std::string_view(kZeros.data(), bytes.size())) {
    evidence.first_unwritten_lsn = std::min(evidence.first_unwritten_lsn, lsn);
  } else {
    evidence.nonzero_end_lsn = lsn + bytes.size();
    evidence.nonzero_byte_end_lsn = lsn + (bytes.find_last_not_of('\0') + 1);
  }
}

Result<TailEvidence> collect_evidence(const SegmentFile& segment, Lsn from_lsn) {
  TailEvidence evidence;
  const auto file_bytes = segment.file->get_size();
  SITELOG_RETURN_IF_ERROR(file_bytes);
  for (std::uint64_t offset = from_lsn - segment.start_lsn; offset < *file_bytes;) {
    const auto bytes = segment.file->read(offset, kReadBytes - offset % kReadBytes);
    SITELOG_RETURN_IF_ERROR(bytes);
    if (bytes->empty()) break;
    for (std::string_view rest = bytes->get_view(); !rest.empty();) {
      const std::string_view sector = rest.substr(0, env::kSectorBytes - offset % env::kSectorBytes);
      inspect_sector(sector, segment.start_lsn + offset, (offset + sector.size()) % env::kBlockBytes == 0,
                     evidence);
      offset += sector.size();
      rest.remove_prefix(sector.size());
    }
  }
  // A write extends a file by whole sectors. Any other size means that something else cut the file.
  if (*file_bytes % env::kSectorBytes == 0) {
    evidence.first_unwritten_lsn = std::min(evidence.first_unwritten_lsn, segment.start_lsn + *file_bytes);
  }
  return evidence;
}

// Returns the end of the invalid frame at `lsn`, or of its header if that is invalid too.
Result<Lsn> find_invalid_frame_end(const SegmentFile& segment, Lsn lsn) {
  return segment.file->read(lsn - segment.start_lsn, kFramePrefixBytes).map([&](const SharedBytes& bytes) {
    const auto extent = parse_frame_extent(bytes.get_view());
    return lsn + (extent && extent->lsn == lsn ? extent->byte_count : kFramePrefixBytes);
  });
}

// Returns the highest LSN in `entry` of the valid frames in `bytes`, which start at `start_lsn`, or 0.
Lsn find_max_acked_lsn(const SharedBytes& bytes, Lsn start_lsn, AckEntry entry) {
  Lsn max_acked_lsn;
  for (std::size_t offset = 0; (offset = bytes.get_view().find(kFrameMagicBytes, offset)) < bytes.size();
       ++offset) {
    const auto frame = parse_first_frame(bytes.make_slice(offset));
    if (!frame || frame->get_lsn() != start_lsn + offset) continue;
    const FrameHeader header = frame->get_header();
    if (header.epoch == entry.epoch && entry.member_index < header.acked_lsns.size())
      max_acked_lsn = std::max(max_acked_lsn, header.acked_lsns[entry.member_index]);
    offset += frame->get_bytes().size() - 1;
  }
  return max_acked_lsn;
}

}  // namespace

Result<Diagnosis> diagnose_segment_end(const SegmentFile& segment, const ScanResult& scan,
                                       std::uint64_t max_write_bytes, std::optional<AckEntry> own_ack_entry) {
  const Lsn lsn = scan.end_lsn;
  const auto report_damage = [&](std::string_view proof) {
    return Diagnosis{LogCondition::kDamaged,
                     fmt::format("the log is damaged at lsn={} ({}): {}", lsn, scan.failure, proof)};
  };
  if (lsn == segment.end_lsn) return Diagnosis{};
  if (segment.end_lsn != Lsn::max())
    return report_damage(fmt::format("a later segment starts at lsn={}", segment.end_lsn));

  const auto evidence = collect_evidence(segment, lsn);
  SITELOG_RETURN_IF_ERROR(evidence);
  if (evidence->marked_flushed_lsn > lsn) {
    return report_damage(fmt::format("it was flushed up to lsn={}", evidence->marked_flushed_lsn));
  }
  if (evidence->nonzero_end_lsn <= lsn && evidence->marked_end_lsn <= lsn) return Diagnosis{};

  const auto frame_end_lsn = find_invalid_frame_end(segment, lsn);
  SITELOG_RETURN_IF_ERROR(frame_end_lsn);
  if (evidence->nonzero_end_lsn > *frame_end_lsn + max_write_bytes + env::kBlockBytes) {
    return report_damage(
        fmt::format("data continues to lsn={}, beyond one write", evidence->nonzero_end_lsn));
  }
  if (evidence->first_unwritten_lsn >= *frame_end_lsn)
    return report_damage("no sector of the frame is unwritten");
  Diagnosis diagnosis{LogCondition::kTornTail, fmt::format("an incomplete write follows lsn={}", lsn)};
  if (evidence->marked_end_lsn > lsn || evidence->nonzero_byte_end_lsn <= *frame_end_lsn) return diagnosis;

  if (own_ack_entry) {
    // The last frame extends beyond nonzero_end_lsn if it ends with zeros.
    const auto bytes =
        segment.file->read(lsn - segment.start_lsn, evidence->nonzero_end_lsn - lsn + kMaxFrameBytes);
    SITELOG_RETURN_IF_ERROR(bytes);
    if (const Lsn acked_lsn = find_max_acked_lsn(*bytes, lsn, *own_ack_entry); acked_lsn > lsn)
      return report_damage(fmt::format("this node acknowledged it up to lsn={}", acked_lsn));
  }
  diagnosis.ambiguous_end_lsn = evidence->nonzero_end_lsn;
  return diagnosis;
}

Result<bool> has_reached_lsn(const SegmentFile& segment, Lsn lsn) {
  if (segment.end_lsn != Lsn::max()) return true;
  const auto batch = read_segment_frames(segment, lsn, kFramePrefixBytes);
  SITELOG_RETURN_IF_ERROR(batch);
  if (!batch->frames.empty()) return true;
  return find_marked_end_lsn(segment, lsn).map([&](Lsn end_lsn) { return end_lsn >= lsn; });
}

Result<Lsn> find_marked_end_lsn(const SegmentFile& segment, Lsn from_lsn) {
  return collect_evidence(segment, from_lsn).map([](const TailEvidence& evidence) {
    return evidence.marked_end_lsn;
  });
}

std::string_view format_log_condition(LogCondition condition) {
  constexpr std::array<std::string_view, 4> kNames = {"clean", "torn_tail", "damaged",
                                                      "ends_below_scan_start"};
  return kNames.at(static_cast<std::size_t>(condition));
}

}  // namespace sitelog::log
