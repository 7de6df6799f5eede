#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/rate_meter.h"
#include "base/timing.h"
#include "config/config.h"
#include "replication/commit_timeline.h"
#include "replication/messages.pb.h"
#include "replication/node_set.h"

namespace sitelog::replication {

// What the primary knows of one standby.
struct Progress {
  // Each state implies that the standby has none of the earlier ones' problems.
  enum class State : std::uint8_t {
    kUnreachable,
    kStalled,         // Its LSN has stopped short of the log's end, or it has a disk fault.
    kLagging,         // See ProgressTable::is_lagging.
    kWithinLagLimit,  // It may stay a voter.
    kCaughtUp,        // It may become a voter.
  };

  // From the last Ack.
  std::uint64_t incarnation = 0;
  std::uint64_t token = 0;
  std::uint64_t directory_id = 0;
  std::uint64_t view_sequence = 0;  // The highest.
  Lsn log_start_lsn;
  Lsn limit_lsn;
  std::vector<Duration> path_delays;
  bool has_disk_fault = false;
  bool is_replay_blocked = false;
  bool has_no_store = false;
  bool is_backfilling = false;
  std::optional<std::uint64_t> checkpoint_bytes;  // Left to copy, while it is being rebuilt.
  std::uint64_t arrived_bytes = 0;
  TimePoint arrival_time;  // When `arrived_bytes` last changed.
  std::optional<TimePoint> ack_time;
  bool is_refusing = false;  // Its host refuses connections.

  // From the last update_health.
  State state = State::kUnreachable;
  Lsn assumed_lsn;  // Stands in for the acknowledged LSN until the first Ack.
  std::uint64_t backlog_bytes = 0;
  StallDetector stall_detector;
  ConditionTimer unhealthy_timer;
  DrainRateMeter drain_rate;
  RebuildStallDetector rebuild_stall_detector;
  DrainRateMeter rebuild_rate;
};

// The Progress of each standby in one epoch, by member index. Every health predicate derives from it.
//
// Invariant: a standby's LSNs, barrier and view sequence were all acknowledged with the token in its row.
class ProgressTable {
 public:
  // `initial_voters` count as caught up until they have had time to acknowledge. `config` and `members` must
  // outlive the table.
  ProgressTable(const config::Config& config, std::span<const rule::Member> members,
                std::size_t primary_index, NodeSet initial_voters, Lsn start_lsn, TimePoint now);

  void record_ack(std::size_t index, const Ack& ack, TimePoint now);
  void set_refusing(std::size_t index, bool is_refusing) { rows_[index].is_refusing = is_refusing; }
  // The last `duration` counts towards no timeout, because this process was paused.
  void skip_pause(Duration duration);
  void update_health(Lsn end_lsn, Lsn commit_lsn, TimePoint now);

  const Progress& operator[](std::size_t index) const { return rows_[index]; }
  std::span<const rule::AckedLsns> get_acked_lsns() const { return acked_lsns_; }
  // The acknowledged read barriers, as LSNs, so that the rule evaluates them like the log.
  std::span<const rule::AckedLsns> get_acked_barriers() const { return acked_barriers_; }
  const CommitTimeline& get_commits() const { return commits_; }
  Lsn get_lsn_at_own_level(std::size_t index) const;

  // Whether `lsn` trails the commit LSN by more than both `max_voter_lag` and kMaxCurrentDelay.
  bool is_lagging(Lsn lsn) const;
  // Has at most half the limits of is_lagging, so that a standby does not alternate between the two.
  bool has_caught_up(Lsn lsn) const;

  // Have acknowledged in this epoch.
  NodeSet get_acknowledging() const { return acknowledging_; }
  NodeSet get_reachable() const { return select_by_state(Progress::State::kStalled); }
  NodeSet get_alive() const { return select_by_state(Progress::State::kLagging); }
  NodeSet get_healthy() const { return select_by_state(Progress::State::kWithinLagLimit); }
  NodeSet get_caught_up() const { return select_by_state(Progress::State::kCaughtUp); }
  // Are alive, or stalled only because later log overtakes their next frame on a congested link.
  NodeSet get_receiving(TimePoint now) const;
  // Are alive and at most `max_backlog_bytes` behind the end of the log, committed or not.
  NodeSet get_alive_within(std::uint64_t max_backlog_bytes) const;

  // Says why a standby is not healthy.
  std::string describe_standby(std::size_t index) const;

 private:
  NodeSet select_by_state(Progress::State min_state) const;
  bool is_within(Lsn lsn, std::uint64_t max_lag_bytes, Duration max_delay) const;

  const config::Config& config_;
  std::span<const rule::Member> members_;
  std::size_t primary_index_;
  std::vector<Progress> rows_;
  // Columns of their own, because the rule evaluates them on every acknowledgement.
  std::vector<rule::AckedLsns> acked_lsns_;
  std::vector<rule::AckedLsns> acked_barriers_;
  NodeSet acknowledging_ = 0;
  Duration paused_duration_{};  // The times of the stall detectors exclude it.
  CommitTimeline commits_;
};

}  // namespace sitelog::replication
