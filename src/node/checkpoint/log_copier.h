#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>
#include <span>
#include <stop_token>

#include "node/checkpoint/copy_pacer.h"
#include "node/checkpoint/download.h"
#include "node/checkpoint/lsn_ranges.h"

namespace sitelog::node {

// Collects committed log in a directory that Log::open accepts. Each range may come from another peer, and
// becomes a segment whose name states that range, so the directory's listing is the copy's whole state.
// One thread calls the functions that are not const.
class LogCopier {
 public:
  struct Plan {
    LsnRanges ranges;      // Missing here and offered by the peer. Each lies within one of its segments.
    Lsn start_lsn;         // Of the peer's oldest segment.
    Lsn end_lsn;           // Of the peer's committed log. Both are 0 if it has nothing new.
    bool has_gap = false;  // The peer has trimmed log that is missing here.
  };

  // `directory` must hold no log of another `history_id`. `pacer` must outlive the copier.
  LogCopier(std::filesystem::path directory, HistoryId history_id, CopyPacer& pacer)
      : directory_(std::move(directory)), history_id_(std::move(history_id)), pacer_(pacer) {}

  // Finds the segments of an earlier copy, and removes all other files. Throws filesystem_error.
  Result<> load_directory();

  // Asks `source` for its segments. `required_ranges` must end with Lsn::max(). ListLogRequest defines
  // `omits_trimmable`.
  Result<Plan> plan_copy(const CopySource& source, const LsnRanges& required_ranges, bool omits_trimmable,
                         const std::stop_token& stop_token) const;
  // Blocks. Starts with the first of `ranges`. Verified frames are kept after an error too.
  Result<> copy_ranges(const CopySource& source, std::span<const store::LsnRange> ranges,
                       const std::stop_token& stop_token);
  // Removes the segments that end at or below `lsn`.
  Result<> remove_segments_below(Lsn lsn);
  // Makes the directory durable as a log that ends at `end_lsn`.
  Result<> finish_directory(Lsn end_lsn);

  LsnRanges list_missing_ranges(const LsnRanges& required_ranges) const;
  // Makes get_remaining_bytes count what is missing of `required_ranges` below `end_lsn`.
  void set_progress_goal(const LsnRanges& required_ranges, Lsn end_lsn);
  std::uint64_t get_remaining_bytes() const { return remaining_bytes_; }
  // Returns when a peer last sent a listing or a chunk.
  TimePoint get_response_time() const { return response_time_; }

 private:
  Result<> copy_range(net::RpcClient& client, store::LsnRange range, const std::stop_token& stop_token);
  std::filesystem::path get_path(store::LsnRange range) const;

  std::filesystem::path directory_;
  HistoryId history_id_;
  CopyPacer& pacer_;
  Lsn goal_lsn_;
  std::atomic<std::uint64_t> remaining_bytes_ = 0;
  mutable std::atomic<TimePoint> response_time_;
  mutable std::mutex mutex_;
  LsnRanges segments_;  // Guarded by mutex_.
};

}  // namespace sitelog::node
