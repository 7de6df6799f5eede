#pragma once

#include <asio/thread_pool.hpp>
#include <deque>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>

#include "base/shared_bytes.h"
#include "net/pooled_handshake.h"
#include "net/stream.h"
#include "net/transport/flow_resources.h"
#include "net/transport/wire.h"

namespace sitelog::net {

class Connection;

// Called from the event loop only. A listener must close its connections before it is destroyed.
class ConnectionListener {
 public:
  virtual ~ConnectionListener() = default;
  // The TLS handshake, if any, has finished.
  virtual void on_ready(Connection& /*connection*/) {}
  virtual void on_frame(Connection& connection, FrameKind kind, SharedBytes body) = 0;
  // The connection has failed and is closed.
  virtual void on_closed(Connection& connection, const asio::error_code& error) = 0;
};

// Exceeding either maximum fails the connection. The defaults suit an unauthenticated one.
struct ConnectionLimits {
  std::size_t max_frame_bytes = 4 * kMaxHelloBytes;
  std::size_t max_queued_bytes = 16 * kMaxHelloBytes;
  std::size_t receive_buffer_bytes = kMaxHelloBytes;  // Unless the connection has FlowResources.
};

// Sends and receives frames on one stream. Not thread-safe. Pending operations keep it alive.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Stream stream, ConnectionListener& listener);

  // Runs the TLS handshake, if any, on `handshake_pool`, and then reads frames. The handshakes of one session
  // would otherwise block the event loop for tens of milliseconds.
  void start(asio::thread_pool& handshake_pool);
  // For a stream that needs no handshake, or has finished it.
  void start();
  void set_listener(ConnectionListener& listener, const ConnectionLimits& limits);
  // `resources` must exist until this connection is closed. Call it at most once.
  void set_flow_resources(FlowResources& resources);

  // The frame's body is `prefix` followed by `parts`. Only the part of `prefix` that the socket does not
  // take at once is copied. A failure is reported later, through on_closed.
  void send_frame(FrameKind kind, std::string_view prefix, std::span<const SharedBytes> parts = {});

  // Call once per tick. Each returns the number of ticks since the last receive or send.
  unsigned advance_receive_ticks() { return ++receive_idle_ticks_; }
  unsigned advance_send_ticks() { return ++send_idle_ticks_; }
  // Call once per tick. See postpone_bbr_probe.
  void maintain_congestion_control();

  // Returns whether TCP has retransmitted a lost packet since the last call. Makes a system call.
  bool detect_packet_loss();
  Stream& get_stream() { return stream_; }

  // No callback follows either of these. Call release_stream only from on_frame, before any send.
  void close();
  Stream release_stream();

 private:
  // A frame whose header has arrived.
  struct IncomingFrame {
    std::shared_ptr<char> memory;
    std::size_t byte_count = 0;  // With the header.
    std::size_t received_bytes = 0;
  };

  void finish_handshake();
  void start_read();
  void read_frames();
  void split_frames(ReceiveArena& arena, std::span<char> bytes);
  void dispatch_complete_frame();
  bool should_use_pool(std::size_t byte_count);
  std::size_t write_buffers(std::span<const asio::const_buffer> buffers);
  void wait_until_writable();
  void write_queue();
  void write_queue_on_pool();
  bool write_queue_head(asio::error_code& error);
  void fail(const asio::error_code& error);

  Stream stream_;
  PooledHandshake handshake_;
  ConnectionListener* listener_;  // Null once closed.
  ConnectionLimits limits_;
  bool has_failed_ = false;
  unsigned receive_idle_ticks_ = 0;
  unsigned send_idle_ticks_ = 0;
  unsigned bbr_age_ticks_ = 0;
  std::uint32_t lost_packet_count_ = 0;

  FlowResources* flow_resources_ = nullptr;
  std::shared_ptr<ReceiveArena> arena_ = std::make_shared<ReceiveArena>(limits_.receive_buffer_bytes);
  // At most one of these two is not empty.
  std::string partial_header_;
  IncomingFrame incoming_frame_;
  // The last frame with data was large, so the next one is read in two steps, between which the arena moves
  // it.
  bool has_large_frames_ = false;

  // Guards the two members below, which a job on the pool uses too. Never held during a write.
  std::mutex queue_mutex_;
  // Exactly while the queue is not empty, either a wait for the socket or a job on the pool is pending.
  std::deque<SharedBytes> queue_;
  std::size_t queued_bytes_ = 0;
};

}  // namespace sitelog::net
