#include "archive/format/log_object.h"

#include <zstd.h>

#include <algorithm>

#include "base/check.h"
#include "base/encoding.h"
#include "base/vector_xxhash.h"
#include "env/buffer_pool.h"
#include "replication/frame_assembler.h"

namespace sitelog::archive {
namespace {

constexpr std::uint32_t kMagic = 0x4f4c4c53;  // "SLLO"
constexpr std::uint32_t kVersion = 1;
constexpr int kCompressionLevel = 1;
// After a block that shrinks by less than an eighth, this many are stored without an attempt.
constexpr int kSkippedBlockCount = 15;

// The block index follows it.
struct StoredHeader {
  std::uint32_t magic;
  std::uint32_t version;
  std::uint64_t checksum;  // Of the fields below and the block index.
  BranchId branch;
  Lsn start_lsn;
  Lsn end_lsn;
  std::int64_t first_time_us;
  std::int64_t last_time_us;
  Sha256 previous_chain;
  Sha256 content_hash;
};
constexpr std::size_t kChecksumStart = offsetof(StoredHeader, branch);

struct StoredBlock {
  std::uint32_t stored_bytes;
  std::uint32_t frame_offset;  // LogBlock::frame_lsn minus the start LSN.
  std::uint64_t checksum;
};

constexpr std::size_t get_index_bytes(std::size_t log_bytes) {
  return sizeof(StoredHeader) + align_up(log_bytes, kLogBlockBytes) / kLogBlockBytes * sizeof(StoredBlock);
}
static_assert(get_index_bytes(kMaxObjectLogBytes) <= kMaxLogIndexBytes);

// A fresh buffer for each object would cost more in page faults than its hash does.
std::shared_ptr<char> allocate_object_buffer(std::size_t byte_count) {
  static const auto pool = std::make_shared<env::BufferPool>(17 * kMiB);
  const bool is_usual_size =
      byte_count > pool->get_buffer_bytes() / 4 && byte_count <= pool->get_buffer_bytes();
  return is_usual_size ? pool->acquire_buffer() : env::allocate_aligned(byte_count);
}

// Replaces each block by its compressed form, if that is worth the cost.
class BlockCompressor {
 public:
  // Returns the new size of `block`.
  std::size_t compress_block(std::span<char> block) {
    if (skip_count_-- > 0) return block.size();
    thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext(ZSTD_createCCtx(),
                                                                                     ZSTD_freeCCtx);
    const std::size_t size = ZSTD_compressCCtx(kContext.get(), buffer_.get(), block.size() * 7 / 8,
                                               block.data(), block.size(), kCompressionLevel);
    if (ZSTD_isError(size) != 0) {
      skip_count_ = kSkippedBlockCount;
      return block.size();
    }
    std::memcpy(block.data(), buffer_.get(), size);
    return size;
  }

 private:
  std::shared_ptr<char> buffer_ = env::allocate_aligned(kLogBlockBytes);
  int skip_count_ = 0;
};

bool decode_block(const LogBlock& block, std::string_view stored_bytes, char* output) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext(ZSTD_createDCtx(),
                                                                                   ZSTD_freeDCtx);
  if (compute_xxh3(stored_bytes.substr(0, block.stored_bytes)) != block.checksum) return false;
  if (block.stored_bytes == block.log_bytes)
    return stored_bytes.copy(output, block.log_bytes) == block.log_bytes;
  return ZSTD_decompressDCtx(kContext.get(), output, block.log_bytes, stored_bytes.data(),
                             block.stored_bytes) == block.log_bytes;
}

}  // namespace

Sha256 LogObjectHeader::compute_chain() const {
  return compute_sha256(std::array{view_bytes(previous_chain), view_bytes(start_lsn), view_bytes(end_lsn),
                                   view_bytes(content_hash)});
}

EncodedLogObject::EncodedLogObject(const BranchId& branch, std::span<const log::Frame> frames) {
  SITELOG_CHECK(!frames.empty(), "an object needs a frame");
  header_ = {branch, frames.front().get_lsn(), frames.front().get_lsn(),
             frames.front().get_header().unix_time_us, frames.back().get_header().unix_time_us};
  std::vector<std::string_view> parts;
  for (const log::Frame& frame : frames) {
    SITELOG_CHECK(frame.get_lsn() == header_.end_lsn, "lsn={}, expected {}", frame.get_lsn(),
                  header_.end_lsn);
    header_.end_lsn = frame.get_end_lsn();
    parts.push_back(frame.get_bytes().get_view());
  }
  const std::size_t log_bytes = header_.end_lsn - header_.start_lsn;
  SITELOG_CHECK(log_bytes <= kMaxObjectLogBytes, "log_bytes={}", log_bytes);
  header_.content_hash = compute_sha256(parts);

  byte_count_ = get_index_bytes(log_bytes);
  buffer_ = allocate_object_buffer(byte_count_ + log_bytes);
  BlockCompressor compressor;
  std::size_t frame_index = 0;
  for (std::size_t offset = 0; offset < log_bytes; offset += kLogBlockBytes) {
    const std::span block(buffer_.get() + byte_count_, std::min(kLogBlockBytes, log_bytes - offset));
    StoredBlock entry{.frame_offset =
                          static_cast<std::uint32_t>(frames[frame_index].get_lsn() - header_.start_lsn)};
    for (std::size_t size = 0; size < block.size();) {
      const std::size_t copied_bytes = parts[frame_index].copy(&block[size], block.size() - size);
      size += copied_bytes;
      parts[frame_index].remove_prefix(copied_bytes);
      if (parts[frame_index].empty()) ++frame_index;
    }
    entry.stored_bytes = static_cast<std::uint32_t>(compressor.compress_block(block));
    entry.checksum = compute_xxh3({block.data(), entry.stored_bytes});
    std::memcpy(buffer_.get() + get_index_bytes(offset), &entry, sizeof entry);
    byte_count_ += entry.stored_bytes;
  }
  set_previous_chain({});
}

void EncodedLogObject::set_previous_chain(const Sha256& previous_chain) {
  header_.previous_chain = previous_chain;
  StoredHeader stored{kMagic,
                      kVersion,
                      0,
                      header_.branch,
                      header_.start_lsn,
                      header_.end_lsn,
                      header_.first_time_us,
                      header_.last_time_us,
                      previous_chain,
                      header_.content_hash};
  std::memcpy(buffer_.get(), &stored, sizeof stored);
  const std::string_view index = get_bytes().substr(0, get_index_bytes(header_.end_lsn - header_.start_lsn));
  stored.checksum = compute_checksum(index.substr(kChecksumStart), kVersion);
  std::memcpy(buffer_.get(), &stored, sizeof stored);
}

Result<LogObjectIndex> parse_log_object_index(std::string_view bytes) {
  if (bytes.size() < sizeof(StoredHeader))
    return make_error(ErrorCode::kCorruption, "the object has only {} bytes", bytes.size());
  const auto stored = load_value<StoredHeader>(bytes.data());
  const std::size_t log_bytes = stored.end_lsn - stored.start_lsn;
  if (stored.magic != kMagic || log_bytes == 0 || log_bytes > kMaxObjectLogBytes ||
      bytes.size() < get_index_bytes(log_bytes) ||
      stored.checksum !=
          compute_checksum(bytes.substr(kChecksumStart, get_index_bytes(log_bytes) - kChecksumStart),
                           stored.version))
    return make_error(ErrorCode::kCorruption, "the object's header is damaged");
  if (stored.version != kVersion)
    return make_error(ErrorCode::kUnsupportedVersion, "the object has version={}, expected {}",
                      stored.version, kVersion);

  LogObjectIndex index{{stored.branch, stored.start_lsn, stored.end_lsn, stored.first_time_us,
                        stored.last_time_us, stored.previous_chain, stored.content_hash}};
  std::uint64_t stored_offset = get_index_bytes(log_bytes);
  for (std::size_t offset = 0; offset < log_bytes; offset += kLogBlockBytes) {
    const auto entry = load_value<StoredBlock>(bytes.data() + get_index_bytes(offset));
    const auto block_bytes = static_cast<std::uint32_t>(std::min(kLogBlockBytes, log_bytes - offset));
    if (entry.stored_bytes == 0 || entry.stored_bytes > block_bytes || entry.frame_offset > offset)
      return make_error(ErrorCode::kCorruption, "the index entry for lsn={} is invalid",
                        stored.start_lsn + offset);
    index.blocks.push_back({stored_offset, entry.stored_bytes, stored.start_lsn + offset, block_bytes,
                            stored.start_lsn + entry.frame_offset, entry.checksum});
    stored_offset += entry.stored_bytes;
  }
  return index;
}

Result<SharedBytes> decode_log_blocks(std::span<const LogBlock> blocks, std::string_view stored_bytes) {
  const std::size_t log_bytes = blocks.back().lsn + blocks.back().log_bytes - blocks.front().lsn;
  const std::size_t expected_bytes =
      blocks.back().offset + blocks.back().stored_bytes - blocks.front().offset;
  if (stored_bytes.size() != expected_bytes) {
    return make_error(ErrorCode::kCorruption, "the blocks from lsn={} have {} bytes, expected {}",
                      blocks.front().lsn, stored_bytes.size(), expected_bytes);
  }
  const std::shared_ptr<char> buffer = env::allocate_aligned(log_bytes);
  for (const LogBlock& block : blocks) {
    if (!decode_block(block, stored_bytes.substr(block.offset - blocks.front().offset),
                      buffer.get() + (block.lsn - blocks.front().lsn)))
      return make_error(ErrorCode::kCorruption, "the block at lsn={} is damaged", block.lsn);
  }
  return SharedBytes(buffer, {buffer.get(), log_bytes});
}

Result<std::vector<log::Frame>> parse_whole_frames(Lsn lsn, const SharedBytes& bytes) {
  replication::FrameAssembler assembler(lsn);
  assembler.append_bytes(bytes);
  std::vector<log::Frame> frames;
  while (true) {
    Result<std::optional<log::Frame>> frame = assembler.take_frame();
    if (!frame)
      return make_error(ErrorCode::kCorruption, "at lsn={}: {}", assembler.get_lsn(), frame.error().message);
    if (!*frame) return frames;
    frames.push_back(std::move(**frame));
  }
}

Result<LogObject> decode_log_object(std::string_view bytes) {
  const Result<LogObjectIndex> index = parse_log_object_index(bytes);
  SITELOG_RETURN_IF_ERROR(index);
  const LogObjectHeader& header = index->header;
  const Result<SharedBytes> content =
      decode_log_blocks(index->blocks, bytes.substr(index->blocks.front().offset));
  SITELOG_RETURN_IF_ERROR(content);
  if (compute_sha256(content->get_view()) != header.content_hash)
    return make_error(ErrorCode::kCorruption, "the object's content does not match its hash");
  Result<std::vector<log::Frame>> frames = parse_whole_frames(header.start_lsn, *content);
  SITELOG_RETURN_IF_ERROR(frames);
  // The chain covers neither the times nor the index, which a search and a read rely on.
  const auto has_frame_start = [&](const LogBlock& block) {
    return std::ranges::upper_bound(*frames, block.lsn, {}, &log::Frame::get_end_lsn)->get_lsn() ==
           block.frame_lsn;
  };
  if (frames->empty() || frames->back().get_end_lsn() != header.end_lsn ||
      frames->front().get_header().unix_time_us != header.first_time_us ||
      frames->back().get_header().unix_time_us != header.last_time_us ||
      !std::ranges::all_of(index->blocks, has_frame_start))
    return make_error(ErrorCode::kCorruption, "the object's header does not describe its frames");
  return LogObject{header, std::move(*frames)};
}

}  // namespace sitelog::archive
