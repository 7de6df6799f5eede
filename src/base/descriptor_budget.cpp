#include "base/descriptor_budget.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

namespace sitelog {

DescriptorBudget compute_descriptor_budget(std::size_t descriptor_limit) {
  std::size_t remaining_count = descriptor_limit;
  const auto take_share = [&](std::size_t percent, std::size_t max_count) {
    const std::size_t count = std::clamp<std::size_t>(descriptor_limit * percent / 100, 1, max_count);
    remaining_count -= std::min(count, remaining_count);
    return count;
  };
  take_share(/*percent=*/40, /*max_count=*/1024);  // The reserve.
  DescriptorBudget budget{.store_file_count = take_share(12, 2048),
                          .peer_handshake_count = take_share(10, 272),
                          .rpc_connection_count = take_share(6, 128),
                          .http_connection_count = take_share(3, 128)};
  budget.client_connection_count = remaining_count;
  return budget;
}

DescriptorBudget get_descriptor_budget() {
  return compute_descriptor_budget(static_cast<std::size_t>(sysconf(_SC_OPEN_MAX)));
}

std::size_t limit_client_connection_count(std::size_t max_connection_count, std::string_view key) {
  const std::size_t allowed_count = get_descriptor_budget().client_connection_count;
  if (max_connection_count <= allowed_count) return max_connection_count;
  spdlog::warn(
      "accepting {} client connections instead of {}={}, because the limit on open "
      "files (LimitNOFILE, ulimit -n) is {}",
      allowed_count, key, max_connection_count, sysconf(_SC_OPEN_MAX));
  return allowed_count;
}

}  // namespace sitelog
