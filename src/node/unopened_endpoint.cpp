#include "node/unopened_endpoint.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/use_future.hpp>
#include <utility>

#include "base/system.h"
#include "base/text.h"
#include "base/timing.h"
#include "consensus/record/record.h"
#include "node/admin/node_rpc.pb.h"
#include "node/opening_report_delay.h"
#include "node/peer_network.h"
#include "node/repair/reset_guard.h"

namespace sitelog::node {

UnopenedEndpoint::UnopenedEndpoint(const config::Config& config, const config::NodeConfig& node)
    : config_(config),
      node_(node),
      next_open_time_(get_time() + kOpeningReportDelay),
      timer_(io_context_, kTickInterval, [this] { handle_tick(); }) {
  consensus::Configuration configuration;
  for (const config::NodeConfig& member : config.nodes)
    *configuration.add_members() = consensus::make_member(member);
  peers_ = list_peers(config, node, configuration);
  reset_report();
  thread_ = std::jthread([this] { io_context_.run(); });
}

UnopenedEndpoint::~UnopenedEndpoint() { io_context_.stop(); }

void UnopenedEndpoint::attach_handler(std::uint64_t cluster_id, MessageHandler handler) {
  const auto attach = [&] {
    return open_port().map([&] {
      transport_->set_cluster_id(cluster_id);
      handler_ = std::move(handler);
    });
  };
  get_or_throw(asio::post(io_context_, asio::use_future(attach)).get());
}

void UnopenedEndpoint::detach_handler() {
  const auto detach = [this] {
    handler_ = nullptr;
    reset_report();
  };
  asio::post(io_context_, asio::use_future(detach)).get();
}

void UnopenedEndpoint::set_report(consensus::StoreReport report, std::string description) {
  asio::post(io_context_, [this, report = std::move(report), description = std::move(description)] {
    report_ = report;
    description_ = description;
  });
}

void UnopenedEndpoint::set_members(const consensus::Configuration& configuration) {
  asio::post(io_context_, [this, peers = list_peers(config_, node_, configuration)] {
    peers_ = peers;
    if (transport_) transport_->set_peers(peers_);
  });
}

void UnopenedEndpoint::send_message(const std::string& peer, const consensus::PeerMessage& message) {
  asio::post(io_context_, [this, peer, bytes = message.SerializeAsString()] {
    if (transport_) transport_->send_message(peer, bytes);
  });
}

void UnopenedEndpoint::reset_report() {
  report_.Clear();
  report_.set_condition(consensus::StoreReport::CORRUPT);
  report_.set_max_data_end_epoch(get_number(ResetGuard::kMaxPosition.epoch));
  report_.set_max_data_end_lsn(ResetGuard::kMaxPosition.lsn.get_offset());
  report_.set_log_loss(consensus::StoreReport::TOTAL_LOSS);
  description_ = "this node cannot open its data yet: it is still reading its files";
}

Result<> UnopenedEndpoint::open_port() {
  if (transport_) return {};
  return net::Transport::create(io_context_, config_, node_, *this).map([this](auto transport) {
    transport_ = std::move(transport);
    transport_->set_peers(peers_);
  });
}

void UnopenedEndpoint::handle_tick() {
  const TimePoint now = get_time();
  if (now >= next_open_time_) {
    next_open_time_ = now + kOpeningReportDelay;  // The previous Node may still own the port.
    if (const Result<> result = open_port(); !result && !std::exchange(has_logged_failure_, true))
      spdlog::warn("cannot report yet that this node is starting: {}", result.error().message);
  }
  if (!transport_ || now < next_report_time_) return;
  next_report_time_ = now + config_.timeouts.heartbeat_interval;
  consensus::PeerMessage message;
  *message.mutable_store_report() = report_;
  for (const config::ProcessConfig& monitor : config_.monitors)
    transport_->send_message(monitor.name, message.SerializeAsString());
}

void UnopenedEndpoint::on_message(const std::string& peer, std::string_view bytes) {
  consensus::PeerMessage message;
  if (handler_ && message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    handler_(peer, message);
}

void UnopenedEndpoint::on_rpc(const std::string& /*caller*/, SharedBytes /*request*/,
                              net::RpcResponder respond) {
  NodeResponse response;
  response.set_error(make_printable(description_));
  *response.mutable_unopened_store() = report_;
  respond(SharedBytes(response.SerializeAsString()));
}

}  // namespace sitelog::node
