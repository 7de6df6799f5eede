#include "monitor/monitor_process.h"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/signal_set.hpp>

#include "base/system.h"
#include "monitor/monitor_rpc.pb.h"

namespace sitelog::monitor {
namespace {

using consensus::Monitor;

// A change of primary is published at once; this bounds the delay for the other changes.
constexpr Duration kDiscoveryInterval = std::chrono::milliseconds(200);
// A monitor whose state machine gets no tick for this long gives up the lease.
constexpr Duration kWatchdogTimeout = std::chrono::seconds(2);

}  // namespace

template <class Handler, class... Arguments>
void MonitorProcess::dispatch_event(Handler handler, Arguments&&... arguments) {
  monitor_.call_handler(handler, std::forward<Arguments>(arguments)...);
  update_discovery();
}

template <class Handler, class Argument>
void MonitorProcess::post_event(Handler handler, Argument argument) {
  asio::post(io_context_, [this, handler, value = std::move(argument)]() mutable {
    dispatch_event(handler, std::move(value));
  });
}

MonitorProcess::MonitorProcess(config::Config config, const std::string& name)
    : config_(std::move(config)),
      self_(*get_or_throw(config_.find_monitor(name))),
      transport_(get_or_throw(net::Transport::create(io_context_, config_, self_, *this))),
      sentinel_server_(get_or_throw(SentinelServer::create(config_, self_))),
      monitor_(config_, name, *this),
      tick_timer_(io_context_, kTickInterval, [this] { handle_tick(); }),
      etcd_(config_, self_),
      election_(
          config_, self_,
          {.on_holder_change = [this](bool is_holder) { post_event(&Monitor::handle_lease, is_holder); },
           .on_alarm_change =
               [this](const std::string& alarm) { post_event(&Monitor::handle_etcd_alarm, alarm); }}) {}

void MonitorProcess::run() {
  asio::signal_set signals(io_context_, SIGINT, SIGTERM);
  signals.async_wait([this](const asio::error_code&, int) { io_context_.stop(); });
  spdlog::info("monitor {} is listening: peer_address={} client_address={}", self_.name, self_.peer_address,
               self_.client_address);
  publish_record({});
  io_context_.run();
  spdlog::info("monitor {} is stopping", self_.name);
  // The closed port tells the other monitors to take over, however long etcd takes to release the lease.
  transport_.reset();
  sentinel_server_.reset();
}

void MonitorProcess::handle_tick() {
  dispatch_event(&Monitor::handle_tick);
  election_.set_watchdog_deadline(get_time() + kWatchdogTimeout);
  for (const config::ProcessConfig& other : config_.monitors) {
    const bool is_lost = other.name != self_.name && monitor_->may_take_lease_from(other.name);
    const bool has_changed =
        is_lost ? lost_monitors_.insert(other.name).second : lost_monitors_.erase(other.name) != 0;
    if (has_changed) election_.set_takeover_permit(other.name, is_lost);
  }
}

void MonitorProcess::send_message(const std::string& peer, const consensus::PeerMessage& message) {
  transport_->send_message(peer, message.SerializeAsString());
}

void MonitorProcess::read_etcd(consensus::ReadOrder order) {
  asio::post(etcd_thread_, [this, order] {
    auto result = etcd_.read_snapshot(order);
    if (!result && result.error().code == ErrorCode::kUnsupportedVersion)
      return asio::post(io_context_, [error = result.error()] { throw ErrorException(error); });
    log_etcd_health(result ? "" : result.error().message);
    post_event(&Monitor::handle_etcd_read, result ? std::optional(std::move(*result)) : std::nullopt);
  });
}

void MonitorProcess::write_record(const consensus::ClusterRecord& record, std::int64_t expected_revision) {
  asio::post(etcd_thread_, [=, this] { complete_write(etcd_.write_record(record, expected_revision)); });
}

void MonitorProcess::write_observations(const consensus::Observations& observations,
                                        std::int64_t expected_revision) {
  asio::post(etcd_thread_,
             [=, this] { complete_write(etcd_.write_observations(observations, expected_revision)); });
}

void MonitorProcess::complete_write(const EtcdRecords::WriteResult& result) {
  if (!result) spdlog::warn("the outcome of a write is unknown: {}", result.error().message);
  post_event(&Monitor::handle_etcd_write, result.value_or(std::nullopt));
}

void MonitorProcess::log_etcd_health(const std::string& error) {
  if (std::exchange(is_etcd_failing_, !error.empty()) == !error.empty()) return;
  is_etcd_failing_ ? spdlog::warn("{}", error) : spdlog::info("etcd is available again");
}

void MonitorProcess::set_campaigning(bool is_campaigning) {
  is_campaigning_ = is_campaigning;
  update_campaigning();
}

// The lease under this key prefix may be another cluster's, until a node of the record accepts this monitor.
void MonitorProcess::update_campaigning() {
  election_.set_campaigning(is_campaigning_ && has_reached_member_);
}

consensus::ClusterView MonitorProcess::get_view() const {
  consensus::ClusterView view = monitor_->get_view();
  for (consensus::NodeView& node : *view.mutable_nodes())
    node.set_identity_mismatch(transport_->get_identity_mismatch(node.name()));
  return view;
}

std::vector<consensus::NodeState> MonitorProcess::collect_node_states(const consensus::ClusterView& view) {
  return node_records_.collect_node_states(view, std::chrono::steady_clock::now(),
                                           std::bind_front(&MonitorProcess::send_message, this));
}

void MonitorProcess::publish_record(const consensus::ClusterRecord& record) {
  std::vector<net::PeerConfig> peers;
  const auto add_peer = [&](const std::string& name, const std::string& site, const std::string& address) {
    if (std::ranges::count(peers, name, &net::PeerConfig::name) != 0) return;
    peers.push_back({.name = name, .peer_address = address, .is_cross_site = site != self_.site});
  };
  for (const auto& member : record.configuration().members()) {
    add_peer(member.name(), member.site(), member.peer_address());
  }
  for (const auto& node : config_.nodes) add_peer(node.name, node.site, node.peer_address);
  for (const auto& monitor : config_.monitors) add_peer(monitor.name, monitor.site, monitor.peer_address);
  member_names_.clear();
  for (const auto& member : record.configuration().members()) member_names_.insert(member.name());
  transport_->set_cluster_id(record.cluster_id());
  transport_->set_peers(peers);
}

void MonitorProcess::complete_operation(std::uint64_t operation_id,
                                        const consensus::OperationResult& result) {
  MonitorResponse response;
  *response.mutable_operation_result() = result;
  pending_operations_.at(operation_id)(SharedBytes(response.SerializeAsString()));
  pending_operations_.erase(operation_id);
}

std::uint64_t MonitorProcess::make_random_id() { return sitelog::make_random_id(); }

std::int64_t MonitorProcess::get_unix_time_ms() { return sitelog::get_unix_time_ms(); }

void MonitorProcess::on_message(const std::string& peer, std::string_view bytes) {
  consensus::PeerMessage message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return spdlog::warn("ignoring a malformed message from {}", peer);
  }
  if (message.has_record()) return node_records_.handle_record(peer, message.record());
  if (!monitor_.call_handler(&Monitor::record_message, peer, message) ||
      std::exchange(has_recorded_messages_, true))
    return;
  // This runs after the other sockets that are ready have been read, so slow planning causes no backlog.
  asio::post(io_context_, [this] {
    has_recorded_messages_ = false;
    dispatch_event(&Monitor::handle_recorded_messages);
  });
}

void MonitorProcess::on_peer_state(const std::string& peer, PeerState state) {
  if (config_.find_monitor(peer)) {
    // Only a refusal that follows a session counts, or two monitors behind a rejecting firewall would
    // keep taking the lease from each other.
    if (state == PeerState::kConnected && connected_monitors_.insert(peer).second)
      election_.set_takeover_permit(peer, false);
    if (state == PeerState::kRefused && connected_monitors_.erase(peer) != 0)
      election_.set_takeover_permit(peer, true);
  } else if (state == PeerState::kConnected && member_names_.contains(peer) &&
             !std::exchange(has_reached_member_, true)) {
    update_campaigning();
  }
  dispatch_event(&Monitor::handle_peer_state, peer, state);
}

void MonitorProcess::on_rpc(const std::string& caller, SharedBytes request_bytes, net::RpcResponder respond) {
  MonitorRequest request;
  MonitorResponse response;
  if (!request.ParseFromArray(request_bytes.data(), static_cast<int>(request_bytes.size()))) {
    response.set_error("malformed MonitorRequest");
  } else if (!request.has_operation()) {
    *response.mutable_view() = get_view();
  } else if (caller != net::kAdminName) {
    response.set_error(fmt::format("only \"{}\" may run an operation, not {:?}", net::kAdminName, caller));
  } else {
    const std::uint64_t operation_id = next_operation_id_++;
    pending_operations_.emplace(operation_id, std::move(respond));
    return dispatch_event(&Monitor::handle_operation, operation_id, request.operation());
  }
  respond(SharedBytes(response.SerializeAsString()));
}

void MonitorProcess::update_discovery() {
  std::string serving_primary = monitor_->get_serving_primary();
  const TimePoint now = get_time();
  if (serving_primary == serving_primary_ && now < next_discovery_time_) return;
  serving_primary_ = std::move(serving_primary);
  next_discovery_time_ = now + kDiscoveryInterval;
  Discovery discovery = make_discovery(config_, self_.name, monitor_->get_view(), discovery_);
  if (discovery == discovery_) return;
  discovery_ = discovery;
  sentinel_server_->publish_discovery(std::move(discovery));
}

}  // namespace sitelog::monitor
