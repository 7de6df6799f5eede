// Integer encodings shared by the record format and the stored format.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace sitelog::store {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t kMaxVarintBytes = 10;

inline std::size_t compute_varint_size(std::uint64_t number) { return (std::bit_width(number | 1) + 6) / 7; }

// Each write function returns the address after the bytes that it wrote.
inline char* write_varint(char* output, std::uint64_t number) {
  for (; number >= 0x80; number >>= 7) *output++ = static_cast<char>(number | 0x80);
  *output++ = static_cast<char>(number);
  return output;
}

inline char* write_fixed64(char* output, std::uint64_t number) {
  std::memcpy(output, &number, sizeof(number));
  return output + sizeof(number);
}

inline char* write_bytes(char* output, std::string_view bytes) {
  if (!bytes.empty()) std::memcpy(output, bytes.data(), bytes.size());
  return output + bytes.size();
}

inline void append_varint(std::string& output, std::uint64_t number) {
  char buffer[kMaxVarintBytes];
  output.append(buffer, write_varint(buffer, number));
}

// Returns the first 8 bytes, zero-padded, as a number that orders as the bytes do.
inline std::uint64_t compute_sort_prefix(std::string_view name) {
  std::uint64_t prefix = 0;
  write_bytes(reinterpret_cast<char*>(&prefix), name.substr(0, sizeof(prefix)));
  return __builtin_bswap64(prefix);
}

// Consumes untrusted bytes. A read past the end returns zero or an empty view and makes has_failed() true.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remainder_(bytes) {}

  bool has_failed() const { return has_failed_; }
  std::string_view get_remainder() const { return remainder_; }

  std::string_view read_bytes(std::uint64_t byte_count) {
    if (byte_count > remainder_.size()) {
      has_failed_ = true;
      return remainder_ = {};
    }
    const std::string_view bytes(remainder_.data(), byte_count);
    remainder_.remove_prefix(byte_count);
    return bytes;
  }

  std::uint8_t read_byte() {
    const std::string_view bytes = read_bytes(1);
    return bytes.empty() ? 0 : static_cast<std::uint8_t>(bytes[0]);
  }

  std::uint64_t read_fixed64() {
    std::uint64_t number = 0;
    write_bytes(reinterpret_cast<char*>(&number), read_bytes(sizeof(number)));
    return number;
  }

  std::uint64_t read_varint() {
    std::uint64_t number = 0;
    const std::size_t max_byte_count = std::min(remainder_.size(), kMaxVarintBytes);
    for (std::size_t index = 0; index < max_byte_count; ++index) {
      const auto byte = static_cast<std::uint8_t>(remainder_[index]);
      number |= std::uint64_t{byte & 0x7FU} << (7 * index);
      if (byte < 0x80) {
        remainder_.remove_prefix(index + 1);
        return number;
      }
    }
    remainder_ = {};
    has_failed_ = true;
    return 0;
  }

 private:
  std::string_view remainder_;
  bool has_failed_ = false;
};

}  // namespace sitelog::store
