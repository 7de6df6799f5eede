#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "log/log.h"
#include "store/database.h"
#include "store/row_collector.h"
#include "store/tail.h"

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
  std::optional<FrameMark> choose_batch_end(const FrameMark& begin, bool force) const;
  StorageState make_state(Position position);
  Result<> read_payloads(Lsn begin_lsn, Lsn expiry_lsn);

  const DatabaseOptions options_;
  Tail& tail_;
  Storage& storage_;
  const log::Log& log_;
  std::atomic<Lsn> flushed_lsn_;
  std::atomic<Lsn> max_lsn_ = Lsn::max();  // Lower during a hold.

  std::mutex mutex_;  // Held during a step; guards the buffers below.
  RowCollector collector_;
  std::vector<log::Frame> payload_frames_;
  std::vector<StoredPayload> payloads_;  // Views into payload_frames_.
};

}  // namespace sitelog::store
