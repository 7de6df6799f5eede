// Hints that start loading memory into the CPU cache, for data that another core wrote.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

namespace sitelog {

inline constexpr std::size_t kCacheLineBytes = 64;

// GCC regards a function that only prefetches as free of side effects, and deletes the calls to it, with
// link-time optimization across files too. The empty statement prevents that.
template <bool kIsForWriting = false>
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address, kIsForWriting);
  asm volatile("");
}

template <bool kIsForWriting, class Item>
[[gnu::always_inline]] inline void prefetch_items(std::span<const Item> items) {
  const std::span<const std::byte> bytes = std::as_bytes(items);
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes)
    prefetch_line<kIsForWriting>(&bytes[offset]);
  if (!bytes.empty()) prefetch_line<kIsForWriting>(&bytes.back());
}

template <class Item>
[[gnu::always_inline]] inline void prefetch_for_reading(std::span<const Item> items) {
  prefetch_items<false>(items);
}

template <class Item>
[[gnu::always_inline]] inline void prefetch_for_writing(std::span<const Item> items) {
  prefetch_items<true>(items);
}

// For a writer that appends to a buffer: call it with each range that it writes. The hinted range lies
// further on, and may be beyond the buffer. Stores retire in order, so one that misses delays all later ones.
[[gnu::always_inline]] inline void prefetch_for_appending(const void* address, std::size_t byte_count) {
  constexpr std::size_t kDistanceBytes = 2048;
  constexpr std::size_t kMaxHintedBytes = 256;  // The hardware follows a longer copy by itself.
  const std::uintptr_t start = reinterpret_cast<std::uintptr_t>(address) + kDistanceBytes;
  for (std::size_t offset = 0; offset < std::min(byte_count, kMaxHintedBytes); offset += kCacheLineBytes)
    prefetch_line<true>(reinterpret_cast<const void*>(start + offset));  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace sitelog
