#include "gateway/link_sockets.h"

namespace sitelog::gateway {

void LinkSockets::dial_node(std::uint32_t node_index, const std::string& address) {
  if (node_index >= sockets_.size()) sockets_.resize(node_index + 1);
  dependencies_.dialer.open_links(address, [this, node_index](std::shared_ptr<Dialer::OpenLinks> links) {
    dependencies_.post_task([this, node_index, opened_links = std::move(links)] {
      dependencies_.links.finish_dial(node_index,
                                      opened_links ? adopt_links(node_index, *opened_links) : std::nullopt);
    });
  });
}

std::optional<ConnectionIds> LinkSockets::adopt_links(std::uint32_t node_index, Dialer::OpenLinks& links) {
  ConnectionIds connection_ids{};
  std::vector<Socket> sockets;
  for (std::size_t lane = 0; lane < link::kLaneCount; ++lane) {
    connection_ids.at(lane) = links.at(lane).connection_id;
    Socket& added = sockets.emplace_back(Socket{
        links.at(lane).stream->get_certificate(), frontend::Connection(std::move(*links.at(lane).stream)),
        dependencies_.first_tag + node_index * link::kLaneCount + lane});
    added.connection.retain_buffers();
    if (!dependencies_.poller.add_descriptor(added.connection.get_descriptor(), added.awaited_events,
                                             added.tag))
      return std::nullopt;
  }
  sockets_[node_index] = std::move(sockets);
  return connection_ids;
}

void LinkSockets::flush_links() {
  for (std::vector<Socket>& node_sockets : sockets_) {
    for (Socket& socket : node_sockets) {
      socket.connection.send_output();  // After an error, the socket's next event abandons the node.
      const std::uint32_t events = socket.connection.get_awaited_events(/*should_read=*/true);
      if (std::exchange(socket.awaited_events, events) != events)
        dependencies_.poller.set_events(socket.connection.get_descriptor(), events, socket.tag);
    }
  }
}

void LinkSockets::close_revoked_links() {
  const auto is_revoked = [this](const Socket& socket) {
    return socket.certificate != nullptr && dependencies_.dialer.is_revoked(*socket.certificate);
  };
  for (std::uint32_t node_index = 0; node_index < sockets_.size(); ++node_index) {
    if (std::ranges::any_of(sockets_[node_index], is_revoked))
      dependencies_.links.abandon_node(node_index, "its certificate is revoked");
  }
}

void LinkSockets::handle_event(frontend::Poller::Tag tag) {
  const std::uint64_t link_index = tag - dependencies_.first_tag;
  receive_frames(static_cast<std::uint32_t>(link_index / link::kLaneCount), link_index % link::kLaneCount);
}

void LinkSockets::receive_frames(std::uint32_t node_index, std::size_t lane) {
  if (sockets_[node_index].empty()) return;
  NodeLinks& links = dependencies_.links;
  frontend::Connection& connection = sockets_[node_index][lane].connection;
  do {
    const std::size_t old_byte_count = connection.get_unparsed_bytes();
    std::span<char> input = connection.receive_input(dependencies_.scratch, frontend::Connection::kReadBytes);
    if (input.size() > old_byte_count) {
      if (const Result<> handled = links.handle_input(node_index, lane, input); !handled)
        return links.abandon_node(node_index, handled.error().message);
    }
    connection.keep_input(input);
  } while (connection.has_decrypted_input());
  if (connection.is_broken() || connection.is_input_ended())
    links.abandon_node(node_index, "the connection has ended");
}

}  // namespace sitelog::gateway
