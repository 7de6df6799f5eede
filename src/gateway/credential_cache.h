#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "frontend/link_protocol.h"
#include "frontend/server_context.h"
#include "net/authenticator.h"

namespace sitelog::gateway {

// The users and passwords that one thread's clients have presented. A gateway reads no client's password
// file: a node checks each password, and each link proves it again. No I/O. Not thread-safe.
class CredentialCache {
 public:
  struct Credential {
    std::string user;
    std::string password;
    std::optional<config::Role> role;  // Unset while it is pending.
    std::size_t waiter_count = 0;
  };
  using Credentials = std::map<std::uint64_t, Credential>;  // By index.

  // Null unless a node has accepted the password.
  std::optional<frontend::Login> find_login(std::string_view user, std::string_view password) const;
  // Returns the index of the credential, which is pending if it is new. Call release_credential once for each
  // call.
  std::uint64_t add_credential(std::string_view user, std::string_view password);
  // Forgets a pending credential that no session waits for any more.
  void release_credential(std::uint64_t index);
  bool is_pending(std::uint64_t index) const;
  // False once the primary has rejected the credential, or has given it a role below `role`.
  bool has_role(std::uint64_t index, config::Role role) const;

  // Returns true if a pending credential is now accepted. A standby with other password files must not end a
  // login that the primary honors, so only the primary revokes one.
  bool apply_result(const frontend::link::LoginResult& result, bool is_from_primary);

  // These three take logins to another thread. The second returns those that a node has accepted for this
  // thread since the last call. The third returns false if `index` is known already.
  Credentials copy_accepted_credentials() const;
  Credentials take_new_credentials() { return std::exchange(new_credentials_, {}); }
  bool insert_credential(std::uint64_t index, const Credential& credential);

  void write_login(std::string& output, std::uint64_t index) const;
  void write_logins(std::string& output, bool are_pending) const;

 private:
  void remove_credential(std::uint64_t index);

  Credentials credentials_;
  Credentials new_credentials_;
  // Comparing digests reveals nothing about a password through its timing.
  std::map<net::CredentialDigest, std::uint64_t> indexes_by_digest_;
};

}  // namespace sitelog::gateway
