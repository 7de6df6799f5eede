// The least that a server can do for an unpipelined request: one receive and one send, on one thread, without
// parsing. gateway_load.py --echo-server compares a gateway with it. Every request gets the reply "+OK".
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string_view>
#include <vector>

namespace {

constexpr std::string_view kReply = "+OK\r\n";

// The load is one SET at a time. Only the generator's final reads are pipelined.
std::ptrdiff_t count_requests(std::string_view input) {
  return input.starts_with("*3") ? 1 : std::ranges::count(input, '*');
}

// Returns -1 after an error.
int open_listener(std::uint16_t port) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int enabled = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);  // Accepted sockets inherit it.
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
  const bool is_listening =
      bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
      listen(listener, SOMAXCONN) == 0;
  return is_listening ? listener : -1;
}

[[noreturn]] void serve_clients(int listener) {
  const int poller = epoll_create1(0);
  const auto add_descriptor = [&](int descriptor) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
    epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event);
  };
  add_descriptor(listener);
  std::array<epoll_event, 256> events{};
  std::vector<char> input(std::size_t{64} << 10);
  std::vector<int> clients;
  while (true) {
    const int event_count = epoll_wait(poller, events.data(), events.size(), -1);
    for (const epoll_event& event : std::span(events).first(event_count < 0 ? 0 : event_count)) {
      if (event.data.fd == listener) {
        add_descriptor(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK));
      } else if (const ssize_t byte_count = recv(event.data.fd, input.data(), input.size(), 0);
                 byte_count > 0) {
        clients.insert(clients.end(), count_requests({input.data(), static_cast<std::size_t>(byte_count)}),
                       event.data.fd);
      } else {
        close(event.data.fd);
      }
    }
    for (const int client : clients) send(client, kReply.data(), kReply.size(), MSG_NOSIGNAL);
    clients.clear();
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  const long port = argument_count == 2 ? std::strtol(arguments[1], nullptr, 10) : 0;
  const int listener = port > 0 && port <= UINT16_MAX ? open_listener(static_cast<std::uint16_t>(port)) : -1;
  if (listener < 0) {
    std::fputs("usage: echo_server PORT, with a free port on 127.0.0.1\n", stderr);
    return 1;
  }
  serve_clients(listener);
}
