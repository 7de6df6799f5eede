// Internal to the ledger: the field encodings that its stored values share.
#pragma once

#include <cstdint>
#include <string_view>

#include "store/model/coding.h"

namespace sitelog::ledger {

using store::ByteReader;
using store::kMaxVarintBytes;
using store::write_varint;
using store::write_wide_varint;

// `output` must have space for kMaxVarintBytes.
inline char* write_signed(char* output, std::int64_t number) {
  return write_wide_varint(
      output, (static_cast<std::uint64_t>(number) << 1) ^ static_cast<std::uint64_t>(number >> 63));
}

inline std::int64_t read_signed(ByteReader& reader) {
  const std::uint64_t number = reader.read_varint();
  return static_cast<std::int64_t>((number >> 1) ^ (0 - (number & 1)));
}

inline char* write_string(char* output, std::string_view bytes) {
  return store::write_bytes(write_varint(output, bytes.size()), bytes);
}

inline std::string_view read_string(ByteReader& reader) { return reader.read_bytes(reader.read_varint()); }

// Keys use this, so that they sort by the number.
inline char* write_big_endian(char* output, std::uint64_t number) {
  return store::write_fixed64(output, __builtin_bswap64(number));
}

inline std::uint64_t read_big_endian(ByteReader& reader) { return __builtin_bswap64(reader.read_fixed64()); }

inline bool is_fully_read(const ByteReader& reader) {
  return !reader.has_failed() && reader.get_remainder().empty();
}

}  // namespace sitelog::ledger
