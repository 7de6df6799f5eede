#include "store/key_filter.h"

#include <algorithm>
#include <cstring>

#include "base/types.h"

namespace sitelog::store {

KeyFilter::KeyFilter(std::uint64_t byte_count)
    : block_count_(std::clamp<std::uint64_t>(byte_count / sizeof(Block), 1, 1ULL << 32)),
      memory_(map_memory(get_byte_count(), /*use_huge_pages=*/get_byte_count() >= 2 * kMiB)) {
  std::memset(memory_.get(), 0, get_byte_count());
}

}  // namespace sitelog::store
