#include "log/frame.h"

#include <algorithm>
#include <array>
#include <cstddef>
#include <utility>

#include "base/check.h"
#include "base/encoding.h"
#include "base/mutation.h"
#include "base/vector_xxhash.h"
#include "env/buffer_pool.h"
#include "log/format/payload_table.h"

namespace sitelog::log {
namespace {

constexpr std::uint16_t kFrameMagic = 0x4653;  // "SF"
constexpr std::uint8_t kFrameVersion = 2;
// Releases before 0.4.0 wrote it. It has no claim id and no payload tables.
constexpr std::uint8_t kLegacyFrameVersion = 1;

// The same in every version, so that any release recognizes a frame that it cannot read. The body follows:
// the claim id, `member_count` acknowledged LSNs, then the records.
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
static_assert(sizeof(FramePrefix) + sizeof(FrameHeader::claim_id) == kFramePrefixBytes);

std::uint32_t compute_prefix_checksum(const FramePrefix& prefix) {
  return static_cast<std::uint32_t>(
      compute_checksum(view_bytes(prefix).substr(0, offsetof(FramePrefix, prefix_checksum))));
}

constexpr std::size_t get_header_bytes(std::size_t member_count, std::uint8_t version = kFrameVersion) {
  return (version == kLegacyFrameVersion ? sizeof(FramePrefix) : kFramePrefixBytes) +
         member_count * sizeof(std::uint64_t);
}

FramePrefix load_prefix(const SharedBytes& bytes) {
  return load_value<FramePrefix>(bytes.get_incomplete_data());
}

// Hashes the concatenation of runs. Copying short runs and hashing once is faster than hashing each.
class RunHasher {
 public:
  void add_run(std::string_view run) {
    if (byte_count_ + run.size() > buffer_.size()) {
      overflow_.append(buffer_.data(), std::exchange(byte_count_, 0)).append(run);
      return;
    }
    std::memcpy(buffer_.data() + byte_count_, run.data(), run.size());
    byte_count_ += run.size();
  }

  std::uint64_t finish(std::string_view last_run) {
    if (byte_count_ == 0 && overflow_.empty()) return compute_xxh3(last_run);
    add_run(last_run);
    if (overflow_.empty()) return compute_xxh3({buffer_.data(), byte_count_});
    overflow_.append(buffer_.data(), byte_count_);
    return compute_xxh3(overflow_);
  }

 private:
  std::array<char, 16 * kKiB> buffer_;  // Its first byte_count_ bytes follow overflow_.
  std::size_t byte_count_ = 0;
  std::string overflow_;
};

// Hashes the body without its payloads, and calls `visit_table` for each payload table. Returns nullopt
// unless the body has exactly the prefix's records.
template <class Visitor>
std::optional<std::uint64_t> compute_body_checksum(const FramePrefix& prefix, std::string_view frame,
                                                   const Visitor& visit_table) {
  RunHasher hasher;
  const char* run_start = frame.data() + sizeof(FramePrefix);
  std::string_view records = frame.substr(get_header_bytes(prefix.member_count, prefix.version));
  for (std::uint32_t index = 0; index < prefix.record_count; ++index) {
    if (records.size() < kRecordPrefixBytes) return std::nullopt;
    const auto record_prefix = load_value<std::uint32_t>(records.data());
    const std::size_t byte_count = record_prefix & ~kPayloadTableFlag;
    records.remove_prefix(kRecordPrefixBytes);
    if (records.size() < byte_count) return std::nullopt;
    if ((record_prefix & kPayloadTableFlag) != 0) {
      const std::optional<PayloadTable> table = PayloadTable::parse(records.substr(0, byte_count));
      if (!table || prefix.version == kLegacyFrameVersion) return std::nullopt;
      const std::string_view payloads = table->get_remaining_bytes();
      hasher.add_run({run_start, payloads.data()});
      run_start = payloads.data() + payloads.size();
      visit_table(*table);
    }
    records.remove_prefix(byte_count);
  }
  if (!records.empty()) return std::nullopt;
  return hasher.finish({run_start, records.data()});
}

// Completes `prefix` with the checksums of `frame`, and writes it there.
void store_prefix(FramePrefix prefix, std::span<char> frame) {
  const auto checksum =
      compute_body_checksum(prefix, {frame.data(), frame.size()}, [](const PayloadTable&) {});
  SITELOG_CHECK(checksum.has_value(), "a record of the frame at lsn={} has an invalid payload table",
                prefix.lsn);
  prefix.body_checksum = *checksum;
  prefix.prefix_checksum = compute_prefix_checksum(prefix);
  std::memcpy(frame.data(), &prefix, sizeof prefix);
}

}  // namespace

Epoch Frame::get_epoch() const { return Epoch{load_prefix(bytes_).epoch}; }

std::uint64_t Frame::get_claim_id() const {
  if (load_prefix(bytes_).version == kLegacyFrameVersion) return 0;
  return load_value<std::uint64_t>(bytes_.get_incomplete_data() + sizeof(FramePrefix));
}

Lsn Frame::get_commit_lsn() const { return Lsn{load_prefix(bytes_).commit_lsn}; }

std::uint32_t Frame::get_record_count() const { return load_prefix(bytes_).record_count; }

FrameHeader Frame::get_header() const {
  const FramePrefix prefix = load_prefix(bytes_);
  FrameHeader header{Epoch{prefix.epoch}, lsn_, prefix.unix_time_us, Lsn{prefix.commit_lsn}};
  for (std::size_t index = 0; index < prefix.member_count; ++index) {
    header.acked_lsns.emplace_back(
        load_value<std::uint64_t>(bytes_.get_incomplete_data() + get_header_bytes(index, prefix.version)));
  }
  header.claim_id = get_claim_id();
  return header;
}

Frame::RecordIterator Frame::begin() const {
  const FramePrefix prefix = load_prefix(bytes_);
  const std::size_t header_bytes = get_header_bytes(prefix.member_count, prefix.version);
  return {bytes_.data() + header_bytes, lsn_ + header_bytes};
}

Result<FrameExtent> parse_frame_extent(std::string_view bytes) {
  if (bytes.size() < sizeof(FramePrefix)) {
    return make_error("frame header has {} of {} bytes", bytes.size(), sizeof(FramePrefix));
  }
  const auto prefix = load_value<FramePrefix>(bytes.data());
  if (prefix.magic != kFrameMagic) return make_error("frame header has invalid magic={:#06x}", prefix.magic);
  if (prefix.prefix_checksum != compute_prefix_checksum(prefix)) {
    return make_error("frame header checksum mismatch");
  }
  if (prefix.version != kFrameVersion && prefix.version != kLegacyFrameVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "frame has unsupported version={}, expected at most {}",
                      prefix.version, kFrameVersion);
  }
  if (prefix.member_count > kMaxMemberCount ||
      prefix.frame_bytes <
          std::max(kFramePrefixBytes, get_header_bytes(prefix.member_count, prefix.version)) ||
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
  bool are_payloads_intact = true;
  const auto checksum = compute_body_checksum(prefix, frame, [&](PayloadTable table) {
    while (table.has_payload()) {
      const RecordPayload payload = table.take_payload();
      are_payloads_intact &= compute_xxh3(payload.bytes) == payload.checksum;
    }
  });
  if (!checksum) {
    return make_error("frame at lsn={} does not hold exactly record_count={} records", extent->lsn,
                      prefix.record_count);
  }
  if (checksum != prefix.body_checksum)
    return make_error("frame at lsn={} has a body checksum mismatch", extent->lsn);
  // The body checksum skips the payloads, so only this check finds a flipped bit in one.
  if (!are_payloads_intact && !is_mutated("skip_payload_checksums"))
    return make_error("frame at lsn={} has a payload checksum mismatch", extent->lsn);
  return Frame(bytes.make_slice(0, extent->byte_count), extent->lsn);
}

Frame cut_frame(const Frame& frame, Lsn end_lsn) {
  FramePrefix prefix = load_prefix(frame.get_bytes());
  prefix.frame_bytes = static_cast<std::uint32_t>(get_header_bytes(prefix.member_count, prefix.version));
  prefix.record_count = 0;
  for (const Record record : frame) {
    if (record.end_lsn > end_lsn) break;
    prefix.frame_bytes = static_cast<std::uint32_t>(record.end_lsn - frame.get_lsn());
    ++prefix.record_count;
  }
  std::string bytes(frame.get_bytes().get_view().substr(0, prefix.frame_bytes));
  store_prefix(prefix, bytes);
  return {SharedBytes(std::move(bytes)), frame.get_lsn()};
}

FrameBuilder::FrameBuilder(std::size_t buffer_bytes)
    : pool_(std::make_shared<env::BufferPool>(buffer_bytes)) {}

void FrameBuilder::start_frame(Lsn lsn, std::size_t member_count) {
  SITELOG_CHECK(member_count <= kMaxMemberCount, "member_count={}", member_count);
  lsn_ = lsn;
  member_count_ = member_count;
  record_count_ = 0;
  frame_bytes_ = 0;
  deferred_payloads_.clear();
  reserve(get_header_bytes(member_count));
  frame_bytes_ = get_header_bytes(member_count);
}

// A frame that outgrows its buffer moves to a new one, which happens once for each buffer.
void FrameBuilder::reserve(std::size_t frame_bytes) {
  if (frame_bytes <= free_space_.size()) return;
  const bool fits_pool = frame_bytes <= pool_->get_buffer_bytes();
  const std::size_t capacity = fits_pool ? pool_->get_buffer_bytes() : frame_bytes + frame_bytes / 8;
  std::shared_ptr<char> buffer = fits_pool ? pool_->acquire_buffer() : env::allocate_aligned(capacity);
  std::size_t offset = 0;
  for (const DeferredCopies::Copy& payload : deferred_payloads_) {
    std::copy_n(free_space_.data() + offset, payload.offset - offset, buffer.get() + offset);
    offset = payload.offset + payload.source.size();
  }
  std::copy_n(free_space_.data() + offset, frame_bytes_ - offset, buffer.get() + offset);
  buffer_ = std::move(buffer);
  free_space_ = {buffer_.get(), capacity};
}

FrameBuilder::RecordBuffer FrameBuilder::allocate_record(std::size_t byte_count, bool has_payload_table) {
  SITELOG_CHECK(is_open(), "no frame is open");
  const std::size_t record_offset = frame_bytes_ + kRecordPrefixBytes;
  SITELOG_CHECK(byte_count <= kMaxFrameBytes && record_offset + byte_count <= kMaxFrameBytes,
                "frame_bytes={} byte_count={}", frame_bytes_, byte_count);
  reserve(record_offset + byte_count);
  const std::uint32_t prefix =
      static_cast<std::uint32_t>(byte_count) | (has_payload_table ? kPayloadTableFlag : 0);
  std::memcpy(free_space_.data() + frame_bytes_, &prefix, sizeof prefix);
  frame_bytes_ = record_offset + byte_count;
  ++record_count_;
  return {free_space_.subspan(record_offset, byte_count), lsn_ + record_offset, get_end_lsn()};
}

void FrameBuilder::defer_payload(const char* destination, std::string_view payload,
                                 std::shared_ptr<const void> owner) {
  const auto offset = static_cast<std::size_t>(destination - free_space_.data());
  const std::size_t min_offset =
      deferred_payloads_.empty() ? get_header_bytes(member_count_)
                                 : deferred_payloads_.back().offset + deferred_payloads_.back().source.size();
  SITELOG_CHECK(min_offset <= offset && offset <= frame_bytes_ && payload.size() <= frame_bytes_ - offset,
                "payload offset={} size={} min_offset={} frame_bytes={}", offset, payload.size(), min_offset,
                frame_bytes_);
  deferred_payloads_.emplace_back(offset, payload, std::move(owner));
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
  std::memcpy(free_space_.data() + sizeof(FramePrefix), &header.claim_id, sizeof header.claim_id);
  const FramePrefix prefix{.magic = kFrameMagic,
                           .version = kFrameVersion,
                           .member_count = static_cast<std::uint8_t>(member_count_),
                           .frame_bytes = static_cast<std::uint32_t>(frame_bytes_),
                           .epoch = get_number(header.epoch),
                           .lsn = lsn_.get_offset(),
                           .unix_time_us = header.unix_time_us,
                           .commit_lsn = header.commit_lsn.get_offset(),
                           .record_count = record_count_};
  store_prefix(prefix, free_space_.first(frame_bytes_));
  std::shared_ptr<char> memory(buffer_, free_space_.data());
  free_space_ = free_space_.subspan(frame_bytes_);
  frame_bytes_ = 0;
  if (deferred_payloads_.empty()) return {SharedBytes(std::move(memory), bytes), lsn_};
  // The list keeps its capacity, and its memory stays in this core's cache.
  std::vector<DeferredCopies::Copy> payloads(std::move_iterator(deferred_payloads_.begin()),
                                             std::move_iterator(deferred_payloads_.end()));
  auto copies = std::make_shared<DeferredCopies>(std::move(memory), std::move(payloads));
  return {SharedBytes::make_deferred(std::move(copies), bytes), lsn_};
}

}  // namespace sitelog::log
