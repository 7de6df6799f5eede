#include "net/transport/rpc_client.h"

#include <poll.h>

#include <array>

#include "net/connector.h"
#include "net/transport/transport.h"
#include "net/transport/wire.h"

namespace sitelog::net {

using Clock = std::chrono::steady_clock;

Result<RpcTarget> load_rpc_credentials(const config::Config& config, const std::string& caller_name) {
  auto tls = TlsContext::create(config.tls, TlsMode::kMutual, caller_name);
  SITELOG_RETURN_IF_ERROR(tls);
  auto passwords = load_peer_passwords(config);
  SITELOG_RETURN_IF_ERROR(passwords);
  return RpcTarget{.caller_name = caller_name, .tls = std::move(*tls), .passwords = std::move(*passwords)};
}

RpcClient::RpcClient(const RpcTarget& target)
    : description_(fmt::format("{} at {}", target.name, target.address)) {}

Result<std::unique_ptr<RpcClient>> RpcClient::connect(const RpcTarget& target, Duration timeout) {
  std::unique_ptr<RpcClient> client(new RpcClient(target));
  const auto result =
      client->open_stream(target, timeout).and_then([&] { return client->exchange_hello(target); });
  if (!result)
    return make_error(result.error().code, "cannot connect to {}: {}", client->description_,
                      result.error().message);
  return client;
}

Result<> RpcClient::open_stream(const RpcTarget& target, Duration timeout) {
  Result<ConnectedSocket> connected = connect_blocking(io_context_, target.address, timeout);
  SITELOG_RETURN_IF_ERROR(connected);
  deadline_ = connected->deadline;
  stream_.emplace(std::move(connected->socket), target.tls.get(), Stream::Side::kClient);
  asio::error_code error;
  for (stream_->continue_handshake(error); error; stream_->continue_handshake(error)) {
    if (auto result = wait_after_error(error, stream_->get_read_wait_type()); !result) return result;
  }
  return verify_certificate_name(*stream_, target.name);
}

Result<> RpcClient::exchange_hello(const RpcTarget& target) {
  const Hello hello =
      make_hello(Hello::PURPOSE_RPC,
                 {.name = target.caller_name, .cluster_id = target.cluster_id, .passwords = target.passwords},
                 target.name);
  return exchange_frames(FrameKind::kHello, hello.SerializeAsString(), FrameKind::kHelloReply)
      .and_then([](const std::string& reply) { return parse_hello_reply(FrameKind::kHelloReply, reply); })
      .and_then(check_hello_reply);
}

Result<std::string> RpcClient::call(std::string_view request, Duration timeout) {
  if (request.size() > kMaxMessageBytes) {
    return make_error("the request has {} bytes, and the limit is {}", request.size(), kMaxMessageBytes);
  }
  if (failure_.empty()) {
    deadline_ = Clock::now() + timeout;
    auto response = exchange_frames(FrameKind::kRpcRequest, request, FrameKind::kRpcResponse);
    if (response) return response;
    failure_ = response.error().message;
    cancel();
  }
  return make_error("call to {} failed: {}", description_, failure_);
}

// The descriptor stays open until the destructor, so its number cannot have been reused.
void RpcClient::cancel() { shutdown(stream_->get_socket().native_handle(), SHUT_RDWR); }

Result<std::string> RpcClient::exchange_frames(FrameKind kind, std::string_view body,
                                               FrameKind expected_kind) {
  FrameHeader header{kind, static_cast<std::uint32_t>(body.size())};
  const auto header_buffer = asio::buffer(&header, sizeof(header));
  return write_all(header_buffer, asio::buffer(body))
      .and_then([&] { return read_exactly(header_buffer); })
      .and_then([&]() -> Result<std::string> {
        if (header.kind != expected_kind || header.body_size > kMaxRpcBytes) {
          return make_error("the reply is not in sitelog's peer protocol");
        }
        std::string response(header.body_size, '\0');
        return read_exactly(asio::buffer(response)).map([&] { return std::move(response); });
      });
}

Result<> RpcClient::read_exactly(asio::mutable_buffer buffer) {
  while (buffer.size() != 0) {
    asio::error_code error;
    buffer += stream_->read_some(buffer, error);
    if (auto result = wait_after_error(error, stream_->get_read_wait_type()); !result) return result;
  }
  return {};
}

Result<> RpcClient::write_all(asio::const_buffer first, asio::const_buffer second) {
  while (first.size() + second.size() != 0) {
    asio::error_code error;
    const std::size_t byte_count = stream_->write_some(std::array{first, second}, error);
    second += byte_count - std::min(byte_count, first.size());
    first += byte_count;
    if (auto result = wait_after_error(error, Stream::Socket::wait_write); !result) return result;
  }
  return {};
}

// Succeeds if the operation that ended with `error` should be continued.
Result<> RpcClient::wait_after_error(const asio::error_code& error, Stream::Socket::wait_type wait_type) {
  if (!error) return {};
  if (error == asio::error::eof) return make_error("the connection was closed");
  if (error != asio::error::would_block) return make_error("{}", error.message());
  const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline_ - Clock::now()).count();
  if (remaining <= 0) return make_error("timed out");
  pollfd request{.fd = stream_->get_socket().native_handle(),
                 .events = static_cast<short>(wait_type == Stream::Socket::wait_read ? POLLIN : POLLOUT)};
  poll(&request, 1, static_cast<int>(std::min<std::int64_t>(remaining, std::numeric_limits<int>::max())));
  return {};
}

}  // namespace sitelog::net
