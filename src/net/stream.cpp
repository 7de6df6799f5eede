#include "net/stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <limits>

#include "base/check.h"

namespace sitelog::net {
namespace {

constexpr std::size_t kMaxTlsRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::size_t kMaxStagedBytes = 16 * kMaxTlsRecordBytes;
constexpr long kStagingBufferBytes = kMaxStagedBytes + 4 * kKiB;  // With each record's header and tag.

class TlsErrorCategory final : public std::error_category {
 public:
  const char* name() const noexcept override { return "tls"; }
  std::string message(int code) const override {
    const char* reason = ERR_reason_error_string(static_cast<unsigned>(code));
    return fmt::format("TLS: {}", reason != nullptr ? reason : "unknown error");
  }
};
const TlsErrorCategory kTlsErrorCategory;

// Returns the plaintext of the next TLS record: the bytes of `buffers` after the first `offset`.
// Copies only if the record spans several buffers.
asio::const_buffer gather_record(std::span<const asio::const_buffer> buffers, std::size_t offset) {
  thread_local std::array<char, kMaxTlsRecordBytes> record;
  std::size_t record_size = 0;
  for (const asio::const_buffer& buffer : buffers) {
    const asio::const_buffer rest = buffer + offset;
    offset -= buffer.size() - rest.size();
    if (record_size == 0 && (rest.size() >= record.size() || &buffer == &buffers.back())) {
      return asio::buffer(rest, record.size());
    }
    record_size += asio::buffer_copy(asio::buffer(record) + record_size, rest);
    if (record_size == record.size()) break;
  }
  return asio::buffer(record, record_size);
}

// OpenSSL flushes the buffer itself after handshake messages and alerts, but not after application data.
void add_staging_buffer(SSL& session) {
  BIO* const buffer = BIO_new(BIO_f_buffer());
  SITELOG_CHECK(buffer != nullptr && BIO_set_write_buffer_size(buffer, kStagingBufferBytes) == 1,
                "BIO_new: {}", take_tls_error());
  BIO* const socket = BIO_new_socket(SSL_get_fd(&session), BIO_NOCLOSE);
  SITELOG_CHECK(socket != nullptr, "BIO_new_socket: {}", take_tls_error());
  SSL_set0_wbio(&session, BIO_push(buffer, socket));
}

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

}  // namespace

bool is_tls_error(const asio::error_code& error) { return error.category() == kTlsErrorCategory; }

Stream::Stream(Socket socket, TlsContext* tls, Side side) : socket_(std::move(socket)) {
  asio::error_code ignored;  // These fail only on a broken socket, which the first read reports.
  socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
  socket_.non_blocking(true, ignored);
  if (tls == nullptr) return;
  tls_session_ = tls->create_session();
  SSL_set_fd(tls_session_.get(), socket_.native_handle());
  is_staging_ = tls->get_mode() == TlsMode::kMutual;
  if (is_staging_) add_staging_buffer(*tls_session_);
  (side == Side::kClient ? SSL_set_connect_state : SSL_set_accept_state)(tls_session_.get());
}

void Stream::require_host(const std::string& host) {
  SITELOG_CHECK(!tls_session_ || SSL_set1_host(tls_session_.get(), host.c_str()) == 1, "SSL_set1_host: {}",
                take_tls_error());
}

void Stream::continue_handshake(asio::error_code& error) {
  const auto lock = lock_if_concurrent();
  error.clear();
  if (!tls_session_ || !begin_tls_call(error)) return;
  const int result = SSL_do_handshake(tls_session_.get());
  if (result != 1) error = translate_tls_result(result, Direction::kRead);
  has_buffered_input_ = result == 1 && has_pending_tls_input();
}

std::size_t Stream::read_some(asio::mutable_buffer buffer, asio::error_code& error) {
  if (!tls_session_) return receive_bytes(get_descriptor(), buffer, error);
  const auto lock = lock_if_concurrent();
  if (!begin_tls_call(error)) return 0;
  std::size_t total_count = 0;
  asio::error_code failure;
  while (total_count < buffer.size() && (total_count == 0 || has_pending_tls_input())) {
    const asio::mutable_buffer rest = buffer + total_count;
    std::size_t byte_count = 0;
    const int result = SSL_read_ex(tls_session_.get(), rest.data(), rest.size(), &byte_count);
    if (result != 1) {
      failure = translate_tls_result(result, Direction::kRead);
      break;
    }
    total_count += byte_count;
  }
  if (total_count == 0) error = failure;  // After some data, the next call reports the error.
  has_buffered_input_ = failure != asio::error::would_block && has_pending_tls_input();
  return total_count;
}

std::size_t Stream::write_some(std::span<const asio::const_buffer> buffers, asio::error_code& error) {
  const auto lock = lock_if_concurrent();
  if (!tls_session_) return send_buffers(get_descriptor(), buffers, error);
  if (!begin_tls_call(error)) return 0;
  return is_staging_ ? write_staged_records(buffers, error)
                     : write_records(buffers, std::numeric_limits<std::size_t>::max(), error);
}

// The caller repeats bytes that are not reported as written, so it also waits for the socket while any are
// staged.
std::size_t Stream::write_staged_records(std::span<const asio::const_buffer> buffers,
                                         asio::error_code& error) {
  if (staged_byte_count_ == 0) staged_byte_count_ = write_records(buffers, kMaxStagedBytes, error);
  if (error) return 0;
  BIO* const staging_buffer = SSL_get_wbio(tls_session_.get());
  if (BIO_flush(staging_buffer) != 1) {
    error = {BIO_should_retry(staging_buffer) ? EWOULDBLOCK : errno, asio::system_category()};
    return 0;
  }
  const std::size_t byte_count = std::min(staged_byte_count_, asio::buffer_size(buffers));
  staged_byte_count_ -= byte_count;
  return byte_count;
}

std::size_t Stream::write_records(std::span<const asio::const_buffer> buffers, std::size_t max_bytes,
                                  asio::error_code& error) {
  std::size_t total_count = 0;
  while (total_count < max_bytes) {
    const asio::const_buffer record = gather_record(buffers, total_count);
    if (record.size() == 0) break;
    std::size_t byte_count = 0;
    const int result = SSL_write_ex(tls_session_.get(), record.data(), record.size(), &byte_count);
    if (result != 1) {
      if (const auto failure = translate_tls_result(result, Direction::kWrite); total_count == 0)
        error = failure;
      break;
    }
    total_count += byte_count;
  }
  return total_count;
}

// Also true for a partial record, which no read can return yet.
bool Stream::has_pending_tls_input() const {
  return fatal_error_ || is_input_ended_ || SSL_has_pending(tls_session_.get()) == 1;
}

bool Stream::has_sent_finished() const {
  char first_byte = 0;
  return SSL_get_finished(tls_session_.get(), &first_byte, 1) > 0;
}

X509* Stream::get_certificate() const {
  return tls_session_ ? SSL_get0_peer_certificate(tls_session_.get()) : nullptr;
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
  if (tls_session_ && begin_tls_call(error) && SSL_is_init_finished(tls_session_.get()) == 1)
    SSL_shutdown(tls_session_.get());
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

// OpenSSL keeps the descriptor's number, which another socket may have been given after close().
bool Stream::begin_tls_call(asio::error_code& error) {
  ERR_clear_error();
  errno = 0;
  error = get_descriptor() >= 0 ? fatal_error_ : asio::error::bad_descriptor;
  return !error;
}

asio::error_code Stream::translate_tls_result(int result, Direction direction) {
  const int system_error = errno;
  switch (const int status = SSL_get_error(tls_session_.get(), result)) {
    case SSL_ERROR_WANT_READ:
    case SSL_ERROR_WANT_WRITE:
      if (direction == Direction::kRead) {
        read_wait_type_ = status == SSL_ERROR_WANT_READ ? Socket::wait_read : Socket::wait_write;
      }
      return asio::error::would_block;
    case SSL_ERROR_ZERO_RETURN:
      // After the other side's close_notify, OpenSSL gives this status to a write whose socket failed too.
      if (direction == Direction::kWrite) return fatal_error_ = asio::error::broken_pipe;
      is_input_ended_ = true;
      return asio::error::eof;
    case SSL_ERROR_SYSCALL:
      return fatal_error_ = {system_error != 0 ? system_error : ECONNABORTED, asio::system_category()};
    default:
      return fatal_error_ = {static_cast<int>(ERR_get_error()), kTlsErrorCategory};
  }
}

}  // namespace sitelog::net
