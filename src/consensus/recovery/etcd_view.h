#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/types.h"
#include "config/config.h"
#include "consensus/record/membership.h"
#include "consensus/recovery/monitor_host.h"

namespace sitelog::consensus {

// A monitor's copy of etcd's contents, with the one call that may be in flight.
// It also checks that etcd never goes backwards, and never holds the record of another cluster.
class EtcdView {
 public:
  EtcdView(const config::Config& config, MonitorHost& host) : config_(config), host_(host) {}

  // Null until a read has returned a record.
  const ClusterRecord* get_record() const { return membership_ ? &record_ : nullptr; }
  const Membership& get_membership() const { return membership_.value(); }
  const Observations& get_observations() const { return observations_; }

  bool is_idle() const { return call_ == Call::kNone; }
  bool is_reachable() const { return is_reachable_; }
  // Whether the last read failed, or a write has recently been lost. A lease is renewed by small packets, so
  // it shows neither.
  bool has_call_fault(TimePoint now) const { return !is_reachable_ || now < write_fault_end_time_; }
  // Whether the last call succeeded and etcd is not behind, so that a write can be based on this copy.
  bool is_current() const { return is_current_ && fault_.empty() && membership_.has_value(); }
  // Why etcd's contents cannot be trusted; empty if they can.
  const std::string& get_fault() const { return fault_; }
  bool has_foreign_record() const { return has_foreign_record_; }

  // Remembers the record that a node has seen, which every later read must reach.
  void observe_node(const std::string& name, const NodeStatus& status);
  // Whether a node has seen a record that this copy lacks, or the last write failed.
  bool needs_read() const;

  void start_read(ReadOrder order);
  void start_record_write(ClusterRecord record);
  void start_observations_write(Observations observations);
  void complete_read(std::optional<EtcdSnapshot> snapshot, TimePoint now);
  void complete_write(std::optional<std::int64_t> revision);

 private:
  enum class Call : std::uint8_t { kNone, kRead, kWriteRecord, kWriteObservations };

  struct SeenRecord {
    std::string observer;
    std::uint64_t version = 0;
    std::uint64_t fence_epoch = 0;
    std::uint64_t claim_id = 0;
  };
  using SeenRecords = std::map<std::uint64_t, SeenRecord>;  // The newest for each cluster id.

  std::string check_snapshot(const EtcdSnapshot& snapshot) const;
  Result<> check_identity(const EtcdSnapshot& snapshot) const;
  void detect_lost_write(const EtcdSnapshot& snapshot, TimePoint now);
  void adopt_record(ClusterRecord record, std::int64_t revision);

  const config::Config& config_;
  MonitorHost& host_;
  ClusterRecord record_;
  std::optional<Membership> membership_;
  std::int64_t record_revision_ = 0;
  Observations observations_;
  std::int64_t observations_revision_ = 0;

  Call call_ = Call::kNone;
  Call failed_write_ = Call::kNone;  // Until a read shows its outcome.
  Call lost_write_ = Call::kNone;
  TimePoint write_fault_end_time_;
  ClusterRecord written_record_;
  Observations written_observations_;
  SeenRecords seen_records_;
  SeenRecords seen_before_read_;
  bool is_reachable_ = false;
  bool is_current_ = false;
  bool has_foreign_record_ = false;
  std::string fault_;
};

}  // namespace sitelog::consensus
