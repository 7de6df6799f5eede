#pragma once

#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/connector.h"
#include "net/pooled_handshake.h"
#include "net/stream.h"
#include "tools/bench/request.h"
#include "tools/bench/socket_poller.h"

namespace sitelog::bench {

struct Credentials {
  std::shared_ptr<net::TlsContext> tls;  // Null without TLS.
  std::string user_name;                 // Empty without authentication.
  std::string password;
  // Null without TLS. On a connection's own thread, a handshake would delay that thread's other connections.
  std::shared_ptr<asio::thread_pool> handshake_pool;
};

// One pipelined RESP2 connection. Use it only on its io_context's thread. It cannot be reopened.
class Connection final : public std::enable_shared_from_this<Connection>, public SocketPoller::Handler {
 public:
  // No function is called from within a call on the Connection, or after close().
  class Listener {
   public:
    virtual ~Listener() = default;
    // The server accepted the connection (the first call), or output that had blocked is now written.
    virtual void handle_writable() = 0;
    virtual void handle_reply(Reply reply, TimePoint arrival_time) = 0;
    virtual void handle_disconnect(std::string_view reason) = 0;
  };

  // `credentials` and `listener` must be valid until close().
  static std::shared_ptr<Connection> open(asio::io_context& io_context, const std::string& address,
                                          const Credentials& credentials, Listener& listener);
  Connection(asio::io_context& io_context, const Credentials& credentials, Listener& listener);

  bool is_writable() const { return is_accepted_ && !is_write_blocked_; }
  // While is_writable(), append commands and then call flush_output.
  std::string& get_output() { return output_; }
  void flush_output();
  // Call it from the listener. Further replies, and the server's close, stay in the socket.
  void stop_reading();
  void close();  // Must precede the destruction of the io_context.

 private:
  void connect_socket(asio::io_context& io_context, const std::string& address);
  void start_handshake();
  void start_session();
  void handle_events(std::uint32_t events) override;
  void update_events();
  void read_input();
  void dispatch_replies();
  void post_failure(std::string reason);
  void report_failure(std::string_view reason);

  const Credentials& credentials_;
  Listener* listener_;                         // Null once closed.
  std::shared_ptr<net::Connector> connector_;  // Set until it has finished.
  asio::io_context::executor_type executor_;
  SocketPoller& poller_;
  std::uint32_t awaited_events_ = 0;
  std::optional<net::Stream> stream_;
  net::PooledHandshake handshake_;
  bool is_accepted_ = false;
  bool is_reading_ = true;
  bool is_write_blocked_ = false;
  std::string output_;
  std::size_t written_bytes_ = 0;
  std::vector<char> input_;
  std::size_t input_bytes_ = 0;
  std::vector<resp::ReplyToken> tokens_;
};

}  // namespace sitelog::bench
