#pragma once

#include <optional>
#include <vector>

#include "config/config.h"
#include "consensus/replica/open_views.h"
#include "replication/commit_timeline.h"
#include "replication/progress.h"

namespace sitelog::consensus {

// Chooses the primary's next view from the health of the standbys. It decides only how soon commits resume
// and which failures a recovery survives; OpenViews is safe under any choice. docs/commit-rules.md lists the
// rules.
class ViewPolicy {
 public:
  // What the primary has heard of the monitors.
  struct ControlPlane {
    bool has_active_monitor = false;
    std::optional<TimePoint> etcd_answer_time;  // The last time at which etcd is known to have answered one.
  };

  struct Proposal {
    ViewRoles roles;
    std::vector<NodeIdentity> identities;  // By member index.
  };

  // The references must outlive this object.
  ViewPolicy(const config::TimeoutConfig& timeouts, const OpenViews& views,
             const replication::ProgressTable& standbys, TimePoint now);

  void record_ack(std::size_t index) { ack_times_[index] = running_time_; }

  // Call it on every tick, after ProgressTable::update_health. Returns the next view, if one is due.
  std::optional<Proposal> propose_view(Lsn commit_lsn, const ControlPlane& control_plane, TimePoint now);

  // The standbys that have acknowledged recently, with any token, and have no disk fault.
  rule::NodeSet get_responsive() const { return find_responsive_standbys({}); }
  // The responsive standbys that have enough log to become voters.
  rule::NodeSet get_joinable() const;

 private:
  rule::NodeSet get_standbys() const;
  rule::NodeSet find_silent_standbys(Duration timeout) const;
  rule::NodeSet find_responsive_standbys(Duration extra_silence) const;
  rule::NodeSet find_standbys_within(Duration max_delay) const;
  rule::NodeSet find_absent_standbys() const;
  bool update_freeze_timer(bool can_meet_rule, const ControlPlane& control_plane, TimePoint now);

  const config::TimeoutConfig& timeouts_;
  const OpenViews& views_;
  const replication::ProgressTable& standbys_;
  TimePoint last_update_time_;
  // Advances with the clock, except while this process is paused. All times below are on this scale.
  TimePoint running_time_;
  std::vector<TimePoint> ack_times_;
  // The log that was committed, or that the rule without the guard allowed. Against the commit LSN alone, a
  // takeover set that holds commits back would never lag.
  replication::CommitTimeline required_lsns_;
  ConditionTimer freeze_timer_;
  TimePoint freeze_timer_start_time_;  // On the clock's own scale.
};

}  // namespace sitelog::consensus
