// Debian builds RocksDB without SSE 4.2, so it computes the CRC32C of blob files from tables, which is a
// fifth of a flush. module.cmake redirects its calls of rocksdb::crc32c::Extend to this file.
#ifdef __x86_64__
#include <nmmintrin.h>

#include "base/encoding.h"

namespace sitelog::store {

std::uint32_t extend_crc32c_by_table(std::uint32_t checksum, const char* bytes,
                                     std::size_t byte_count) asm("__real__ZN7rocksdb6crc32c6ExtendEjPKcm");
std::uint32_t extend_crc32c(std::uint32_t checksum, const char* bytes,
                            std::size_t byte_count) asm("__wrap__ZN7rocksdb6crc32c6ExtendEjPKcm");

[[gnu::target("sse4.2")]] std::uint32_t extend_crc32c(std::uint32_t checksum, const char* bytes,
                                                      std::size_t byte_count) {
  if (!__builtin_cpu_supports("sse4.2")) return extend_crc32c_by_table(checksum, bytes, byte_count);
  std::uint64_t state = ~checksum;
  for (; byte_count >= sizeof(std::uint64_t);
       byte_count -= sizeof(std::uint64_t), bytes += sizeof(std::uint64_t))
    state = _mm_crc32_u64(state, load_value<std::uint64_t>(bytes));
  for (const char byte : std::string_view(bytes, byte_count))
    state = _mm_crc32_u8(static_cast<std::uint32_t>(state), static_cast<std::uint8_t>(byte));
  return ~static_cast<std::uint32_t>(state);
}

}  // namespace sitelog::store
#endif
