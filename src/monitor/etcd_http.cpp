#include "monitor/etcd_http.h"

#include "base/check.h"
#include "net/tls/tls.h"

namespace sitelog::monitor {

std::unique_ptr<httplib::ClientImpl> make_etcd_http_client(const config::Address& address, SSL_CTX* tls) {
  std::unique_ptr<httplib::ClientImpl> client;
  if (tls != nullptr) {
    auto tls_client = std::make_unique<httplib::SSLClient>(
        address.host, address.port, SSL_CTX_get0_certificate(tls), SSL_CTX_get0_privatekey(tls));
    SITELOG_CHECK(tls_client->is_valid(), "cannot create a TLS client: {}", net::take_tls_error());
    // This store takes precedence over the one that cpp-httplib fills. Without a directory for that one, it
    // would parse the system's CAs for each client.
    SSL_CTX_set1_verify_cert_store(tls_client->ssl_context(), SSL_CTX_get_cert_store(tls));
    client = std::move(tls_client);
    client->set_ca_cert_path("", "/nonexistent");
    client->enable_server_certificate_verification(true);
  } else {
    client = std::make_unique<httplib::ClientImpl>(address.host, address.port);
  }
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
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
  // --trusted-ca-file requires a client certificate. --client-cert-auth would only add a warning for each
  // call.
  return {"--cert-file=" + net::get_certificate_path(tls, net::kEtcdName).string(),
          "--key-file=" + net::get_key_path(tls, net::kEtcdName).string(),
          "--trusted-ca-file=" + net::get_certificate_path(tls, net::kAuthorityName).string(),
          "--client-crl-file=" + net::get_revocation_list_path(tls).string()};
}

}  // namespace sitelog::monitor
