#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <stop_token>
#include <vector>

#include "log/frame.h"

namespace sitelog::log {

// The in-memory end of the log. Thread-safe; never waits for the disk.
//
// Invariant: the frames are contiguous, end at the end LSN, and include all from the flushed LSN.
class FrameCache {
 public:
  // Flushed frames beyond this count are evicted too: each takes about 200 bytes more than its size.
  static constexpr std::size_t kMaxFrameCount = 131'072;

  FrameCache(Lsn end_lsn, std::uint64_t max_flushed_bytes)
      : max_flushed_bytes_(max_flushed_bytes), end_lsn_(end_lsn), flushed_lsn_(end_lsn) {}

  Lsn get_end_lsn() const { return end_lsn_; }
  Lsn get_flushed_lsn() const { return flushed_lsn_; }

  void append(Frame frame);
  void mark_flushed(Lsn lsn);
  void truncate(Lsn lsn);
  bool wait_for_unflushed_frames(const std::stop_token& stop_token);

  std::vector<Frame> read_frames(Lsn from_lsn, std::size_t max_bytes) const;
  std::optional<Frame> find_frame(Lsn lsn) const;

 private:
  std::deque<Frame>::const_iterator find_first_ending_after(Lsn lsn) const;

  const std::uint64_t max_flushed_bytes_;
  mutable std::mutex mutex_;  // Guards frames_, and writes to the LSNs.
  std::condition_variable appended_;
  std::deque<Frame> frames_;
  std::atomic<Lsn> end_lsn_;
  std::atomic<Lsn> flushed_lsn_;
};

}  // namespace sitelog::log
