#include "store/tail/tail_index.h"

#include <sys/mman.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/system.h"

namespace sitelog::store {

std::uint64_t hash_key(Key key) {
  static const std::uint64_t kSeed = make_random_id();
  return XXH3_64bits_withSeed(key.name.data(), key.name.size(),
                              kSeed + static_cast<std::uint64_t>(key.space));
}

void TailIndex::prefault_memory() const {
  // Each call holds the process's mmap_lock.
  constexpr std::uint64_t kStepBytes = 2 * kMiB;
  const std::uint64_t byte_count = bucket_count_ * sizeof(Bucket);
  for (std::uint64_t offset = 0; offset < byte_count; offset += kStepBytes)
    madvise(memory_.get() + offset, std::min(kStepBytes, byte_count - offset), MADV_POPULATE_WRITE);
}

}  // namespace sitelog::store
