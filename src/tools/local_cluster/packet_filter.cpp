#include "tools/local_cluster/packet_filter.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstring>
#include <system_error>

namespace sitelog::local_cluster {
namespace {

int get_socket_option(int descriptor, int option) {
  int value = 0;
  socklen_t byte_count = sizeof value;
  return getsockopt(descriptor, SOL_SOCKET, option, &value, &byte_count) == 0 ? value : -1;
}

}  // namespace

// A TCP MD5 key on one end makes both ends discard each other's segments, without a reset.
void set_packets_dropped(const Process& process, bool are_dropped) {
  const sockaddr_in peer{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  tcp_md5sig key{};
  std::memcpy(&key.tcpm_addr, &peer, sizeof peer);
  key.tcpm_keylen = are_dropped ? 1 : 0;  // 0 removes the key.
  process.visit_sockets([&](int descriptor) {
    if (get_socket_option(descriptor, SO_PROTOCOL) != IPPROTO_TCP ||
        get_socket_option(descriptor, SO_DOMAIN) != AF_INET)
      return;
    if (setsockopt(descriptor, IPPROTO_TCP, TCP_MD5SIG, &key, sizeof key) != 0 &&
        (are_dropped || errno != ENOENT))
      throw std::system_error(errno, std::generic_category(),
                              fmt::format("cannot set TCP_MD5SIG on a socket of pid {}", process.get_pid()));
  });
}

}  // namespace sitelog::local_cluster
