#pragma once

#include <httplib.h>

#include <memory>
#include <optional>
#include <string>

#include "config/address.h"
#include "config/config.h"

namespace sitelog::monitor {

// Returns a keep-alive HTTP client for one etcd member. With `tls`, it presents the certificate
// `certificate_name` and verifies the member's against the CA and `address.host`.
Result<std::unique_ptr<httplib::ClientImpl>> make_etcd_http_client(
    const config::Address& address, const std::optional<config::TlsConfig>& tls,
    const std::string& certificate_name);

}  // namespace sitelog::monitor
