#include "config/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include "base/text.h"
#include "rule/rule.h"

namespace sitelog::config {

bool Address::is_loopback() const {
  in_addr ipv4{};
  in6_addr ipv6{};
  if (inet_pton(AF_INET, host.c_str(), &ipv4) == 1)
    return ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  if (inet_pton(AF_INET6, host.c_str(), &ipv6) == 1) return IN6_IS_ADDR_LOOPBACK(&ipv6);
  return equals_ignoring_case(host, "localhost");
}

Result<Address> parse_address(std::string_view text) {
  Result<Address> address = parse_listen_address(text);
  if (address && (address->host == "0.0.0.0" || address->host == "::")) {
    return make_error(R"("{}" is a wildcard; expected an address that other hosts can connect to)", text);
  }
  return address;
}

Result<Address> parse_listen_address(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  Address address{.host = std::string(text.substr(0, colon_index))};
  bool is_host_valid = !address.host.empty() && std::ranges::all_of(address.host, rule::is_name_character);
  if (address.host.starts_with('[') && address.host.ends_with(']')) {
    address.host = make_printable(address.host.substr(1, address.host.size() - 2));
    in6_addr ipv6{};
    is_host_valid = inet_pton(AF_INET6, address.host.c_str(), &ipv6) == 1;
  }
  const char* const end = text.data() + text.size();
  if (colon_index == std::string_view::npos || !is_host_valid ||
      std::from_chars(text.data() + colon_index + 1, end, address.port).ptr != end || address.port == 0) {
    return make_error(R"(expected "host:port" with a port from 1 to 65535, got "{}")", make_printable(text));
  }
  return address;
}

}  // namespace sitelog::config
