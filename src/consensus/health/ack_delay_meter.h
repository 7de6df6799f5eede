#pragma once

#include <vector>

#include "base/rate_meter.h"
#include "config/config.h"
#include "consensus/health/ack_forecast.h"
#include "replication/progress.h"

namespace sitelog::consensus {

// Estimates each standby's AckDelays on the primary, from its backlog of committed log and its rate at each
// level. `config` must outlive it.
class AckDelayMeter {
 public:
  AckDelayMeter(const config::ReplicationConfig& config, std::size_t member_count)
      : config_(config), meters_(member_count), delays_(member_count) {}

  void update(const replication::ProgressTable& standbys, TimePoint now);
  const std::vector<AckDelays>& get_delays() const { return delays_; }  // By member index.

 private:
  struct StandbyMeters {
    std::uint64_t incarnation = 0;
    RateMeter received;
    RateMeter flushed;
    RateMeter replayed;
  };

  Duration estimate_delay(const replication::CommitTimeline& commits, Lsn lsn, RateMeter& meter,
                          TimePoint now) const;

  const config::ReplicationConfig& config_;
  std::vector<StandbyMeters> meters_;
  std::vector<AckDelays> delays_;
};

}  // namespace sitelog::consensus
