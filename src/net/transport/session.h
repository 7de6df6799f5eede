#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "net/transport/compression.h"
#include "net/transport/connection.h"

namespace sitelog::net {

using ConnectionList = std::vector<std::shared_ptr<Connection>>;

std::size_t find_index(const ConnectionList& connections, const Connection& connection);

// Any callback may close the session and drop its reference to it.
class SessionListener {
 public:
  virtual ~SessionListener() = default;
  virtual void on_message(std::string_view bytes) = 0;
  virtual void on_bulk(std::size_t flow_index, SharedBytes bytes) = 0;
  virtual void on_packet_loss() = 0;
  virtual void on_session_failed(const std::string& reason) = 0;
};

// The established connections to one peer, which fail together. Not thread-safe.
class Session final : public ConnectionListener, public std::enable_shared_from_this<Session> {
 public:
  // `connections[0]` carries messages, and the others are the flows, which carry bulks.
  Session(ConnectionList connections, bool is_compressed, SessionListener& listener);
  ~Session() override { close(); }

  void send_message(std::string_view bytes);
  void send_bulk(std::size_t flow_index, std::string_view prefix, std::span<const SharedBytes> parts);
  // Sends keepalives and detects silence and packet loss.
  void handle_tick();
  // No callback follows.
  void close();
  X509* get_certificate() const { return connections_.front()->get_stream().get_certificate(); }

 private:
  void on_frame(Connection& connection, FrameKind kind, SharedBytes body) override;
  void on_closed(Connection& connection, const asio::error_code& error) override;
  void receive_compressed_bulk(std::size_t flow_index, std::string_view body);
  void fail(const std::string& reason);

  const ConnectionList connections_;
  SessionListener* listener_;  // Null once closed.
  std::optional<BulkCompressor> compressor_;
};

}  // namespace sitelog::net
