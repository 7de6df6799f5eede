#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace sitelog::log {

// Collects the parts of one direct write. The whole blocks of a large, aligned range are written from where
// they are. All other bytes are copied to their offset in a staging buffer.
//
// Invariant: the last partial block is always in that buffer, so that the next write can repeat it.
class WriteGatherer {
 public:
  // A part costs the disk a descriptor, which a copy of fewer bytes does not outweigh.
  static constexpr std::size_t kMinUnstagedBytes = 16 * kKiB;

  // `buffer` is aligned to a block, has room for the whole write, and holds its first `staged_bytes`.
  // `address_alignment` is that of the file.
  WriteGatherer(char* buffer, std::size_t staged_bytes, std::size_t address_alignment)
      : buffer_(buffer), address_alignment_(address_alignment), end_offset_(staged_bytes) {}

  // `bytes` must stay valid until the write has ended.
  void append_bytes(std::string_view bytes);
  // Returns the parts of a write of `total_bytes`, whose bytes after the appended ones are in the buffer.
  std::span<const std::string_view> finish(std::size_t total_bytes);

 private:
  void gather_range(std::string_view bytes);
  void stage_bytes(std::string_view bytes);
  void end_staged_part();

  char* const buffer_;
  const std::size_t address_alignment_;
  std::string_view range_;  // The last appended bytes that are adjacent in memory. They follow end_offset_.
  std::size_t end_offset_;
  std::size_t part_offset_ = 0;  // The bytes from here to end_offset_ are staged, and not yet in parts_.
  std::vector<std::string_view> parts_;
};

}  // namespace sitelog::log
