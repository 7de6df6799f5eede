#include "node/peer_network.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/encoding.h"

namespace sitelog::node {

std::vector<net::PeerConfig> list_peers(const config::Config& config, const config::NodeConfig& node,
                                        const consensus::Configuration& configuration) {
  std::vector<net::PeerConfig> peers;
  for (const config::ProcessConfig& monitor : config.monitors) {
    peers.push_back({monitor.name, monitor.peer_address, monitor.site != node.site, /*needs_bulk=*/false});
  }
  for (const consensus::Member& member : configuration.members()) {
    peers.push_back({member.name(), member.peer_address(), member.site() != node.site, /*needs_bulk=*/true});
  }
  return peers;
}

PeerNetwork::PeerNetwork(asio::io_context& io_context, const config::Config& config,
                         const config::NodeConfig& node, std::uint64_t cluster_id, Handler& handler,
                         replication::Engine& engine, const log::Log& log)
    : config_(config),
      node_(node),
      handler_(handler),
      engine_(engine),
      log_(log),
      transport_(get_or_throw(net::Transport::create(io_context, config, node, *this))) {
  set_cluster_id(cluster_id);
  set_members({});
}

void PeerNetwork::set_members(const consensus::Configuration& configuration) {
  std::vector<net::PeerConfig> peers = list_peers(config_, node_, configuration);
  for (int number = 1; number <= kMaxGuestCount; ++number)
    peers.push_back({.name = fmt::format("{}{}", kGuestPrefix, number), .needs_bulk = true});
  transport_->set_peers(peers);
}

void PeerNetwork::send_message(const std::string& peer, const consensus::PeerMessage& message) {
  message.SerializeToString(&send_buffer_);
  transport_->send_message(peer, send_buffer_);
}

void PeerNetwork::send_copy_request(const std::string& peer, const replication::CopyRequest& request) {
  consensus::PeerMessage message;
  *message.mutable_copy_request() = request;
  send_message(peer, message);
}

void PeerNetwork::send_copy_reply(const std::string& peer, std::uint64_t request_id,
                                  Result<replication::CopyOffer> reply) {
  consensus::PeerMessage message;
  *message.mutable_copy_response() = replication::encode_reply(request_id, std::move(reply));
  // A checkpoint's manifest grows with the number of the store's files.
  if (const std::size_t byte_count = message.ByteSizeLong(); byte_count > net::kMaxMessageBytes) {
    *message.mutable_copy_response() = replication::encode_reply(
        request_id,
        make_error("the reply has {} bytes, and the limit is {}", byte_count, net::kMaxMessageBytes));
  }
  send_message(peer, message);
}

void PeerNetwork::send_chunk(const std::string& peer, std::size_t flow_index,
                             const replication::ChunkHeader& header, std::span<const SharedBytes> parts) {
  transport_->send_bulk(peer, flow_index, view_bytes(header), parts);
}

void PeerNetwork::on_message(const std::string& peer, std::string_view bytes) {
  if (!received_message_.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    spdlog::warn("ignoring a malformed message of {} bytes from {}", bytes.size(), peer);
    return;
  }
  if (!is_guest(peer) || received_message_.has_copy_request())
    handler_.handle_message(peer, received_message_);
}

void PeerNetwork::on_bulk(const std::string& peer, std::size_t flow_index, SharedBytes bytes) {
  if (!is_guest(peer) || bytes.size() == sizeof(replication::ChunkHeader))
    engine_.handle_chunk(peer, flow_index, bytes);
}

// Log that lies in its page as it will in its disk block is written without a copy.
std::size_t PeerNetwork::get_bulk_page_offset(std::string_view first_bytes) {
  if (first_bytes.size() < sizeof(replication::ChunkHeader)) return 0;
  const auto header = load_value<replication::ChunkHeader>(first_bytes.data());
  return log_.predict_block_offset(Lsn{header.offset - sizeof header});
}

void PeerNetwork::on_peer_state(const std::string& peer, PeerState state) {
  is_guest(peer) ? engine_.handle_peer_state(peer, state) : handler_.handle_peer_state(peer, state);
}

void PeerNetwork::on_rpc(const std::string& caller, SharedBytes request, net::RpcResponder respond) {
  handler_.handle_rpc(caller, std::move(request), std::move(respond));
}

}  // namespace sitelog::node
