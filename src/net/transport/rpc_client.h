#pragma once

#include <asio/io_context.hpp>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "net/stream.h"
#include "net/tls/tls.h"

namespace sitelog::net {

enum class FrameKind : std::uint32_t;

struct RpcTarget {
  std::string name;     // The process that must answer.
  std::string address;  // Its peer address, after ProcessConfig::resolve_route.
  std::string caller_name{kAdminName};
  // TlsContext::create(config.tls, TlsMode::kMutual, caller_name); null for plain TCP.
  std::shared_ptr<TlsContext> tls;
  std::vector<std::string> passwords;  // See load_peer_passwords.
  std::uint64_t cluster_id = 0;  // A process of another cluster refuses the connection, unless this is 0.
};

// Returns a target that has only the name and the credentials of the caller.
Result<RpcTarget> load_rpc_credentials(const config::Config& config, const std::string& caller_name);

// One blocking connection for calls to TransportHandler::on_rpc. Only cancel() is thread-safe.
class RpcClient {
 public:
  // `timeout` excludes the name lookup.
  static Result<std::unique_ptr<RpcClient>> connect(const RpcTarget& target, Duration timeout);

  // After an error the request may or may not have been executed, and every later call fails.
  Result<std::string> call(std::string_view request, Duration timeout);

  // For protobuf messages.
  template <class Response, class Request>
  Result<Response> call_message(const Request& request, Duration timeout) {
    const auto bytes = call(request.SerializeAsString(), timeout);
    if (!bytes) return tl::unexpected(bytes.error());
    Response response;
    if (!response.ParseFromString(*bytes)) {
      return make_error("{} sent a malformed {}", description_, response.GetTypeName());
    }
    return response;
  }

  // Makes the current call and all later ones fail.
  void cancel();

 private:
  explicit RpcClient(const RpcTarget& target);
  Result<> open_stream(const RpcTarget& target, Duration timeout);
  Result<> exchange_hello(const RpcTarget& target);
  Result<std::string> exchange_frames(FrameKind kind, std::string_view body, FrameKind expected_kind);
  Result<> read_exactly(asio::mutable_buffer buffer);
  Result<> write_all(asio::const_buffer first, asio::const_buffer second);
  Result<> wait_after_error(const asio::error_code& error, Stream::Socket::wait_type wait_type);

  const std::string description_;
  asio::io_context io_context_;
  std::optional<Stream> stream_;
  std::string failure_;  // Set by a failed call, after which the stream is unusable.
  TimePoint deadline_;   // Of the current connect() or call().
};

}  // namespace sitelog::net
