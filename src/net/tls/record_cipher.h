// The protection of TLS 1.3 records (RFC 8446, sections 5.2, 5.3 and 7). OpenSSL does all cryptography.
#pragma once

#include <openssl/ssl.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace sitelog::net {

inline constexpr std::size_t kRecordHeaderBytes = 5;
inline constexpr std::size_t kRecordTagBytes = 16;
inline constexpr std::size_t kRecordOverheadBytes =
    kRecordHeaderBytes + 1 + kRecordTagBytes;  // 1 is the type.
inline constexpr std::size_t kMaxRecordContentBytes = 16384;

enum class ContentType : std::uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

// The keys of one direction of a connection. All connections of a thread share one cipher context, so a
// connection that has left the CPU cache costs two cache lines. Not thread-safe.
//
// Invariant: each sequence number is used once with each key.
class RecordCipher {
 public:
  // `secret` is the direction's first application traffic secret, with which no record has been sent.
  RecordCipher(const SSL_CIPHER& suite, std::span<const unsigned char> secret);
  ~RecordCipher();
  RecordCipher(const RecordCipher&) = delete;
  RecordCipher& operator=(const RecordCipher&) = delete;

  // Completes `record` in place. It has kRecordOverheadBytes more than its content, which follows the header.
  void seal_record(ContentType type, std::span<char> record);
  // Writes all but kRecordHeaderBytes + kRecordTagBytes of the complete `record` to `plaintext`: the content,
  // its type and any padding. Returns false, and erases those bytes, unless the record is authentic.
  [[nodiscard]] bool open_record(std::string_view record, char* plaintext);
  // Must follow each KeyUpdate message.
  void update_keys();

 private:
  void derive_keys();
  void expand_secret(std::string_view label, std::span<unsigned char> output) const;
  EVP_CIPHER_CTX* start_record(const char* header, bool is_encrypting);

  std::shared_ptr<EVP_CIPHER> algorithm_;
  std::uint64_t sequence_number_ = 0;
  std::array<unsigned char, 32> key_{};
  std::array<unsigned char, 12> initialization_vector_{};
  const EVP_MD* digest_;
  std::vector<unsigned char> secret_;
};

}  // namespace sitelog::net
