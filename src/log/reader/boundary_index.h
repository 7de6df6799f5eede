#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "log/frame.h"

namespace sitelog::log {

// A sparse, bounded set of known frame boundaries, filled by writes and scans. The frame around an
// arbitrary LSN is found by walking forward from one. Searching for a frame header instead would be unsafe,
// because a payload can contain the bytes of a valid frame. Thread-safe.
class BoundaryIndex {
 public:
  static constexpr std::uint64_t kStrideBytes = 128 * kKiB;

  void add_frame(const Frame& frame) {
    const Lsn end_lsn = frame.get_end_lsn();
    if (frame.get_lsn().get_offset() / kStrideBytes == end_lsn.get_offset() / kStrideBytes) return;
    const std::lock_guard lock(mutex_);
    if (!boundaries_.insert(end_lsn).second) return;
    insertion_order_.push_back(end_lsn);
    if (insertion_order_.size() > kMaxBoundaryCount) {
      boundaries_.erase(insertion_order_.front());
      insertion_order_.pop_front();
    }
  }

  // Returns the highest known boundary at or below `lsn`, or LSN 0.
  Lsn find_boundary(Lsn lsn) const {
    const std::lock_guard lock(mutex_);
    const auto next = boundaries_.upper_bound(lsn);
    return next == boundaries_.begin() ? Lsn{} : *std::prev(next);
  }

  void truncate(Lsn lsn) {
    const std::lock_guard lock(mutex_);
    boundaries_.erase(boundaries_.upper_bound(lsn), boundaries_.end());
  }

 private:
  static constexpr std::size_t kMaxBoundaryCount = 65536;  // 8 GiB of log in under 4 MiB.

  mutable std::mutex mutex_;
  std::set<Lsn> boundaries_;
  std::deque<Lsn> insertion_order_;
};

}  // namespace sitelog::log
