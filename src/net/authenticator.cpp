#include "net/authenticator.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <fstream>

namespace sitelog::net {

CredentialDigest hash_credentials(std::string_view name, std::string_view password) {
  const std::string text = fmt::format("{}:{}{}", name.size(), name, password);
  CredentialDigest digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return digest;
}

Result<std::string> read_password(const config::UserConfig& user) {
  std::ifstream file(user.password_file);
  if (!file) {
    return make_error("cannot read password_file {} of user {}: {}", user.password_file.string(), user.name,
                      std::generic_category().message(errno));
  }
  std::string password;
  std::getline(file, password);
  if (password.ends_with('\r')) password.pop_back();
  if (password.starts_with("\xEF\xBB\xBF")) password.erase(0, 3);  // The byte order mark of UTF-8.
  if (password.empty()) {
    return make_error("password_file {} of user {} has no password on its first line",
                      user.password_file.string(), user.name);
  }
  return password;
}

Result<Authenticator> Authenticator::load(const std::vector<config::UserConfig>& users) {
  Authenticator authenticator;
  for (const config::UserConfig& user : users) {
    const auto password = read_password(user);
    if (!password) return tl::unexpected(password.error());
    authenticator.users_.push_back({hash_credentials(user.name, *password), user.role});
  }
  return authenticator;
}

std::optional<config::Role> Authenticator::authenticate_user(std::string_view name,
                                                             std::string_view password) const {
  const auto digest = hash_credentials(name, password);
  std::optional<config::Role> role;
  for (const User& user : users_) {
    if (CRYPTO_memcmp(digest.data(), user.credential_digest.data(), digest.size()) == 0) role = user.role;
  }
  return role;
}

}  // namespace sitelog::net
