#include "archive/state/write_timeline.h"

#include <algorithm>

namespace sitelog::archive {
namespace {

constexpr std::size_t kMaxWriteCount = 4096;
// More log than this is not just trim records and empty frames.
constexpr std::uint64_t kMaxIdleBytes = 64 * kKiB;

}  // namespace

WriteTimeline::WriteTimeline(Lsn start_lsn, TimePoint now)
    : writes_{{start_lsn, now}}, known_lsn_(start_lsn), inspected_lsn_(start_lsn), cut_time_(now) {}

void WriteTimeline::record_earlier_writes(const log::Log& log, const ArchivePoint& end,
                                          std::int64_t log_time_us, TimePoint now) {
  const auto add_write = [&](Lsn lsn, std::int64_t time_us) {
    const Write write{lsn + 1,
                      now - std::chrono::microseconds(std::max<std::int64_t>(log_time_us - time_us, 0))};
    writes_.insert(std::ranges::lower_bound(writes_, write.end_lsn, {}, &Write::end_lsn), write);
  };
  if (known_lsn_ - Lsn{end.lsn()} > kMaxIdleBytes) return;  // compute_lag needs no frames then.
  for (Lsn lsn{end.lsn()}; lsn < known_lsn_;) {
    const std::vector<log::Frame> frames = log.read_cached_frames(lsn, 1);
    if (frames.empty()) {
      // It may be a write that followed the last object at once.
      if (end.time_us() != 0) add_write(lsn, end.time_us());
      return;
    }
    const Result<FrameContent> content = inspect_frame(frames.front());
    if (!content || content->client_write_count != 0)
      add_write(lsn, frames.front().get_header().unix_time_us);
    lsn = frames.front().get_end_lsn();
  }
}

void WriteTimeline::record_commits(const log::Log& log, Lsn commit_lsn, TimePoint now) {
  while (inspected_lsn_ < commit_lsn) {
    const std::vector<log::Frame> frames = log.read_cached_frames(inspected_lsn_, 1);
    const Result<FrameContent> content =
        frames.empty() ? make_error("not cached") : inspect_frame(frames.front());
    if (content && content->client_write_count == 0) {
      inspected_lsn_ = frames.front().get_end_lsn();
      continue;
    }
    writes_.push_back({inspected_lsn_ + 1, now});
    inspected_lsn_ = commit_lsn;
    if (!cut_time_) cut_time_ = now + kCutDelay;
  }
  if (writes_.size() <= kMaxWriteCount) return;
  for (std::size_t index = 0; 2 * index < writes_.size(); ++index) writes_[index] = writes_[2 * index];
  writes_.resize(kMaxWriteCount / 2 + 1);
}

void WriteTimeline::request_cut(Lsn lsn, TimePoint now) {
  if (cut_lsn_ < lsn && lsn <= inspected_lsn_) cut_time_ = now;
}

bool WriteTimeline::take_due_cut(TimePoint now) {
  if (!cut_time_ || now < *cut_time_) return false;
  cut_time_.reset();
  cut_lsn_ = inspected_lsn_;
  return true;
}

Duration WriteTimeline::compute_lag(const ArchivePoint& end, std::int64_t log_time_us, TimePoint now) const {
  const auto write = std::ranges::upper_bound(writes_, Lsn{end.lsn()}, {}, &Write::end_lsn);
  const Duration lag = write == writes_.end() ? Duration{} : now - write->time;
  if (known_lsn_ - Lsn{end.lsn()} <= kMaxIdleBytes || end.time_us() == 0) return lag;
  return std::max<Duration>(lag, std::chrono::microseconds(log_time_us - end.time_us()));
}

void WriteTimeline::forget_writes(Lsn end_lsn) {
  for (; !writes_.empty() && writes_.front().end_lsn <= end_lsn; writes_.pop_front())
    known_lsn_ = writes_.front().end_lsn;
}

}  // namespace sitelog::archive
