#include "monitor/etcd_http.h"

#include "net/tls.h"

namespace sitelog::monitor {

Result<std::unique_ptr<httplib::ClientImpl>> make_etcd_http_client(
    const config::Address& address, const std::optional<config::TlsConfig>& tls,
    const std::string& certificate_name) {
  std::unique_ptr<httplib::ClientImpl> client;
  if (tls) {
    const std::string certificate_path = net::get_certificate_path(*tls, certificate_name);
    client = std::make_unique<httplib::SSLClient>(address.host, address.port, certificate_path,
                                                  net::get_key_path(*tls, certificate_name));
    if (!client->is_valid()) {
      return make_error("cannot load {} and its key: {}", certificate_path, net::take_tls_error());
    }
    client->set_ca_cert_path(net::get_certificate_path(*tls, net::kAuthorityName));
    client->enable_server_certificate_verification(true);
  } else {
    client = std::make_unique<httplib::ClientImpl>(address.host, address.port);
  }
  client->set_keep_alive(true);
  client->set_tcp_nodelay(true);
  return client;
}

}  // namespace sitelog::monitor
