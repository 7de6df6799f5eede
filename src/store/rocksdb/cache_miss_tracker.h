#pragma once

#include <atomic>
#include <cstdint>

namespace sitelog::store {

// Decides whether an IoMode::kOpportunistic lookup searches RocksDB's cache. A search that misses costs
// nearly as much as the blocking lookup that repeats it, so while most keys miss, only a sample is searched.
// See journal/decisions/cold-reads.md. Thread-safe: a lost update only changes the estimate.
class CacheMissTracker {
 public:
  bool should_search_cache() {
    return miss_ratio_.load(std::memory_order_relaxed) <= kMaxMissRatio ||
           skipped_count_.fetch_add(1, std::memory_order_relaxed) % kSampleInterval == 0;
  }

  // Requires key_count > 0.
  void record_search(std::size_t key_count, std::size_t miss_count) {
    const float ratio = miss_ratio_.load(std::memory_order_relaxed);
    const float sample = static_cast<float>(miss_count) / static_cast<float>(key_count);
    if (sample == 0 && ratio < kNegligibleMissRatio) return;  // Keeps the cache line shared.
    miss_ratio_.store(ratio + (sample - ratio) * kSampleWeight, std::memory_order_relaxed);
  }

 private:
  static constexpr float kMaxMissRatio = 0.5F;
  static constexpr float kNegligibleMissRatio = 0.01F;
  static constexpr float kSampleWeight = 1.0F / 64;
  static constexpr std::uint32_t kSampleInterval = 16;

  std::atomic<float> miss_ratio_ = 0;  // An exponential moving average.
  std::atomic<std::uint32_t> skipped_count_ = 0;
};

}  // namespace sitelog::store
