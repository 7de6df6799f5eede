#include "net/tls/record_layer.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <algorithm>

namespace sitelog::net {
namespace {

constexpr std::size_t kMaxRecordBytes = kRecordHeaderBytes + kMaxRecordContentBytes + 256;
constexpr std::size_t kScratchBytes = 16 * kMaxRecordBytes;  // Bounds one system call.
constexpr std::size_t kMessageHeaderBytes = 4;
constexpr std::size_t kMaxTicketBytes = 1 << 18;
constexpr std::string_view kKeyUpdateHeader{"\x18\0\0\x01", kMessageHeaderBytes};
constexpr std::string_view kKeyUpdateReply{"\x18\0\0\x01\0", kMessageHeaderBytes + 1};

class TlsErrorCategory final : public std::error_category {
 public:
  const char* name() const noexcept override { return "tls"; }
  std::string message(int code) const override {
    const char* reason = ERR_reason_error_string(static_cast<unsigned>(code));
    return fmt::format("TLS: {}", reason != nullptr ? reason : "unknown error");
  }
};
const TlsErrorCategory kTlsErrorCategory;

// Valid until the thread's next read or write.
std::span<char> get_scratch_buffer() {
  thread_local const auto buffer = std::make_unique_for_overwrite<char[]>(kScratchBytes);
  return {buffer.get(), kScratchBytes};
}

std::size_t decode_big_endian(std::string_view bytes) {
  std::size_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<unsigned char>(byte);
  return value;
}

// `bytes` may be a part of `buffer`.
void replace_buffer(std::string& buffer, std::string_view bytes) {
  if (!buffer.empty() || !bytes.empty()) std::string(bytes).swap(buffer);
}

// `line` is a label, the client's random value and a secret in hexadecimal.
void record_secret(const SSL* session, const char* line) {
  auto* const secrets = static_cast<TrafficSecrets*>(SSL_get_app_data(session));
  const std::string_view text = line;
  const bool is_client = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (secrets == nullptr || (!is_client && !text.starts_with("SERVER_TRAFFIC_SECRET_0 "))) return;
  const std::string_view digits = text.substr(text.rfind(' ') + 1);
  std::vector<unsigned char>& secret = is_client ? secrets->client : secrets->server;
  secret.resize(digits.size() / 2);
  if (OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr, digits.data(), '\0') != 1) secret.clear();
}

}  // namespace

asio::error_code make_tls_error(unsigned long code) { return {static_cast<int>(code), kTlsErrorCategory}; }

bool is_tls_error(const asio::error_code& error) { return error.category() == kTlsErrorCategory; }

TrafficSecrets::~TrafficSecrets() {
  for (auto* secret : {&client, &server}) OPENSSL_cleanse(secret->data(), secret->size());
}

void TrafficSecrets::collect_from(SSL_CTX& context) { SSL_CTX_set_keylog_callback(&context, record_secret); }

RecordLayer::RecordLayer(const SSL& session, const TrafficSecrets& secrets)
    : read_cipher_(*SSL_get_current_cipher(&session),
                   SSL_is_server(&session) == 1 ? secrets.client : secrets.server),
      is_server_(SSL_is_server(&session) == 1),
      write_cipher_(*SSL_get_current_cipher(&session), is_server_ ? secrets.server : secrets.client) {
  // RFC 6066: the client may have asked for records of 512 to 4096 bytes.
  const std::uint8_t code = SSL_SESSION_get_max_fragment_length(SSL_get0_session(&session));
  if (code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096)
    max_content_bytes_ = std::size_t{256} << code;
}

bool RecordLayer::has_buffered_input() const {
  return !plaintext_.empty() || has_complete_record_ || read_error_;
}

std::size_t RecordLayer::read_some(asio::mutable_buffer buffer, const Receiver& receive,
                                   asio::error_code& error) {
  std::string_view input = std::string_view(ciphertext_).substr(ciphertext_offset_);
  const bool is_receiving = !has_buffered_input();
  if (is_receiving) {
    const std::span<char> scratch = get_scratch_buffer();
    const std::size_t old_byte_count = input.copy(scratch.data(), input.size());
    const std::size_t max_byte_count = std::clamp(buffer.size(), kMaxRecordBytes, scratch.size());
    const std::size_t byte_count =
        receive(asio::buffer(scratch.data() + old_byte_count, max_byte_count - old_byte_count), error);
    if (error && error != asio::error::would_block) read_error_ = error;
    if (error) return 0;
    input = {scratch.data(), old_byte_count + byte_count};
  }
  std::size_t total_count = take_plaintext(buffer);
  std::size_t record_bytes = measure_record(input);
  for (; record_bytes > 0 && total_count < buffer.size(); record_bytes = measure_record(input)) {
    total_count += open_record(input.substr(0, record_bytes), buffer + total_count);
    input.remove_prefix(record_bytes);
  }
  has_complete_record_ = record_bytes > 0;
  if (is_receiving || !has_complete_record_) replace_buffer(ciphertext_, input);
  ciphertext_offset_ = ciphertext_.size() - input.size();
  error.clear();
  if (total_count == 0 && buffer.size() != 0) error = read_error_ ? read_error_ : asio::error::would_block;
  return total_count;
}

std::size_t RecordLayer::take_plaintext(asio::mutable_buffer buffer) {
  const std::size_t byte_count = plaintext_.copy(static_cast<char*>(buffer.data()), buffer.size());
  replace_buffer(plaintext_, std::string_view(plaintext_).substr(byte_count));
  return byte_count;
}

std::size_t RecordLayer::measure_record(std::string_view input) {
  if (read_error_ || input.size() < kRecordHeaderBytes) return 0;
  const std::size_t record_bytes = kRecordHeaderBytes + decode_big_endian(input.substr(3, 2));
  if (static_cast<ContentType>(input[0]) != ContentType::kApplicationData) {
    reject_input(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_BAD_RECORD_TYPE);
  } else if (record_bytes > kMaxRecordBytes) {
    reject_input(SSL_AD_RECORD_OVERFLOW, SSL_R_ENCRYPTED_LENGTH_TOO_LONG);
  } else if (record_bytes < kRecordOverheadBytes) {
    reject_input(SSL_AD_DECODE_ERROR, SSL_R_LENGTH_TOO_SHORT);
  }
  return read_error_ || record_bytes > input.size() ? 0 : record_bytes;
}

std::size_t RecordLayer::open_record(std::string_view record, asio::mutable_buffer buffer) {
  const std::size_t plaintext_bytes = record.size() - kRecordHeaderBytes - kRecordTagBytes;
  std::string overflow(plaintext_bytes > buffer.size() ? plaintext_bytes : 0, '\0');
  char* const plaintext = overflow.empty() ? static_cast<char*>(buffer.data()) : overflow.data();
  if (!read_cipher_.open_record(record, plaintext)) {
    reject_input(SSL_AD_BAD_RECORD_MAC, SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC);
    return 0;
  }
  // The type is the last byte before the padding. A record of only padding gets the invalid type 0.
  const std::size_t type_index = std::string_view(plaintext, plaintext_bytes).find_last_not_of('\0');
  const std::string_view content(plaintext, type_index == std::string_view::npos ? 0 : type_index);
  const auto type = static_cast<ContentType>(plaintext[content.size()]);
  if (content.size() > kMaxRecordContentBytes) {
    reject_input(SSL_AD_RECORD_OVERFLOW, SSL_R_DATA_LENGTH_TOO_LONG);
  } else if (type == ContentType::kHandshake && !content.empty()) {
    handle_handshake_bytes(content);
  } else if (type == ContentType::kAlert && handshake_message_.empty()) {
    handle_alert(content);
  } else if (type != ContentType::kApplicationData || !handshake_message_.empty()) {
    reject_input(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_UNEXPECTED_RECORD);
  } else if (overflow.empty()) {
    return content.size();
  } else {
    const std::size_t byte_count = content.copy(static_cast<char*>(buffer.data()), buffer.size());
    plaintext_ = content.substr(byte_count);
    return byte_count;
  }
  return 0;
}

void RecordLayer::handle_alert(std::string_view content) {
  if (content.size() != 2) return reject_input(SSL_AD_DECODE_ERROR, SSL_R_INVALID_ALERT);
  const auto alert = static_cast<unsigned char>(content[1]);
  if (alert == SSL_AD_CLOSE_NOTIFY) {
    read_error_ = asio::error::eof;
  } else if (alert != SSL_AD_USER_CANCELLED) {  // Java sends that one before close_notify.
    read_error_ = make_tls_error(ERR_PACK(ERR_LIB_SSL, 0, SSL_AD_REASON_OFFSET + alert));
    has_failed_ = true;
  }
}

// Only KeyUpdate and a server's NewSessionTicket may follow the handshake. No session is resumed.
void RecordLayer::handle_handshake_bytes(std::string_view content) {
  std::string_view rest = handshake_message_.append(content);
  while (rest.size() >= kMessageHeaderBytes) {
    const std::size_t message_bytes = kMessageHeaderBytes + decode_big_endian(rest.substr(1, 3));
    const bool is_ticket =
        !is_server_ && rest[0] == SSL3_MT_NEWSESSION_TICKET && message_bytes <= kMaxTicketBytes;
    if (!is_ticket && !rest.starts_with(kKeyUpdateHeader))
      return reject_input(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_UNEXPECTED_MESSAGE);
    if (message_bytes > rest.size()) break;
    if (!is_ticket) {
      // Otherwise: bytes that the old key protected would count as protected by the new one.
      if (message_bytes < rest.size())
        return reject_input(SSL_AD_UNEXPECTED_MESSAGE, SSL_R_NOT_ON_RECORD_BOUNDARY);
      if (rest.back() != SSL_KEY_UPDATE_NOT_REQUESTED && rest.back() != SSL_KEY_UPDATE_REQUESTED)
        return reject_input(SSL_AD_ILLEGAL_PARAMETER, SSL_R_BAD_KEY_UPDATE);
      if (rest.back() == SSL_KEY_UPDATE_REQUESTED) is_key_update_requested_ = true;
      read_cipher_.update_keys();
    }
    rest.remove_prefix(message_bytes);
  }
  replace_buffer(handshake_message_, rest);
}

void RecordLayer::reject_input(std::uint8_t alert, int reason) {
  read_error_ = make_tls_error(ERR_PACK(ERR_LIB_SSL, 0, reason));
  fatal_alert_ = alert;
  has_failed_ = true;
}

std::size_t RecordLayer::write_some(std::span<const asio::const_buffer> buffers, const Sender& send,
                                    asio::error_code& error) {
  error = has_failed_ ? read_error_ : write_error_;
  const std::size_t byte_count = asio::buffer_size(buffers);
  std::size_t total_count = 0;
  while (!error && total_count < byte_count) {
    std::string_view records = sealed_byte_count_ == 0 ? seal_records(buffers, total_count) : unsent_records_;
    if (!records.empty()) records.remove_prefix(send(asio::buffer(records), error));
    replace_buffer(unsent_records_, records);
    if (error && error != asio::error::would_block) write_error_ = error;
    if (!error && !records.empty()) error = asio::error::would_block;
    if (error) break;
    const std::size_t sent_count = std::min(sealed_byte_count_, byte_count - total_count);
    sealed_byte_count_ -= sent_count;
    total_count += sent_count;
  }
  if (total_count > 0) error.clear();
  return total_count;
}

std::string_view RecordLayer::seal_records(std::span<const asio::const_buffer> buffers, std::size_t offset) {
  const std::span<char> scratch = get_scratch_buffer();
  std::size_t size = 0;
  if (is_key_update_requested_ && is_key_update_requested_.exchange(false)) {
    size = seal_message(ContentType::kHandshake, kKeyUpdateReply, scratch.data());
    write_cipher_.update_keys();
  }
  while (size + kMaxRecordBytes <= scratch.size()) {
    const asio::mutable_buffer content(&scratch[size + kRecordHeaderBytes], max_content_bytes_);
    std::size_t content_bytes = 0;
    while (!buffers.empty() && content_bytes < content.size()) {
      const std::size_t copied_count = asio::buffer_copy(content + content_bytes, buffers.front() + offset);
      content_bytes += copied_count;
      offset += copied_count;
      if (offset < buffers.front().size()) continue;
      offset -= buffers.front().size();
      buffers = buffers.subspan(1);
    }
    if (content_bytes == 0) break;
    write_cipher_.seal_record(ContentType::kApplicationData,
                              scratch.subspan(size, content_bytes + kRecordOverheadBytes));
    size += content_bytes + kRecordOverheadBytes;
    sealed_byte_count_ += content_bytes;
  }
  return {scratch.data(), size};
}

std::size_t RecordLayer::seal_message(ContentType type, std::string_view content, char* output) {
  content.copy(output + kRecordHeaderBytes, content.size());
  write_cipher_.seal_record(type, {output, content.size() + kRecordOverheadBytes});
  return content.size() + kRecordOverheadBytes;
}

void RecordLayer::end_output(const Sender& send) {
  const bool has_failed = has_failed_;
  if (std::exchange(write_error_, asio::error::broken_pipe) || !unsent_records_.empty() ||
      (has_failed && !fatal_alert_))
    return;
  const std::array<char, 2> alert{static_cast<char>(has_failed ? SSL3_AL_FATAL : SSL3_AL_WARNING),
                                  static_cast<char>(has_failed ? *fatal_alert_ : SSL_AD_CLOSE_NOTIFY)};
  std::array<char, alert.size() + kRecordOverheadBytes> record{};
  seal_message(ContentType::kAlert, {alert.data(), alert.size()}, record.data());
  asio::error_code ignored;
  send(asio::buffer(record), ignored);
}

}  // namespace sitelog::net
