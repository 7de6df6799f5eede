// Divides the limit on open descriptors among everything that can grow, so that no kind of connection can
// keep the log, the store, the peers or an administrator from opening one.
#pragma once

#include <cstddef>
#include <string_view>

namespace sitelog {

// The remainder is reserved for log segments, peer sessions, copies, etcd and the threads' event queues.
struct DescriptorBudget {
  std::size_t store_file_count = 0;
  std::size_t peer_handshake_count = 0;  // Connections to `peer_address` that are not identified yet.
  std::size_t rpc_connection_count = 0;
  std::size_t http_connection_count = 0;
  std::size_t client_connection_count = 0;
};

DescriptorBudget compute_descriptor_budget(std::size_t descriptor_limit);

// For the current soft limit.
DescriptorBudget get_descriptor_budget();

// Returns `max_connection_count` or, with a warning, the lower count that the budget allows. `key` names the
// setting.
std::size_t limit_client_connection_count(std::size_t max_connection_count,
                                          std::string_view key = "clients.max_connection_count");

}  // namespace sitelog
