#include "execution/committed_log.h"

#include <algorithm>

#include "base/mutation.h"

namespace sitelog::execution {

Lsn CommittedLog::find_retained_lsn(Lsn lsn) const {
  const Lsn start_lsn = log_.get_start_lsn();
  if (lsn >= start_lsn) return lsn;
  // Read first, because a range leaves it when its segment arrives.
  const LsnRanges missing_log = intersect_ranges(log_.get_missing_ranges(), {{lsn, Lsn::max()}});
  const std::optional<log::SegmentInfo> segment = log_.find_segment_from(lsn);
  Lsn local_lsn = segment ? std::max(lsn, segment->start_lsn) : start_lsn;
  // Otherwise: a consumer is told to skip transactions that another node still has.
  if (!missing_log.empty() && !is_mutated("report_missing_log_as_trimmed"))
    local_lsn = std::min(local_lsn, missing_log.front().begin);
  if (local_lsn == lsn || archived_log_ == nullptr) return local_lsn;
  return std::min(local_lsn, archived_log_->find_archived_lsn(lsn));
}

Result<std::vector<log::Frame>> CommittedLog::read_frames(Lsn lsn, std::size_t max_bytes) const {
  std::vector<log::Frame> frames = log_.read_cached_frames(lsn, max_bytes);
  if (!frames.empty()) return frames;
  const Result<log::Frame> frame = log_.find_frame(lsn);
  if (frame) return std::vector{*frame};
  if (!can_read_archive(lsn)) return tl::unexpected(frame.error());
  return archived_log_->read_frames(lsn, max_bytes);
}

Result<std::vector<log::Frame>> CommittedLog::read_frames_at_boundary(Lsn lsn, std::size_t max_bytes) const {
  Result<std::vector<log::Frame>> frames = log_.read_frames(lsn, max_bytes);
  if (frames && frames->empty()) return make_error("the log ends at LSN {}", lsn);
  if (frames || !can_read_archive(lsn)) return frames;
  return archived_log_->read_frames(lsn, max_bytes);
}

Result<log::Frame> CommittedLog::find_frame(Lsn lsn) const {
  return read_frames(lsn, 1).map([](const std::vector<log::Frame>& frames) { return frames.front(); });
}

Result<std::optional<std::string>> CommittedLog::read_payload(const store::Database& database,
                                                              const store::PayloadReference& payload) const {
  Result<std::optional<std::string>> local_bytes = database.read_payload(payload);
  if (local_bytes || !can_read_archive(payload.address)) return local_bytes;
  const Result<SharedBytes> bytes = archived_log_->read_bytes(payload.address, payload.size);
  SITELOG_RETURN_IF_ERROR(bytes);
  if (payload.matches(store::make_payload(bytes->get_view()))) return std::string(bytes->get_view());
  return make_error("the archived payload at lsn={} does not match its checksum", payload.address);
}

bool CommittedLog::can_read_archive(Lsn lsn) const {
  if (archived_log_ == nullptr || archived_log_->find_archived_lsn(lsn) != lsn) return false;
  needs_archive_ = !may_read_archive_;
  return may_read_archive_;
}

}  // namespace sitelog::execution
