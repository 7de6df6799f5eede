#include "store/tail/frame_tracker.h"

#include <algorithm>

namespace sitelog::store {

FrameTracker::FrameTracker(const FrameMark& applied_mark)
    : marks_{applied_mark},
      commit_lsn_(applied_mark.position.lsn),
      replayed_lsn_(applied_mark.position.lsn),
      visible_epoch_(applied_mark.position.epoch),
      visible_lsn_(applied_mark.position.lsn) {}

Position FrameTracker::get_visible_position() const {
  while (true) {
    const std::uint64_t sequence = sequence_;
    const Position position{visible_epoch_, visible_lsn_};
    if (sequence % 2 == 0 && sequence == sequence_) return position;
  }
}

void FrameTracker::add_frame(const FrameMark& mark) {
  const std::lock_guard lock(mutex_);
  marks_.push_back(mark);
  replayed_lsn_.store(mark.position.lsn, std::memory_order_release);
  publish_visible_position();
}

void FrameTracker::set_commit_lsn(Lsn commit_lsn) {
  const std::lock_guard lock(mutex_);
  commit_lsn_ = std::max(commit_lsn_, commit_lsn);
  publish_visible_position();
}

FrameMark FrameTracker::find_mark(Lsn max_lsn, TailAddress max_address) const {
  const std::lock_guard lock(mutex_);
  return find_mark_locked(max_lsn, max_address);
}

FrameMark FrameTracker::find_next_mark(Lsn lsn) const {
  const std::lock_guard lock(mutex_);
  return *std::ranges::partition_point(marks_,
                                       [&](const FrameMark& mark) { return mark.position.lsn <= lsn; });
}

void FrameTracker::set_applied_lsn(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  marks_.erase(marks_.begin(), std::ranges::partition_point(
                                   marks_, [&](const FrameMark& mark) { return mark.position.lsn < lsn; }));
}

FrameMark FrameTracker::truncate(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  while (marks_.back().position.lsn > lsn) marks_.pop_back();
  replayed_lsn_.store(marks_.back().position.lsn, std::memory_order_release);
  return marks_.back();
}

void FrameTracker::limit_commit_lsn(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  commit_lsn_ = std::min(commit_lsn_, lsn);
}

const FrameMark& FrameTracker::find_mark_locked(Lsn max_lsn, TailAddress max_address) const {
  return *std::prev(std::partition_point(std::next(marks_.begin()), marks_.end(), [&](const FrameMark& mark) {
    return mark.position.lsn <= max_lsn && mark.address <= max_address;
  }));
}

void FrameTracker::publish_visible_position() {
  if (commit_lsn_ == visible_lsn_.load()) return;
  const Position position = find_mark_locked(commit_lsn_, kNoLimit).position;
  if (position.epoch == visible_epoch_.load()) {
    visible_lsn_ = position.lsn;  // One field changes, so a reader cannot see a mixed pair.
    return;
  }
  ++sequence_;
  visible_epoch_ = position.epoch;
  visible_lsn_ = position.lsn;
  ++sequence_;
}

}  // namespace sitelog::store
