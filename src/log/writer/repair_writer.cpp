#include "log/writer/repair_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "log/segments/segment_repair.h"

namespace sitelog::log {
namespace {

bool holds_frames(const SegmentFile& segment, std::span<const Frame> frames) {
  const Lsn lsn = frames.front().get_lsn();
  const auto bytes = segment.file->read(lsn - segment.start_lsn, frames.back().get_end_lsn() - lsn);
  return bytes && bytes->size() == frames.back().get_end_lsn() - lsn &&
         std::ranges::all_of(frames, [&](const Frame& frame) {
           return bytes->get_view().substr(frame.get_lsn() - lsn).starts_with(frame.get_bytes().get_view());
         });
}

}  // namespace

Result<Lsn> RepairWriter::write_frames(std::span<const Frame> frames) {
  const Lsn lsn = frames.front().get_lsn();
  auto segment = segments_.open_for_repair(lsn);
  SITELOG_RETURN_IF_ERROR(segment);
  // Segments start at frame boundaries, so the later ones hold a history that this frame voids.
  if (frames.front().get_end_lsn() > segment->end_lsn) {
    segment = bound_.prepare_repair().and_then([&] { return segments_.make_last_segment(lsn); });
    SITELOG_RETURN_IF_ERROR(segment);
  }
  frames = {frames.begin(), std::ranges::upper_bound(frames, segment->end_lsn, {}, &Frame::get_end_lsn)};
  const Lsn end_lsn = frames.back().get_end_lsn();
  bound_.cover_frames(end_lsn);
  if (holds_frames(*segment, frames)) {
    segment->file->sync_or_abort();
    return end_lsn;
  }

  SITELOG_RETURN_IF_ERROR(bound_.prepare_repair());
  const Result<bool> is_full = is_full_at(*segment, lsn);
  SITELOG_RETURN_IF_ERROR(is_full);
  if (!*is_full) {
    if (!bound_.is_beyond(end_lsn)) segment->end_lsn = end_lsn;
    const Result<bool> is_written = overwrite_frames(*segment, frames);
    SITELOG_RETURN_IF_ERROR(is_written);
    if (*is_written) return end_lsn;
    spdlog::warn("starting a log segment at lsn={}, because a block is unreadable", lsn);
    const auto side_file = directory_.add_side_file(segments_.find_path(lsn), segment->start_lsn);
    SITELOG_RETURN_IF_ERROR(side_file);
    segments_.add_side_file(*side_file);
  }
  auto next = start_segment(lsn);
  SITELOG_RETURN_IF_ERROR(next);
  next->end_lsn = end_lsn;  // It holds no other frame, so its last block is written even if it is unreadable.
  return overwrite_frames(*next, frames).map([&](bool) { return end_lsn; });
}

// Whether the file has no room at `lsn`, and holds nothing from there on.
Result<bool> RepairWriter::is_full_at(const SegmentFile& segment, Lsn lsn) const {
  const std::uint64_t offset = lsn - segment.start_lsn;
  return segment.file->get_size().map([&](std::uint64_t file_bytes) {
    if (offset > file_bytes) return true;
    if (offset < segment_bytes_ || file_bytes - offset >= env::kBlockBytes) return false;
    const auto rest = segment.file->read(offset, env::kBlockBytes);
    return rest && rest->get_view().find_first_not_of('\0') == std::string_view::npos;
  });
}

Result<SegmentFile> RepairWriter::start_segment(Lsn lsn) {
  const auto spare = spares_.take_spare();
  SITELOG_RETURN_IF_ERROR(spare);
  SITELOG_RETURN_IF_ERROR(segments_.insert_segment(spare->path, lsn));
  return segments_.open_for_repair(lsn);
}

}  // namespace sitelog::log
