// The records of a TLS 1.3 connection whose handshake OpenSSL has finished (RFC 8446, sections 4.6.3, 5 and
// 6). It replaces SSL_read and SSL_write, as Linux's kernel TLS does. See journal/decisions/tls-records.md.
#pragma once

#include <asio/buffer.hpp>
#include <asio/error.hpp>
#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "net/tls/record_cipher.h"

namespace sitelog::net {

// `code` is from OpenSSL's error queue.
asio::error_code make_tls_error(unsigned long code);
// True for a TLS protocol or certificate error, as opposed to a socket error.
bool is_tls_error(const asio::error_code& error);

// What OpenSSL reports during a handshake.
struct TrafficSecrets {
  ~TrafficSecrets();
  // Makes the sessions of `context` report to the TrafficSecrets that is their application data, if any.
  static void collect_from(SSL_CTX& context);

  std::vector<unsigned char> client;
  std::vector<unsigned char> server;
};

// Performs no I/O. One thread may read while another writes. An idle connection holds no buffer.
class RecordLayer {
 public:
  // These have the results of Stream::read_some and write_some on a plain socket.
  using Receiver = std::function<std::size_t(asio::mutable_buffer, asio::error_code&)>;
  using Sender = std::function<std::size_t(asio::const_buffer, asio::error_code&)>;

  // `session` must have read no byte beyond its handshake, and written none.
  RecordLayer(const SSL& session, const TrafficSecrets& secrets);

  // Calls `receive` at most once. An error that follows data is reported by the next call, and by all later
  // ones.
  std::size_t read_some(asio::mutable_buffer buffer, const Receiver& receive, asio::error_code& error);
  // True if read_some has a result without `receive`.
  bool has_buffered_input() const;

  // Bytes count as written once their whole record is sent. The next call must begin with the others.
  std::size_t write_some(std::span<const asio::const_buffer> buffers, const Sender& send,
                         asio::error_code& error);
  // Sends the alert that a failed read requires, or else close_notify, unless the socket is full. Later
  // writes fail.
  void end_output(const Sender& send);

 private:
  std::size_t take_plaintext(asio::mutable_buffer buffer);
  // Returns the size of the first record if it is complete, and otherwise 0.
  std::size_t measure_record(std::string_view input);
  // Returns the number of bytes that it wrote to `buffer`.
  std::size_t open_record(std::string_view record, asio::mutable_buffer buffer);
  void handle_alert(std::string_view content);
  void handle_handshake_bytes(std::string_view content);
  void reject_input(std::uint8_t alert, int reason);

  // Seals the first bytes of `buffers` after `offset`, and sets sealed_byte_count_.
  std::string_view seal_records(std::span<const asio::const_buffer> buffers, std::size_t offset);
  std::size_t seal_message(ContentType type, std::string_view content, char* output);

  // The reader's.
  RecordCipher read_cipher_;
  std::string ciphertext_;  // Received, and not opened from ciphertext_offset_ on.
  std::size_t ciphertext_offset_ = 0;
  std::string plaintext_;          // Opened, but too long for the caller's buffer.
  std::string handshake_message_;  // An incomplete one.
  asio::error_code read_error_;
  bool has_complete_record_ = false;  // In ciphertext_.
  const bool is_server_;

  // From the reader to the writer.
  std::atomic<bool> is_key_update_requested_ = false;
  std::atomic<bool> has_failed_ = false;  // read_error_ is a TLS error, and it and fatal_alert_ are final.
  std::optional<std::uint8_t> fatal_alert_;

  // The writer's.
  RecordCipher write_cipher_;
  std::size_t max_content_bytes_ = kMaxRecordContentBytes;
  std::string unsent_records_;
  std::size_t sealed_byte_count_ = 0;  // Plaintext that is sealed, but not yet reported as written.
  asio::error_code write_error_;
};

}  // namespace sitelog::net
