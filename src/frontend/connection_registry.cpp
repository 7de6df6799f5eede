#include "frontend/connection_registry.h"

namespace sitelog::frontend {

std::string format_connection_info(const ConnectionInfo& info) {
  const auto age =
      std::chrono::floor<std::chrono::seconds>(std::chrono::steady_clock::now() - info.accept_time);
  return fmt::format("id={} addr={} name={} age={} db=0 user={} lib-name={} lib-ver={}\n", info.id,
                     info.address, info.name, age.count(), info.user, info.library_name,
                     info.library_version);
}

void ConnectionRegistry::put_connection(const ConnectionInfo& info) {
  const std::scoped_lock lock(mutex_);
  connections_[info.id] = info;
}

void ConnectionRegistry::remove_connection(std::uint64_t id) {
  const std::scoped_lock lock(mutex_);
  connections_.erase(id);
  gateways_.erase(id);
}

bool ConnectionRegistry::kill_connection(std::uint64_t id, std::string_view user) {
  {
    const std::scoped_lock lock(mutex_);
    const auto entry = connections_.find(id);
    if (entry == connections_.end() || !entry->second.authenticated_users.contains(user)) return false;
    if (entry->second.is_killed->exchange(true)) return false;
  }
  ++kill_count_;
  on_kill_();
  return true;
}

bool ConnectionRegistry::is_closing(std::uint64_t id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = connections_.find(id);
  return entry != connections_.end() && *entry->second.is_killed;
}

std::size_t ConnectionRegistry::get_connection_count() const {
  const std::scoped_lock lock(mutex_);
  return connections_.size();
}

std::string ConnectionRegistry::format_connections() const {
  const std::scoped_lock lock(mutex_);
  std::string lines;
  for (const auto& [id, info] : connections_) lines += format_connection_info(info);
  return lines;
}

void ConnectionRegistry::put_gateway(std::uint64_t id, std::string name, Release release) {
  const std::scoped_lock lock(mutex_);
  gateways_[id] = {std::move(name), std::move(release)};
}

// After a gateway's restart, its newest link decides.
std::map<std::string, Release> ConnectionRegistry::list_gateways() const {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, Release> releases;
  for (const auto& [id, gateway] : gateways_) releases[gateway.first] = gateway.second;
  return releases;
}

}  // namespace sitelog::frontend
