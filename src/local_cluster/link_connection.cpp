#include "local_cluster/link_connection.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/write.hpp>
#include <cstring>
#include <vector>

namespace sitelog::local_cluster {
namespace {

using Clock = std::chrono::steady_clock;

// How often a connection tests whether a cut has ended.
constexpr std::chrono::milliseconds kRetransmissionInterval{20};

// The bytes of one write, so that a bulk transfer does not hold up other connections for long.
constexpr std::size_t kMaxWriteBytes = 256 * kKiB;

struct Reception {
  ssize_t byte_count;  // As recv(2) returns it.
  int error;
  Duration age;  // The time that the last byte spent in the socket's receive queue.
};

Reception receive_with_timestamp(StreamSocket& socket, char* buffer, std::size_t capacity) {
  iovec vector{buffer, capacity};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t byte_count = recvmsg(socket.native_handle(), &message, MSG_DONTWAIT);
  Reception reception{byte_count, byte_count < 0 ? errno : 0, Duration::zero()};
  const cmsghdr* header = byte_count > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header != nullptr && header->cmsg_type == SCM_TIMESTAMPNS) {
    timespec timestamp{};
    std::memcpy(&timestamp, CMSG_DATA(header), sizeof timestamp);
    reception.age = std::chrono::system_clock::now().time_since_epoch() -
                    std::chrono::seconds(timestamp.tv_sec) - std::chrono::nanoseconds(timestamp.tv_nsec);
  }
  return reception;
}

bool has_peer_closed(StreamSocket& socket) {
  pollfd request{.fd = socket.native_handle(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

void configure_socket(int descriptor) {
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof enabled);
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  // Reno is always available and does not pace. BBR, the default on some hosts, would add its own delay.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size());
}

LinkConnection::Stream::Stream(StreamSocket& from, StreamSocket& to, LinkModel& link_model)
    : sender(from),
      receiver(to),
      model(link_model),
      receive_timer(from.get_executor()),
      delivery_timer(from.get_executor()) {}

LinkConnection::LinkConnection(StreamSocket source_socket, LinkModel& forward_model, LinkModel& reverse_model,
                               ProxyState& state)
    : state_(state),
      source_socket_(std::move(source_socket)),
      target_socket_(source_socket_.get_executor()),
      forward_(source_socket_, target_socket_, forward_model),
      reverse_(target_socket_, source_socket_, reverse_model) {}

template <class Action>
void LinkConnection::run_at(asio::steady_timer& timer, TimePoint time, Action action) {
  auto handler = [self = shared_from_this(), action = std::move(action)](asio::error_code = {}) {
    if (!self->is_reset_) action();
  };
  if (time <= Clock::now()) {
    asio::post(timer.get_executor(), std::move(handler));
    return;
  }
  timer.expires_at(time);
  timer.async_wait(std::move(handler));
}

void LinkConnection::start(const asio::ip::tcp::endpoint& target) {
  configure_socket(source_socket_.native_handle());
  wait_for_handshake(target, /*was_cut=*/false);
}

// A handshake needs both directions. If the source gives up during a cut, the target never sees it.
void LinkConnection::wait_for_handshake(const asio::ip::tcp::endpoint& target, bool was_cut) {
  if (was_cut && has_peer_closed(source_socket_)) return;
  if (forward_.model.is_cut() || reverse_.model.is_cut()) {
    run_at(forward_.receive_timer, Clock::now() + kRetransmissionInterval,
           [this, target] { wait_for_handshake(target, /*was_cut=*/true); });
    return;
  }
  run_at(forward_.receive_timer, Clock::now() + forward_.model.get_delay(),
         [this, target] { connect_target(target); });
}

void LinkConnection::connect_target(const asio::ip::tcp::endpoint& target) {
  target_socket_.async_connect(target, [this, self = shared_from_this()](asio::error_code error) {
    if (error) {
      end_receiving(reverse_, ChunkKind::kReset);
      return;
    }
    configure_socket(target_socket_.native_handle());
    receive_chunk(reverse_);
    run_at(forward_.receive_timer, Clock::now() + reverse_.model.get_delay(),
           [this] { receive_chunk(forward_); });
  });
}

void LinkConnection::receive_chunk(Stream& stream) {
  const auto receive_next_chunk = [this, &stream] { receive_chunk(stream); };
  stream.is_receive_blocked = stream.queued_bytes >= kMaxQueuedBytes;
  if (stream.is_receive_blocked) return;
  if (stream.model.is_cut()) {
    run_at(stream.receive_timer, Clock::now() + kRetransmissionInterval, receive_next_chunk);
    return;
  }
  const Reception reception =
      receive_with_timestamp(stream.sender, state_.receive_buffer.data(), stream.model.get_max_chunk_bytes());
  if (reception.error == EAGAIN) {
    stream.sender.async_wait(StreamSocket::wait_read, [self = shared_from_this(), &stream](asio::error_code) {
      if (!self->is_reset_) self->receive_chunk(stream);
    });
    return;
  }
  if (reception.byte_count <= 0) {
    end_receiving(stream,
                  reception.error == 0 && !stream.is_sender_broken ? ChunkKind::kEnd : ChunkKind::kReset);
    return;
  }
  // The delay starts at the kernel's receive timestamp, so that the time this thread takes to wake up and
  // read is part of the delay instead of an addition to it.
  const TimePoint send_time =
      Clock::now() - std::clamp(reception.age, Duration::zero(), stream.model.get_delay());
  const auto byte_count = static_cast<std::size_t>(reception.byte_count);
  const Transmission transmission = stream.model.schedule_chunk(send_time, byte_count);
  state_.received_bytes += byte_count;
  enqueue_chunk(stream,
                {ChunkKind::kData, transmission.delivery_time, {state_.receive_buffer.data(), byte_count}});
  run_at(stream.receive_timer, transmission.departure_time, receive_next_chunk);
}

void LinkConnection::end_receiving(Stream& stream, ChunkKind kind) {
  stream.is_receive_ended = true;
  enqueue_chunk(stream, {kind, Clock::now() + stream.model.get_delay(), {}});
}

void LinkConnection::enqueue_chunk(Stream& stream, Chunk chunk) {
  stream.queued_bytes += sizeof chunk + chunk.data.size();
  stream.chunks.push_back(std::move(chunk));
  if (!stream.is_delivering) schedule_delivery(stream);
}

void LinkConnection::schedule_delivery(Stream& stream) {
  stream.is_delivering = !stream.chunks.empty();
  if (!stream.is_delivering) return;
  run_at(stream.delivery_timer, stream.chunks.front().delivery_time,
         [this, &stream] { deliver_chunks(stream); });
}

void LinkConnection::deliver_chunks(Stream& stream) {
  const TimePoint now = Clock::now();
  Chunk& first_chunk = stream.chunks.front();
  if (stream.model.is_cut()) {
    first_chunk.delivery_time = now + kRetransmissionInterval;
    schedule_delivery(stream);
  } else if (first_chunk.kind == ChunkKind::kReset) {
    reset_sockets();
  } else if (first_chunk.kind == ChunkKind::kEnd) {
    shutdown(stream.receiver.native_handle(), SHUT_WR);
    finish_delivery(stream, 1);
  } else {
    std::vector<asio::const_buffer> buffers;
    std::size_t byte_count = 0;
    for (const Chunk& chunk : stream.chunks) {
      if (chunk.kind != ChunkKind::kData || chunk.delivery_time > now || byte_count >= kMaxWriteBytes) break;
      buffers.emplace_back(asio::buffer(chunk.data));
      byte_count += chunk.data.size();
    }
    // Without this condition, async_write splits the data into system calls of 64 KiB.
    const auto get_write_limit = [byte_count](asio::error_code error, std::size_t) {
      return error ? 0 : byte_count;
    };
    asio::async_write(stream.receiver, buffers, get_write_limit,
                      [this, self = shared_from_this(), &stream, chunk_count = buffers.size()](
                          asio::error_code error, std::size_t) {
                        if (is_reset_) return;
                        if (error) handle_broken_receiver(stream);
                        finish_delivery(stream, chunk_count);
                      });
  }
}

// The receiver's kernel answered with a reset, which travels back behind the data that it already sent.
void LinkConnection::handle_broken_receiver(const Stream& stream) {
  Stream& opposite = &stream == &forward_ ? reverse_ : forward_;
  if (std::exchange(opposite.is_sender_broken, true)) return;
  if (opposite.is_receive_ended) end_receiving(opposite, ChunkKind::kReset);
}

void LinkConnection::finish_delivery(Stream& stream, std::size_t chunk_count) {
  for (; chunk_count > 0; --chunk_count) {
    stream.queued_bytes -= sizeof(Chunk) + stream.chunks.front().data.size();
    stream.chunks.pop_front();
  }
  schedule_delivery(stream);
  if (stream.is_receive_blocked) receive_chunk(stream);
}

void LinkConnection::reset_sockets() {
  is_reset_ = true;
  for (Stream* stream : {&forward_, &reverse_}) {
    asio::error_code ignored_error;  // The target's socket may never have connected.
    stream->sender.set_option(asio::socket_base::linger(true, 0), ignored_error);
    stream->sender.close(ignored_error);
    stream->receive_timer.cancel();
    stream->delivery_timer.cancel();
  }
}

}  // namespace sitelog::local_cluster
