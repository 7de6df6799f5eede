#include "log/writer/end_bound.h"

#include <algorithm>

#include "base/mutation.h"

namespace sitelog::log {

void EndBound::adopt_scan(const LogScan& scan, std::optional<Lsn> saved_lsn) {
  lsn_ = scan.max_end_lsn;
  min_lsn_ = scan.min_max_end_lsn;
  uncertain_tail_lsn_ = scan.uncertain_tail_lsn;
  saved_lsn_ = saved_lsn;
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
}

void EndBound::discard_evidence() {
  const std::lock_guard lock(mutex_);
  uncertain_tail_lsn_.reset();
}

Result<> EndBound::prepare_repair() {
  discard_evidence();
  // The repair overwrites the marker or starts a new last segment, and a restart then finds a lower bound.
  if (is_mutated("repair_without_saving_bound")) return {};
  return save(lsn_);
}

Result<> EndBound::save_changes() {
  std::unique_lock lock(mutex_);
  const bool should_save = is_changed_ || saved_lsn_;
  lock.unlock();
  return should_save ? save(lsn_) : Result<>{};
}

Result<> EndBound::prepare_erasure(Lsn end_lsn, bool should_save) {
  discard_evidence();
  return should_save ? save(end_lsn) : Result<>{};
}

Result<> EndBound::remove_file() {
  return directory_.remove_repair_files().map([this] { saved_lsn_.reset(); });
}

Result<> EndBound::save(Lsn lsn) {
  if (saved_lsn_ == lsn) return {};
  saved_lsn_.reset();  // After an error, the file has either value.
  return directory_.save_max_end_lsn(lsn).map([&] { saved_lsn_ = lsn; });
}

}  // namespace sitelog::log
