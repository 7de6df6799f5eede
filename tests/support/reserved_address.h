#pragma once

#include <netinet/in.h>
#include <unistd.h>

#include <string>

#include "base/check.h"

namespace sitelog::test_support {

// A loopback address that the kernel assigns to no other socket while this object exists. It refuses
// connections until a listener with SO_REUSEADDR binds it.
class ReservedAddress {
 public:
  ReservedAddress() {
    const int is_enabled = 1;
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    SITELOG_CHECK(setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled)) == 0 &&
                      bind(descriptor_, generic_address, size) == 0 &&
                      getsockname(descriptor_, generic_address, &size) == 0,
                  "cannot reserve a port: errno={}", errno);
    port_ = ntohs(address.sin_port);
  }
  ReservedAddress(const ReservedAddress&) = delete;
  ReservedAddress& operator=(const ReservedAddress&) = delete;
  ~ReservedAddress() { close(descriptor_); }

  std::uint16_t get_port() const { return port_; }
  std::string get_text() const { return fmt::format("127.0.0.1:{}", port_); }

 private:
  const int descriptor_ = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  std::uint16_t port_ = 0;
};

}  // namespace sitelog::test_support
