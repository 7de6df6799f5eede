#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "base/types.h"

namespace sitelog::node {

struct ConnectionInfo {
  std::uint64_t id = 0;
  std::string address;
  TimePoint accept_time;
  std::string user;
  std::string name;
  std::string library_name;
  std::string library_version;
};

// Returns the line of CLIENT INFO and CLIENT LIST.
std::string format_connection_info(const ConnectionInfo& info);

// The open connections of all I/O threads. Thread-safe.
class ConnectionRegistry {
 public:
  void put_connection(const ConnectionInfo& info);
  void remove_connection(std::uint64_t id);
  std::size_t get_connection_count() const;
  std::string format_connections() const;

 private:
  mutable std::mutex mutex_;
  std::map<std::uint64_t, ConnectionInfo> connections_;
};

}  // namespace sitelog::node
