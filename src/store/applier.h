#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "log/log.h"
#include "store/database.h"
#include "store/payload_copier.h"
#include "store/row_collector.h"
#include "store/tail/tail.h"

namespace sitelog::store {

// Moves committed and flushed versions from the tail to the Storage. Database documents the functions.
// Thread-safe.
class Applier {
 public:
  Applier(const DatabaseOptions& options, Tail& tail, Storage& storage, const log::Log& log);

  Result<bool> apply_step(bool force);
  Position hold_position(Lsn max_lsn);
  void release_position();

  Lsn get_flushed_lsn() const { return flushed_lsn_; }
  void set_flushed_lsn(Lsn flushed_lsn) { flushed_lsn_ = flushed_lsn; }

 private:
  struct BatchPlan {
    FrameMark end;  // The applied mark, if the batch only copies payloads.
    bool copies_payloads = false;
  };

  std::optional<BatchPlan> plan_batch(const FrameMark& begin, bool force);
  StorageState make_state(const FrameMark& end);

  const DatabaseOptions options_;
  Tail& tail_;
  Storage& storage_;
  const log::Log& log_;
  std::atomic<Lsn> flushed_lsn_;
  std::atomic<Lsn> max_lsn_ = Lsn::max();  // Lower during a hold.

  std::mutex mutex_;  // Held during a step; guards collector_ and copier_.
  RowCollector collector_;
  PayloadCopier copier_;
};

}  // namespace sitelog::store
