#include "tools/local_cluster/socket_bytes.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace sitelog::local_cluster {

struct Pipe {
  Pipe() = default;
  Pipe(const Pipe&) = delete;
  Pipe& operator=(const Pipe&) = delete;
  ~Pipe() { std::ranges::for_each(descriptors, close); }

  std::array<int, 2> descriptors{-1, -1};  // The read end, then the write end.
  bool is_empty = true;
};

namespace {

// journal/decisions/link-emulator.md compares splicing with copying.
constexpr std::size_t kMinSpliceBytes = 8 * kKiB;
// Linux shrinks new pipes once a user has 1,024, and several clusters may run at once.
constexpr std::size_t kMaxPipeCount = 128;
// Linux doubles this value. The sender takes the bytes in this buffer for delivered, so an autotuned one
// would hide megabytes of backlog from it. It is set once, because shrinking it drops packets.
constexpr int kReceiveBufferBytes = 64 * kKiB;

Duration read_age(msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_TIMESTAMPNS) return Duration::zero();
  timespec timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(header), sizeof timestamp);
  return std::chrono::system_clock::now().time_since_epoch() - std::chrono::seconds(timestamp.tv_sec) -
         std::chrono::nanoseconds(timestamp.tv_nsec);
}

}  // namespace

void configure_socket(int descriptor) {
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof enabled);
  setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof kReceiveBufferBytes);
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  // Reno is always available and does not pace. BBR, the default on some hosts, would add its own delay.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size());
}

int SocketBytes::send_to(int descriptor) {
  const ssize_t byte_count =
      pipe_ ? splice(pipe_->descriptors[0], nullptr, descriptor, nullptr, size_, SPLICE_F_NONBLOCK)
            : send(descriptor, copy_.data() + copy_.size() - size_, size_, MSG_NOSIGNAL);
  if (byte_count < 0) return errno;
  size_ -= static_cast<std::size_t>(byte_count);
  if (pipe_) pipe_->is_empty = size_ == 0;
  return size_ == 0 ? 0 : EAGAIN;
}

Reception SocketReader::receive_from(int descriptor, std::size_t max_bytes) {
  // On TCP, these flags return the length and the timestamp without copying.
  iovec vector{buffer_.data(), max_bytes};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  ssize_t byte_count = recvmsg(descriptor, &message, MSG_PEEK | MSG_TRUNC);
  if (byte_count <= 0) return {.error = byte_count < 0 ? errno : 0};

  Reception reception;
  SocketBytes& bytes = reception.bytes;
  const auto available_bytes = static_cast<std::size_t>(byte_count);
  if (available_bytes >= kMinSpliceBytes) bytes.pipe_ = acquire_pipe();
  byte_count = bytes.pipe_ ? splice(descriptor, nullptr, bytes.pipe_->descriptors[1], nullptr,
                                    available_bytes, SPLICE_F_NONBLOCK)
                           : recv(descriptor, buffer_.data(), available_bytes, 0);
  if (byte_count <= 0) return {.error = byte_count < 0 ? errno : 0};
  bytes.size_ = static_cast<std::size_t>(byte_count);
  if (bytes.pipe_) {
    bytes.pipe_->is_empty = false;
  } else {
    bytes.copy_.assign(buffer_.data(), bytes.size_);
  }
  received_bytes_ += bytes.size_;
  reception.age = read_age(message);
  return reception;
}

std::shared_ptr<Pipe> SocketReader::acquire_pipe() {
  const auto unused_pipe =
      std::ranges::find_if(pipes_, [](const auto& pipe) { return pipe.use_count() == 1; });
  if (unused_pipe != pipes_.end()) {
    if ((*unused_pipe)->is_empty) return *unused_pipe;
    pipes_.erase(unused_pipe);  // It holds bytes of a broken connection.
  }
  auto pipe = std::make_shared<Pipe>();
  if (pipes_.size() >= kMaxPipeCount || pipe2(pipe->descriptors.data(), O_NONBLOCK | O_CLOEXEC) != 0)
    return nullptr;
  return pipes_.emplace_back(std::move(pipe));
}

}  // namespace sitelog::local_cluster
