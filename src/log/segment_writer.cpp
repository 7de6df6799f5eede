#include "log/segment_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "env/buffer_pool.h"
#include "log/write_marker.h"

namespace sitelog::log {
namespace {

// A write holds what arrived during the previous one, so its size measures the load on the disk without a
// clock. Prewriting doubles the bandwidth, and stops paying above this average.
constexpr std::uint64_t kMaxAverageBytesForPrewrite = 96 * kKiB;

std::uint64_t get_max_prewrite_bytes(const LogOptions& options) {
  return align_down(std::min(options.prewrite_bytes, options.max_write_bytes), env::kBlockBytes);
}

}  // namespace

SegmentWriter::SegmentWriter(SegmentSet& segments, SpareSegments& spares, const LogOptions& options)
    : segments_(segments),
      spares_(spares),
      options_(options),
      buffer_(env::allocate_aligned(options.max_write_bytes + 2 * env::kBlockBytes +
                                    get_max_prewrite_bytes(options))) {}

Result<std::optional<Lsn>> SegmentWriter::reset_end(Lsn end_lsn, bool may_skip_block) {
  auto segment = segments_.make_last_segment(end_lsn);
  SITELOG_RETURN_IF_ERROR(segment);
  const std::size_t partial_bytes = (end_lsn - segment->start_lsn) % env::kBlockBytes;
  Result<SharedBytes> partial_block = SharedBytes{};
  if (partial_bytes != 0)
    partial_block = segment->file->read(end_lsn - segment->start_lsn - partial_bytes, partial_bytes);
  std::optional<Lsn> damaged_segment_lsn;
  // The error may end, and the block may hold the only copy of confirmed frames.
  if (!partial_block && may_skip_block) {
    spdlog::warn("starting a log segment at lsn={}: {}", end_lsn, partial_block.error().message);
    damaged_segment_lsn = segment->start_lsn;
    segment->file->sync();
    segment = spares_.take_spare()
                  .and_then([&](const auto& spare) { return segments_.add_segment(spare.path, end_lsn); })
                  .and_then([&] { return segments_.make_last_segment(end_lsn); });
    SITELOG_RETURN_IF_ERROR(segment);
    partial_block = SharedBytes{};
  }
  SITELOG_RETURN_IF_ERROR(partial_block);
  SITELOG_RETURN_IF_ERROR(segment->file->truncate(end_lsn - segment->start_lsn));
  segment->file->sync();

  segment_ = *segment;
  synced_lsn_ = end_lsn;
  written_offset_ = 0;
  has_incomplete_write_ = false;
  std::ranges::copy(partial_block->get_view(), buffer_.get());
  // The log is correct without preallocation and a marker, so a full disk does not prevent recovery.
  const auto result = segment_.file->allocate(options_.segment_bytes).and_then([&] {
    return write_range({}, end_lsn, end_lsn);
  });
  if (!result) spdlog::warn("cannot preallocate the last log segment: {}", result.error().message);
  return damaged_segment_lsn;
}

// A write that does not fit leaves the rest of the segment unused, so large ones shrink towards its end.
std::uint64_t SegmentWriter::get_batch_bytes() const {
  const std::uint64_t free_bytes =
      segment_.start_lsn + options_.segment_bytes - (synced_lsn_ + sizeof(WriteMarker));
  const std::uint64_t min_bytes = options_.max_write_bytes / 4;
  // A batch of `min_bytes` would start the next segment, so it may as well fill that one.
  const std::uint64_t usable_bytes =
      free_bytes < min_bytes ? options_.segment_bytes - sizeof(WriteMarker) : free_bytes;
  return std::clamp(usable_bytes, min_bytes, options_.max_write_bytes);
}

Result<> SegmentWriter::write_frames(std::span<const Frame> frames) {
  const Lsn end_lsn = frames.back().get_end_lsn();
  // Changing segments only between writes keeps every flush at one sync.
  const bool is_full = end_lsn - segment_.start_lsn + sizeof(WriteMarker) > options_.segment_bytes;
  if (is_full && synced_lsn_ > segment_.start_lsn && !has_incomplete_write_) {
    SITELOG_RETURN_IF_ERROR(start_next_segment());
  }
  has_incomplete_write_ = true;
  while (synced_lsn_ < end_lsn) {
    // A cut inside a frame is at a block boundary, so that the next write finds zeros in all its sectors.
    const Lsn cut_lsn =
        segment_.start_lsn +
        align_down(synced_lsn_ - segment_.start_lsn + options_.max_write_bytes, env::kBlockBytes);
    const bool fits_one_write = end_lsn - synced_lsn_ <= options_.max_write_bytes;
    SITELOG_RETURN_IF_ERROR(
        write_range(frames, frames.front().get_lsn(), fits_one_write ? end_lsn : cut_lsn));
  }
  has_incomplete_write_ = false;
  return {};
}

Result<> SegmentWriter::start_next_segment() {
  const auto spare = spares_.take_spare();
  SITELOG_RETURN_IF_ERROR(spare);
  SITELOG_RETURN_IF_ERROR(segments_.add_segment(spare->path, synced_lsn_));
  segment_ = {spare->file, synced_lsn_, Lsn::max()};
  written_offset_ = 0;
  return {};
}

Result<> SegmentWriter::write_range(std::span<const Frame> frames, Lsn flushed_lsn, Lsn end_lsn) {
  const std::uint64_t file_offset = align_down(synced_lsn_ - segment_.start_lsn, env::kBlockBytes);
  const Lsn buffer_lsn = segment_.start_lsn + file_offset;
  char* const buffer = buffer_.get();
  for (const Frame& frame : frames) {
    const Lsn from_lsn = std::max(frame.get_lsn(), synced_lsn_);
    std::copy_n(frame.get_bytes().data() + (from_lsn - frame.get_lsn()),
                std::min(frame.get_end_lsn(), end_lsn) - from_lsn, buffer + (from_lsn - buffer_lsn));
  }
  const std::size_t data_bytes = end_lsn - buffer_lsn;
  const std::size_t write_bytes = align_up(data_bytes + sizeof(WriteMarker), env::kBlockBytes);
  const std::size_t marker_offset = write_bytes - sizeof(WriteMarker);
  WriteMarker marker{.flushed_lsn = flushed_lsn, .end_lsn = end_lsn};
  marker.checksum = marker.compute_checksum_at(buffer_lsn + marker_offset);
  std::fill(buffer + data_bytes, buffer + marker_offset, 0);
  std::ranges::copy(view_bytes(marker), buffer + marker_offset);
  const std::size_t zero_bytes = choose_prewrite_bytes(file_offset + write_bytes);
  std::fill_n(buffer + write_bytes, zero_bytes, 0);

  SITELOG_RETURN_IF_ERROR(segment_.file->write(file_offset, {buffer, write_bytes + zero_bytes}));
  segment_.file->sync();
  written_offset_ = std::max(written_offset_, file_offset + write_bytes + zero_bytes);
  average_write_bytes_ = (7 * average_write_bytes_ + write_bytes) / 8;
  std::memmove(buffer, buffer + align_down(data_bytes, env::kBlockBytes), data_bytes % env::kBlockBytes);
  synced_lsn_ = end_lsn;
  return {};
}

std::size_t SegmentWriter::choose_prewrite_bytes(std::uint64_t end_offset) const {
  const std::uint64_t allocated_bytes = align_down(options_.segment_bytes, env::kBlockBytes);
  if (!may_prewrite_ || end_offset <= written_offset_ || end_offset >= allocated_bytes ||
      average_write_bytes_ > kMaxAverageBytesForPrewrite) {
    return 0;
  }
  return std::min(get_max_prewrite_bytes(options_), allocated_bytes - end_offset);
}

}  // namespace sitelog::log
