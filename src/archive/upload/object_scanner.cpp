#include "archive/upload/object_scanner.h"

#include <algorithm>

#include "archive/state/archive_state.h"
#include "consensus/replica/log_fetcher.h"

namespace sitelog::archive {
namespace {

constexpr std::uint64_t kReadBytes = 2 * kMiB;

}  // namespace

Result<> ObjectScanner::read_frames(const log::Log& log, const consensus::History& history, Lsn commit_lsn) {
  const Lsn boundary_lsn = std::min(
      range_.end, Lsn{(range_.begin.get_offset() / kObjectBoundaryBytes + 1) * kObjectBoundaryBytes});
  while (!is_complete_ && next_lsn_ < commit_lsn) {
    const Result<std::vector<log::Frame>> frames =
        log.read_frames(next_lsn_, std::min(kReadBytes, std::min(commit_lsn, boundary_lsn) - next_lsn_));
    SITELOG_RETURN_IF_ERROR(frames);
    if (frames->empty()) return make_error("the log ends below commit_lsn={}", commit_lsn);
    for (const log::Frame& frame : *frames) {
      if (!consensus::is_on_history(frame, history) || frame.get_end_lsn() > std::min(commit_lsn, range_.end))
        return make_error("its frame of epoch {} is not on the history", frame.get_epoch());
      const Result<FrameContent> content = inspect_frame(frame);
      SITELOG_RETURN_IF_ERROR(content);
      frames_.push_back(frame);
      next_lsn_ = frame.get_end_lsn();
      is_complete_ = content->has_cut || next_lsn_ >= boundary_lsn;
      if (is_complete_) break;
    }
  }
  return {};
}

}  // namespace sitelog::archive
