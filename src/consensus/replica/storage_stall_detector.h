#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/mutation.h"
#include "base/timing.h"
#include "config/config.h"
#include "consensus/replica/replica_host.h"
#include "consensus/timeouts.h"

namespace sitelog::consensus {

// Detects a stage of a node's storage that has work but makes no progress. `config` must outlive it.
class StorageStallDetector {
 public:
  explicit StorageStallDetector(const config::Config& config) : config_(config) {}

  void update(const ReplicaStorage& storage, TimePoint now) {
    now -= paused_duration_;
    flush_.update(storage.get_flushed_lsn(), storage.get_end_lsn(), now);
    const Lsn final_lsn = std::min(storage.get_commit_lsn(), storage.get_flushed_lsn());
    const bool is_tail_full = storage.is_tail_full();
    // Only a commit frees a tail that is full of uncommitted rows. Otherwise: this node counts for no commit
    // while it reports that wait as a stall, so the wait never ends.
    const bool awaits_commit = is_tail_full && storage.get_applied_lsn() >= storage.get_commit_lsn() &&
                               !is_mutated("stall_while_awaiting_commit");
    replay_.update(storage.get_replayed_lsn(), awaits_commit ? Lsn{} : storage.get_end_lsn(), now);
    apply_.update(storage.get_applied_lsn(), is_tail_full ? final_lsn : Lsn{}, now);
  }
  // `pending_call` identifies the unfinished call of the disk probe. A flush of the log overrides the probe.
  void update_probe(std::optional<std::uint64_t> pending_call, Lsn flushed_lsn, TimePoint now) {
    const std::pair progress{pending_call, flushed_lsn};
    probe_.update(std::exchange(probe_progress_, progress) == progress && pending_call.has_value(),
                  now - paused_duration_);
  }
  // The same for the volume of `state`, which can hang while the log is flushed.
  void update_state_probe(std::optional<std::uint64_t> pending_call, TimePoint now) {
    state_probe_.update(
        std::exchange(state_probe_call_, pending_call) == pending_call && pending_call.has_value(),
        now - paused_duration_);
  }
  // `running_save` identifies the unfinished save of the node's state.
  void update_save(std::optional<std::uint64_t> running_save, TimePoint now) {
    save_.update(std::exchange(running_save_, running_save) == running_save && running_save.has_value(),
                 now - paused_duration_);
  }
  // The last `duration` does not count, because this process was paused.
  void skip_pause(Duration duration) { paused_duration_ += duration; }

  bool is_flush_stalled() const { return is_flush_stalled_for(get_disk_stall_timeout(config_.timeouts)); }
  bool is_flush_stalled_for(Duration timeout) const {
    return flush_.is_stalled(timeout) || probe_.has_held_for(timeout);
  }
  bool is_state_volume_stalled() const {
    return state_probe_.has_held_for(kStateStallTimeout) || save_.has_held_for(kSaveStallTimeout);
  }
  bool is_replay_stalled() const { return replay_.is_stalled(); }
  // RocksDB can pause writes for seconds under overload, so this waits longer than the other stalls.
  bool is_store_stalled() const { return apply_.is_stalled(config_.timeouts.failure_timeout); }

 private:
  // No commit waits for the volume of `state`, so it may be slower than that of the log.
  static constexpr Duration kStateStallTimeout = std::chrono::seconds(5);
  // A save takes several disk calls. This ends a recovery's wait for the node's report.
  static constexpr Duration kSaveStallTimeout = std::chrono::seconds(10);

  const config::Config& config_;
  Duration paused_duration_{};
  StallDetector flush_;
  ConditionTimer probe_;
  std::pair<std::optional<std::uint64_t>, Lsn> probe_progress_;
  ConditionTimer state_probe_;
  std::optional<std::uint64_t> state_probe_call_;
  ConditionTimer save_;
  std::optional<std::uint64_t> running_save_;
  StallDetector replay_;
  StallDetector apply_;  // Only while the tail is full.
};

}  // namespace sitelog::consensus
