// The least that a server can do for an unpipelined request: one receive and one send, on one thread, without
// parsing. gateway_load.py --echo-server compares a gateway with it. Every request gets the reply "+OK".
#include <arpa/inet.h>
#include <liburing.h>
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

[[noreturn]] void serve_clients(int listener, std::uint32_t flags) {
  const int poller = epoll_create1(0);
  const auto add_descriptor = [&](int descriptor, std::uint32_t extra) {
    epoll_event event{.events = EPOLLIN | extra, .data = {.fd = descriptor}};
    epoll_ctl(poller, EPOLL_CTL_ADD, descriptor, &event);
  };
  add_descriptor(listener, 0);
  std::array<epoll_event, 256> events{};
  std::vector<char> input(std::size_t{64} << 10);
  std::vector<int> clients;
  while (true) {
    const int event_count = epoll_wait(poller, events.data(), events.size(), -1);
    for (const epoll_event& event : std::span(events).first(event_count < 0 ? 0 : event_count)) {
      if (event.data.fd == listener) {
        add_descriptor(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK), flags);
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

[[noreturn]] void serve_uring(int listener) {
  constexpr unsigned kCount = 512, kBytes = 4096;
  io_uring ring;
  io_uring_params params{};
  params.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_CQSIZE;
  params.cq_entries = 32768;
  if (io_uring_queue_init_params(4096, &ring, &params) != 0) std::abort();
  const unsigned count = 8 * kCount;
  auto* buffers = static_cast<io_uring_buf_ring*>(aligned_alloc(4096, count * sizeof(io_uring_buf)));
  auto* entries = reinterpret_cast<io_uring_buf*>(buffers);
  auto* tail_field = reinterpret_cast<std::uint16_t*>(buffers) + 7;
  *tail_field = 0;
  io_uring_buf_reg reg{};
  reg.ring_addr = reinterpret_cast<std::uint64_t>(buffers);
  reg.ring_entries = count;
  if (io_uring_register_buf_ring(&ring, &reg, 0) != 0) std::abort();
  std::vector<char> memory(std::size_t{count} * kBytes);
  std::uint16_t tail = 0;
  const auto add_buffer = [&](unsigned id) {
    io_uring_buf& entry = entries[tail++ & (count - 1)];
    entry.addr = reinterpret_cast<std::uint64_t>(memory.data() + id * kBytes);
    entry.len = kBytes;
    entry.bid = id;
    __atomic_store_n(tail_field, tail, __ATOMIC_RELEASE);
  };
  for (unsigned id = 0; id < count; ++id) add_buffer(id);
  const auto get_entry = [&] {
    io_uring_sqe* entry = io_uring_get_sqe(&ring);
    if (entry == nullptr) io_uring_submit(&ring), entry = io_uring_get_sqe(&ring);
    return entry;
  };
  const auto receive = [&](int descriptor) {
    io_uring_sqe* entry = get_entry();
    io_uring_prep_recv_multishot(entry, descriptor, nullptr, 0, 0);
    entry->flags |= IOSQE_BUFFER_SELECT;
    entry->buf_group = 0;
    entry->user_data = descriptor;
  };
  io_uring_sqe* accept = get_entry();
  io_uring_prep_multishot_accept(accept, listener, nullptr, nullptr, 0);
  accept->user_data = listener;
  while (true) {
    io_uring_submit_and_wait(&ring, 1);
    unsigned head = 0, seen = 0;
    io_uring_cqe* done = nullptr;
    io_uring_for_each_cqe(&ring, head, done) {
      ++seen;
      const int descriptor = static_cast<int>(done->user_data);
      if (descriptor == 0) continue;
      if (descriptor == listener) {
        receive(done->res);
      } else if (done->res > 0) {
        const unsigned id = done->flags >> IORING_CQE_BUFFER_SHIFT;
        add_buffer(id);
        for (auto left = count_requests({memory.data() + id * kBytes, static_cast<std::size_t>(done->res)});
             left > 0; --left) {
          io_uring_sqe* entry = get_entry();
          io_uring_prep_send(entry, descriptor, kReply.data(), kReply.size(), MSG_NOSIGNAL);
          entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
          entry->user_data = 0;
        }
        if ((done->flags & IORING_CQE_F_MORE) == 0) receive(descriptor);
      } else if (done->res == -ENOBUFS) {
        receive(descriptor);
      } else {
        close(descriptor);
      }
    }
    io_uring_cq_advance(&ring, seen);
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
  const std::string_view mode = getenv("MODE") ? getenv("MODE") : "";
  if (mode == "uring") serve_uring(listener);
  serve_clients(listener, mode == "edge" ? EPOLLET : 0);
}
