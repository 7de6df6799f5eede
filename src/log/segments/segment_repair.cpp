#include "log/segments/segment_repair.h"

#include <algorithm>

#include "base/encoding.h"
#include "base/mutation.h"
#include "env/buffer_pool.h"

namespace sitelog::log {

Result<SharedBytes> read_for_rewrite(env::File& file, std::uint64_t offset, std::size_t byte_count) {
  constexpr int kMaxReadCount = 4;
  Result<SharedBytes> bytes = file.read(offset, byte_count);
  if (is_mutated("rewrite_misread_bytes")) return bytes;
  for (int read_count = 1; bytes && read_count < kMaxReadCount; ++read_count) {
    const SharedBytes previous_bytes = *bytes;
    bytes = file.read(offset, byte_count);
    if (bytes && bytes->get_view() == previous_bytes.get_view()) return bytes;
  }
  SITELOG_RETURN_IF_ERROR(bytes);
  return make_error(ErrorCode::kIo, "each read of byte_count={} at offset={} differs", byte_count, offset);
}

Result<bool> overwrite_frames(const SegmentFile& segment, std::span<const Frame> frames) {
  const std::uint64_t offset = align_down(frames.front().get_lsn() - segment.start_lsn, env::kBlockBytes);
  const Lsn buffer_lsn = segment.start_lsn + offset;
  const std::size_t byte_count = align_up(frames.back().get_end_lsn() - buffer_lsn, env::kBlockBytes);
  const std::shared_ptr<char> buffer = env::allocate_aligned(byte_count);
  std::fill_n(buffer.get(), byte_count, 0);
  const auto load_block = [&](std::size_t block_offset) {
    const auto block = read_for_rewrite(*segment.file, offset + block_offset, env::kBlockBytes);
    if (block) std::ranges::copy(block->get_view(), buffer.get() + block_offset);
    return block.has_value() || is_mutated("overwrite_unreadable_block");
  };
  // Only a write makes the disk remap a bad sector. But a read error may end, and a write would then have
  // destroyed the other frames of its block.
  const Lsn end_lsn = frames.back().get_end_lsn();
  const bool can_write_first = load_block(0) || frames.front().get_lsn() == buffer_lsn;
  const bool can_write_last = load_block(byte_count - env::kBlockBytes) ||
                              end_lsn == buffer_lsn + byte_count || end_lsn == segment.end_lsn;
  const std::size_t begin_index = can_write_first ? 0 : env::kBlockBytes;
  const std::size_t end_index = can_write_last ? byte_count : byte_count - env::kBlockBytes;
  if (begin_index >= end_index) return false;
  for (const Frame& frame : frames)
    std::ranges::copy(frame.get_bytes().get_view(), buffer.get() + (frame.get_lsn() - buffer_lsn));
  SITELOG_RETURN_IF_ERROR(
      segment.file->write(offset + begin_index, {buffer.get() + begin_index, end_index - begin_index}));
  segment.file->sync_or_abort();
  return can_write_first && can_write_last;
}

}  // namespace sitelog::log
