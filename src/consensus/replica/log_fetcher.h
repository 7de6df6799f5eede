#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "config/config.h"
#include "consensus/replica/local_state.h"
#include "consensus/replica/replica_host.h"
#include "replication/frame_assembler.h"
#include "replication/receiver.h"

namespace sitelog::consensus {

// One process writes all frames of an epoch, so a frame with the epoch and the claim that `history`
// prescribes at its LSN is the right frame, whoever supplied it.
bool is_on_history(const log::Frame& frame, const History& history);

// Extends this node's log with what the replication engine receives.
class LogFetcher {
 public:
  struct Goal {
    replication::SourceOrder sources;
    Lsn target_lsn;                // The holders have the log up to here.
    Lsn pull_lsn;                  // The log from here on is pushed to this node.
    Lsn max_lsn = Lsn::max();      // Frames from here on are refused.
    std::uint64_t rate_limit = 0;  // Bytes per second for a large backlog; 0 is no limit.
    std::uint64_t min_rate = 0;    // Holders that deliver less are too slow.
  };

  // `on_append` gets the highest commit LSN in the frames that were appended.
  LogFetcher(const config::Config& config, const LocalState& state, replication::Engine& engine,
             ReplicaStorage& storage, std::function<void(Lsn commit_lsn)> on_append);

  // Call it every tick. Without a goal, which must precede a change of the epoch, nothing stays buffered.
  void set_goal(std::optional<Goal> goal, TimePoint now);
  // Raises the credit as the log is flushed.
  void extend_limit();
  // Frames that start below this are welcome.
  Lsn get_limit_lsn() const;

  // Whether the holders have kept answering that the next frame is no longer retained.
  bool is_log_trimmed() const { return trimmed_timer_.has_held_for(kTrimmedConfirmationDelay); }
  std::optional<CatchUpStatus> get_catch_up_status() const;

 private:
  // Long enough for the primary to name another holder, if there is one.
  static constexpr Duration kTrimmedConfirmationDelay = 500ms;

  std::uint64_t get_backlog_bytes() const { return goal_->target_lsn - storage_.get_end_lsn(); }
  void append_frames();
  Result<std::optional<log::Frame>> take_valid_frame();

  const config::Config& config_;
  const LocalState& state_;
  replication::Engine& engine_;
  ReplicaStorage& storage_;
  const std::function<void(Lsn)> on_append_;

  std::optional<Goal> goal_;
  std::optional<replication::Receiver> receiver_;  // Set with `goal_`.
  replication::FrameAssembler assembler_{Lsn{}};
  DrainRateMeter drain_rate_;
  ConditionTimer trimmed_timer_;
};

}  // namespace sitelog::consensus
