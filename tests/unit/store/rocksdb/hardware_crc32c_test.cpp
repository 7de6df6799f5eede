// Another checksum would make every stored MANIFEST and blob file count as damaged.
#include <gtest/gtest.h>
#include <rocksdb/file_checksum.h>

#include <algorithm>
#include <random>

#include "base/encoding.h"

namespace sitelog::store {
namespace {

std::uint32_t compute_bitwise_crc32c(std::string_view bytes) {
  std::uint32_t state = ~0U;
  for (const char byte : bytes) {
    state ^= static_cast<std::uint8_t>(byte);
    for (int bit_index = 0; bit_index < 8; ++bit_index) state = state >> 1 ^ (state & 1) * 0x82f63b78;
  }
  return ~state;
}

TEST(HardwareCrc32cTest, RocksDbComputesTheStandardChecksumForEverySizeAndSplit) {
  ASSERT_EQ(compute_bitwise_crc32c("123456789"), 0xe3069283);
  std::string bytes(100, '\0');
  std::ranges::generate(bytes, std::minstd_rand());
  for (std::size_t size = 0; size <= bytes.size(); ++size) {
    for (std::size_t split = 0; split <= size; ++split) {
      const auto generator = rocksdb::GetFileChecksumGenCrc32cFactory()->CreateFileChecksumGenerator({});
      generator->Update(bytes.data(), split);
      generator->Update(bytes.data() + split, size - split);
      generator->Finalize();
      ASSERT_EQ(__builtin_bswap32(load_value<std::uint32_t>(generator->GetChecksum().data())),
                compute_bitwise_crc32c(bytes.substr(0, size)))
          << "size=" << size << " split=" << split;
    }
  }
}

}  // namespace
}  // namespace sitelog::store
