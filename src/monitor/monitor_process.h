#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "config/config.h"
#include "monitor/clocked_monitor.h"
#include "monitor/discovery.h"
#include "monitor/etcd_records.h"
#include "monitor/lease_election.h"
#include "monitor/node_records.h"
#include "monitor/sentinel_server.h"
#include "net/periodic_timer.h"
#include "net/transport/transport.h"

namespace sitelog::monitor {

// Connects consensus::Monitor to the network, etcd and the clock. The state machine and the transport run on
// the thread that calls run(); etcd calls, the election and Sentinel clients each have their own thread.
class MonitorProcess final : private consensus::MonitorHost, private net::TransportHandler {
 public:
  // Opens the ports, and throws if that fails. Needs neither etcd nor a cluster record.
  MonitorProcess(config::Config config, const std::string& name);
  // Releases the lease.
  ~MonitorProcess() override = default;

  // Returns after SIGINT or SIGTERM. Throws if this release does not support the cluster's feature level.
  void run();

  asio::io_context& get_core_context() { return io_context_; }
  consensus::ClusterView get_view() const;  // On the thread that calls run().
  // See NodeRecords. On the thread that calls run().
  std::vector<consensus::NodeState> collect_node_states(const consensus::ClusterView& view);

 private:
  void send_message(const std::string& peer, const consensus::PeerMessage& message) override;
  void read_etcd(consensus::ReadOrder order) override;
  void write_record(const consensus::ClusterRecord& record, std::int64_t expected_revision) override;
  void write_observations(const consensus::Observations& observations,
                          std::int64_t expected_revision) override;
  void set_campaigning(bool is_campaigning) override;
  void publish_record(const consensus::ClusterRecord& record) override;
  void complete_operation(std::uint64_t operation_id, const consensus::OperationResult& result) override;
  std::uint64_t make_random_id() override;
  std::int64_t get_unix_time_ms() override;

  void on_message(const std::string& peer, std::string_view bytes) override;
  void on_bulk(const std::string& /*peer*/, std::uint64_t /*stream_id*/, SharedBytes /*bytes*/) override {}
  void on_peer_state(const std::string& peer, PeerState state) override;
  void on_rpc(const std::string& caller, SharedBytes request_bytes, net::RpcResponder respond) override;

  // Calls `handler` on the state machine with the current time, and then updates discovery.
  template <class Handler, class... Arguments>
  void dispatch_event(Handler handler, Arguments&&... arguments);
  // Calls dispatch_event on the thread that calls run(). Thread-safe.
  template <class Handler, class Argument>
  void post_event(Handler handler, Argument argument);
  void handle_tick();
  void complete_write(const EtcdRecords::WriteResult& result);
  void log_etcd_health(const std::string& error);
  void update_discovery();
  void update_campaigning();

  const config::Config config_;
  const config::ProcessConfig& self_;
  asio::io_context io_context_{1};
  std::unique_ptr<net::Transport> transport_;
  std::unique_ptr<SentinelServer> sentinel_server_;
  ClockedMonitor monitor_;
  net::PeriodicTimer tick_timer_;

  std::map<std::uint64_t, net::RpcResponder> pending_operations_;
  std::uint64_t next_operation_id_ = 1;
  std::set<std::string> connected_monitors_;  // Those that have been connected since their last refusal.
  std::set<std::string> lost_monitors_;       // See Monitor::may_take_lease_from.
  std::set<std::string> member_names_;
  bool has_reached_member_ = false;
  bool has_recorded_messages_ = false;
  bool is_campaigning_ = true;  // As the state machine asks.
  NodeRecords node_records_;
  Discovery discovery_;
  std::string serving_primary_;  // When `discovery_` was made.
  TimePoint next_discovery_time_;

  // Used on `etcd_thread_` only.
  EtcdRecords etcd_;
  bool is_etcd_failing_ = false;

  // These threads post to `io_context_`, so they are destroyed first.
  asio::thread_pool etcd_thread_{1};
  LeaseElection election_;
};

}  // namespace sitelog::monitor
