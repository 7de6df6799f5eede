#include "log/frame.h"

#include <algorithm>
#include <cstddef>

#include "base/check.h"
#include "base/encoding.h"
#include "base/vector_xxhash.h"
#include "env/buffer_pool.h"

namespace sitelog::log {
namespace {

constexpr std::uint16_t kFrameMagic = 0x4653;  // "SF"
constexpr std::uint8_t kFrameVersion = 1;

// The body follows: `member_count` acknowledged LSNs, then the records.
struct FramePrefix {
  std::uint16_t magic;
  std::uint8_t version;
  std::uint8_t member_count;
  std::uint32_t frame_bytes;
  std::uint64_t epoch;
  std::uint64_t lsn;
  std::int64_t unix_time_us;
  std::uint64_t commit_lsn;
  std::uint64_t body_checksum;
  std::uint32_t record_count;
  std::uint32_t prefix_checksum;
};
static_assert(sizeof(FramePrefix) == kFramePrefixBytes);

std::uint32_t compute_prefix_checksum(const FramePrefix& prefix) {
  return static_cast<std::uint32_t>(
      compute_checksum(view_bytes(prefix).substr(0, offsetof(FramePrefix, prefix_checksum))));
}

std::uint64_t compute_body_checksum(std::string_view frame) {
  return XXH3_64bits(frame.data() + kFramePrefixBytes, frame.size() - kFramePrefixBytes);
}

constexpr std::size_t get_header_bytes(std::size_t member_count) {
  return kFramePrefixBytes + member_count * sizeof(std::uint64_t);
}

FramePrefix load_prefix(const SharedBytes& bytes) { return load_value<FramePrefix>(bytes.data()); }

bool has_exact_records(std::string_view records, std::uint32_t record_count) {
  for (; record_count > 0; --record_count) {
    if (records.size() < kRecordPrefixBytes) return false;
    const std::size_t byte_count = kRecordPrefixBytes + load_value<std::uint32_t>(records.data());
    if (records.size() < byte_count) return false;
    records.remove_prefix(byte_count);
  }
  return records.empty();
}

}  // namespace

Epoch Frame::get_epoch() const { return Epoch{load_prefix(bytes_).epoch}; }

Lsn Frame::get_commit_lsn() const { return Lsn{load_prefix(bytes_).commit_lsn}; }

std::uint32_t Frame::get_record_count() const { return load_prefix(bytes_).record_count; }

FrameHeader Frame::get_header() const {
  const FramePrefix prefix = load_prefix(bytes_);
  FrameHeader header{Epoch{prefix.epoch}, lsn_, prefix.unix_time_us, Lsn{prefix.commit_lsn}};
  for (std::size_t index = 0; index < prefix.member_count; ++index) {
    header.acked_lsns.emplace_back(load_value<std::uint64_t>(bytes_.data() + get_header_bytes(index)));
  }
  return header;
}

Frame::RecordIterator Frame::begin() const {
  const std::size_t header_bytes = get_header_bytes(load_prefix(bytes_).member_count);
  return {bytes_.data() + header_bytes, lsn_ + header_bytes};
}

Result<FrameExtent> parse_frame_extent(std::string_view bytes) {
  if (bytes.size() < kFramePrefixBytes) {
    return make_error("frame header has {} of {} bytes", bytes.size(), kFramePrefixBytes);
  }
  const auto prefix = load_value<FramePrefix>(bytes.data());
  if (prefix.magic != kFrameMagic) return make_error("frame header has invalid magic={:#06x}", prefix.magic);
  if (prefix.prefix_checksum != compute_prefix_checksum(prefix)) {
    return make_error("frame header checksum mismatch");
  }
  if (prefix.version != kFrameVersion) {
    return make_error("frame has unsupported version={}, expected {}", prefix.version, kFrameVersion);
  }
  if (prefix.member_count > kMaxMemberCount || prefix.frame_bytes < get_header_bytes(prefix.member_count) ||
      prefix.frame_bytes > kMaxFrameBytes || Lsn::max() - Lsn{prefix.lsn} < prefix.frame_bytes) {
    return make_error("frame header is out of range: lsn={} frame_bytes={} member_count={}", prefix.lsn,
                      prefix.frame_bytes, prefix.member_count);
  }
  return FrameExtent{Lsn{prefix.lsn}, prefix.frame_bytes};
}

Result<Frame> parse_first_frame(const SharedBytes& bytes) {
  const auto extent = parse_frame_extent(bytes.get_view());
  if (!extent) return tl::unexpected(extent.error());
  if (bytes.size() < extent->byte_count) {
    return make_error("frame at lsn={} has {} of {} bytes", extent->lsn, bytes.size(), extent->byte_count);
  }
  const FramePrefix prefix = load_prefix(bytes);
  const std::string_view frame = bytes.get_view().substr(0, extent->byte_count);
  if (prefix.body_checksum != compute_body_checksum(frame)) {
    return make_error("frame at lsn={} has a body checksum mismatch", extent->lsn);
  }
  if (!has_exact_records(frame.substr(get_header_bytes(prefix.member_count)), prefix.record_count)) {
    return make_error("frame at lsn={} does not hold exactly record_count={} records", extent->lsn,
                      prefix.record_count);
  }
  return Frame(bytes.make_slice(0, extent->byte_count), extent->lsn);
}

FrameBuilder::FrameBuilder(std::size_t buffer_bytes)
    : pool_(std::make_shared<env::BufferPool>(buffer_bytes)) {}

void FrameBuilder::start_frame(Lsn lsn, std::size_t member_count) {
  SITELOG_CHECK(member_count <= kMaxMemberCount, "member_count={}", member_count);
  lsn_ = lsn;
  member_count_ = member_count;
  record_count_ = 0;
  frame_bytes_ = 0;
  reserve(get_header_bytes(member_count));
  frame_bytes_ = get_header_bytes(member_count);
}

// A frame that outgrows its buffer moves to a new one, which happens once for each buffer.
void FrameBuilder::reserve(std::size_t frame_bytes) {
  if (frame_bytes <= free_space_.size()) return;
  const bool fits_pool = frame_bytes <= pool_->get_buffer_bytes();
  const std::size_t capacity = fits_pool ? pool_->get_buffer_bytes() : frame_bytes + frame_bytes / 8;
  std::shared_ptr<char> buffer = fits_pool ? pool_->acquire_buffer() : env::allocate_aligned(capacity);
  std::copy_n(free_space_.data(), frame_bytes_, buffer.get());
  buffer_ = std::move(buffer);
  free_space_ = {buffer_.get(), capacity};
}

FrameBuilder::RecordBuffer FrameBuilder::allocate_record(std::size_t byte_count) {
  SITELOG_CHECK(is_open(), "no frame is open");
  const std::size_t record_offset = frame_bytes_ + kRecordPrefixBytes;
  SITELOG_CHECK(byte_count <= kMaxFrameBytes && record_offset + byte_count <= kMaxFrameBytes,
                "frame_bytes={} byte_count={}", frame_bytes_, byte_count);
  reserve(record_offset + byte_count);
  const auto length = static_cast<std::uint32_t>(byte_count);
  std::memcpy(free_space_.data() + frame_bytes_, &length, sizeof length);
  frame_bytes_ = record_offset + byte_count;
  ++record_count_;
  return {free_space_.subspan(record_offset, byte_count), lsn_ + record_offset, get_end_lsn()};
}

Lsn FrameBuilder::append_record(std::string_view bytes) {
  const RecordBuffer record = allocate_record(bytes.size());
  std::ranges::copy(bytes, record.bytes.data());
  return record.end_lsn;
}

Frame FrameBuilder::seal(const FrameHeader& header) {
  SITELOG_CHECK(is_open() && header.lsn == lsn_ && header.acked_lsns.size() == member_count_,
                "is_open={} lsn={} (expected {}) member_count={} (expected {})", is_open(), header.lsn, lsn_,
                header.acked_lsns.size(), member_count_);
  for (std::size_t index = 0; index < member_count_; ++index) {
    const std::uint64_t offset = header.acked_lsns[index].get_offset();
    std::memcpy(free_space_.data() + get_header_bytes(index), &offset, sizeof offset);
  }
  const std::string_view bytes(free_space_.data(), frame_bytes_);
  FramePrefix prefix{.magic = kFrameMagic,
                     .version = kFrameVersion,
                     .member_count = static_cast<std::uint8_t>(member_count_),
                     .frame_bytes = static_cast<std::uint32_t>(frame_bytes_),
                     .epoch = get_number(header.epoch),
                     .lsn = lsn_.get_offset(),
                     .unix_time_us = header.unix_time_us,
                     .commit_lsn = header.commit_lsn.get_offset(),
                     .body_checksum = compute_body_checksum(bytes),
                     .record_count = record_count_};
  prefix.prefix_checksum = compute_prefix_checksum(prefix);
  std::memcpy(free_space_.data(), &prefix, sizeof prefix);
  free_space_ = free_space_.subspan(frame_bytes_);
  frame_bytes_ = 0;
  return {SharedBytes(buffer_, bytes), lsn_};
}

}  // namespace sitelog::log
