#include "archive/format/sha256.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <memory>

#include "base/check.h"

namespace sitelog::archive {

Sha256 compute_sha256(std::span<const std::string_view> parts) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  bool is_valid = context != nullptr && EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr) == 1;
  for (const std::string_view part : parts)
    is_valid = is_valid && EVP_DigestUpdate(context.get(), part.data(), part.size()) == 1;
  Sha256 hash{};
  is_valid = is_valid && EVP_DigestFinal_ex(context.get(), hash.data(), nullptr) == 1;
  SITELOG_CHECK(is_valid, "OpenSSL cannot compute SHA-256");
  return hash;
}

std::string format_sha256(const Sha256& hash) { return fmt::format("{:02x}", fmt::join(hash, "")); }

}  // namespace sitelog::archive
