#pragma once

#include <optional>

#include "consensus/recovery/monitor.h"
#include "simulator/process.h"
#include "simulator/world.h"

namespace sitelog::simulator {

// The real consensus::Monitor, with simulated etcd calls and leases.
class SimulatedMonitor final : public Process, private consensus::MonitorHost {
 public:
  SimulatedMonitor(World& world, const config::ProcessConfig& config)
      : Process(world.scheduler, config), world_(world) {}

  void submit_operation(const consensus::Operation& operation);
  // Of the last request that this monitor answered while it was active.
  const std::optional<consensus::OperationResult>& get_operation_result() const { return operation_result_; }
  consensus::ClusterView get_view() const { return monitor_.value().get_view(); }
  bool may_take_lease_from(const std::string& name) const {
    return monitor_.value().may_take_lease_from(name);
  }
  // Overlapping cuts between this monitor and etcd are counted.
  void add_etcd_cut(int count) { etcd_cut_count_ += count; }
  // As a cut, but only for the calls that carry the record to etcd. Reads and lease renewals pass.
  void add_etcd_write_fault(int count) { etcd_write_fault_count_ += count; }
  // The same for the calls that carry it from etcd.
  void add_etcd_read_fault(int count) { etcd_read_fault_count_ += count; }

  void handle_message(const std::string& peer, const consensus::PeerMessage& message) override;
  void handle_peer_state(const std::string& peer, PeerState state) override;

 private:
  void open() override;
  void close() override { monitor_.reset(); }
  void handle_tick() override;

  void send_message(const std::string& peer, const consensus::PeerMessage& message) override;
  void read_etcd(consensus::ReadOrder order) override;
  void write_record(const consensus::ClusterRecord& record, std::int64_t expected_revision) override;
  void write_observations(const consensus::Observations& observations,
                          std::int64_t expected_revision) override;
  void set_campaigning(bool is_campaigning) override { is_campaigning_ = is_campaigning; }
  void publish_record(const consensus::ClusterRecord& /*record*/) override {}
  void complete_operation(std::uint64_t operation_id, const consensus::OperationResult& result) override;
  std::uint64_t make_random_id() override { return world_.random.draw_id(); }
  std::int64_t get_unix_time_ms() override { return get_time().time_since_epoch() / 1ms; }

  bool can_reach_etcd() const { return etcd_cut_count_ == 0 && world_.etcd.outage_count == 0; }
  bool draw_call_fault();
  // `compare_and_swap` runs at the moment the write takes effect, which can be long after it timed out.
  void start_write(std::function<bool()> compare_and_swap);
  void fail_write();
  void renew_lease();

  World& world_;
  std::optional<consensus::Monitor> monitor_;
  std::optional<consensus::OperationResult> operation_result_;
  Lsn checked_start_lsn_;                     // From the dry run of the last request that was not refused.
  const Process* replaced_holder_ = nullptr;  // As in LeaseElection, a permit allows one takeover.
  bool is_campaigning_ = true;
  int etcd_cut_count_ = 0;
  int etcd_write_fault_count_ = 0;
  int etcd_read_fault_count_ = 0;
};

}  // namespace sitelog::simulator
