#include "tools/local_cluster/link_connection.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <asio/post.hpp>
#include <utility>

namespace sitelog::local_cluster {
namespace {

using Clock = std::chrono::steady_clock;

// How often a connection tests whether a cut has ended.
constexpr std::chrono::milliseconds kRetransmissionInterval{20};

void prepare_socket(StreamSocket& socket) {
  configure_socket(socket.native_handle());
  socket.non_blocking(true);
}

bool has_event(StreamSocket& socket, short event) {
  pollfd request{.fd = socket.native_handle(), .events = event};
  return poll(&request, 1, 0) > 0;
}

}  // namespace

LinkConnection::Stream::Stream(StreamSocket& from, StreamSocket& to, LinkModel& link_model,
                               std::size_t flow_index)
    : sender(from),
      receiver(to),
      model(link_model),
      flow{.index = flow_index},
      receive_timer(from.get_executor()),
      delivery_timer(from.get_executor()) {}

LinkConnection::LinkConnection(StreamSocket source_socket, LinkModel& forward_model, LinkModel& reverse_model,
                               std::size_t flow_index, SocketReader& reader)
    : reader_(reader),
      source_socket_(std::move(source_socket)),
      target_socket_(source_socket_.get_executor()),
      forward_(source_socket_, target_socket_, forward_model, flow_index),
      reverse_(target_socket_, source_socket_, reverse_model, flow_index) {}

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

template <class Action>
void LinkConnection::run_when_ready(StreamSocket& socket, StreamSocket::wait_type readiness, Action action) {
  socket.async_wait(readiness, [self = shared_from_this(), action = std::move(action)](asio::error_code) {
    if (!self->is_reset_) action();
  });
}

void LinkConnection::start(const asio::ip::tcp::endpoint& target) {
  prepare_socket(source_socket_);
  wait_for_handshake(target, /*was_cut=*/false);
}

// A handshake needs both directions. If the source gives up during a cut, the target never sees it.
void LinkConnection::wait_for_handshake(const asio::ip::tcp::endpoint& target, bool was_cut) {
  if (was_cut && has_event(source_socket_, POLLRDHUP)) return;
  if (forward_.model.is_cut() || reverse_.model.is_cut()) {
    run_at(forward_.receive_timer, Clock::now() + kRetransmissionInterval,
           [this, target] { wait_for_handshake(target, /*was_cut=*/true); });
    return;
  }
  run_at(forward_.receive_timer, Clock::now() + forward_.model.get_delay(),
         [this, target] { connect_target(target); });
}

void LinkConnection::connect_target(const asio::ip::tcp::endpoint& target) {
  // The handshake advertises the receive buffer. If this fails, async_connect reports the same error.
  asio::error_code open_error;
  target_socket_.open(target.protocol(), open_error);
  if (!open_error) prepare_socket(target_socket_);
  target_socket_.async_connect(target, [this, self = shared_from_this()](asio::error_code error) {
    if (error) {
      end_receiving(reverse_, ChunkKind::kReset);
      return;
    }
    prepare_socket(target_socket_);
    receive_chunk(reverse_);
    run_at(forward_.receive_timer, Clock::now() + reverse_.model.get_delay(),
           [this] { receive_chunk(forward_); });
  });
}

void LinkConnection::receive_chunk(Stream& stream) {
  const auto receive_next_chunk = [this, &stream] { receive_chunk(stream); };
  stream.is_receive_blocked = stream.queued_bytes >= kMaxQueuedBytes;
  if (stream.is_receive_blocked) return;
  if (stream.model.is_blocked(stream.chunks.empty() ? 0 : stream.chunks.front().bytes.get_size())) {
    if (has_event(stream.sender, POLLIN)) {
      run_at(stream.receive_timer, Clock::now() + kRetransmissionInterval, receive_next_chunk);
    } else {
      run_when_ready(stream.sender, StreamSocket::wait_read, receive_next_chunk);
    }
    return;
  }
  Reception reception =
      reader_.receive_from(stream.sender.native_handle(), stream.model.get_max_chunk_bytes(stream.flow));
  if (reception.error == EAGAIN) {
    run_when_ready(stream.sender, StreamSocket::wait_read, receive_next_chunk);
    return;
  }
  if (reception.bytes.get_size() == 0) {
    end_receiving(stream,
                  reception.error == 0 && !stream.is_sender_broken ? ChunkKind::kEnd : ChunkKind::kReset);
    return;
  }
  // The delay starts at the kernel's receive timestamp, so that the time this thread takes to wake up and
  // read is part of the delay instead of an addition to it.
  const TimePoint send_time =
      Clock::now() - std::clamp(reception.age, Duration::zero(), stream.model.get_delay());
  const Transmission transmission =
      stream.model.schedule_chunk(stream.flow, send_time, reception.bytes.get_size());
  enqueue_chunk(stream, {ChunkKind::kData, transmission.delivery_time, std::move(reception.bytes)});
  run_at(stream.receive_timer, transmission.next_read_time, receive_next_chunk);
}

void LinkConnection::end_receiving(Stream& stream, ChunkKind kind) {
  stream.is_receive_ended = true;
  enqueue_chunk(stream, {kind, Clock::now() + stream.model.get_delay(), {}});
}

void LinkConnection::enqueue_chunk(Stream& stream, Chunk chunk) {
  stream.queued_bytes += sizeof chunk + chunk.bytes.get_size();
  stream.chunks.push_back(std::move(chunk));
  if (!stream.is_delivering) schedule_delivery(stream);
}

void LinkConnection::schedule_delivery(Stream& stream) {
  stream.is_delivering = !stream.chunks.empty();
  if (!stream.is_delivering) return;
  run_at(stream.delivery_timer, stream.chunks.front().delivery_time,
         [this, &stream] { deliver_chunk(stream); });
}

void LinkConnection::deliver_chunk(Stream& stream) {
  Chunk& chunk = stream.chunks.front();
  if (stream.model.is_blocked(chunk.bytes.get_size())) {
    chunk.delivery_time = Clock::now() + kRetransmissionInterval;
    schedule_delivery(stream);
  } else if (chunk.kind == ChunkKind::kReset) {
    reset_sockets();
  } else if (chunk.kind == ChunkKind::kEnd) {
    shutdown(stream.receiver.native_handle(), SHUT_WR);
    finish_delivery(stream);
  } else {
    send_chunk(stream);
  }
}

void LinkConnection::send_chunk(Stream& stream) {
  SocketBytes& bytes = stream.chunks.front().bytes;
  stream.queued_bytes -= bytes.get_size();
  const int error = bytes.send_to(stream.receiver.native_handle());
  if (error == EAGAIN) {
    stream.queued_bytes += bytes.get_size();
    run_when_ready(stream.receiver, StreamSocket::wait_write, [this, &stream] { deliver_chunk(stream); });
    return;
  }
  if (error != 0) handle_broken_receiver(stream);
  finish_delivery(stream);
}

// The receiver's kernel answered with a reset, which travels back behind the data that it already sent.
void LinkConnection::handle_broken_receiver(const Stream& stream) {
  Stream& opposite = &stream == &forward_ ? reverse_ : forward_;
  if (std::exchange(opposite.is_sender_broken, true)) return;
  if (opposite.is_receive_ended) end_receiving(opposite, ChunkKind::kReset);
}

void LinkConnection::finish_delivery(Stream& stream) {
  stream.queued_bytes -= sizeof(Chunk);
  stream.chunks.pop_front();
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
