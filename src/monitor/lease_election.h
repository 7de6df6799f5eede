#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>

#include "config/config.h"
#include "monitor/etcd_client.h"

namespace sitelog::monitor {

// Picks the active monitor with a key on an etcd lease, on its own threads. Two monitors can briefly both
// believe that they hold it, which costs at most a failed compare-and-swap. The holder also compacts etcd's
// history. Thread-safe.
class LeaseElection {
 public:
  // Each runs on one of the election's threads, when its argument changes.
  struct Callbacks {
    std::function<void(bool is_holder)> on_holder_change;
    std::function<void(const std::string& alarm)> on_alarm_change;  // See EtcdClient::read_alarm.
  };

  // Compaction keeps `retained_revision_count` revisions; the default is about 17 minutes of observations.
  LeaseElection(const config::Config& config, const config::ProcessConfig& self, Callbacks callbacks,
                std::int64_t retained_revision_count = 1000);
  // Releases the lease.
  ~LeaseElection();

  // Initially false, which releases the lease.
  void set_campaigning(bool is_campaigning);

  // Permits one takeover from `monitor`, if it is the holder, without waiting for its lease to expire.
  void set_takeover_permit(const std::string& monitor, bool is_permitted);

  // Releases the lease from `deadline` on, unless a later call extends it. So a monitor whose main thread
  // hangs does not keep the lease.
  void set_watchdog_deadline(TimePoint deadline) { watchdog_deadline_ = deadline; }

 private:
  void run_rounds(const std::stop_token& stop_token);
  Result<> run_round();
  void run_renewals(const std::stop_token& stop_token);
  void check_alarm();
  Result<> acquire_key(const EtcdEntry& entry);
  bool has_takeover_permit(const std::string& holder);
  void compact_history(std::int64_t store_revision);
  void release_lease();
  void set_holder(bool is_holder);

  const std::string name_;
  const std::string key_;
  const Callbacks callbacks_;
  const std::int64_t retained_revision_count_;

  std::mutex mutex_;  // Guards the next four members.
  std::condition_variable_any condition_;
  bool is_campaigning_ = false;
  bool has_new_input_ = false;
  std::set<std::string> takeover_permits_;

  std::atomic<TimePoint> watchdog_deadline_ = TimePoint::max();
  // Every candidate keeps a lease, so that a takeover is a single write. 0 if there is none.
  std::atomic<std::int64_t> lease_id_ = 0;

  // Used by `thread_` only.
  EtcdClient client_;
  bool is_holder_ = false;
  std::optional<EtcdEntry> last_entry_;  // From the previous round.
  std::int64_t compaction_interval_index_ = 0;
  std::string alarm_;
  TimePoint next_alarm_check_time_;

  // With a slow etcd, a round takes longer than the lease lasts, so renewals do not wait for rounds.
  EtcdClient renewal_client_;
  std::jthread renewal_thread_;
  std::jthread thread_;
};

}  // namespace sitelog::monitor
