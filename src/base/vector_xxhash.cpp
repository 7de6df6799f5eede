#include "base/vector_xxhash.h"

#include <xxhash.h>

// No other file may include this header: it redirects every XXH3 call, and each then needs the cleanup below.
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

namespace sitelog {

std::uint64_t compute_xxh3(std::string_view bytes) {
  const std::uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
#ifdef __x86_64__
  // xxHash 0.8.1 returns with the upper halves of the vector registers in use. On Intel processors, a later
  // SSE instruction then takes up to 50 times as long.
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
  return hash;
}

}  // namespace sitelog
