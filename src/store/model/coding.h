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

inline std::size_t compute_varint_size(std::uint64_t number) {
  return number < 0x80 ? 1 : (std::bit_width(number) + 6) / 7;
}

// Each write function returns the address after the bytes that it wrote.
inline char* write_varint(char* output, std::uint64_t number) {
  for (; number >= 0x80; number >>= 7) *output++ = static_cast<char>(number | 0x80);
  *output++ = static_cast<char>(number);
  return output;
}

inline constexpr std::uint64_t kContinuationBits = 0x8080808080808080;

// Joins the low 7 bits of each byte.
inline std::uint64_t pack_varint_bits(std::uint64_t bytes) {
  bytes = (bytes & 0x7F007F007F007F00) >> 1 | (bytes & 0x007F007F007F007F);
  bytes = (bytes & 0x3FFF00003FFF0000) >> 2 | (bytes & 0x00003FFF00003FFF);
  return (bytes & 0x0FFFFFFF00000000) >> 4 | (bytes & 0x000000000FFFFFFF);
}

// The same as write_varint, and faster for large numbers, but `output` must have space for kMaxVarintBytes.
inline char* write_wide_varint(char* output, std::uint64_t number) {
  if (number < 0x80 || number >> 56 != 0) return write_varint(output, number);
  std::uint64_t bytes = (number & 0x00FFFFFFF0000000) << 4 | (number & 0x000000000FFFFFFF);
  bytes = (bytes & 0x0FFFC0000FFFC000) << 2 | (bytes & 0x00003FFF00003FFF);
  bytes = (bytes & 0x3F803F803F803F80) << 1 | (bytes & 0x007F007F007F007F);
  const unsigned last_byte_shift = static_cast<unsigned>(std::bit_width(bytes) - 1) & ~7U;
  bytes |= kContinuationBits >> (64 - last_byte_shift);
  std::memcpy(output, &bytes, sizeof bytes);
  return output + last_byte_shift / 8 + 1;
}

inline char* write_fixed64(char* output, std::uint64_t number) {
  std::memcpy(output, &number, sizeof(number));
  return output + sizeof(number);
}

// Copies `byte_count` bytes, which is from kBlockBytes to twice that, as two blocks that may overlap.
template <std::size_t kBlockBytes>
inline void copy_blocks(char* output, const char* input, std::size_t byte_count) {
  std::memcpy(output, input, kBlockBytes);
  std::memcpy(output + byte_count - kBlockBytes, input + byte_count - kBlockBytes, kBlockBytes);
}

// Most keys and values are so short that a call of memcpy costs more than the copy.
inline char* write_bytes(char* output, std::string_view bytes) {
  const std::size_t byte_count = bytes.size();
  if (byte_count >= 16 && byte_count <= 32) {
    copy_blocks<16>(output, bytes.data(), byte_count);
  } else if (byte_count >= 8 && byte_count < 16) {
    copy_blocks<8>(output, bytes.data(), byte_count);
  } else if (byte_count > 32 && byte_count <= 64) {
    copy_blocks<32>(output, bytes.data(), byte_count);
  } else if (byte_count != 0) {
    std::memcpy(output, bytes.data(), byte_count);
  }
  return output + byte_count;
}

inline void append_varint(std::string& output, std::uint64_t number) {
  char buffer[kMaxVarintBytes];
  output.append(buffer, write_varint(buffer, number));
}

// Returns the first 8 bytes, zero-padded, as a number that orders as the bytes do.
inline std::uint64_t compute_sort_prefix(std::string_view name) {
  std::uint64_t prefix = 0;
  name.copy(reinterpret_cast<char*>(&prefix), sizeof(prefix));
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
    read_bytes(sizeof(number)).copy(reinterpret_cast<char*>(&number), sizeof(number));
    return number;
  }

  std::uint64_t read_varint() {
    if (!remainder_.empty() && static_cast<std::uint8_t>(remainder_.front()) < 0x80) return read_byte();
    std::uint64_t number = 0;
    if (remainder_.size() >= sizeof number) {
      std::memcpy(&number, remainder_.data(), sizeof number);
      if (const std::uint64_t end_bits = ~number & kContinuationBits; end_bits != 0) {
        remainder_.remove_prefix(static_cast<std::size_t>(std::countr_zero(end_bits)) / 8 + 1);
        return pack_varint_bits(number & (end_bits ^ (end_bits - 1)));
      }
      number = 0;
    }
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
