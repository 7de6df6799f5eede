// A frame is the unit of replication and of checksumming. docs/log-format.md gives the byte layout.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <cstring>
#include <iterator>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/shared_bytes.h"
#include "base/types.h"
#include "env/buffer_pool.h"

namespace sitelog::log {

inline constexpr std::size_t kMaxMemberCount = 64;
inline constexpr std::size_t kMaxFrameBytes = 32 * kMiB;
inline constexpr std::size_t kFramePrefixBytes = 64;  // The fixed part of the header. No frame is shorter.
inline constexpr std::size_t kRecordPrefixBytes = sizeof(std::uint32_t);
// Set in the prefix of a record that ends with a PayloadTable. The other bits are its length.
inline constexpr std::uint32_t kPayloadTableFlag = 1U << 31;

using AckedLsns = absl::InlinedVector<Lsn, 8>;

struct FrameHeader {
  Epoch epoch{};
  Lsn lsn;  // Of the frame's first byte.
  std::int64_t unix_time_us = 0;
  Lsn commit_lsn;
  AckedLsns acked_lsns;  // By member index; at most kMaxMemberCount.
  // Of the history's entry for `epoch`. 0 in the frames of releases before 0.4.0.
  std::uint64_t claim_id = 0;
  bool operator==(const FrameHeader&) const = default;
};

// An opaque record. `bytes` is valid while a copy of its frame exists.
struct Record {
  std::string_view bytes;
  Lsn lsn;      // Log address of bytes[0], so bytes[index] is at lsn + index.
  Lsn end_lsn;  // lsn + bytes.size(). The last record ends at the frame's end.
};

// Immutable and well-formed: only FrameBuilder and the parse functions create one. A copy copies no bytes.
// Reading a record or the bytes of a new frame completes its deferred payloads. Reading its header does not.
class Frame {
 public:
  class RecordIterator {
   public:
    using iterator_category = std::input_iterator_tag;
    using value_type = Record;
    using difference_type = std::ptrdiff_t;
    using pointer = void;
    using reference = Record;

    RecordIterator() = default;
    RecordIterator(const char* prefix, Lsn prefix_lsn) : prefix_(prefix), prefix_lsn_(prefix_lsn) {}

    Record operator*() const {
      std::uint32_t byte_count = 0;
      std::memcpy(&byte_count, prefix_, kRecordPrefixBytes);
      byte_count &= ~kPayloadTableFlag;
      const Lsn lsn = prefix_lsn_ + kRecordPrefixBytes;
      return {{prefix_ + kRecordPrefixBytes, byte_count}, lsn, lsn + byte_count};
    }
    RecordIterator& operator++() {
      const Record record = **this;
      return *this = {record.bytes.data() + record.bytes.size(), record.end_lsn};
    }
    void operator++(int) { ++*this; }
    bool operator==(const RecordIterator&) const = default;

   private:
    const char* prefix_ = nullptr;
    Lsn prefix_lsn_;
  };

  Epoch get_epoch() const;
  std::uint64_t get_claim_id() const;
  Lsn get_lsn() const { return lsn_; }
  Lsn get_end_lsn() const { return lsn_ + bytes_.size(); }
  Lsn get_commit_lsn() const;
  FrameHeader get_header() const;
  std::uint32_t get_record_count() const;
  const SharedBytes& get_bytes() const { return bytes_; }  // The whole frame, as stored and as sent.

  // Usage: for (const Record record : frame)
  RecordIterator begin() const;
  RecordIterator end() const { return {bytes_.data() + bytes_.size(), get_end_lsn()}; }

 private:
  friend class FrameBuilder;
  friend Result<Frame> parse_first_frame(const SharedBytes& bytes);
  friend Frame cut_frame(const Frame& frame, Lsn end_lsn);
  Frame(SharedBytes bytes, Lsn lsn) : bytes_(std::move(bytes)), lsn_(lsn) {}

  SharedBytes bytes_;
  Lsn lsn_;
};

struct FrameExtent {
  Lsn lsn;
  std::size_t byte_count = 0;
};

// Verifies the start of a header, which has its own checksum and lies within kFramePrefixBytes.
Result<FrameExtent> parse_frame_extent(std::string_view bytes);

// Verifies the version, bounds and checksums of the frame at the start of `bytes`, and ignores the rest.
Result<Frame> parse_first_frame(const SharedBytes& bytes);

// Returns `frame` without its records that end beyond `end_lsn`. The others keep their addresses.
Frame cut_frame(const Frame& frame, Lsn end_lsn);

// Builds consecutive frames in place, in large buffers that are reused once their frames are destroyed.
// Not thread-safe. Frames may outlive the builder and move to any thread.
class FrameBuilder {
 public:
  // Space for one record. `bytes` is valid until the next non-const call on the builder.
  struct RecordBuffer {
    std::span<char> bytes;
    Lsn lsn;
    Lsn end_lsn;
  };

  // `buffer_bytes` is the allocation unit; a larger frame gets a buffer of its own.
  explicit FrameBuilder(std::size_t buffer_bytes = 2 * kMiB);

  // Opens a frame at `lsn` with space for `member_count` acknowledged LSNs. Discards an open frame.
  void start_frame(Lsn lsn, std::size_t member_count);
  bool is_open() const { return frame_bytes_ != 0; }

  // The following calls require an open frame.
  Lsn get_lsn() const { return lsn_; }
  Lsn get_end_lsn() const { return lsn_ + frame_bytes_; }
  std::size_t get_byte_count() const { return frame_bytes_; }
  std::uint32_t get_record_count() const { return record_count_; }

  // Adds a record of exactly `byte_count` bytes, which the caller fills. The frame must stay within
  // kMaxFrameBytes. With `has_payload_table`, the record must end with a table whose checksums are right.
  RecordBuffer allocate_record(std::size_t byte_count, bool has_payload_table = false);
  // Lets the frame's first readers copy `payload` to `destination`, which lies in the last record, after the
  // destinations of earlier calls. Until then, the frame shares `owner`, and `payload` must not change.
  void defer_payload(const char* destination, std::string_view payload, std::shared_ptr<const void> owner);
  // Adds a copy of `bytes` and returns the record's end LSN.
  Lsn append_record(std::string_view bytes);

  // Closes the frame, which may have no records. `header.lsn` and the size of `header.acked_lsns` must
  // equal the arguments of start_frame.
  Frame seal(const FrameHeader& header);

 private:
  void reserve(std::size_t frame_bytes);

  std::shared_ptr<env::BufferPool> pool_;
  std::shared_ptr<char> buffer_;
  std::span<char> free_space_;  // The part of buffer_ after the sealed frames; starts with the open frame.
  Lsn lsn_;
  std::size_t member_count_ = 0;
  std::size_t frame_bytes_ = 0;
  std::uint32_t record_count_ = 0;
  std::vector<DeferredCopies::Copy> deferred_payloads_;  // Of the open frame, by their offsets in it.
};

}  // namespace sitelog::log
