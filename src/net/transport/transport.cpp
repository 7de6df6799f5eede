#include "net/transport/transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <map>

#include "base/descriptor_budget.h"
#include "base/system.h"
#include "net/accept_loop.h"
#include "net/address.h"
#include "net/periodic_timer.h"
#include "net/transport/congestion_control.h"
#include "net/transport/peer.h"
#include "net/transport/rpc_server.h"

namespace sitelog::net {
namespace {

// A new revocation list must close open connections even if no new connection loads it.
constexpr unsigned kCertificateRefreshTicks = 10;
// The first probe that ends after a hello may have started before its source did.
constexpr unsigned kMaxProbesPerHello = 2;

// Owns the peers, and accepted connections until their handshakes have finished.
class TcpTransport final : public Transport, public ConnectionListener {
 public:
  explicit TcpTransport(LocalEndpoint local)
      : local_(std::move(local)),
        rpc_server_(local_.tls,
                    [this](Hello caller, SharedBytes request, RpcResponder respond) {
                      post_to_handler([this, hello = std::move(caller), bytes = std::move(request),
                                       responder = std::move(respond)](TransportHandler& handler) {
                        // This process may have learned its cluster id since the handshake.
                        if (check_cluster_id(hello, local_.identity))
                          handler.on_rpc(hello.source_name(), bytes, responder);
                      });
                    }),
        timer_(local_.io_context, kTickInterval, [this] { handle_tick(); }) {
    local_.on_probe_finished = std::bind_front(&TcpTransport::handle_probe_result, this);
    local_.flow_resources->receive_arena->set_page_offset_function([this](std::string_view frame) {
      return local_.handler.get_bulk_page_offset(frame.substr(sizeof(FrameHeader))) - sizeof(FrameHeader);
    });
  }

  ~TcpTransport() override {
    for (const Inbound& inbound : inbounds_) inbound.connection->close();
  }

  Result<> start_listening() {
    return open_listener(local_.io_context, local_.process.peer_address).map([this](auto acceptor) {
      accept_loop_.emplace(std::move(acceptor), std::bind_front(&TcpTransport::accept_socket, this));
    });
  }

  void set_peers(const std::vector<PeerConfig>& configs) override {
    std::erase_if(peers_, [&](const auto& entry) {
      Peer& peer = *entry.second;
      if (std::ranges::count(configs, peer.get_config()) != 0) return false;
      peer.close();
      if (peer.get_state() != PeerState::kDisconnected) {
        post_to_handler([name = entry.first](TransportHandler& handler) {
          handler.on_peer_state(name, PeerState::kDisconnected);
        });
      }
      // A session that is half accepted would otherwise be reported before that callback.
      close_inbounds_if([&](const Inbound& inbound) { return inbound.hello.source_name() == entry.first; });
      return true;
    });
    for (const PeerConfig& config : configs) {
      if (config.name == local_.process.name || peers_.contains(config.name)) continue;
      (peers_[config.name] = std::make_shared<Peer>(local_, config))->start_dial();
    }
  }

  void set_cluster_id(std::uint64_t cluster_id) override {
    if (std::exchange(local_.identity.cluster_id, cluster_id) == cluster_id) return;
    std::vector<PeerConfig> configs;
    for (const auto& [name, peer] : peers_) configs.push_back(peer->get_config());
    set_peers({});
    set_peers(configs);
  }

  std::string get_identity_mismatch(std::string_view name) const override {
    const auto peer = peers_.find(name);
    return peer == peers_.end() ? "" : peer->second->get_identity_mismatch();
  }

  void send_message(std::string_view peer, std::string_view bytes) override {
    if (Session* session = find_session(peer)) session->send_message(bytes);
  }

  void send_bulk(std::string_view peer, std::size_t flow_index, std::string_view prefix,
                 std::span<const SharedBytes> parts) override {
    if (Session* session = find_session(peer)) session->send_bulk(flow_index, prefix, parts);
  }

 private:
  struct Inbound {
    std::shared_ptr<Connection> connection;
    Hello hello;                          // Set once it has been accepted as part of a session.
    std::optional<Hello> deferred_hello;  // Its reply waits for a probe of the source's address.
    unsigned probe_count = 0;
    bool has_replied = false;
    unsigned age_ticks = 0;
  };

  Session* find_session(std::string_view name) {
    const auto peer = peers_.find(name);
    return peer == peers_.end() ? nullptr : peer->second->get_session();
  }

  Peer* find_source(const Hello& hello) const {
    const auto peer = std::ranges::find_if(peers_, [&](const auto& entry) {
      return entry.second->get_config().is_guest()
                 ? hello.source_name() == kAdminName && entry.second->get_session() == nullptr
                 : hello.source_name() == entry.first;
    });
    return peer == peers_.end() ? nullptr : peer->second.get();
  }

  // Thread-safe.
  void post_to_handler(std::function<void(TransportHandler&)> call) {
    asio::post(local_.io_context, [this, lifetime = std::weak_ptr(lifetime_), function = std::move(call)] {
      if (!lifetime.expired()) function(local_.handler);
    });
  }

  void handle_tick() {
    if (local_.tls && ++tick_count_ % kCertificateRefreshTicks == 0) local_.tls->refresh_certificates();
    for (Inbound& inbound : inbounds_) ++inbound.age_ticks;
    close_inbounds_if([](const Inbound& inbound) { return inbound.age_ticks > kAcceptTimeoutTicks; });
    // Iterates over a copy, because a callback may call set_peers.
    for (const auto& [name, peer] : decltype(peers_)(peers_)) peer->handle_tick();
  }

  void accept_socket(Stream::Socket socket) {
    if (inbounds_.size() >= get_descriptor_budget().peer_handshake_count)
      on_closed(*inbounds_.front().connection, {});
    inbounds_.push_back({std::make_shared<Connection>(
        Stream(std::move(socket), local_.tls.get(), Stream::Side::kServer), *this)});
    inbounds_.back().connection->start(*local_.handshake_pool);
  }

  template <class Predicate>
  void close_inbounds_if(Predicate is_selected) {
    inbounds_.remove_if([&](const Inbound& inbound) {
      if (!is_selected(inbound)) return false;
      inbound.connection->close();
      return true;
    });
  }

  void on_closed(Connection& connection, const asio::error_code& error) override {
    if (is_tls_error(error)) log_rejection(error.message());
    close_inbounds_if([&](const Inbound& inbound) { return inbound.connection.get() == &connection; });
  }

  void on_frame(Connection& connection, FrameKind kind, SharedBytes body) override {
    const auto inbound = std::ranges::find(inbounds_, &connection,
                                           [](const Inbound& entry) { return entry.connection.get(); });
    if (kind == FrameKind::kKeepalive && inbound->hello.purpose() == Hello::PURPOSE_SESSION) {
      return open_session(Hello(inbound->hello));
    }
    Hello hello;
    if (kind != FrameKind::kHello || std::exchange(inbound->has_replied, true) ||
        body.size() > kMaxHelloBytes || !hello.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
      return on_closed(connection, {});
    }
    const Result<> outcome = check_inbound(hello, connection.get_stream());
    if (outcome && hello.purpose() == Hello::PURPOSE_RPC) {
      rpc_server_.adopt_stream(connection.release_stream(), std::move(hello));
      inbounds_.erase(inbound);
      return;
    }
    answer_hello(*inbound, std::move(hello), outcome);
  }

  // `outcome` is that of check_inbound.
  void answer_hello(Inbound& inbound, Hello hello, Result<> outcome) {
    if (outcome && hello.purpose() == Hello::PURPOSE_SESSION) {
      Peer& peer = *find_source(hello);
      outcome = check_source_process(hello, peer);
      if (!outcome && inbound.probe_count++ < kMaxProbesPerHello) {
        inbound.deferred_hello = std::move(hello);
        return peer.start_probe();
      }
    }
    // After a rejection or a probe the dialer closes first, so it never mistakes the close for a crash.
    inbound.connection->send_frame(FrameKind::kHelloReply,
                                   encode_hello_reply(outcome, local_.identity.transport_id));
    if (!outcome) return log_rejection(outcome.error().message);
    if (hello.purpose() == Hello::PURPOSE_PROBE) return find_source(hello)->start_dial();
    inbound.hello = std::move(hello);
  }

  void handle_probe_result(const std::string& peer) {
    for (Inbound& inbound : inbounds_) {
      if (!inbound.deferred_hello || inbound.deferred_hello->source_name() != peer) continue;
      const Hello hello = *inbound.deferred_hello;
      inbound.deferred_hello.reset();
      answer_hello(inbound, hello, check_inbound(hello, inbound.connection->get_stream()));
    }
  }

  // A clone of a host advertises the same peer_address, and may run in another site.
  Result<> check_source_process(const Hello& hello, const Peer& peer) const {
    const PeerConfig& config = peer.get_config();
    if (config.is_guest() || peer.get_responder_id() == hello.transport_id()) return {};
    return make_error(
        "{} dials {} at {}, and does not reach the process that requests a session under that name",
        local_.process.name, config.name, local_.process.resolve_route(config.peer_address));
  }

  Result<> check_inbound(const Hello& hello, const Stream& stream) const {
    const std::string& own_name = local_.process.name;
    SITELOG_RETURN_IF_ERROR(check_hello(hello, stream, local_.identity));
    if (hello.purpose() == Hello::PURPOSE_RPC) return {};

    const Peer* peer = find_source(hello);
    if (peer == nullptr && hello.source_name() == kAdminName)
      return make_error("{} accepts no further session of {}", own_name, kAdminName);
    if (peer == nullptr) return make_error("{:?} is not a peer of {}", hello.source_name(), own_name);
    const PeerConfig& config = peer->get_config();
    SITELOG_RETURN_IF_ERROR(check_source_address(hello, local_.identity, config.peer_address));
    if (hello.purpose() == Hello::PURPOSE_PROBE) return {};
    if (hello.purpose() != Hello::PURPOSE_SESSION || hello.connection_count() != config.count_connections() ||
        hello.connection_index() >= hello.connection_count()) {
      return make_error("invalid session request: {}", hello.ShortDebugString());
    }
    return {};
  }

  // The dialer has received every reply, so all the session's connections are here unless some have failed.
  void open_session(const Hello& hello) {
    const auto is_in_session = [&](const Inbound& inbound) {
      return inbound.hello.source_name() == hello.source_name() &&
             inbound.hello.session_id() == hello.session_id() &&
             inbound.hello.connection_count() == hello.connection_count();
    };
    ConnectionList connections(hello.connection_count());
    for (const Inbound& inbound : inbounds_) {
      if (is_in_session(inbound)) connections[inbound.hello.connection_index()] = inbound.connection;
    }
    // A guest's peer may have been taken, or the cluster id may have changed, since its hello.
    Peer* peer = check_cluster_id(hello, local_.identity) ? find_source(hello) : nullptr;
    if (peer == nullptr || std::ranges::count(connections, nullptr) != 0)
      return close_inbounds_if(is_in_session);
    inbounds_.remove_if(
        [&](const Inbound& inbound) { return std::ranges::count(connections, inbound.connection) != 0; });
    peer->open_session(std::move(connections));
  }

  void log_rejection(const std::string& reason) {
    const TimePoint now = std::chrono::steady_clock::now();
    if (now < next_rejection_log_time_) return;
    next_rejection_log_time_ = now + std::chrono::seconds(5);
    spdlog::warn("rejected a connection to {}: {}", local_.process.peer_address, reason);
  }

  LocalEndpoint local_;
  const std::shared_ptr<const bool> lifetime_ = std::make_shared<bool>();
  std::map<std::string, std::shared_ptr<Peer>, std::less<>> peers_;
  std::list<Inbound> inbounds_;  // Oldest first.
  TimePoint next_rejection_log_time_;
  unsigned tick_count_ = 0;
  RpcServer rpc_server_;
  std::optional<AcceptLoop> accept_loop_;
  PeriodicTimer timer_;
};

}  // namespace

Result<std::unique_ptr<Transport>> Transport::create(asio::io_context& io_context,
                                                     const config::Config& config,
                                                     const config::ProcessConfig& self,
                                                     TransportHandler& handler) {
  config::ReplicationConfig replication = config.replication;
  const auto algorithm = select_congestion_control(replication.congestion_control);
  if (!algorithm) return tl::unexpected(algorithm.error());
  replication.congestion_control = *algorithm;
  auto tls = TlsContext::get_process_context(config.tls, TlsMode::kMutual, self.name);
  if (!tls) return tl::unexpected(tls.error());
  auto passwords = load_peer_passwords(config);
  SITELOG_RETURN_IF_ERROR(passwords);
  auto transport = std::make_unique<TcpTransport>(LocalEndpoint{io_context,
                                                                self,
                                                                replication,
                                                                std::move(*tls),
                                                                handler,
                                                                std::make_unique<FlowResources>(),
                                                                {.name = self.name,
                                                                 .peer_address = self.peer_address,
                                                                 .passwords = std::move(*passwords),
                                                                 .transport_id = make_random_id()}});
  if (!self.peer_address.empty()) SITELOG_RETURN_IF_ERROR(transport->start_listening());
  return transport;
}

}  // namespace sitelog::net
