// Maps a key to the address of its newest entry in the tail.
#pragma once

#if defined(__SSE2__)
#include <emmintrin.h>
#endif

#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/mapped_memory.h"
#include "base/prefetch.h"
#include "store/tail/tail_arena.h"

namespace sitelog::store {

// Seeded for each process, so that clients cannot choose colliding keys. No behaviour depends on the seed.
std::uint64_t hash_key(Key key);

// The same as ==, without a call for names of 8 to 32 bytes.
inline bool is_same_key(Key first, Key second) {
  const std::size_t size = first.name.size();
  if (first.space != second.space || size != second.name.size()) return false;
  if (size < 8 || size > 32) return first.name == second.name;
  const auto is_same_word = [&](std::size_t offset) {
    return std::memcmp(first.name.data() + offset, second.name.data() + offset, 8) == 0;
  };
  return is_same_word(0) && is_same_word(size - 8) &&
         (size <= 16 || (is_same_word(8) && is_same_word(size - 16)));
}

// A hint that misses the TLB stalls until its page walk ends, and only adjacent hints overlap their walks. So
// give this many at once rather than one for each lookup (journal/decisions/tail.md).
inline constexpr std::size_t kHintBatchSize = 64;

// An open-addressing table of cache-line buckets. A slot whose address is below the tail's begin address is
// free, so eviction never touches the index. One writer and any number of readers may run concurrently.
class TailIndex {
 public:
  using Slot = std::atomic<std::uint64_t>;

  struct Match {
    TailAddress address = 0;  // 0 if the key has no entry.
    Slot* slot = nullptr;
  };

  TailIndex(std::uint64_t bucket_count, bool use_huge_pages)
      : memory_(map_memory(bucket_count * sizeof(Bucket), use_huge_pages)), bucket_count_(bucket_count) {}

  std::uint64_t get_bucket_count() const { return bucket_count_; }
  std::uint64_t get_max_key_count() const { return bucket_count_ * kSlotCount * 9 / 10; }

  // The first few keys would otherwise fault in all huge pages, at milliseconds each. Changes no slot.
  void prefault_buckets() const { prefault_memory(memory_); }

  void hint(std::uint64_t hash) const { prefetch_line(&get_bucket(get_home_index(hash))); }

  // Hints the entries that `find` would compare first. Reads the bucket, so it should follow `hint` by a
  // while.
  void hint_entries(std::uint64_t hash, const TailArena& arena, TailAddress begin_address) const {
    const Bucket& bucket = get_bucket(get_home_index(hash));
    for (unsigned mask = bucket.match_tags(hash); mask != 0; mask &= mask - 1) {
      const std::uint64_t word = bucket.slots[std::countr_zero(mask)].load(std::memory_order_acquire);
      if (get_address(word) < begin_address) continue;
      const auto* entry = reinterpret_cast<const char*>(&arena.get_entry(get_address(word)));
      prefetch_line<true>(entry);
      prefetch_line<true>(entry + 64);
    }
  }

  Match find(Key key, std::uint64_t hash, const TailArena& arena, TailAddress begin_address) const {
    std::uint64_t index = get_home_index(hash);
    for (std::uint64_t probe_count = 0; probe_count < bucket_count_; ++probe_count) {
      Bucket& bucket = get_bucket(index);
      for (unsigned mask = bucket.match_tags(hash); mask != 0; mask &= mask - 1) {
        Slot& slot = bucket.slots[std::countr_zero(mask)];
        const TailAddress address = get_address(slot.load(std::memory_order_acquire));
        if (address >= begin_address && is_same_key(arena.get_entry(address).get_key(), key))
          return {address, &slot};
      }
      if (bucket.overflow_address.load(std::memory_order_acquire) < begin_address) break;
      index = get_next_index(index);
    }
    return {};
  }

  // Points the key's slot, or a free one if `match` has none, at `address`. Writer only.
  void update(const Match& match, std::uint64_t hash, TailAddress address, TailAddress begin_address) {
    for (std::uint64_t index = get_home_index(hash);; index = get_next_index(index)) {
      Bucket& bucket = get_bucket(index);
      if (Slot* slot =
              match.slot != nullptr ? bucket.find_slot(match.slot) : bucket.find_free_slot(begin_address)) {
        slot->store(address / 8 << kTagBits | (hash & kTagMask), std::memory_order_release);
        return;
      }
      if (bucket.overflow_address.load(std::memory_order_relaxed) < address) {
        bucket.overflow_address.store(address, std::memory_order_release);
      }
    }
  }

 private:
  static constexpr unsigned kSlotCount = 7;
  // The other 55 bits address 2^58 bytes: 30 years of one process at 1,000,000 transfers/s.
  static constexpr unsigned kTagBits = 9;
  static constexpr std::uint64_t kTagMask = (1U << kTagBits) - 1;

  static TailAddress get_address(std::uint64_t word) { return (word >> kTagBits) * 8; }

  struct alignas(64) Bucket {
    Slot slots[kSlotCount];
    // At least the address of every entry whose probe sequence passes this bucket.
    std::atomic<TailAddress> overflow_address;

    Slot* find_slot(Slot* slot) { return slot >= slots && slot < slots + kSlotCount ? slot : nullptr; }

    Slot* find_free_slot(TailAddress begin_address) {
      const std::uint64_t min_word = begin_address / 8 << kTagBits;
      for (Slot& slot : slots) {
        if (slot.load(std::memory_order_relaxed) < min_word) return &slot;
      }
      return nullptr;
    }

    // Returns one bit for each slot. A loop that stops at the first match would mispredict its exit. Callers
    // load a selected slot again, atomically.
    unsigned match_tags(std::uint64_t hash) const {
#if defined(__SSE2__) && !defined(__SANITIZE_THREAD__)
      // An aligned vector load tears no slot.
      const auto match_four = [&](const Slot* first) {
        const auto* words = reinterpret_cast<const float*>(first);
        const __m128i low_halves = _mm_castps_si128(
            _mm_shuffle_ps(_mm_load_ps(words), _mm_load_ps(words + 4), _MM_SHUFFLE(2, 0, 2, 0)));
        const __m128i matches = _mm_cmpeq_epi32(_mm_and_si128(low_halves, _mm_set1_epi32(kTagMask)),
                                                _mm_set1_epi32(static_cast<int>(hash & kTagMask)));
        return static_cast<unsigned>(_mm_movemask_ps(_mm_castsi128_ps(matches)));
      };
      return (match_four(slots) | match_four(slots + 4) << 4) & ((1U << kSlotCount) - 1);
#else
      unsigned mask = 0;
      for (unsigned index = 0; index < kSlotCount; ++index)
        mask |= static_cast<unsigned>(((slots[index].load(std::memory_order_acquire) ^ hash) & kTagMask) == 0)
                << index;
      return mask;
#endif
    }
  };

  std::uint64_t get_home_index(std::uint64_t hash) const {
    return static_cast<std::uint64_t>(static_cast<__uint128_t>(hash) * bucket_count_ >> 64);
  }
  std::uint64_t get_next_index(std::uint64_t index) const {
    return index + 1 == bucket_count_ ? 0 : index + 1;
  }
  Bucket& get_bucket(std::uint64_t index) const { return reinterpret_cast<Bucket*>(memory_.get())[index]; }

  MappedMemory memory_;
  std::uint64_t bucket_count_;
};

}  // namespace sitelog::store
