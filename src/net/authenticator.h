#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "config/config.h"

namespace sitelog::net {

// The user that `AUTH password` names.
inline constexpr std::string_view kDefaultUserName = "default";

// Returns the first line of the user's password file. Rejects an empty password.
Result<std::string> read_password(const config::UserConfig& user);

using CredentialDigest = std::array<unsigned char, 32>;
CredentialDigest hash_credentials(std::string_view name, std::string_view password);

// Checks clients' passwords. Immutable, so it is thread-safe.
class Authenticator {
 public:
  static Result<Authenticator> load(const std::vector<config::UserConfig>& users);

  // False if no user is configured; every client then has Role::kAdmin.
  bool is_required() const { return !users_.empty(); }

  // The running time depends neither on which user matches nor on how much of the password does.
  std::optional<config::Role> authenticate_user(std::string_view name, std::string_view password) const;

 private:
  struct User {
    CredentialDigest credential_digest;
    config::Role role;
  };
  std::vector<User> users_;
};

}  // namespace sitelog::net
