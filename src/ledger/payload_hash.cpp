#include "ledger/payload_hash.h"

#include <openssl/evp.h>
#include <xxhash.h>

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "base/encoding.h"
#include "store/model/change.h"

namespace sitelog::ledger {

PayloadHash PayloadHash::compute_from_payload(std::string_view payload) {
  // EVP_sha256() would make each call look the algorithm up under a lock.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  // A new context would change the algorithm's reference count, which all threads share.
  thread_local const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                                     EVP_MD_CTX_free);
  const bool has_succeeded = context && EVP_DigestInit_ex2(context.get(), algorithm, nullptr) == 1 &&
                             EVP_DigestUpdate(context.get(), payload.data(), payload.size()) == 1 &&
                             EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) == 1;
  SITELOG_CHECK(has_succeeded, "SHA-256 failed: payload size={}", payload.size());
  PayloadHash hash;
  std::copy_n(digest.begin(), kDigestBytes, hash.bytes_.begin());
  return hash;
}

std::optional<PayloadHash> PayloadHash::decode_bytes(std::string_view bytes) {
  if (bytes.size() != kDigestBytes && bytes.size() != kMaxBytes && bytes.size() != sizeof(OldHash))
    return std::nullopt;
  PayloadHash hash;
  std::ranges::copy(bytes, hash.bytes_.begin());
  hash.byte_count_ = static_cast<std::uint8_t>(bytes.size());
  if (hash.is_compressed() && hash.get_plain_size() > store::kMaxPayloadBytes) return std::nullopt;
  return hash;
}

PayloadHash::OldHash PayloadHash::compute_old_hash(std::string_view payload) {
  XXH128_canonical_t hash;
  XXH128_canonicalFromHash(&hash, XXH3_128bits(payload.data(), payload.size()));
  return std::bit_cast<OldHash>(hash);
}

std::uint32_t PayloadHash::get_plain_size() const { return load_value<std::uint32_t>(&bytes_[kDigestBytes]); }

void PayloadHash::set_plain_size(std::uint32_t byte_count) {
  std::ranges::copy(view_bytes(byte_count), &bytes_[kDigestBytes]);
  byte_count_ = kMaxBytes;
}

}  // namespace sitelog::ledger
