// Answers whether a set of standbys could acknowledge a write now, at the level of each clause.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "consensus/messages.pb.h"
#include "replication/commit_timeline.h"
#include "rule/rule.h"

namespace sitelog::consensus {

// The delay of a standby that is behind, until its rate has been measured.
inline constexpr Duration kUnmeasuredAckDelay = kStallTimeout;

// How long one standby needs to acknowledge the committed log. Unset at a level that it cannot reach.
struct AckDelays {
  std::optional<Duration> received;
  std::optional<Duration> flushed;
  std::optional<Duration> replayed;

  void apply_faults(bool has_disk_fault, bool is_replay_blocked);
  // With the faults that the standby itself reports in `status`.
  void apply_faults(const NodeStatus& status);
};

inline constexpr AckDelays kZeroAckDelays{Duration{}, Duration{}, Duration{}};

// Returns the default instance if `primary` has no entry for node `name`.
const AckedLog& get_acked_log(const PrimaryStatus& primary, std::string_view name);
AckDelays read_ack_delays(const AckedLog& log);
void write_ack_delays(const AckDelays& delays, AckedLog& log);

class AckForecast {
 public:
  // `delays` is indexed by member. A standby is ready at the levels at which it needs at most `max_delay`.
  AckForecast(rule::Rule rule, std::size_t primary_index, std::vector<AckDelays> delays,
              Duration max_delay = replication::kMaxCurrentDelay);

  // How long commits would wait if only `standbys` acknowledged. Unset if they would never resume.
  std::optional<Duration> estimate_stall(rule::NodeSet standbys) const;
  bool can_commit(rule::NodeSet standbys) const;

  // The rule in which each standby counts only for the clauses at whose level it is ready.
  rule::Rule make_ready_rule() const;
  // The standbys that are ready at their own level, and at that of each of their clauses.
  rule::NodeSet find_ready_nodes() const;
  // Empty if `standbys` can commit. Otherwise names the clauses, and those of `standbys` that are not ready.
  std::string describe_unmet_clauses(rule::NodeSet standbys) const;
  // Requires a standby that find_ready_nodes omits.
  std::string describe_standby(std::size_t index) const;

 private:
  bool is_ready(std::optional<Duration> delay) const { return delay && *delay <= max_delay_; }
  std::optional<AckLevel> find_ready_level(std::size_t index) const;

  rule::Rule rule_;
  std::size_t primary_index_;
  std::vector<AckDelays> delays_;
  Duration max_delay_;
};

}  // namespace sitelog::consensus
