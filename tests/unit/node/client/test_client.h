#pragma once

#include <asio/io_context.hpp>
#include <string>
#include <vector>

#include "net/stream.h"

namespace sitelog::node {

// A blocking RESP client. Replies are formatted as test_support::format_reply does.
class TestClient {
 public:
  using Command = std::vector<std::string>;
  static constexpr const char* kClosed = "<closed>";
  static constexpr const char* kTimedOut = "<timed out>";

  explicit TestClient(std::uint16_t port, net::TlsContext* tls = nullptr);

  // Sends all commands in one write. Words are separated by single spaces.
  void send_lines(const std::vector<std::string>& lines);
  void send_command(const Command& command);
  void send_bytes(std::string_view bytes);
  void shut_down_output();

  std::string receive_reply();
  std::vector<std::string> receive_replies(std::size_t reply_count);
  // Returns the raw input up to and including `terminator`.
  std::string receive_until(std::string_view terminator);
  // Waits briefly. A slow machine can only make it miss a reply, so assert only that it is false.
  bool has_reply();

  std::string call(const std::string& line);
  std::vector<std::string> call_pipeline(const std::vector<std::string>& lines);

 private:
  bool wait_for_socket(short events, int timeout_ms);
  // Returns nullptr after a read, or else kClosed or kTimedOut.
  const char* read_more();

  net::Stream stream_;
  std::string input_;
};

}  // namespace sitelog::node
