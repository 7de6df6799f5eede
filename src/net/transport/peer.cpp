#include "net/transport/peer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/system.h"
#include "net/transport/congestion_control.h"

namespace sitelog::net {

void Peer::start_dial() {
  if (!session_) start_attempt();
}

void Peer::start_probe() {
  if (!is_dialer()) start_attempt();
}

void Peer::start_attempt() {
  if (is_closed_ || attempt_ || config_.is_guest()) return;
  Hello hello =
      make_hello(is_dialer() ? Hello::PURPOSE_SESSION : Hello::PURPOSE_PROBE, local_.identity, config_.name);
  hello.set_connection_count(is_dialer() ? config_.count_connections() : 1);
  hello.set_session_id(make_random_id());
  attempt_ = std::make_shared<DialAttempt>(
      local_.io_context, *local_.handshake_pool, local_.tls, std::move(hello), step_timeout_ticks_,
      [this](DialAttempt::Outcome outcome) { handle_dial_outcome(std::move(outcome)); });
  attempt_->start(local_.process.resolve_route(config_.peer_address));
}

void Peer::handle_dial_outcome(DialAttempt::Outcome outcome) {
  if (const auto responder_id = std::exchange(attempt_, nullptr)->get_responder_id())
    responder_id_ = responder_id;
  // Each attempt repeats every TLS handshake, so with a fixed timeout a host without free CPU never connects.
  step_timeout_ticks_ = !outcome && outcome.error().is_step_timeout
                            ? std::min(2 * step_timeout_ticks_, kMaxStepTimeoutTicks)
                            : kMinStepTimeoutTicks;
  if (!is_dialer()) {
    if (outcome) outcome->front()->close();
    local_.on_probe_finished(config_.name);
    if (session_) return;
  }
  if (!outcome) {
    const DialFailure& failure = outcome.error();
    const std::string reason = failure.is_refused ? "connection refused" : failure.reason;
    if (std::exchange(last_failure_reason_, reason) != reason) {
      spdlog::log(failure.is_identity_mismatch ? spdlog::level::err : spdlog::level::info,
                  "cannot connect to {} at {}: {}", config_.name, config_.peer_address, reason);
    }
    identity_mismatch_ = failure.is_identity_mismatch ? reason : "";
    return set_state(failure.is_refused ? PeerState::kRefused : PeerState::kDisconnected);
  }
  identity_mismatch_.clear();
  if (is_dialer()) return open_session(std::move(*outcome));
  set_state(PeerState::kDisconnected);
}

void Peer::open_session(ConnectionList connections) {
  const auto self = shared_from_this();
  drop_connections();
  if (state_ == PeerState::kConnected) set_state(PeerState::kDisconnected);
  if (is_closed_) {
    for (const auto& connection : connections) connection->close();
    return;
  }
  for (std::size_t index = 0; index < connections.size(); ++index) {
    // See journal/decisions/replication-engine.md.
    configure_peer_socket(
        connections[index]->get_stream().get_socket().native_handle(),
        index <= kLossTolerantFlowCount ? local_.replication.congestion_control : kUnpacedCongestionControl);
    if (index != 0) connections[index]->set_flow_resources(*local_.flow_resources);
  }
  session_ = std::make_shared<Session>(std::move(connections),
                                       config_.is_cross_site && local_.replication.compression, *this);
  step_timeout_ticks_ = kMinStepTimeoutTicks;
  last_failure_reason_.clear();
  identity_mismatch_.clear();
  spdlog::info("connected to {}", config_.name);
  set_state(PeerState::kConnected);
}

void Peer::handle_tick() {
  has_redialed_this_tick_ = false;
  if (session_ && attempt_) attempt_->handle_tick();
  if (session_ && local_.tls && local_.tls->is_revoked(*session_->get_certificate())) {
    session_->close();
    return on_session_failed("its certificate is revoked");
  }
  if (session_) return session_->handle_tick();
  if (attempt_) attempt_->handle_tick();
  start_dial();
}

void Peer::close() {
  is_closed_ = true;
  drop_connections();
}

void Peer::drop_connections() {
  if (attempt_) std::exchange(attempt_, nullptr)->cancel();
  if (session_) std::exchange(session_, nullptr)->close();
}

void Peer::set_state(PeerState state) {
  const auto self = shared_from_this();  // The handler may remove this peer.
  if (std::exchange(state_, state) != state) local_.handler.on_peer_state(config_.name, state);
}

void Peer::on_message(std::string_view bytes) {
  const auto self = shared_from_this();
  local_.handler.on_message(config_.name, bytes);
}

void Peer::on_bulk(std::size_t flow_index, SharedBytes bytes) {
  const auto self = shared_from_this();
  local_.handler.on_bulk(config_.name, flow_index, std::move(bytes));
}

void Peer::on_packet_loss() {
  const auto self = shared_from_this();
  local_.handler.on_packet_loss(config_.name);
}

void Peer::on_session_failed(const std::string& reason) {
  spdlog::info("disconnected from {}: {}", config_.name, reason);
  session_.reset();
  // The immediate attempt tells a crash from a cut. The limit keeps a failing session from spinning.
  if (!std::exchange(has_redialed_this_tick_, true)) start_dial();
  set_state(PeerState::kDisconnected);
}

}  // namespace sitelog::net
