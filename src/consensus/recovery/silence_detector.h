#pragma once

#include <optional>
#include <string>

#include "consensus/recovery/recovery_plan.h"

namespace sitelog::consensus {

// Returns the silence after which the primary of `record` is replaced: `silence_timeout` with the backoff.
Duration get_silence_timeout(const config::TimeoutConfig& timeouts, const ClusterRecord& record);

// Starts a fast failover: one that replaces a silent or blocked primary before `failure_timeout`. It acts on
// the standbys' votes, and never on a timer of this monitor alone. FailureDetector covers every case in which
// the votes do not agree. See journal/decisions/failure-detection.md.
//
// Invariants: the standbys that vote can meet the rule without the primary. At most three fast failovers
// follow each other, until the primary has been neither silent nor blocked for kBackoffResetDelay.
class SilenceDetector {
 public:
  static constexpr Duration kBackoffResetDelay = std::chrono::minutes(10);

  explicit SilenceDetector(const config::ProcessConfig& monitor) : name_(monitor.name), site_(monitor.site) {}

  // Call it at every event, before the other functions.
  void update_votes(const RecoveryContext& context);

  std::optional<Operation> find_failover(const RecoveryContext& context) const;
  // Returns the next record, if it is time to reset the backoff.
  std::optional<ClusterRecord> find_backoff_reset(const ClusterRecord& record) const;
  // Whether the other `monitor` has gone silent together with the primary, or with all nodes of its site.
  bool is_monitor_lost(const RecoveryContext& context, const config::ProcessConfig& monitor) const;

  // Makes the nodes unreachable that have missed a status, so that a recovery does not wait for them.
  static void expire_silent_nodes(const config::TimeoutConfig& timeouts, PeerTable& peers);

 private:
  // The votes that have not expired.
  struct Tally {
    rule::NodeSet voters = 0;
    rule::NodeSet silent_voters = 0;   // They have not heard the primary for `silence_timeout`.
    rule::NodeSet stalled_voters = 0;  // They have not flushed for that long.
    Duration silence{};                // The shortest that a voter reports.
    Ping ping;                         // The newest that a voter has heard.
  };

  Tally count_votes(const RecoveryContext& context) const;
  bool is_primary_blocked(const RecoveryContext& context) const;
  bool has_local_witness(const RecoveryContext& context, Duration timeout) const;
  bool has_two_observing_sites(const RecoveryContext& context) const;
  bool may_commit_without_voters(const RecoveryContext& context) const;
  std::optional<RecoveryPlan> plan_replacement(const RecoveryContext& context) const;
  bool is_silence_confirmed(const RecoveryContext& context, Duration timeout) const;

  std::string name_;
  std::string site_;
  Tally tally_;
  std::uint64_t fence_epoch_ = 0;
  ConditionTimer blocked_timer_;
  bool is_blockage_shared_ = false;  // At some time in it, the standbys could not have committed either.
  std::uint32_t failover_count_ = 0;
  ConditionTimer quiet_timer_;  // The primary is neither silent nor blocked.
};

}  // namespace sitelog::consensus
