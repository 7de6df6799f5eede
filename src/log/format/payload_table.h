// A record with payloads ends with their bytes, one entry for each, and their count. The frame's checksum
// covers the entries instead of the bytes, so building a frame does not read a payload.
#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

#include "base/encoding.h"

namespace sitelog::log {

struct RecordPayload {
  std::string_view bytes;
  std::uint64_t checksum = 0;  // XXH3-64 of `bytes`.
};

// Reads the payloads of one record, in order.
class PayloadTable {
 public:
  static constexpr std::size_t kSizeOffset = 8;
  static constexpr std::size_t kEntryBytes = 12;
  static constexpr std::size_t kCountBytes = sizeof(std::uint32_t);

  // Both return the address after the bytes that they wrote.
  static char* write_entry(char* output, const RecordPayload& payload) {
    const auto byte_count = static_cast<std::uint32_t>(payload.bytes.size());
    std::memcpy(output, &payload.checksum, sizeof payload.checksum);
    std::memcpy(output + kSizeOffset, &byte_count, sizeof byte_count);
    return output + kEntryBytes;
  }
  static char* write_count(char* output, std::uint32_t payload_count) {
    std::memcpy(output, &payload_count, kCountBytes);
    return output + kCountBytes;
  }

  // Accepts arbitrary bytes. Returns nullopt if the entries or their payloads do not fit in `record`.
  static std::optional<PayloadTable> parse(std::string_view record) {
    if (record.size() < kCountBytes) return std::nullopt;
    record.remove_suffix(kCountBytes);
    const std::size_t entry_bytes = load_value<std::uint32_t>(record.data() + record.size()) * kEntryBytes;
    if (entry_bytes > record.size()) return std::nullopt;
    PayloadTable table;
    table.entries_ = record.substr(record.size() - entry_bytes);
    record.remove_suffix(entry_bytes);
    std::size_t payload_bytes = 0;
    for (std::size_t offset = 0; offset < entry_bytes; offset += kEntryBytes)
      payload_bytes += load_value<std::uint32_t>(table.entries_.data() + offset + kSizeOffset);
    if (payload_bytes > record.size()) return std::nullopt;
    table.content_ = record.substr(0, record.size() - payload_bytes);
    table.payloads_ = record.substr(table.content_.size());
    return table;
  }

  std::string_view get_content() const { return content_; }  // The record before its payloads.
  std::string_view get_remaining_bytes() const { return payloads_; }
  bool has_payload() const { return !entries_.empty(); }

  // Requires has_payload().
  RecordPayload take_payload() {
    const RecordPayload payload{payloads_.substr(0, load_value<std::uint32_t>(entries_.data() + kSizeOffset)),
                                load_value<std::uint64_t>(entries_.data())};
    entries_.remove_prefix(kEntryBytes);
    payloads_.remove_prefix(payload.bytes.size());
    return payload;
  }

 private:
  std::string_view content_;
  std::string_view payloads_;
  std::string_view entries_;
};

}  // namespace sitelog::log
