#pragma once

#include <algorithm>
#include <memory>
#include <optional>

#include "copy/frame_fetcher.h"
#include "log/log.h"

namespace sitelog::replication {

// Advances the end of a log through its faulty range: with the node's own frames where they are intact, and
// otherwise with those of any member. It needs neither a primary nor a recovery quorum. An ordinary catch-up
// may extend the log at the same time. It also takes the frames that follow the log in a member's faulty
// range.
//
// Invariant: it changes the log only through `append_frames`, so it never gives up a stored byte.
class FaultyRangeRepairer {
 public:
  struct Callbacks {
    std::function<bool()> can_append;
    // Appends the frames from the end of the log on, and returns whether there were any.
    std::function<bool(std::span<const log::Frame>)> append_frames;
  };

  // The references must outlive the repairer. A read can keep `log` for longer.
  FaultyRangeRepairer(CopyHost& host, Engine& engine, std::shared_ptr<log::Log> log,
                      const RepairContext& context, Callbacks callbacks)
      : host_(host),
        engine_(engine),
        log_(std::move(log)),
        context_(context),
        callbacks_(std::move(callbacks)) {}

  void handle_tick();
  // A member may hold frames from the end of this log up to `lsn`, beyond a hole that it cannot repair.
  void set_hidden_end_lsn(Lsn lsn) { hidden_end_lsn_ = lsn; }

  // Returns the last end LSN at which the node's own disk has supplied no frame.
  std::optional<Lsn> get_damaged_lsn() const { return damaged_lsn_; }
  // Whether no connected member has supplied the frame at the end of the log either.
  bool is_blocked() const;

 private:
  Lsn get_target_lsn() const { return std::max(log_->get_max_end_lsn(), hidden_end_lsn_); }
  void read_own_frames();
  void handle_own_frames(Lsn lsn, const std::vector<log::Frame>& frames);
  void receive_frames();

  CopyHost& host_;
  Engine& engine_;
  const std::shared_ptr<log::Log> log_;
  const RepairContext& context_;
  const Callbacks callbacks_;

  std::optional<Lsn> read_lsn_;  // Of the last read of the node's own disk, as are the next two members.
  TimePoint read_time_;
  bool is_reading_ = false;
  int pending_read_count_ = 0;
  std::optional<Lsn> damaged_lsn_;
  Lsn hidden_end_lsn_;
  std::optional<FrameFetcher> fetcher_;
  HistoryId fetched_history_id_;
};

}  // namespace sitelog::replication
