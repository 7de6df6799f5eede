#include "monitor/etcd_http.h"

#include "base/check.h"
#include "net/connector.h"
#include "net/tls/tls.h"

namespace sitelog::monitor {
namespace {

// cpp-httplib's own connect blocks in each lookup, and waits out its timeout at each silent address.
template <class Base>
class ConnectorClient final : public Base {
 public:
  template <class... Arguments>
  explicit ConnectorClient(std::stop_token stop_token, const Arguments&... arguments)
      : Base(arguments...), stop_token_(std::move(stop_token)) {}

 private:
  bool create_and_connect_socket(typename Base::Socket& socket, httplib::Error& error) override {
    asio::io_context io_context;
    const Duration timeout = std::chrono::seconds(this->connection_timeout_sec_) +
                             std::chrono::microseconds(this->connection_timeout_usec_);
    const bool is_ipv6 = this->host_.find(':') != std::string::npos;
    const std::string address =
        fmt::format("{}:{}", is_ipv6 ? "[" + this->host_ + "]" : this->host_, this->port_);
    auto connected = net::connect_blocking(io_context, address, timeout, stop_token_);
    error = connected ? httplib::Error::Success : httplib::Error::Connection;
    if (!connected) return false;
    asio::error_code ignored;
    connected->socket.set_option(asio::ip::tcp::no_delay(true), ignored);
    connected->socket.native_non_blocking(false, ignored);
    socket.sock = connected->socket.release(ignored);
    const timeval read_timeout{this->read_timeout_sec_, this->read_timeout_usec_};
    const timeval write_timeout{this->write_timeout_sec_, this->write_timeout_usec_};
    setsockopt(socket.sock, SOL_SOCKET, SO_RCVTIMEO, &read_timeout, sizeof(read_timeout));
    setsockopt(socket.sock, SOL_SOCKET, SO_SNDTIMEO, &write_timeout, sizeof(write_timeout));
    fcntl(socket.sock, F_SETFD, FD_CLOEXEC);
    if (this->socket_options_) this->socket_options_(socket.sock);
    return true;
  }

  const std::stop_token stop_token_;
};

}  // namespace

std::unique_ptr<httplib::ClientImpl> make_etcd_http_client(const config::Address& address, SSL_CTX* tls,
                                                           const std::stop_token& stop_token) {
  std::unique_ptr<httplib::ClientImpl> client;
  if (tls != nullptr) {
    auto tls_client = std::make_unique<ConnectorClient<httplib::SSLClient>>(
        stop_token, address.host, address.port, SSL_CTX_get0_certificate(tls), SSL_CTX_get0_privatekey(tls));
    SITELOG_CHECK(tls_client->is_valid(), "cannot create a TLS client: {}", net::take_tls_error());
    // This store takes precedence over the one that cpp-httplib fills. Without a directory for that one, it
    // would parse the system's CAs for each client.
    SSL_CTX_set1_verify_cert_store(tls_client->ssl_context(), SSL_CTX_get_cert_store(tls));
    client = std::move(tls_client);
    client->set_ca_cert_path("", "/nonexistent");
    client->enable_server_certificate_verification(true);
  } else {
    client = std::make_unique<ConnectorClient<httplib::ClientImpl>>(stop_token, address.host, address.port);
  }
  client->set_keep_alive(true);
  return client;
}

// The gateway ends an error response with an HTTP trailer, which cpp-httplib 0.11 reports as a read error
// after the whole body. The callbacks keep the status and etcd's message.
tl::expected<EtcdResponse, httplib::Error> post_to_etcd(httplib::ClientImpl& client, const std::string& path,
                                                        std::string body) {
  EtcdResponse response;
  httplib::Request request;
  request.method = "POST";
  request.path = path;
  request.body = std::move(body);
  request.set_header("Content-Type", "application/json");
  request.response_handler = [&](const httplib::Response& header) {
    response.status = header.status;
    return true;
  };
  request.content_receiver = [&](const char* data, std::size_t size, std::uint64_t, std::uint64_t) {
    response.body.append(data, size);
    return true;
  };
  const httplib::Result result = client.send(request);
  if (!result && response.status < 400) return tl::unexpected(result.error());
  return response;
}

std::vector<std::string> make_etcd_tls_arguments(const config::TlsConfig& tls) {
  std::filesystem::path list_path = net::get_der_revocation_list_path(tls);
  if (!exists(list_path)) list_path = net::get_revocation_list_path(tls);  // A directory from before 0.4.0.
  // --trusted-ca-file requires a client certificate. --client-cert-auth would only add a warning for each
  // call.
  return {"--cert-file=" + net::get_certificate_path(tls, net::kEtcdName).string(),
          "--key-file=" + net::get_key_path(tls, net::kEtcdName).string(),
          "--trusted-ca-file=" + net::get_certificate_path(tls, net::kAuthorityName).string(),
          "--client-crl-file=" + list_path.string()};
}

}  // namespace sitelog::monitor
