#include "test_client.h"

#include <absl/strings/str_split.h>
#include <poll.h>

#include "base/check.h"
#include "resp/reply_parser.h"
#include "resp/writer.h"
#include "support/in_memory_ledger.h"

namespace sitelog::node {
namespace {

constexpr int kTimeoutMs = 60'000;
constexpr int kSilenceMs = 60;

asio::ip::tcp::socket connect_socket(std::uint16_t port) {
  static asio::io_context io_context;
  asio::ip::tcp::socket socket(io_context);
  socket.connect({asio::ip::address_v4::loopback(), port});
  return socket;
}

void append_command(std::string& bytes, const TestClient::Command& command) {
  resp::Writer writer(bytes);
  writer.write_array_header(command.size());
  for (const std::string& argument : command) writer.write_bulk_string(argument);
}

}  // namespace

TestClient::TestClient(std::uint16_t port, net::TlsContext* tls)
    : stream_(connect_socket(port), tls, net::Stream::Side::kClient) {
  asio::error_code error;
  do {
    stream_.continue_handshake(error);
  } while (error == asio::error::would_block && wait_for_socket(POLLIN, kTimeoutMs));
  SITELOG_CHECK(!error, "handshake failed: {}", error.message());
}

void TestClient::send_lines(const std::vector<std::string>& lines) {
  std::string bytes;
  for (const std::string& line : lines) append_command(bytes, absl::StrSplit(line, ' '));
  send_bytes(bytes);
}

void TestClient::send_command(const Command& command) {
  std::string bytes;
  append_command(bytes, command);
  send_bytes(bytes);
}

// Stops early if the server has closed the connection, which the next receive reports.
void TestClient::send_bytes(std::string_view bytes) {
  while (!bytes.empty() && wait_for_socket(POLLOUT, kTimeoutMs)) {
    asio::error_code error;
    bytes.remove_prefix(stream_.write_some(asio::buffer(bytes), error));
    if (error && error != asio::error::would_block) return;
  }
}

void TestClient::shut_down_output() { stream_.get_socket().shutdown(net::Stream::Socket::shutdown_send); }

std::string TestClient::receive_reply() {
  std::vector<resp::ReplyToken> tokens;
  while (true) {
    if (const std::size_t byte_count = get_or_throw(resp::parse_reply(input_, tokens))) {
      std::string reply = test_support::format_reply(std::string_view(input_).substr(0, byte_count));
      input_.erase(0, byte_count);
      return reply;
    }
    if (const char* failure = read_more()) return failure;
  }
}

std::vector<std::string> TestClient::receive_replies(std::size_t reply_count) {
  std::vector<std::string> replies(reply_count);
  for (std::string& reply : replies) reply = receive_reply();
  return replies;
}

std::string TestClient::receive_until(std::string_view terminator) {
  while (input_.find(terminator) == std::string::npos) {
    if (const char* failure = read_more()) return failure;
  }
  std::string bytes = input_.substr(0, input_.find(terminator) + terminator.size());
  input_.erase(0, bytes.size());
  return bytes;
}

bool TestClient::has_reply() { return !input_.empty() || wait_for_socket(POLLIN, kSilenceMs); }

std::string TestClient::call(const std::string& line) { return call_pipeline({line}).front(); }

std::vector<std::string> TestClient::call_pipeline(const std::vector<std::string>& lines) {
  send_lines(lines);
  return receive_replies(lines.size());
}

bool TestClient::wait_for_socket(short events, int timeout_ms) {
  pollfd entry{.fd = stream_.get_socket().native_handle(), .events = events};
  return poll(&entry, 1, timeout_ms) == 1;
}

const char* TestClient::read_more() {
  std::array<char, 64 * kKiB> buffer;
  asio::error_code error;
  do {
    input_.append(buffer.data(), stream_.read_some(asio::buffer(buffer), error));
  } while (error == asio::error::would_block && wait_for_socket(POLLIN, kTimeoutMs));
  if (!error) return nullptr;
  return error == asio::error::would_block ? kTimedOut : kClosed;
}

}  // namespace sitelog::node
