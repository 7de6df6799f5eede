#pragma once

#include "store/checkpoint/generation.h"

namespace sitelog::store {

// The rows that await a checkpoint, over the stored ones.
class PendingSnapshot final : public StorageSnapshot {
 public:
  // `base` is the state before `runs`, or after some of their batches.
  PendingSnapshot(SpaceRuns runs, std::shared_ptr<const StorageSnapshot> base)
      : runs_(std::move(runs)), base_(std::move(base)) {}

  Result<> get_versions(std::span<const Key> keys, IoMode mode, const VersionVisitor& visit) const override;
  Result<> scan_range(KeySpace space, const KeyRange& range, const RowVisitor& visit) const override;
  std::shared_ptr<const StorageSnapshot> select_space(KeySpace space) const override;
  std::size_t get_memory_bytes() const override;

 private:
  const PendingRuns& get_runs(KeySpace space) const { return runs_[static_cast<std::size_t>(space)]; }

  const SpaceRuns runs_;
  const std::shared_ptr<const StorageSnapshot> base_;
};

// Visits the present rows in `range` of `runs` over those that `scan_base` visits.
Result<> scan_pending_rows(const PendingRuns& runs, KeySpace space, const KeyRange& range,
                           const std::function<Result<>(const RowVisitor&)>& scan_base,
                           const RowVisitor& visit);

}  // namespace sitelog::store
