#include "gateway/credential_cache.h"

#include <algorithm>
#include <atomic>

namespace sitelog::gateway {

std::optional<frontend::Login> CredentialCache::find_login(std::string_view user,
                                                           std::string_view password) const {
  const auto entry = indexes_by_digest_.find(net::hash_credentials(user, password));
  if (entry == indexes_by_digest_.end() || is_pending(entry->second)) return std::nullopt;
  return frontend::Login{*credentials_.at(entry->second).role, entry->second};
}

std::uint64_t CredentialCache::add_credential(std::string_view user, std::string_view password) {
  const auto [entry, is_new] = indexes_by_digest_.try_emplace(net::hash_credentials(user, password));
  if (is_new) {
    static std::atomic<std::uint64_t> last_index =
        0;  // An index stays valid when its session changes threads.
    entry->second = ++last_index;
    credentials_[entry->second] = {std::string(user), std::string(password)};
  }
  ++credentials_.at(entry->second).waiter_count;
  return entry->second;
}

bool CredentialCache::is_pending(std::uint64_t index) const {
  const auto entry = credentials_.find(index);
  return entry != credentials_.end() && !entry->second.role;
}

bool CredentialCache::has_role(std::uint64_t index, config::Role role) const {
  const auto entry = credentials_.find(index);
  return entry != credentials_.end() && entry->second.role >= role;
}

void CredentialCache::release_credential(std::uint64_t index) {
  if (is_pending(index) && --credentials_.at(index).waiter_count == 0) remove_credential(index);
}

void CredentialCache::remove_credential(std::uint64_t index) {
  const auto entry = credentials_.extract(index);
  new_credentials_.erase(index);
  const auto digest_entry =
      indexes_by_digest_.find(net::hash_credentials(entry.mapped().user, entry.mapped().password));
  if (digest_entry != indexes_by_digest_.end() && digest_entry->second == index)
    indexes_by_digest_.erase(digest_entry);
}

CredentialCache::Credentials CredentialCache::copy_accepted_credentials() const {
  Credentials accepted;
  std::ranges::copy_if(credentials_, std::inserter(accepted, accepted.end()),
                       [](const auto& entry) { return entry.second.role.has_value(); });
  return accepted;
}

bool CredentialCache::insert_credential(std::uint64_t index, const Credential& credential) {
  if (!credentials_.try_emplace(index, credential).second) return false;
  indexes_by_digest_.try_emplace(net::hash_credentials(credential.user, credential.password), index);
  return true;
}

bool CredentialCache::apply_result(const frontend::link::LoginResult& result, bool is_from_primary) {
  const bool was_pending = is_pending(result.credential_index);
  if (!credentials_.contains(result.credential_index) || (!was_pending && !is_from_primary)) return false;
  if (result.is_accepted == 0) {
    remove_credential(result.credential_index);
    return false;
  }
  credentials_.at(result.credential_index).role = static_cast<config::Role>(result.role);
  if (was_pending)
    new_credentials_.emplace(result.credential_index, credentials_.at(result.credential_index));
  return was_pending;
}

void CredentialCache::write_login(std::string& output, std::uint64_t index) const {
  const Credential& credential = credentials_.at(index);
  frontend::link::write_frame(output, frontend::link::Login{index, credential.user.size()},
                              credential.user + credential.password);
}

void CredentialCache::write_logins(std::string& output, bool are_pending) const {
  for (const auto& [index, credential] : credentials_) {
    if (credential.role.has_value() != are_pending) write_login(output, index);
  }
}

}  // namespace sitelog::gateway
