#include "log/writer/segment_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/encoding.h"
#include "base/mutation.h"
#include "env/buffer_pool.h"
#include "log/segments/segment_repair.h"
#include "log/writer/write_gatherer.h"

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

Result<std::optional<Lsn>> SegmentWriter::reset_end(Lsn end_lsn, Salt salt) {
  auto segment = segments_.make_last_segment(end_lsn);
  SITELOG_RETURN_IF_ERROR(segment);
  const std::size_t partial_bytes = (end_lsn - segment->start_lsn) % env::kBlockBytes;
  Result<SharedBytes> partial_block = SharedBytes{};
  if (partial_bytes != 0)
    partial_block =
        read_for_rewrite(*segment->file, end_lsn - segment->start_lsn - partial_bytes, partial_bytes);
  std::optional<Lsn> damaged_segment_lsn;
  // The error may end, and the block may hold the only copy of confirmed frames.
  if (!partial_block) {
    spdlog::warn("starting a log segment at lsn={}: {}", end_lsn, partial_block.error().message);
    damaged_segment_lsn = segment->start_lsn;
    segment->file->sync_or_abort();
    segment = spares_.take_spare()
                  .and_then([&](const auto& spare) { return segments_.add_segment(spare.path, end_lsn); })
                  .and_then([&] { return segments_.make_last_segment(end_lsn); });
    SITELOG_RETURN_IF_ERROR(segment);
    partial_block = SharedBytes{};
  }

  salt_ = salt;
  segment_ = *segment;
  synced_lsn_ = end_lsn;
  written_offset_ = 0;
  has_incomplete_write_ = is_allocated_ = false;
  std::ranges::copy(partial_block->get_view(), buffer_.get());
  SITELOG_RETURN_IF_ERROR(erase_rest());
  // A full disk prevents no truncation. The next write of frames tries again.
  if (const Result<> allocated = allocate_segment(); !allocated)
    spdlog::warn("cannot preallocate the last log segment: {}", allocated.error().message);
  return write_range({}, end_lsn, end_lsn).map([&] { return damaged_segment_lsn; });
}

// Cutting the file first would remove all evidence of its end, and a crash would then leave no bound. So a
// marker comes first. It changes one sector, and so cannot tear.
Result<> SegmentWriter::erase_rest() {
  const std::uint64_t end_offset = synced_lsn_ - segment_.start_lsn;
  const std::uint64_t marker_end_offset = align_up(end_offset + WriteMarker::kBytes, env::kBlockBytes);
  const Result<std::uint64_t> written_bytes = segment_.file->get_written_size();
  SITELOG_RETURN_IF_ERROR(written_bytes);
  if (*written_bytes <= end_offset) return {};

  const std::uint64_t block_offset = marker_end_offset - env::kBlockBytes;
  const std::shared_ptr<char> block = env::allocate_aligned(env::kBlockBytes);
  std::fill_n(block.get(), env::kBlockBytes, 0);
  if (const auto old_bytes = segment_.file->read(block_offset, env::kBlockBytes))
    std::ranges::copy(old_bytes->get_view(), block.get());
  if (block_offset < end_offset) std::copy_n(buffer_.get(), end_offset - block_offset, block.get());
  const WriteMarker marker{.flushed_lsn = synced_lsn_, .end_lsn = synced_lsn_, .is_truncation = true};
  marker.store(block.get() + env::kBlockBytes - WriteMarker::kBytes,
               segment_.start_lsn + (marker_end_offset - WriteMarker::kBytes), salt_);
  SITELOG_RETURN_IF_ERROR(segment_.file->write(block_offset, {block.get(), env::kBlockBytes}));
  segment_.file->sync_or_abort();
  SITELOG_RETURN_IF_ERROR(segment_.file->truncate(marker_end_offset));
  segment_.file->sync_or_abort();
  return {};
}

// The size is durable before any write, so that a torn write leaves unwritten space and not a short file.
Result<> SegmentWriter::allocate_segment() {
  if (is_allocated_) return {};
  SITELOG_RETURN_IF_ERROR(segment_.file->allocate(align_up(options_.segment_bytes, env::kBlockBytes)));
  segment_.file->sync_or_abort();
  is_allocated_ = true;
  return {};
}

// A write that does not fit leaves the rest of the segment unused, so large ones shrink towards its end.
std::uint64_t SegmentWriter::get_batch_bytes() const {
  const std::uint64_t free_bytes =
      segment_.start_lsn + options_.segment_bytes - (synced_lsn_ + WriteMarker::kBytes);
  const std::uint64_t min_bytes = options_.max_write_bytes / 4;
  // A batch of `min_bytes` would start the next segment, so it may as well fill that one.
  const std::uint64_t usable_bytes =
      free_bytes < min_bytes ? options_.segment_bytes - WriteMarker::kBytes : free_bytes;
  return std::clamp(usable_bytes, min_bytes, options_.max_write_bytes);
}

Result<> SegmentWriter::write_frames(std::span<const Frame> frames) {
  const Lsn end_lsn = frames.back().get_end_lsn();
  // Changing segments only between writes keeps every flush at one write.
  const bool is_full = end_lsn - segment_.start_lsn + WriteMarker::kBytes > options_.segment_bytes;
  if (is_full && synced_lsn_ > segment_.start_lsn && !has_incomplete_write_) {
    SITELOG_RETURN_IF_ERROR(start_next_segment());
  }
  SITELOG_RETURN_IF_ERROR(allocate_segment());
  has_incomplete_write_ = true;
  while (synced_lsn_ < end_lsn) {
    // A cut inside a frame is at a block boundary, so that the next write repeats nothing.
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
  is_allocated_ = true;
  is_name_synced_ = false;
  written_offset_ = 0;
  return {};
}

Result<> SegmentWriter::write_range(std::span<const Frame> frames, Lsn flushed_lsn, Lsn end_lsn) {
  const std::uint64_t file_offset = align_down(synced_lsn_ - segment_.start_lsn, env::kBlockBytes);
  const Lsn buffer_lsn = segment_.start_lsn + file_offset;
  char* const buffer = buffer_.get();
  WriteGatherer gatherer(buffer, synced_lsn_ - buffer_lsn, segment_.file->get_address_alignment());
  for (const Frame& frame : frames) {
    const Lsn from_lsn = std::max(frame.get_lsn(), synced_lsn_);
    const std::size_t byte_count = std::min(frame.get_end_lsn(), end_lsn) - from_lsn;
    if (byte_count != 0)
      gatherer.append_bytes({frame.get_bytes().data() + (from_lsn - frame.get_lsn()), byte_count});
  }
  const std::size_t data_bytes = end_lsn - buffer_lsn;
  const std::size_t write_bytes = align_up(data_bytes + WriteMarker::kBytes, env::kBlockBytes);
  const std::size_t total_bytes = write_bytes + choose_prewrite_bytes(file_offset + write_bytes);
  fill_pattern({buffer + data_bytes, buffer + total_bytes}, buffer_lsn + total_bytes, salt_);
  const std::size_t marker_offset = write_bytes - WriteMarker::kBytes;
  WriteMarker{flushed_lsn, end_lsn}.store(buffer + marker_offset, buffer_lsn + marker_offset, salt_);

  SITELOG_RETURN_IF_ERROR(segment_.file->write_parts(file_offset, gatherer.finish(total_bytes)));
  segment_.file->sync_or_abort();
  // Otherwise: a power loss undoes the rename, and damage makes the file look like an unused spare.
  if (!is_name_synced_ && !is_mutated("flush_into_spare")) SITELOG_RETURN_IF_ERROR(segments_.sync_names());
  is_name_synced_ = true;
  written_offset_ = std::max(written_offset_, file_offset + total_bytes);
  average_write_bytes_ = (7 * average_write_bytes_ + write_bytes) / 8;
  std::memmove(buffer, buffer + align_down(data_bytes, env::kBlockBytes), data_bytes % env::kBlockBytes);
  synced_lsn_ = end_lsn;
  return {};
}

std::size_t SegmentWriter::choose_prewrite_bytes(std::uint64_t end_offset) const {
  const std::uint64_t allocated_bytes = align_down(options_.segment_bytes, env::kBlockBytes);
  if (!may_prewrite_ || !is_allocated_ || end_offset <= written_offset_ || end_offset >= allocated_bytes ||
      average_write_bytes_ > kMaxAverageBytesForPrewrite) {
    return 0;
  }
  return std::min(get_max_prewrite_bytes(options_), allocated_bytes - end_offset);
}

}  // namespace sitelog::log
