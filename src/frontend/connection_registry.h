#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/feature_level.h"
#include "base/types.h"

namespace sitelog::frontend {

struct ConnectionInfo {
  std::uint64_t id = 0;
  std::string address;
  TimePoint accept_time;
  std::string user;
  // `user`, and its predecessors while they may have unfinished writes, which RESET and AUTH overtake.
  std::set<std::string, std::less<>> authenticated_users;
  std::string name;
  std::string library_name;
  std::string library_version;
  std::shared_ptr<std::atomic<bool>> is_killed = std::make_shared<std::atomic<bool>>();  // Shared by copies.
};

// Returns the line of CLIENT INFO and CLIENT LIST.
std::string format_connection_info(const ConnectionInfo& info);

// The open connections of all I/O threads. Thread-safe.
class ConnectionRegistry {
 public:
  // `on_kill` runs on the thread that calls kill_connection.
  explicit ConnectionRegistry(std::function<void()> on_kill) : on_kill_(std::move(on_kill)) {}

  void put_connection(const ConnectionInfo& info);
  void remove_connection(std::uint64_t id);
  // Sets `is_killed` and returns true, if the connection `id` is open and belongs to `user`.
  bool kill_connection(std::uint64_t id, std::string_view user);
  // True if the connection `id` is killed and still registered.
  bool is_closing(std::uint64_t id) const;
  std::uint64_t get_kill_count() const { return kill_count_; }
  std::size_t get_connection_count() const;
  std::string format_connections() const;

  // States that the connection `id` is a link of the gateway `name`.
  void put_gateway(std::uint64_t id, std::string name, Release release);
  // Returns the release of each gateway that has a link, by name.
  std::map<std::string, Release> list_gateways() const;

 private:
  const std::function<void()> on_kill_;
  std::atomic<std::uint64_t> kill_count_ = 0;
  mutable std::mutex mutex_;
  std::map<std::uint64_t, ConnectionInfo> connections_;
  std::map<std::uint64_t, std::pair<std::string, Release>> gateways_;  // By connection id.
};

}  // namespace sitelog::frontend
