#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "consensus/recovery/recovery_context.h"

namespace sitelog::consensus {

// Decides whether a monitor should hold the lease: not while another is better placed to run a recovery.
//
// Monitors that cannot hear each other compare themselves through etcd's observations, which every monitor
// that could take over reads. The holder always keeps an entry there, and another monitor does so while it
// reaches a node that a holder it cannot hear does not.
class LeasePolicy {
 public:
  // `peers` must outlive this object.
  LeasePolicy(std::string name, PeerTable& peers) : name_(std::move(name)), peers_(peers) {}

  void handle_read(const Observations& observations);
  // Call it every tick. `has_etcd_fault` is EtcdView::has_call_fault.
  void update(const RecoveryContext& context, bool is_holder, bool has_etcd_fault);
  void handle_pause(const config::TimeoutConfig& timeouts);

  bool reaches_quorum() const { return own_entry_.reaches_quorum(); }
  bool is_pausing() const { return own_entry_.is_pausing(); }
  bool has_etcd_fault() const { return own_entry_.has_etcd_fault(); }
  bool has_better_monitor() const { return outranked_timer_.has_held_for({}); }
  bool should_campaign() const;

  // A read separates two entries, or a slow etcd would leave no time for reads.
  bool is_entry_due() const { return should_publish_ && has_read_ && peers_.get_time() >= next_entry_time_; }
  void add_entry(Observations& observations);

 private:
  struct StoredEntry {
    MonitorObservation observation;
    std::optional<TimePoint> change_time;  // When a read showed that it had changed.
    TimePoint min_write_time;              // The time of the read before that one.
  };

  bool is_current(const std::string& name, const StoredEntry& entry) const;

  std::string name_;
  PeerTable& peers_;
  MonitorObservation own_entry_;
  std::map<std::string, StoredEntry> entries_;  // Of the other monitors.
  std::optional<TimePoint> read_time_;
  TimePoint next_entry_time_;
  TimePoint pause_expiry_time_;  // The longest timeout after the last pause.
  ConditionTimer outranked_timer_;
  bool is_holder_ = false;
  bool has_read_ = false;  // Since the last entry.
  bool should_publish_ = false;
};

}  // namespace sitelog::consensus
