#include "net/transport/session.h"

#include <algorithm>

#include "base/check.h"
#include "net/transport/transport.h"

namespace sitelog::net {
namespace {

struct Timeouts {
  unsigned keepalive_ticks;
  unsigned silence_ticks;
};
constexpr Timeouts kMessageTimeouts{3, 15};
// A keepalive on a flow can wait behind a catch-up in the network's queues.
constexpr Timeouts kBulkTimeouts{15, 55};

constexpr ConnectionLimits kMessageLimits{kMaxMessageBytes, 2 * kMaxMessageBytes, 64 * kKiB};
constexpr ConnectionLimits kBulkLimits{kMaxBulkBytes, 16 * kMaxBulkBytes};

}  // namespace

std::size_t find_index(const ConnectionList& connections, const Connection& connection) {
  const auto position = std::ranges::find(connections, &connection, &std::shared_ptr<Connection>::get);
  return static_cast<std::size_t>(position - connections.begin());
}

Session::Session(ConnectionList connections, bool is_compressed, SessionListener& listener)
    : connections_(std::move(connections)), listener_(&listener) {
  if (is_compressed) compressor_.emplace();
  for (const auto& connection : connections_) {
    connection->set_listener(*this, connection == connections_.front() ? kMessageLimits : kBulkLimits);
    connection->send_frame(FrameKind::kKeepalive, {});
  }
}

void Session::close() {
  listener_ = nullptr;
  for (const auto& connection : connections_) connection->close();
}

void Session::fail(const std::string& reason) {
  const auto self = shared_from_this();
  SessionListener* listener = listener_;
  close();
  if (listener != nullptr) listener->on_session_failed(reason);
}

void Session::send_message(std::string_view bytes) {
  SITELOG_CHECK(bytes.size() <= kMaxMessageBytes, "message size={}", bytes.size());
  connections_.front()->send_frame(FrameKind::kMessage, bytes);
}

void Session::send_bulk(std::size_t flow_index, std::string_view prefix, std::span<const SharedBytes> parts) {
  std::size_t byte_count = prefix.size();
  for (const SharedBytes& part : parts) byte_count += part.size();
  SITELOG_CHECK(byte_count <= kMaxBulkBytes, "bulk size={}", byte_count);

  Connection& connection = *connections_.at(1 + flow_index);
  const auto block = compressor_ ? compressor_->compress_parts(prefix, parts, byte_count) : std::nullopt;
  if (!block) return connection.send_frame(FrameKind::kBulk, prefix, parts);
  connection.send_frame(FrameKind::kCompressedBulk, encode_header(static_cast<std::uint32_t>(byte_count)),
                        std::span(&*block, 1));
}

void Session::handle_tick() {
  bool has_lost_packets = false;
  for (const auto& connection : connections_) {
    const bool is_flow = connection != connections_.front();
    const Timeouts& timeouts = is_flow ? kBulkTimeouts : kMessageTimeouts;
    if (connection->advance_receive_ticks() > timeouts.silence_ticks)
      return fail(fmt::format("nothing received for {} ms", timeouts.silence_ticks * kTickInterval.count()));
    const unsigned idle_ticks = connection->advance_send_ticks();
    if (idle_ticks >= timeouts.keepalive_ticks) connection->send_frame(FrameKind::kKeepalive, {});
    if (is_flow && idle_ticks == 1) has_lost_packets |= connection->detect_packet_loss();
    connection->maintain_congestion_control();
  }
  if (has_lost_packets) listener_->on_packet_loss();
}

void Session::on_frame(Connection& connection, FrameKind kind, SharedBytes body) {
  const auto self = shared_from_this();
  const std::size_t index = find_index(connections_, connection);
  if (kind == FrameKind::kMessage) return listener_->on_message(body.get_view());
  if (kind == FrameKind::kBulk && index != 0) return listener_->on_bulk(index - 1, std::move(body));
  if (kind == FrameKind::kCompressedBulk && index != 0)
    return receive_compressed_bulk(index - 1, body.get_view());
  if (kind != FrameKind::kKeepalive)
    fail(fmt::format("unexpected frame kind {}", static_cast<unsigned>(kind)));
}

void Session::on_closed(Connection& /*connection*/, const asio::error_code& error) { fail(error.message()); }

void Session::receive_compressed_bulk(std::size_t flow_index, std::string_view body) {
  if (body.size() < sizeof(std::uint32_t)) return fail("truncated compressed bulk");
  const auto byte_count = decode_header<std::uint32_t>(body.data());
  if (byte_count > kMaxBulkBytes) return fail("oversized compressed bulk");
  auto bytes = decompress_block(body.substr(sizeof byte_count), byte_count);
  if (!bytes) return fail("invalid LZ4 block");
  listener_->on_bulk(flow_index, std::move(*bytes));
}

}  // namespace sitelog::net
