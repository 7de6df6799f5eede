#include "copy/faulty_range_repairer.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "base/timing.h"

namespace sitelog::replication {
namespace {

constexpr std::size_t kBatchBytes = 1 * kMiB;
constexpr Duration kRetryDelay = 1s;
// A failing sector can take minutes to return its error. After the first of these times, the members are
// asked and later frames are read beside it. After the second, a recovery no longer waits for it.
constexpr Duration kSlowReadDuration = 200ms;
constexpr Duration kReadTimeout = 10s;
constexpr int kMaxPendingReadCount = 16;

}  // namespace

bool FaultyRangeRepairer::is_blocked() const {
  return fetcher_ && log_->has_faulty_range() && damaged_lsn_ == log_->get_end_lsn() &&
         fetcher_->have_all_sources_failed();
}

void FaultyRangeRepairer::handle_tick() {
  const Lsn end_lsn = log_->get_end_lsn();
  // Otherwise: the last copy of a confirmed frame lies beyond a hole that its holder cannot repair, because
  // only stores still have that hole's frame. The recovery waits, and a forced promotion gives up the copy.
  const bool may_grow =
      log_->has_faulty_range() || (end_lsn < hidden_end_lsn_ && !is_mutated("ignore_hidden_frames"));
  if (fetcher_ && (fetcher_->get_lsn() != end_lsn || !may_grow ||
                   fetched_history_id_.claim_tag() != context_.history_id.claim_tag()))
    fetcher_.reset();
  if (!may_grow || !context_.is_on_history || !callbacks_.can_append()) return;

  if (log_->has_faulty_range()) read_own_frames();
  const Duration read_duration = is_reading_ ? host_.get_time() - read_time_ : Duration{};
  if (read_duration >= kReadTimeout) damaged_lsn_ = end_lsn;
  if (!fetcher_ &&
      (!log_->has_faulty_range() || damaged_lsn_ == end_lsn || read_duration >= kSlowReadDuration)) {
    fetcher_.emplace(host_, engine_, *log_, context_, end_lsn, Priority::kCommit,
                     [this] { receive_frames(); });
    fetched_history_id_ = context_.history_id;
  }
  if (fetcher_) receive_frames();
}

// The read is repeated for as long as the log ends here. After a passing misread, this disk may have the last
// copy of the frame.
void FaultyRangeRepairer::read_own_frames() {
  const Lsn lsn = log_->get_end_lsn();
  const Duration age = host_.get_time() - read_time_;
  const bool is_due = lsn == read_lsn_
                          ? !is_reading_ && age >= kRetryDelay && !is_mutated("never_retry_own_read")
                          : !is_reading_ || age >= kSlowReadDuration;
  if (!is_due || pending_read_count_ >= kMaxPendingReadCount) return;
  read_lsn_ = lsn;
  read_time_ = host_.get_time();
  is_reading_ = true;
  ++pending_read_count_;
  // The job uses only its own copies, so that no restart has to wait for a failing sector.
  host_.post_detached_job(
      [this, lsn, log = log_, is_on_history = context_.is_on_history]() -> CopyHost::Callback {
        std::vector<log::Frame> frames = log->verify_faulty_range(kBatchBytes, is_on_history);
        // The misread that has ended may also have hidden the end of the log. The first append discards that
        // evidence, and a bound that stays too high makes a recovery wait for log that never existed.
        if (!frames.empty()) log->refresh_max_end_lsn();
        return [this, lsn, frames = std::move(frames)] { handle_own_frames(lsn, frames); };
      });
}

void FaultyRangeRepairer::handle_own_frames(Lsn lsn, const std::vector<log::Frame>& frames) {
  --pending_read_count_;
  if (lsn == read_lsn_) is_reading_ = false;
  if (frames.empty()) {
    if (lsn == log_->get_end_lsn()) damaged_lsn_ = lsn;
  } else if (callbacks_.append_frames(frames)) {
    spdlog::debug("verified its own log from lsn={} to lsn={}", lsn, log_->get_end_lsn());
    handle_tick();
  }
}

void FaultyRangeRepairer::receive_frames() {
  const Lsn lsn = log_->get_end_lsn();
  if (fetcher_.value().get_lsn() != lsn || !callbacks_.can_append()) return;
  const auto frames = fetcher_->take_frames(std::min(get_target_lsn(), lsn + kBatchBytes));
  if (!frames.empty() && callbacks_.append_frames(frames) && lsn == damaged_lsn_)
    spdlog::info("repaired the log from lsn={} to lsn={}", lsn, log_->get_end_lsn());
}

}  // namespace sitelog::replication
