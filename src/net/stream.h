#pragma once

#include <asio/any_io_executor.hpp>
#include <asio/buffer.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <utility>

#include "net/tls/tls.h"

namespace sitelog::net {

// A connected, non-blocking TCP socket with TCP_NODELAY, with or without TLS. Not thread-safe.
//
// It is an Asio AsyncReadStream and AsyncWriteStream for callback handlers, and must outlive (and not be
// moved during) its operations. One read and one write may be pending at a time.
class Stream {
 public:
  enum class Side : std::uint8_t { kClient, kServer };
  using Socket = asio::ip::tcp::socket;
  using executor_type = Socket::executor_type;

  static constexpr std::size_t kMaxBufferCount = 64;  // That one write takes.

  // A null `tls` selects plain TCP. With TLS, finish the handshake before reading or writing.
  Stream(Socket socket, TlsContext* tls, Side side);

  // Makes the handshake fail unless the certificate names `host`, a DNS name or an IP address.
  void require_host(const std::string& host);

  // These three never block: they set `error` to asio::error::would_block instead.
  void continue_handshake(asio::error_code& error);
  // The end of the stream is asio::error::eof.
  std::size_t read_some(asio::mutable_buffer buffer, asio::error_code& error);
  // After a partial write or would_block, the next write must begin with all the bytes that were left.
  std::size_t write_some(std::span<const asio::const_buffer> buffers, asio::error_code& error);
  std::size_t write_some(asio::const_buffer buffer, asio::error_code& error) {
    return write_some(std::span(&buffer, 1), error);
  }

  // What a handshake or read that would block is waiting for. A write waits for Socket::wait_write.
  Socket::wait_type get_read_wait_type() const { return read_wait_type_; }
  // True if read_some can return data, an error or the end of the stream although the socket is not readable.
  bool has_buffered_input() const { return has_buffered_input_; }

  // `handler(asio::error_code)`. Succeeds at once without TLS.
  template <class Handler>
  void async_handshake(Handler&& handler) {
    start_operation(
        Direction::kRead,
        [this](asio::error_code& error) {
          continue_handshake(error);
          return std::size_t{0};
        },
        [inner = std::forward<Handler>(handler)](asio::error_code error, std::size_t) mutable {
          inner(error);
        });
  }

  // `handler(asio::error_code, std::size_t byte_count)`.
  template <class Buffers, class Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (!tls_session_) return socket_.async_read_some(buffers, std::forward<Handler>(handler));
    start_operation(
        Direction::kRead,
        [this, buffer = get_first_buffer<asio::mutable_buffer>(buffers)](asio::error_code& error) {
          return read_some(buffer, error);
        },
        std::forward<Handler>(handler));
  }

  // `handler(asio::error_code, std::size_t byte_count)`.
  template <class Buffers, class Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (!tls_session_) return socket_.async_write_some(buffers, std::forward<Handler>(handler));
    start_operation(
        Direction::kWrite,
        [this, buffer = get_first_buffer<asio::const_buffer>(buffers)](asio::error_code& error) {
          return write_some(buffer, error);
        },
        std::forward<Handler>(handler));
  }

  // From now on, write_some and continue_handshake may run on another thread, concurrently with reads and
  // with close().
  void enable_concurrent_writes() { mutex_ = std::make_unique<std::mutex>(); }

  // True once the costly part of the handshake is over on this side. Requires is_tls().
  bool has_sent_finished() const;
  bool is_tls() const { return tls_session_ != nullptr; }
  // The other side's verified certificate; null if it presented none.
  X509* get_certificate() const;
  // The common name in that certificate, or an empty string.
  std::string get_certificate_name() const;
  Socket& get_socket() { return socket_; }
  executor_type get_executor() { return socket_.get_executor(); }
  // Transfers the socket to another io_context. No operation may be pending.
  void move_to_context(asio::io_context& io_context);
  // Ends the output in an orderly way; reads continue. Never blocks. All written bytes must have been
  // accepted.
  void shut_down_output(asio::error_code& error);
  // Takes the socket out of its io_context, for an owner that polls get_descriptor() itself. Otherwise each
  // arriving packet would also update that context's epoll instance. No operation may be pending, and neither
  // get_socket nor an asynchronous function may follow. The context must still outlive the stream.
  void detach_socket();
  int get_descriptor() { return detached_descriptor_ ? *detached_descriptor_ : socket_.native_handle(); }
  // Pending operations complete with an error. Idempotent.
  void close();

 private:
  enum class Direction : std::uint8_t { kRead, kWrite };

  struct DescriptorCloser {
    void operator()(const int* descriptor) const;
  };

  template <class Buffer, class Buffers>
  static Buffer get_first_buffer(const Buffers& buffers) {
    const auto end = asio::buffer_sequence_end(buffers);
    for (auto buffer = asio::buffer_sequence_begin(buffers); buffer != end; ++buffer) {
      if (Buffer(*buffer).size() != 0) return *buffer;
    }
    return {};
  }

  // Repeats `attempt` until it does not block. Never calls `handler` from the initiating function.
  template <class Attempt, class Handler>
  void start_operation(Direction direction, Attempt attempt, Handler handler, bool is_resumed = false) {
    asio::error_code error;
    const std::size_t byte_count = attempt(error);
    if (error == asio::error::would_block) {
      socket_.async_wait(
          direction == Direction::kRead ? read_wait_type_ : Socket::wait_write,
          [this, direction, attempt, inner = std::move(handler)](asio::error_code result) mutable {
            if (result) return inner(result, std::size_t{0});
            start_operation(direction, attempt, std::move(inner), /*is_resumed=*/true);
          });
    } else if (is_resumed) {
      handler(error, byte_count);
    } else {
      asio::post(get_executor(),
                 [error, byte_count, inner = std::move(handler)]() mutable { inner(error, byte_count); });
    }
  }

  std::size_t write_records(std::span<const asio::const_buffer> buffers, std::size_t max_bytes,
                            asio::error_code& error);
  std::size_t write_staged_records(std::span<const asio::const_buffer> buffers, asio::error_code& error);
  std::unique_lock<std::mutex> lock_if_concurrent() {
    return mutex_ ? std::unique_lock(*mutex_) : std::unique_lock<std::mutex>();
  }
  bool has_pending_tls_input() const;
  bool begin_tls_call(asio::error_code& error);
  asio::error_code translate_tls_result(int result, Direction direction);

  // Null unless writes are concurrent. Guards the TLS state, and keeps the descriptor open during a write.
  std::unique_ptr<std::mutex> mutex_;
  Socket socket_;
  std::unique_ptr<int, DescriptorCloser> detached_descriptor_;  // If this is set, socket_ is closed.
  TlsSession tls_session_;
  // Between peers, a write collects its records in a buffer and sends them with one system call.
  bool is_staging_ = false;
  std::size_t staged_byte_count_ = 0;  // The plaintext of that buffer, which is not yet reported as written.
  Socket::wait_type read_wait_type_ = Socket::wait_read;
  // OpenSSL reports a fatal error once, and forbids further calls. Every later operation returns this.
  asio::error_code fatal_error_;
  bool is_input_ended_ = false;
  bool has_buffered_input_ = false;  // No write changes it, so reading it needs no lock.
};

// True for a TLS protocol or certificate error, as opposed to a socket error.
bool is_tls_error(const asio::error_code& error);

}  // namespace sitelog::net
