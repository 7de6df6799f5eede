// A log object holds consecutive whole frames. docs/archive-format.md gives the byte layout.
#pragma once

#include <span>
#include <vector>

#include "archive/format/object_names.h"
#include "archive/format/sha256.h"
#include "log/frame.h"

namespace sitelog::archive {

inline constexpr std::size_t kLogBlockBytes = 256 * kKiB;
inline constexpr std::size_t kMaxObjectLogBytes = 64 * kMiB;
// The header and the block index lie within this many bytes.
inline constexpr std::size_t kMaxLogIndexBytes = 8 * kKiB;

struct LogObjectHeader {
  BranchId branch;
  Lsn start_lsn;
  Lsn end_lsn;
  std::int64_t first_time_us = 0;  // The log time of the first frame.
  std::int64_t last_time_us = 0;
  Sha256 previous_chain{};  // The chain hash of the object before this one, or Branch::base_chain.
  Sha256 content_hash{};    // Of the uncompressed frames.
  bool operator==(const LogObjectHeader&) const = default;

  // Returns the chain hash, which covers all log up to `end_lsn`.
  Sha256 compute_chain() const;
};

// An object for uploading. Construction is the costly step, and needs nothing from the previous object, so
// several threads can encode consecutive objects.
class EncodedLogObject {
 public:
  // `frames` are consecutive and not empty, and have at most kMaxObjectLogBytes.
  EncodedLogObject(const BranchId& branch, std::span<const log::Frame> frames);

  // Completes the header. Call it before get_bytes.
  void set_previous_chain(const Sha256& previous_chain);

  const LogObjectHeader& get_header() const { return header_; }
  std::string get_name() const { return format_log_object_name(header_.branch, header_.end_lsn); }
  std::string_view get_bytes() const { return {buffer_.get(), byte_count_}; }

 private:
  LogObjectHeader header_;
  std::shared_ptr<char> buffer_;
  std::size_t byte_count_ = 0;
};

struct LogBlock {
  std::uint64_t offset = 0;  // In the object.
  std::uint32_t stored_bytes = 0;
  Lsn lsn;
  std::uint32_t log_bytes = 0;  // Equals `stored_bytes` if the block is not compressed.
  Lsn frame_lsn;                // The start of the frame that holds the byte at `lsn`.
  std::uint64_t checksum = 0;   // Of the stored bytes.
};

struct LogObjectIndex {
  LogObjectHeader header;
  std::vector<LogBlock> blocks;
};

struct LogObject {
  LogObjectHeader header;
  std::vector<log::Frame> frames;
};

// These return ErrorCode::kCorruption or kUnsupportedVersion for invalid bytes.

// `bytes` is the start of an object.
Result<LogObjectIndex> parse_log_object_index(std::string_view bytes);
// Returns the verified log of consecutive `blocks`, given their stored bytes.
Result<SharedBytes> decode_log_blocks(std::span<const LogBlock> blocks, std::string_view stored_bytes);
// Returns the frames in `bytes`, the log from `lsn` on, without an incomplete last one.
Result<std::vector<log::Frame>> parse_whole_frames(Lsn lsn, const SharedBytes& bytes);
// Verifies a whole object: its blocks, its content hash and each frame.
Result<LogObject> decode_log_object(std::string_view bytes);

}  // namespace sitelog::archive
