#pragma once

#include <cstdint>

#include "base/rate_meter.h"
#include "config/config.h"
#include "consensus/record/membership.h"
#include "consensus/replica/lag_limit.h"
#include "replication/progress.h"

namespace sitelog::consensus {

// Limits the log's rate while a burst leaves behind the standby that would take over from a failed one, or
// the replay of the standby that would take over from a lost site. See LagLimit.
class FlowControl {
 public:
  FlowControl(const config::ReplicationConfig& config, const Membership& membership,
              std::size_t primary_index);

  void update(const replication::ProgressTable& standbys, Lsn commit_lsn, TimePoint now);

  std::uint64_t get_write_budget(TimePoint now);
  void record_append(std::uint64_t byte_count, TimePoint now);

  bool is_limiting() const { return is_limiting_; }

 private:
  std::uint64_t compute_spare_lag(const replication::ProgressTable& standbys, rule::NodeSet receiving,
                                  Lsn commit_lsn) const;
  std::uint64_t compute_remote_replay_lag(const replication::ProgressTable& standbys, rule::NodeSet receiving,
                                          Lsn commit_lsn) const;

  const config::ReplicationConfig& config_;
  const Membership& membership_;
  std::size_t primary_index_;
  LagLimit spare_limit_;
  LagLimit replay_limit_;
  TokenBucket bucket_;
  bool is_limiting_ = false;
};

}  // namespace sitelog::consensus
