#include "base/vector_xxhash.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <array>
#include <string>

#ifdef __x86_64__
#include <cpuid.h>
#endif

namespace sitelog {
namespace {

TEST(VectorXxhashTest, EqualsThePortableHash) {
  std::string bytes;
  for (; bytes.size() < 3000; bytes += static_cast<char>(bytes.size() * 7))
    ASSERT_EQ(compute_xxh3(bytes), XXH3_64bits(bytes.data(), bytes.size())) << "size=" << bytes.size();
}

#ifdef __x86_64__
// Returns the bits of XINUSE for the upper halves of YMM0 to YMM15 and of ZMM0 to ZMM15.
unsigned read_upper_vector_state() {
  unsigned low = 0;
  unsigned high = 0;
  asm volatile("xgetbv" : "=a"(low), "=d"(high) : "c"(1));
  return low & 0x44U;
}

TEST(VectorXxhashTest, LeavesTheUpperVectorStateUnused) {
  std::array<unsigned, 4> registers{};
  __get_cpuid_count(0xD, 1, registers.data(), &registers[1], &registers[2], &registers[3]);
  if (!__builtin_cpu_supports("avx") || (registers[0] & 4U) == 0) GTEST_SKIP() << "XINUSE is unreadable";
  const std::string bytes(2000, 'x');
  // An interrupt may restore the state as in use, so one clean result suffices.
  bool is_clean = false;
  for (int attempt = 0; attempt < 100 && !is_clean; ++attempt) {
    compute_xxh3(bytes);
    is_clean = read_upper_vector_state() == 0;
  }
  EXPECT_TRUE(is_clean);
}
#endif

}  // namespace
}  // namespace sitelog
