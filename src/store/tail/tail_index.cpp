#include "store/tail/tail_index.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/system.h"

namespace sitelog::store {

std::uint64_t hash_key(Key key) {
  static const std::uint64_t kSeed = make_random_id();
  return XXH3_64bits_withSeed(key.name.data(), key.name.size(),
                              kSeed + static_cast<std::uint64_t>(key.space));
}

}  // namespace sitelog::store
