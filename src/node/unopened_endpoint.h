#pragma once

#include <asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "config/config.h"
#include "consensus/messages.pb.h"
#include "net/periodic_timer.h"
#include "net/transport/transport.h"

namespace sitelog::node {

// The peer port of a node process while no Node owns it, from kOpeningReportDelay after the construction
// until the destruction. It reports to the monitors and to RPC callers that the process runs, because a
// forced promotion gives up the log of a stopped one. Its thread never accesses the data directory, so no
// disk fault delays a report. The methods are thread-safe.
class UnopenedEndpoint final : private net::TransportHandler {
 public:
  using MessageHandler = std::function<void(const std::string& peer, const consensus::PeerMessage& message)>;

  // The references must outlive the endpoint.
  UnopenedEndpoint(const config::Config& config, const config::NodeConfig& node);
  ~UnopenedEndpoint() override;

  // Opens the port without the delay, and calls `handler` on the endpoint's thread. Throws on failure.
  void attach_handler(std::uint64_t cluster_id, MessageHandler handler);
  // No call of the handler follows. Until the next set_report, the report has no upper bound.
  void detach_handler();

  // `description` is the error of each RPC.
  void set_report(consensus::StoreReport report, std::string description);
  void set_members(const consensus::Configuration& configuration);
  void send_message(const std::string& peer, const consensus::PeerMessage& message);

 private:
  void reset_report();
  Result<> open_port();
  void handle_tick();

  void on_message(const std::string& peer, std::string_view bytes) override;
  void on_bulk(const std::string& /*peer*/, std::size_t /*flow_index*/, SharedBytes /*bytes*/) override {}
  void on_peer_state(const std::string& /*peer*/, PeerState /*state*/) override {}
  void on_rpc(const std::string& caller, SharedBytes request, net::RpcResponder respond) override;

  const config::Config& config_;
  const config::NodeConfig& node_;
  asio::io_context io_context_{1};
  std::vector<net::PeerConfig> peers_;
  std::unique_ptr<net::Transport> transport_;
  MessageHandler handler_;
  consensus::StoreReport report_;
  std::string description_;
  TimePoint next_open_time_;
  TimePoint next_report_time_;
  bool has_logged_failure_ = false;
  net::PeriodicTimer timer_;
  std::jthread thread_;
};

}  // namespace sitelog::node
