#pragma once

#include <optional>
#include <string>

#include "consensus/record/epoch_evidence.h"
#include "consensus/recovery/peer_table.h"

namespace sitelog::consensus {

// Decides which primary a monitor names to clients, and whether it should answer them at all. Performs no
// I/O. Each `record` is the monitor's copy, or null if it has none.
//
// A monitor confirms its epoch by reading it from etcd, or by hearing from every other monitor that it knows
// no newer one.
class MonitorFreshness {
 public:
  // `config` and `peers` must outlive this object.
  MonitorFreshness(const config::Config& config, const PeerTable& peers);

  void handle_read_started() { read_start_time_ = peers_.get_time(); }
  void handle_read_succeeded(const ClusterRecord* record);
  // Call it every tick.
  void update_evidence(const ClusterRecord* record);

  // The start of the last read that succeeded.
  std::optional<TimePoint> get_etcd_answer_time() const { return etcd_answer_time_; }
  EpochConfirmation make_confirmation() const { return evidence_.make_confirmation(peers_.get_time()); }
  // Returns an empty string unless a reachable primary serves the newest known epoch, and can confirm it.
  std::string find_serving_primary(const ClusterRecord* record) const;
  // Returns why clients must ask another monitor, or an empty string.
  std::string find_discovery_refusal(const ClusterRecord* record) const;
  // Whether the other monitor `name` has gone silent, and no reachable process hears the primary.
  bool is_lost_with_primary(const std::string& name, const ClusterRecord& record) const;

 private:
  struct NewestEpoch {
    std::uint64_t fence_epoch = 0;
    std::string serving_primary;
  };

  NewestEpoch find_newest_epoch(const ClusterRecord* record) const;
  bool is_view_partial(const ClusterRecord& record) const;

  const config::Config& config_;
  const PeerTable& peers_;
  EpochEvidence evidence_;
  TimePoint read_start_time_;
  std::optional<TimePoint> etcd_answer_time_;
  ConditionTimer partial_view_timer_;
};

}  // namespace sitelog::consensus
