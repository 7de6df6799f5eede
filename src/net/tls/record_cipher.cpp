#include "net/tls/record_cipher.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <string>

#include "base/check.h"
#include "net/tls/tls.h"

namespace sitelog::net {
namespace {

unsigned char* cast_bytes(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
const unsigned char* cast_bytes(const char* bytes) { return reinterpret_cast<const unsigned char*>(bytes); }

bool transform_bytes(EVP_CIPHER_CTX* context, std::string_view input, char* output) {
  int byte_count = 0;
  return EVP_CipherUpdate(context, cast_bytes(output), &byte_count, cast_bytes(input.data()),
                          static_cast<int>(input.size())) == 1;
}

bool finish_record(EVP_CIPHER_CTX* context) {
  int byte_count = 0;
  unsigned char unused = 0;  // These ciphers hold no bytes back.
  return EVP_CipherFinal_ex(context, &unused, &byte_count) == 1;
}

}  // namespace

RecordCipher::RecordCipher(const SSL_CIPHER& suite, std::span<const unsigned char> secret)
    : algorithm_(EVP_CIPHER_fetch(nullptr, OBJ_nid2sn(SSL_CIPHER_get_cipher_nid(&suite)), nullptr),
                 EVP_CIPHER_free),
      digest_(SSL_CIPHER_get_handshake_digest(&suite)),
      secret_(secret.begin(), secret.end()) {
  SITELOG_CHECK(algorithm_ && digest_ != nullptr && std::ssize(secret_) == EVP_MD_get_size(digest_),
                "cannot use cipher suite {} with a secret of {} bytes", SSL_CIPHER_get_name(&suite),
                secret_.size());
  derive_keys();
}

RecordCipher::~RecordCipher() {
  OPENSSL_cleanse(key_.data(), key_.size());
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

// HKDF-Expand-Label with an empty context. No output is longer than the digest, so it is one HMAC.
void RecordCipher::expand_secret(std::string_view label, std::span<unsigned char> output) const {
  constexpr std::string_view kPrefix = "tls13 ";
  std::string message{0, static_cast<char>(output.size()), static_cast<char>(kPrefix.size() + label.size())};
  message.append(kPrefix).append(label).append({0, 1});  // The context's length, and HKDF's block number.
  std::array<unsigned char, EVP_MAX_MD_SIZE> block{};
  SITELOG_CHECK(HMAC(digest_, secret_.data(), static_cast<int>(secret_.size()), cast_bytes(message.data()),
                     message.size(), block.data(), nullptr) != nullptr,
                "HMAC: {}", take_tls_error());
  std::copy_n(block.begin(), output.size(), output.begin());
  OPENSSL_cleanse(block.data(), block.size());
}

void RecordCipher::derive_keys() {
  expand_secret("key",
                std::span(key_).first(static_cast<std::size_t>(EVP_CIPHER_get_key_length(algorithm_.get()))));
  expand_secret("iv", initialization_vector_);
  sequence_number_ = 0;
}

void RecordCipher::update_keys() {
  expand_secret("traffic upd", secret_);
  derive_keys();
}

EVP_CIPHER_CTX* RecordCipher::start_record(const char* header, bool is_encrypting) {
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const context = owner.get();
  SITELOG_CHECK(context != nullptr, "EVP_CIPHER_CTX_new: {}", take_tls_error());
  auto nonce = initialization_vector_;
  for (std::size_t index = 0; index < sizeof(sequence_number_); ++index)
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(sequence_number_ >> (8 * index));
  ++sequence_number_;
  // Naming the algorithm again would reallocate the context's state.
  const bool has_algorithm = EVP_CIPHER_CTX_get0_cipher(context) == algorithm_.get();
  SITELOG_CHECK(EVP_CipherInit_ex2(context, has_algorithm ? nullptr : algorithm_.get(), key_.data(),
                                   nonce.data(), is_encrypting ? 1 : 0, nullptr) == 1 &&
                    transform_bytes(context, {header, kRecordHeaderBytes}, nullptr),
                "cannot start a TLS record: {}", take_tls_error());
  return context;
}

void RecordCipher::seal_record(ContentType type, std::span<char> record) {
  const std::size_t length = record.size() - kRecordHeaderBytes;
  const std::array<char, kRecordHeaderBytes> header{static_cast<char>(ContentType::kApplicationData), 3, 3,
                                                    static_cast<char>(length >> 8),
                                                    static_cast<char>(length)};
  std::ranges::copy(header, record.begin());
  const std::span<char> body = record.subspan(kRecordHeaderBytes, length - kRecordTagBytes);
  body.back() = static_cast<char>(type);
  EVP_CIPHER_CTX* const context = start_record(record.data(), /*is_encrypting=*/true);
  SITELOG_CHECK(transform_bytes(context, {body.data(), body.size()}, body.data()) && finish_record(context) &&
                    EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kRecordTagBytes,
                                        record.last(kRecordTagBytes).data()) == 1,
                "cannot encrypt a TLS record: {}", take_tls_error());
}

bool RecordCipher::open_record(std::string_view record, char* plaintext) {
  const std::string_view body =
      record.substr(kRecordHeaderBytes, record.size() - kRecordHeaderBytes - kRecordTagBytes);
  std::array<char, kRecordTagBytes> tag{};
  record.copy(tag.data(), tag.size(), record.size() - tag.size());
  EVP_CIPHER_CTX* const context = start_record(record.data(), /*is_encrypting=*/false);
  const bool is_authentic =
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kRecordTagBytes, tag.data()) == 1 &&
      transform_bytes(context, body, plaintext) && finish_record(context);
  if (!is_authentic) OPENSSL_cleanse(plaintext, body.size());
  return is_authentic;
}

}  // namespace sitelog::net
