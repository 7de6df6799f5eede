#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace sitelog::config {

struct Address {
  std::string host;  // A host name or an IP address, without brackets.
  std::uint16_t port = 0;

  // Decides from the text alone: "localhost", 127.0.0.0/8 or ::1.
  bool is_loopback() const;
};

// Accepts "host:port" and "[IPv6 address]:port". Does not resolve names.
Result<Address> parse_address(std::string_view text);
// Also accepts the wildcard hosts 0.0.0.0 and [::].
Result<Address> parse_listen_address(std::string_view text);

}  // namespace sitelog::config
