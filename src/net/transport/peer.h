#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "net/transport/dial_attempt.h"
#include "net/transport/session.h"
#include "net/transport/transport.h"

namespace sitelog::net {

// What all peers of one Transport share.
struct LocalEndpoint {
  asio::io_context& io_context;
  config::ProcessConfig process;
  config::ReplicationConfig replication;
  std::shared_ptr<TlsContext> tls;
  TransportHandler& handler;
  std::unique_ptr<FlowResources> flow_resources;
  PeerIdentity identity;
  std::unique_ptr<asio::thread_pool> handshake_pool = std::make_unique<asio::thread_pool>(tls ? 2 : 0);
  std::function<void(const std::string& peer)> on_probe_finished = [](const std::string& /*peer*/) {};
};

// Keeps a session with one peer. Not thread-safe.
//
// A guest, or else the process with the smaller name, opens the session, so there is never a tie to break.
// The other one sends probes while it has no session, so that it too learns when the peer's host refuses
// connections, and which process listens on the peer's address.
class Peer final : public SessionListener, public std::enable_shared_from_this<Peer> {
 public:
  Peer(const LocalEndpoint& local, PeerConfig config) : local_(local), config_(std::move(config)) {}
  ~Peer() override { close(); }

  const PeerConfig& get_config() const { return config_; }
  PeerState get_state() const { return state_; }
  const std::string& get_identity_mismatch() const { return identity_mismatch_; }
  Session* get_session() { return session_.get(); }
  // Returns the transport_id of the process that last answered at the peer's address.
  std::optional<std::uint64_t> get_responder_id() const { return responder_id_; }

  // Does nothing while there is a session or an attempt.
  void start_dial();
  // Probes even while there is a session. Does nothing while there is an attempt.
  void start_probe();
  // Replaces the current session, if any.
  void open_session(ConnectionList connections);
  void handle_tick();
  // Final. No callback follows.
  void close();

 private:
  bool is_dialer() const { return local_.process.peer_address.empty() || local_.process.name < config_.name; }
  void start_attempt();
  void handle_dial_outcome(DialAttempt::Outcome outcome);
  void drop_connections();
  void set_state(PeerState state);
  void on_message(std::string_view bytes) override;
  void on_bulk(std::size_t flow_index, SharedBytes bytes) override;
  void on_packet_loss() override;
  void on_session_failed(const std::string& reason) override;

  const LocalEndpoint& local_;
  const PeerConfig config_;
  PeerState state_ = PeerState::kDisconnected;
  bool is_closed_ = false;
  bool has_redialed_this_tick_ = false;
  unsigned step_timeout_ticks_ = kMinStepTimeoutTicks;
  std::string last_failure_reason_;  // Logged once.
  std::string identity_mismatch_;    // Of the last attempt.
  std::optional<std::uint64_t> responder_id_;
  // Both are set only after start_probe.
  std::shared_ptr<DialAttempt> attempt_;
  std::shared_ptr<Session> session_;
};

}  // namespace sitelog::net
