#pragma once

#include <httplib.h>

#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "config/address.h"
#include "config/config.h"

namespace sitelog::monitor {

// Returns a keep-alive HTTP client for one etcd member. Unless `tls` is null, it presents that context's
// certificate, and verifies the member's against its CA, its revocation list and `address.host`.
// `stop_token` interrupts its lookups and connects.
std::unique_ptr<httplib::ClientImpl> make_etcd_http_client(const config::Address& address, SSL_CTX* tls,
                                                           const std::stop_token& stop_token = {});

struct EtcdResponse {
  int status = 0;
  std::string body;
};

tl::expected<EtcdResponse, httplib::Error> post_to_etcd(httplib::ClientImpl& client, const std::string& path,
                                                        std::string body);

// Returns etcd's options for a client listener that accepts only the certificates of the cluster's CA.
std::vector<std::string> make_etcd_tls_arguments(const config::TlsConfig& tls);

}  // namespace sitelog::monitor
