#include "log/writer/end_bound.h"

#include <algorithm>
#include <utility>

#include "base/mutation.h"

namespace sitelog::log {

void EndBound::adopt_scan(const LogScan& scan, const std::optional<SavedBound>& saved_bound,
                          Lsn last_segment_lsn) {
  lsn_ = scan.max_end_lsn;
  min_lsn_ =
      std::max(saved_bound ? saved_bound->min_lsn : scan.min_max_end_lsn, scan.report.end_position.lsn);
  uncertain_tail_lsn_ = scan.uncertain_tail_lsn;
  if (saved_bound || uncertain_tail_lsn_)
    marked_segment_lsn_ = saved_bound ? saved_bound->last_segment_lsn : last_segment_lsn;
  saved_bound_ = saved_bound;
}

void EndBound::raise(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  min_lsn_ = std::max(min_lsn_, lsn);
  is_changed_ |= lsn > get_lsn();
  lsn_ = std::max(get_lsn(), lsn);
}

void EndBound::lower(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  min_lsn_ = std::min(min_lsn_, lsn);
  is_changed_ |= lsn < get_lsn();
  lsn_ = std::min(get_lsn(), lsn);
}

std::optional<Lsn> EndBound::get_uncertain_tail_lsn() const {
  const std::lock_guard lock(mutex_);
  return uncertain_tail_lsn_;
}

void EndBound::adopt_diagnosis(const TailDiagnosis& diagnosis, Lsn tail_lsn) {
  const std::lock_guard lock(mutex_);
  if (!uncertain_tail_lsn_) return;
  // The valid frames up to `tail_lsn` may have been reported meanwhile.
  lsn_ = std::min(get_lsn(), std::max({min_lsn_, diagnosis.max_end_lsn, tail_lsn}));
  uncertain_tail_lsn_ = diagnosis.evidence == EndEvidence::kMarker ? std::nullopt : std::optional(tail_lsn);
  if (!uncertain_tail_lsn_) marked_segment_lsn_.reset();
}

std::optional<Lsn> EndBound::get_marked_segment_lsn() const {
  const std::lock_guard lock(mutex_);
  return min_lsn_ < get_lsn() ? marked_segment_lsn_ : std::nullopt;
}

void EndBound::adopt_marker(Lsn end_lsn) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(marked_segment_lsn_, std::nullopt))
    lsn_ = std::min(get_lsn(), std::max(min_lsn_, end_lsn));
}

void EndBound::cover_frames(Lsn end_lsn) {
  const std::lock_guard lock(mutex_);
  // Otherwise: the node acknowledges a peer's frames beyond the hidden marker. After a restart, damage hides
  // them, and the marker proves that they never existed.
  if (!is_mutated("trust_marker_after_repair")) min_lsn_ = std::max(min_lsn_, end_lsn);
}

SavedBound EndBound::make_saved_bound() const {
  const std::lock_guard lock(mutex_);
  return marked_segment_lsn_ && min_lsn_ < get_lsn() ? SavedBound{lsn_, min_lsn_, *marked_segment_lsn_}
                                                     : SavedBound{lsn_};
}

void EndBound::discard_evidence() {
  const std::lock_guard lock(mutex_);
  uncertain_tail_lsn_.reset();
}

Result<> EndBound::prepare_repair() {
  discard_evidence();
  // The repair overwrites the marker or starts a new last segment, and a restart then finds a lower bound.
  if (is_mutated("repair_without_saving_bound")) return {};
  return save(make_saved_bound());
}

Result<> EndBound::save_changes() {
  std::unique_lock lock(mutex_);
  const bool should_save = is_changed_ || saved_bound_;
  lock.unlock();
  return should_save ? save(make_saved_bound()) : Result<>{};
}

Result<> EndBound::prepare_erasure(Lsn end_lsn, bool should_save) {
  discard_evidence();
  return should_save ? save({end_lsn}) : Result<>{};
}

Result<> EndBound::remove_file() {
  return directory_.remove_repair_files().map([this] { saved_bound_.reset(); });
}

Result<> EndBound::save(const SavedBound& bound) {
  if (saved_bound_ == bound) return {};
  saved_bound_.reset();  // After an error, the file has either value.
  return directory_.save_bound(bound).map([&] { saved_bound_ = bound; });
}

}  // namespace sitelog::log
