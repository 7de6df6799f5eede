#include "log/reader/frame_cache.h"

#include <algorithm>

#include "base/check.h"

namespace sitelog::log {

void FrameCache::append(Frame frame) {
  {
    const std::lock_guard lock(mutex_);
    SITELOG_CHECK(frame.get_lsn() == get_end_lsn(), "frame lsn={} end_lsn={}", frame.get_lsn(),
                  get_end_lsn());
    frames_.push_back(std::move(frame));
    end_lsn_ = frames_.back().get_end_lsn();
  }
  appended_.notify_one();
}

void FrameCache::mark_flushed(Lsn lsn) {
  std::vector<Frame> evicted_frames;  // Destroyed after the mutex is released.
  const std::lock_guard lock(mutex_);
  flushed_lsn_ = lsn;
  while (!frames_.empty() && (lsn - frames_.front().get_lsn() > max_flushed_bytes_ ||
                              (frames_.size() > kMaxFrameCount && frames_.front().get_end_lsn() <= lsn))) {
    evicted_frames.push_back(std::move(frames_.front()));
    frames_.pop_front();
  }
}

void FrameCache::truncate(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  frames_.erase(find_first_ending_after(lsn), frames_.end());
  flushed_lsn_ = std::min(get_flushed_lsn(), lsn);
  end_lsn_ = lsn;
}

bool FrameCache::wait_for_unflushed_frames(const std::stop_token& stop_token) {
  const std::stop_callback wake_on_stop(stop_token, [this] {
    const std::lock_guard lock(mutex_);
    appended_.notify_all();
  });
  std::unique_lock lock(mutex_);
  appended_.wait(lock, [&] { return stop_token.stop_requested() || get_flushed_lsn() < get_end_lsn(); });
  return !stop_token.stop_requested();
}

std::vector<Frame> FrameCache::read_frames(Lsn from_lsn, std::size_t max_bytes) const {
  const std::lock_guard lock(mutex_);
  const auto first = find_first_ending_after(from_lsn);
  if (first == frames_.end() || first->get_lsn() != from_lsn) return {};
  return {first, std::partition_point(std::next(first), frames_.end(), [&](const Frame& frame) {
            return frame.get_end_lsn() - from_lsn <= max_bytes;
          })};
}

std::optional<Frame> FrameCache::find_frame(Lsn lsn) const {
  const std::lock_guard lock(mutex_);
  const auto frame = find_first_ending_after(lsn);
  if (frame == frames_.end() || frame->get_lsn() > lsn) return std::nullopt;
  return *frame;
}

// Nearly every search is for one of the last frames, and a binary search of all would miss the CPU cache at
// each step.
std::deque<Frame>::const_iterator FrameCache::find_first_ending_after(Lsn lsn) const {
  if (frames_.empty() || lsn < frames_.front().get_lsn()) return frames_.begin();
  std::ptrdiff_t frame_count = 1;
  while (frame_count < std::ssize(frames_) && (frames_.end() - frame_count)->get_lsn() > lsn)
    frame_count *= 4;
  return std::ranges::upper_bound(frames_.end() - std::min(frame_count, std::ssize(frames_)), frames_.end(),
                                  lsn, {}, &Frame::get_end_lsn);
}

}  // namespace sitelog::log
