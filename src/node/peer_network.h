#pragma once

#include <asio/io_context.hpp>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/timing.h"
#include "config/config.h"
#include "consensus/messages.pb.h"
#include "copy/copy_client.h"
#include "log/log.h"
#include "net/transport/transport.h"
#include "replication/engine.h"

namespace sitelog::node {

// Returns the monitors of `config` and the members of `configuration`, as peers of `node`.
std::vector<net::PeerConfig> list_peers(const config::Config& config, const config::NodeConfig& node,
                                        const consensus::Configuration& configuration);

// Translates between the transport's bytes and the protocol's messages and chunks. Core thread only.
class PeerNetwork final : private net::TransportHandler {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void handle_message(const std::string& peer, const consensus::PeerMessage& message) = 0;
    virtual void handle_peer_state(const std::string& peer, PeerState state) = 0;
    virtual void handle_rpc(const std::string& caller, SharedBytes request, net::RpcResponder respond) = 0;
  };

  // Listens, and connects to the monitors. Throws on failure. All arguments must outlive this object.
  PeerNetwork(asio::io_context& io_context, const config::Config& config, const config::NodeConfig& node,
              std::uint64_t cluster_id, Handler& handler, replication::Engine& engine, const log::Log& log);

  // A guest is a backup. It can only poll, and subscribe to bytes.
  static bool is_guest(std::string_view peer) { return peer.starts_with(kGuestPrefix); }

  void set_cluster_id(std::uint64_t cluster_id) { transport_->set_cluster_id(cluster_id); }
  void set_members(const consensus::Configuration& configuration);
  void send_message(const std::string& peer, const consensus::PeerMessage& message);
  void send_chunk(const std::string& peer, std::size_t flow_index, const replication::ChunkHeader& header,
                  std::span<const SharedBytes> parts);
  void send_copy_request(const std::string& peer, const replication::CopyRequest& request);
  void send_copy_reply(const std::string& peer, std::uint64_t request_id,
                       Result<replication::CopyOffer> reply);

 private:
  static constexpr std::string_view kGuestPrefix = "backup #";  // No process can have such a name.
  static constexpr int kMaxGuestCount = 8;

  void on_message(const std::string& peer, std::string_view bytes) override;
  void on_bulk(const std::string& peer, std::size_t flow_index, SharedBytes bytes) override;
  std::size_t get_bulk_page_offset(std::string_view first_bytes) override;
  void on_packet_loss(const std::string& peer) override { engine_.handle_packet_loss(peer); }
  void on_peer_state(const std::string& peer, PeerState state) override;
  void on_rpc(const std::string& caller, SharedBytes request, net::RpcResponder respond) override;

  const config::Config& config_;
  const config::NodeConfig& node_;
  Handler& handler_;
  replication::Engine& engine_;
  const log::Log& log_;
  std::unique_ptr<net::Transport> transport_;
  // Reused, so that the commit path does not allocate.
  consensus::PeerMessage received_message_;
  std::string send_buffer_;
};

}  // namespace sitelog::node
