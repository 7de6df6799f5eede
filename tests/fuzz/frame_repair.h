#pragma once

#include <algorithm>
#include <span>

#include "base/encoding.h"
#include "log/format/payload_table.h"
#include "log/frame.h"

namespace sitelog::fuzz {

// The offsets are those of docs/log-format.md. Accepts a malformed frame.
inline std::uint64_t compute_body_checksum(std::string_view frame) {
  constexpr std::size_t kBodyOffset = 56;
  std::string body;
  std::size_t run_offset = kBodyOffset;
  std::size_t offset = (frame[2] == 1 ? kBodyOffset : log::kFramePrefixBytes) +
                       sizeof(Lsn) * static_cast<std::uint8_t>(frame[3]);
  while (offset + log::kRecordPrefixBytes <= frame.size()) {
    const auto prefix = load_value<std::uint32_t>(frame.data() + offset);
    const std::string_view record =
        frame.substr(offset + log::kRecordPrefixBytes, prefix & ~log::kPayloadTableFlag);
    offset += log::kRecordPrefixBytes + record.size();
    const auto table = log::PayloadTable::parse(record);
    if ((prefix & log::kPayloadTableFlag) == 0 || !table) continue;
    const std::size_t payload_offset = table->get_remaining_bytes().data() - frame.data();
    body += frame.substr(run_offset, payload_offset - run_offset);
    run_offset = payload_offset + table->get_remaining_bytes().size();
  }
  return compute_checksum(body.append(frame.substr(run_offset)));
}

// Recomputes the checksums of the consecutive frames in `bytes`, so that mutations reach the checks behind
// them.
inline void repair_frame_checksums(std::span<char> bytes) {
  constexpr std::size_t kSizeOffset = 4;
  constexpr std::size_t kBodyChecksumOffset = 40;
  constexpr std::size_t kPrefixChecksumOffset = 52;
  while (bytes.size() >= log::kFramePrefixBytes) {
    char* const frame = bytes.data();
    const auto size = std::clamp<std::size_t>(load_value<std::uint32_t>(frame + kSizeOffset),
                                              log::kFramePrefixBytes, bytes.size());
    const std::uint64_t body_checksum = compute_body_checksum({frame, size});
    std::ranges::copy(view_bytes(body_checksum), frame + kBodyChecksumOffset);
    const auto prefix_checksum = static_cast<std::uint32_t>(compute_checksum({frame, kPrefixChecksumOffset}));
    std::ranges::copy(view_bytes(prefix_checksum), frame + kPrefixChecksumOffset);
    bytes = bytes.subspan(size);
  }
}

}  // namespace sitelog::fuzz
