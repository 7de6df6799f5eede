#pragma once

#include <functional>
#include <optional>
#include <string>

#include "config/config.h"
#include "frontend/connection_registry.h"

namespace sitelog::execution {
class DictionaryCache;
}

namespace sitelog::frontend {

struct Login {
  config::Role role{};
  std::uint64_t credential_index = 0;  // On a gateway: names the user and the password on its links.
};

// What the front end needs from the process that it serves: a node or a gateway. The functions are called on
// the threads of the sessions that refer to this object.
struct ServerContext {
  std::string process_name;
  std::string site;
  ConnectionRegistry& connections;
  std::size_t max_connection_count = 0;
  bool is_authentication_required = false;  // If false, every client has Role::kAdmin.
  std::function<std::optional<Login>(std::string_view user, std::string_view password)> authenticate_user;
  std::function<Position()> get_visible_position;            // For INFO and ROLE.
  const execution::DictionaryCache* dictionaries = nullptr;  // Only on a node.
  bool is_gateway = false;  // Data commands are validated here, and executed elsewhere.
  TimePoint start_time = std::chrono::steady_clock::now();
};

}  // namespace sitelog::frontend
