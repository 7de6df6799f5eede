// Hints that start loading memory into the CPU cache, for data that another core wrote.
#pragma once

#include <cstddef>
#include <span>

namespace sitelog {

template <bool kIsForWriting, class Item>
[[gnu::always_inline]] inline void prefetch_items(std::span<const Item> items) {
  constexpr std::size_t kCacheLineBytes = 64;
  const std::span<const std::byte> bytes = std::as_bytes(items);
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes)
    __builtin_prefetch(&bytes[offset], kIsForWriting);
  if (!bytes.empty()) __builtin_prefetch(&bytes.back(), kIsForWriting);
}

// These are always inlined, because GCC deletes a call to a function that only prefetches.
template <class Item>
[[gnu::always_inline]] inline void prefetch_for_reading(std::span<const Item> items) {
  prefetch_items<false>(items);
}

template <class Item>
[[gnu::always_inline]] inline void prefetch_for_writing(std::span<const Item> items) {
  prefetch_items<true>(items);
}

}  // namespace sitelog
