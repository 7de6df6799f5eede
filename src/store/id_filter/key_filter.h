#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/mapped_memory.h"

namespace sitelog::store {

// A Bloom filter over 64-bit hashes. A hash sets four bits of one cache line, so a lookup costs one cache
// miss. It has no capacity limit: the false positive rate is 0.3% at 16 bits for each key and 31% at 3.
// Thread-safe. The bits are stored, so a change to their choice needs a new version in filter_files.cpp.
class KeyFilter {
 public:
  static constexpr std::uint64_t kBlockBytes = 64;

  explicit KeyFilter(std::uint64_t byte_count);

  // Touches all of its memory, so that insertions cause no page faults. No other thread may use the filter
  // yet.
  void clear();

  std::uint64_t get_byte_count() const { return block_count_ * sizeof(Block); }

  // Starts loading the cache line of `hash`. See kHintBatchSize.
  void hint_hash(std::uint64_t hash) const { __builtin_prefetch(&get_block(hash)); }

  void insert_hash(std::uint64_t hash) {
    Block& block = get_block(hash);
    for (unsigned probe = 0; probe < kProbeCount; ++probe) {
      const unsigned bit_index = get_bit_index(hash, probe);
      std::atomic_ref(block.words[bit_index / 64])
          .fetch_or(1ULL << bit_index % 64, std::memory_order_relaxed);
    }
  }

  // Overlaps the cache misses.
  void insert_hashes(std::span<const std::uint64_t> hashes);

  // Returns true for every hash whose insertion happens before this call.
  bool may_contain_hash(std::uint64_t hash) const {
    Block& block = get_block(hash);
    std::uint64_t is_set = 1;
    for (unsigned probe = 0; probe < kProbeCount; ++probe) {
      const unsigned bit_index = get_bit_index(hash, probe);
      is_set &=
          std::atomic_ref(block.words[bit_index / 64]).load(std::memory_order_relaxed) >> bit_index % 64;
    }
    return is_set != 0;
  }

  // Appends a range of whole blocks to `output`, with the bits of every insertion that happens before the
  // call.
  void read_bytes(std::uint64_t offset, std::uint64_t byte_count, std::string& output) const;

  // Replaces a range of whole blocks. No other thread may use the filter yet.
  void write_bytes(std::uint64_t offset, std::string_view bytes);

 private:
  static constexpr unsigned kProbeCount = 4;

  struct Block {
    std::uint64_t words[kBlockBytes / sizeof(std::uint64_t)];
  };

  // The high half of the hash selects the block. Seven low bits select a bit in each quarter of the block.
  Block& get_block(std::uint64_t hash) const {
    return reinterpret_cast<Block*>(memory_.get())[(hash >> 32) * block_count_ >> 32];
  }
  static unsigned get_bit_index(std::uint64_t hash, unsigned probe) {
    return probe * 128 + static_cast<unsigned>(hash >> probe * 7) % 128;
  }

  const std::uint64_t block_count_;
  const MappedMemory memory_;
};

}  // namespace sitelog::store
