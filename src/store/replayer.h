#pragma once

#include <mutex>
#include <vector>

#include "log/log.h"
#include "store/tail/tail.h"

namespace sitelog::store {

// Returns 0 for a frame of release 0.3.0 or earlier. Nothing bounded its time, which may be years ahead.
inline std::int64_t get_trusted_time_us(const log::Frame& frame) {
  return frame.get_claim_id() == 0 ? 0 : frame.get_header().unix_time_us;
}

// Copies changes from the log to the tail, and hands the tail's writer role to and from the executor.
// Database documents the functions. Thread-safe.
class Replayer {
 public:
  Replayer(Tail& tail, const log::Log& log) : tail_(tail), log_(log) {}

  Result<bool> replay_step();
  bool try_replay_new_frames();
  Result<> truncate(Lsn lsn);
  void start_executing(Epoch epoch);
  void stop_executing();

 private:
  struct DecodedChange {
    Row row;
    std::uint64_t hash = 0;
  };

  Result<> replay_frame(const log::Frame& frame);

  Tail& tail_;
  const log::Log& log_;
  std::mutex mutex_;  // Its holder is the tail's writer, unless the executor is.
  std::vector<Change> record_changes_;
  std::vector<DecodedChange> frame_changes_;
};

}  // namespace sitelog::store
