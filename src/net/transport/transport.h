// Sessions between named processes, and the server side of administrative calls, on one port.
#pragma once

#include <asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/peer_state.h"
#include "base/result.h"
#include "base/shared_bytes.h"
#include "config/config.h"

namespace sitelog::net {

inline constexpr std::size_t kMaxMessageBytes = 8 * kMiB;  // Also limits an RPC request.
inline constexpr std::size_t kMaxBulkBytes = 1 * kMiB;
inline constexpr std::size_t kMaxRpcBytes = 64 * kMiB;  // Limits an RPC response.

struct PeerConfig {
  std::string name;
  std::string peer_address;  // As advertised; the transport applies ProcessConfig::routes.
  bool is_cross_site = false;
  bool needs_bulk = false;

  // A guest is any process with the administrator's credentials. It takes the first such peer that is free.
  bool is_guest() const { return peer_address.empty(); }
  unsigned count_connections() const { return needs_bulk ? 1 + kFlowCount : 1; }
  bool operator==(const PeerConfig&) const = default;
};

// Sends the response to one call. Call it at most once, from any thread, even after the transport is gone.
struct RpcResponder : std::function<void(SharedBytes response)> {
  std::stop_token disconnection_token;  // Stopped when the caller's connection has closed.
};

// Called on the io_context's thread, never from within a call to the Transport. A callback may call any
// method of the Transport, but must not destroy it.
class TransportHandler {
 public:
  virtual ~TransportHandler() = default;
  // `bytes` is valid during the call only.
  virtual void on_message(const std::string& peer, std::string_view bytes) = 0;
  // `bytes` keeps a receive buffer of 4 MiB alive, which it shares with the neighbouring bulks.
  virtual void on_bulk(const std::string& peer, std::size_t flow_index, SharedBytes bytes) = 0;
  // Returns the offset within a memory page at which a large bulk that starts with `first_bytes` should lie.
  // It is a hint, which most large bulks follow. Unlike the other callbacks, it must not call the Transport.
  virtual std::size_t get_bulk_page_offset(std::string_view /*first_bytes*/) { return 0; }
  // TCP has retransmitted a lost packet of a bulk since the last tick.
  virtual void on_packet_loss(const std::string& /*peer*/) {}
  // Reports changes only. Messages and bulks arrive only while the state is kConnected.
  virtual void on_peer_state(const std::string& peer, PeerState state) = 0;
  // Under TLS, `caller` is the name in the caller's certificate; without TLS, the name that it claims.
  virtual void on_rpc(const std::string& caller, SharedBytes request, RpcResponder respond) = 0;
};

// Not thread-safe: use and destroy it on the io_context's thread (or while that does not run). No callback
// runs after the destructor, which closes the port and every connection.
//
// Within one session, messages arrive in order, and so do the bulks of each of its kFlowCount flows. If
// anything that was sent in state kConnected is lost, both sides leave that state.
class Transport {
 public:
  // Listens on `self.peer_address`, or is a guest if that is empty. `io_context` and `handler` must outlive
  // the transport.
  static Result<std::unique_ptr<Transport>> create(asio::io_context& io_context, const config::Config& config,
                                                   const config::ProcessConfig& self,
                                                   TransportHandler& handler);
  virtual ~Transport() = default;

  // Replaces the set of peers, ignoring this process's own name. A session needs each side to list the other.
  // Unchanged peers keep their sessions. A removed or changed peer is reported as kDisconnected.
  virtual void set_peers(const std::vector<PeerConfig>& peers) = 0;

  // Processes and callers of any other cluster are refused from now on. A change restarts every session.
  virtual void set_cluster_id(std::uint64_t cluster_id) = 0;
  // Returns why the process at `peer`'s address counts as another cluster's or node's, or an empty string.
  virtual std::string get_identity_mismatch(std::string_view peer) const = 0;

  // Both start writing at once, large bulks on another thread, and never block. They drop the data unless
  // `peer` is connected.
  virtual void send_message(std::string_view peer, std::string_view bytes) = 0;
  // The peer receives the concatenation of `prefix` and `parts`, at most kMaxBulkBytes.
  virtual void send_bulk(std::string_view peer, std::size_t flow_index, std::string_view prefix,
                         std::span<const SharedBytes> parts) = 0;
};

}  // namespace sitelog::net
