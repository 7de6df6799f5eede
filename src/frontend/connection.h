#pragma once

#include <span>
#include <string>

#include "net/stream.h"

namespace sitelog::frontend {

// A client socket with its unparsed input and unsent output. An idle connection holds no buffer, because it
// reads into its thread's. Never blocks. Not thread-safe.
class Connection {
 public:
  static constexpr std::size_t kReadBytes = 64 * kKiB;
  static constexpr std::size_t kScratchBytes = 2 * kReadBytes;

  explicit Connection(net::Stream stream)
      : stream_(std::move(stream)), is_handshake_done_(!stream_.is_tls()) {}

  // Reads up to `read_bytes`, which is at most kReadBytes, and returns all unparsed input, which may lie in
  // `scratch`. Pass its unconsumed end to keep_input before `scratch` is used again.
  std::span<char> receive_input(std::span<char, kScratchBytes> scratch, std::size_t read_bytes);
  void keep_input(std::span<char> rest);

  // Keeps the buffers' memory while they are empty, for a connection that is never idle for long.
  void retain_buffers() { max_idle_buffer_bytes_ = 256 * kKiB; }

  // Replies are appended to this.
  std::string& get_output() { return output_; }
  void send_output();

  // True if input has arrived that is not parsed yet.
  bool has_waiting_input();

  // True while the kernel holds output that the client's host has not acknowledged.
  bool has_unacked_output();

  // Returns true if the kernel has sent all output. Otherwise get_awaited_events includes that event. Call it
  // only after the last reply.
  bool flush_socket();

  // Ends the output stream. The socket stays open until the client closes it, because closing with unread
  // input would send a reset that discards replies the client has not read yet.
  void shut_down_output();
  void close();

  // Returns the epoll events to wait for.
  std::uint32_t get_awaited_events(bool should_read) const;
  int get_descriptor() { return stream_.get_descriptor(); }
  bool is_key_exchange_done() const { return is_handshake_done_ || stream_.has_sent_finished(); }
  bool has_decrypted_input() const { return can_read_buffered_input_; }
  bool is_input_ended() const { return is_input_ended_; }
  bool is_broken() const { return is_broken_; }
  std::size_t get_unparsed_bytes() const { return input_.size() - parsed_byte_count_; }
  std::size_t get_unsent_bytes() const { return output_.size() - sent_byte_count_; }
  std::size_t get_buffered_bytes() const { return input_.capacity() + output_.capacity(); }

 private:
  std::size_t read_socket(std::span<char> buffer);
  void clear_buffer(std::string& buffer) const;

  net::Stream stream_;
  std::string input_;
  std::size_t parsed_byte_count_ = 0;  // Of input_.
  std::string output_;
  std::size_t sent_byte_count_ = 0;  // Of output_.
  std::uint32_t max_idle_buffer_bytes_ = 2 * kKiB;
  bool is_handshake_done_;
  bool can_read_buffered_input_ = false;  // TLS holds input that the socket's readiness does not announce.
  bool is_input_ended_ = false;
  bool is_broken_ = false;
  bool is_flushing_ = false;
};

}  // namespace sitelog::frontend
