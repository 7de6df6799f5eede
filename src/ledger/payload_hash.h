#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace sitelog::ledger {

// Identifies a transfer's payload to its retries, also after the payload has expired. If the stored payload
// is compressed, its plain size follows the digest.
class PayloadHash {
 public:
  static constexpr std::size_t kDigestBytes = 20;
  static constexpr std::size_t kMaxBytes = kDigestBytes + sizeof(std::uint32_t);
  using OldHash = std::array<char, 16>;  // XXH3-128, which releases up to 0.2.0 stored.

  // The first kDigestBytes of SHA-256, so that a writer cannot construct two payloads with one hash.
  static PayloadHash compute_from_payload(std::string_view payload);
  static OldHash compute_old_hash(std::string_view payload);
  // Also accepts an OldHash.
  static std::optional<PayloadHash> decode_bytes(std::string_view bytes);

  std::string_view get_bytes() const { return {bytes_.data(), byte_count_}; }
  bool is_old() const { return byte_count_ == sizeof(OldHash); }
  // Requires that neither is old.
  bool has_digest_of(const PayloadHash& other) const {
    return get_bytes().substr(0, kDigestBytes) == other.get_bytes().substr(0, kDigestBytes);
  }
  bool is_compressed() const { return byte_count_ == kMaxBytes; }
  std::uint32_t get_plain_size() const;  // Requires is_compressed.
  void set_plain_size(std::uint32_t byte_count);
  bool operator==(const PayloadHash&) const = default;

 private:
  std::array<char, kMaxBytes> bytes_{};
  std::uint8_t byte_count_ = kDigestBytes;
};

}  // namespace sitelog::ledger
