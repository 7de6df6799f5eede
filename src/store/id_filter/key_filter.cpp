#include "store/id_filter/key_filter.h"

#include <algorithm>
#include <cstring>

#include "base/types.h"
#include "store/model/coding.h"
#include "store/tail/tail_index.h"

namespace sitelog::store {

KeyFilter::KeyFilter(std::uint64_t byte_count)
    : block_count_(std::clamp<std::uint64_t>(byte_count / sizeof(Block), 1, 1ULL << 32)),
      memory_(map_memory(get_byte_count(), /*use_huge_pages=*/get_byte_count() >= 2 * kMiB)) {}

void KeyFilter::clear() { std::memset(memory_.get(), 0, get_byte_count()); }

void KeyFilter::insert_hashes(std::span<const std::uint64_t> hashes) {
  while (!hashes.empty()) {
    const std::span<const std::uint64_t> burst = hashes.first(std::min(hashes.size(), kHintBatchSize));
    for (const std::uint64_t hash : burst) hint_hash(hash);
    for (const std::uint64_t hash : burst) insert_hash(hash);
    hashes = hashes.subspan(burst.size());
  }
}

void KeyFilter::read_bytes(std::uint64_t offset, std::uint64_t byte_count, std::string& output) const {
  output.resize(output.size() + byte_count);
  char* target = output.data() + output.size() - byte_count;
  for (std::uint64_t& word : std::span(reinterpret_cast<std::uint64_t*>(memory_.get() + offset),
                                       byte_count / sizeof(std::uint64_t)))
    target = write_fixed64(target, std::atomic_ref(word).load(std::memory_order_relaxed));
}

void KeyFilter::write_bytes(std::uint64_t offset, std::string_view bytes) {
  std::memcpy(memory_.get() + offset, bytes.data(), bytes.size());
}

}  // namespace sitelog::store
