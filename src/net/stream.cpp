#include "net/stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "base/check.h"

namespace sitelog::net {
namespace {

std::size_t convert_socket_result(ssize_t result, asio::error_code& error) {
  error = result < 0 ? asio::error_code(errno, asio::system_category()) : asio::error_code{};
  return static_cast<std::size_t>(std::max<ssize_t>(result, 0));
}

std::size_t receive_bytes(int descriptor, asio::mutable_buffer buffer, asio::error_code& error) {
  const std::size_t byte_count =
      convert_socket_result(recv(descriptor, buffer.data(), buffer.size(), 0), error);
  if (!error && byte_count == 0 && buffer.size() != 0) error = asio::error::eof;
  return byte_count;
}

std::size_t send_buffers(int descriptor, std::span<const asio::const_buffer> buffers,
                         asio::error_code& error) {
  if (buffers.size() == 1) {
    return convert_socket_result(send(descriptor, buffers[0].data(), buffers[0].size(), MSG_NOSIGNAL), error);
  }
  std::array<iovec, Stream::kMaxBufferCount> vectors;
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = std::min(buffers.size(), vectors.size())};
  for (std::size_t index = 0; index < message.msg_iovlen; ++index) {
    vectors[index] = {const_cast<void*>(buffers[index].data()), buffers[index].size()};
  }
  return convert_socket_result(sendmsg(descriptor, &message, MSG_NOSIGNAL), error);
}

RecordLayer::Sender make_sender(int descriptor) {
  return [descriptor](asio::const_buffer buffer, asio::error_code& error) {
    return send_buffers(descriptor, {&buffer, 1}, error);
  };
}

}  // namespace

Stream::Stream(Socket socket, TlsContext* tls, Side side) : socket_(std::move(socket)) {
  asio::error_code ignored;  // These fail only on a broken socket, which the first read reports.
  socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  socket_.non_blocking(true, ignored);
  if (tls == nullptr) return;
  handshake_ = std::make_unique<Handshake>();
  handshake_->session = tls->create_session();
  SSL* const session = handshake_->session.get();
  SSL_set_fd(session, socket_.native_handle());
  SSL_set_app_data(session, &handshake_->secrets);
  (side == Side::kClient ? SSL_set_connect_state : SSL_set_accept_state)(session);
  is_tls_ = true;
}

void Stream::require_host(const std::string& host) {
  SITELOG_CHECK(!is_tls_ || SSL_set1_host(handshake_->session.get(), host.c_str()) == 1, "SSL_set1_host: {}",
                take_tls_error());
}

void Stream::continue_handshake(asio::error_code& error) {
  const auto lock = lock_if_concurrent();
  error.clear();
  if (!handshake_) return;
  // OpenSSL keeps the descriptor's number, which another socket may have been given after close().
  error = get_descriptor() >= 0 ? handshake_->error : asio::error::bad_descriptor;
  if (error) return;
  SSL* const session = handshake_->session.get();
  ERR_clear_error();
  errno = 0;
  if (const int result = SSL_do_handshake(session); result != 1) {
    error = translate_handshake_result(result);
    if (error != asio::error::would_block) handshake_->error = error;
    return;
  }
  SITELOG_CHECK(SSL_has_pending(session) == 0, "OpenSSL has read beyond the handshake");
  records_ = std::make_unique<RecordLayer>(*session, handshake_->secrets);
  certificate_.reset(SSL_get1_peer_certificate(session), X509_free);
  read_wait_type_ = Socket::wait_read;
  handshake_.reset();
}

std::size_t Stream::read_some(asio::mutable_buffer buffer, asio::error_code& error) {
  if (!is_tls_) return receive_bytes(get_descriptor(), buffer, error);
  if (!check_records(error)) return 0;
  const std::size_t byte_count =
      records_->read_some(buffer, std::bind_front(receive_bytes, get_descriptor()), error);
  if (is_tls_error(error)) {
    const auto lock = lock_if_concurrent();
    records_->end_output(make_sender(get_descriptor()));
  }
  return byte_count;
}

std::size_t Stream::write_some(std::span<const asio::const_buffer> buffers, asio::error_code& error) {
  const auto lock = lock_if_concurrent();
  if (!is_tls_) return send_buffers(get_descriptor(), buffers, error);
  return check_records(error) ? records_->write_some(buffers, make_sender(get_descriptor()), error) : 0;
}

bool Stream::check_records(asio::error_code& error) {
  error.clear();
  if (!records_) error = asio::error::not_connected;
  if (get_descriptor() < 0) error = asio::error::bad_descriptor;
  return !error;
}

bool Stream::has_sent_finished() const {
  char first_byte = 0;
  return !handshake_ || SSL_get_finished(handshake_->session.get(), &first_byte, 1) > 0;
}

std::string Stream::get_certificate_name() const {
  const X509* certificate = get_certificate();
  if (certificate == nullptr) return {};
  std::array<char, 256> name{};
  const int size =
      X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  return {name.data(), static_cast<std::size_t>(std::max(size, 0))};
}

void Stream::move_to_context(asio::io_context& io_context) {
  asio::error_code error;  // On failure the socket is closed, which the next operation reports.
  const auto protocol = socket_.local_endpoint(error).protocol();
  Socket socket(io_context);
  if (!error) socket.assign(protocol, socket_.release(error), error);
  socket.non_blocking(true, error);
  socket_ = std::move(socket);
}

void Stream::shut_down_output(asio::error_code& error) {
  const auto lock = lock_if_concurrent();
  // Without close_notify, OpenSSL 3 clients report a truncation. A full socket buffer drops only that alert.
  if (records_) records_->end_output(make_sender(get_descriptor()));
  convert_socket_result(shutdown(get_descriptor(), SHUT_WR), error);
}

void Stream::close() {
  const auto lock = lock_if_concurrent();
  asio::error_code ignored;
  socket_.close(ignored);
  detached_descriptor_.reset();
}

void Stream::detach_socket() {
  asio::error_code error;  // On failure the socket is closed, which the next operation reports.
  const int descriptor = socket_.release(error);
  if (!error) detached_descriptor_.reset(new int(descriptor));
}

void Stream::DescriptorCloser::operator()(const int* descriptor) const {
  ::close(*descriptor);
  delete descriptor;
}

asio::error_code Stream::translate_handshake_result(int result) {
  const int system_error = errno;
  switch (const int status = SSL_get_error(handshake_->session.get(), result)) {
    case SSL_ERROR_WANT_READ:
    case SSL_ERROR_WANT_WRITE:
      read_wait_type_ = status == SSL_ERROR_WANT_READ ? Socket::wait_read : Socket::wait_write;
      return asio::error::would_block;
    case SSL_ERROR_ZERO_RETURN:
      return asio::error::eof;
    case SSL_ERROR_SYSCALL:
      return {system_error != 0 ? system_error : ECONNABORTED, asio::system_category()};
    default:
      return make_tls_error(ERR_get_error());
  }
}

}  // namespace sitelog::net
