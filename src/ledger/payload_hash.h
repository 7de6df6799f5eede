#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace sitelog::ledger {

// Identifies a transfer's payload to its retries, also after the payload has expired.
class PayloadHash {
 public:
  static constexpr std::size_t kMaxBytes = 20;

  // The first kMaxBytes of SHA-256, so that a writer cannot construct two payloads with one hash.
  static PayloadHash compute_from_payload(std::string_view payload);
  // Also accepts the 16 bytes of XXH3-128 that releases up to 0.2.0 stored.
  static std::optional<PayloadHash> decode_bytes(std::string_view bytes);

  std::string_view get_bytes() const { return {bytes_.data(), byte_count_}; }
  // `payload_hash` must be compute_from_payload(payload).
  bool matches_payload(std::string_view payload, const PayloadHash& payload_hash) const;
  bool operator==(const PayloadHash&) const = default;

 private:
  std::array<char, kMaxBytes> bytes_{};
  std::uint8_t byte_count_ = kMaxBytes;
};

}  // namespace sitelog::ledger
