#pragma once

#include <httplib.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/address.h"
#include "config/config.h"

namespace sitelog::monitor {

// Returns a keep-alive HTTP client for one etcd member. With `tls`, it presents the certificate
// `certificate_name` and verifies the member's against the CA and `address.host`.
Result<std::unique_ptr<httplib::ClientImpl>> make_etcd_http_client(
    const config::Address& address, const std::optional<config::TlsConfig>& tls,
    const std::string& certificate_name);

struct EtcdResponse {
  int status = 0;
  std::string body;
};

tl::expected<EtcdResponse, httplib::Error> post_to_etcd(httplib::ClientImpl& client, const std::string& path,
                                                        std::string body);

// Returns etcd's options for a client listener that accepts only the certificates of the cluster's CA.
std::vector<std::string> make_etcd_tls_arguments(const config::TlsConfig& tls);

}  // namespace sitelog::monitor
