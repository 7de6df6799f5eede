#include "node/disk_maintenance.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>

#include "node/log_retention.h"

namespace sitelog::node {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(100);
// Below this multiple of `min_free_bytes`, no log is kept for absent members or for LOG.READ.
constexpr std::uint64_t kLowSpaceFactor = 4;

}  // namespace

DiskMaintenance::DiskMaintenance(const config::StorageConfig& config, DataDirectory& directory)
    : config_(config),
      directory_(directory),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void DiskMaintenance::run(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  while (!stop_token.stop_requested()) {
    const std::uint64_t free_bytes = std::filesystem::space(directory_.get_path()).available;
    directory_.get_storage().set_disk_full(free_bytes < config_.min_free_bytes || is_flush_failing_);
    const bool is_space_low = free_bytes < kLowSpaceFactor * config_.min_free_bytes;
    const auto limits =
        is_space_low ? RetentionLimits{} : RetentionLimits{config_.min_log_bytes, config_.max_log_bytes};
    if (const auto trimmed = trim_log(directory_.get_storage(), retain_lsn_, limits); !trimmed) {
      spdlog::warn("cannot trim the log: {}", trimmed.error().message);
    }
    stopped.wait_for(lock, stop_token, kMaintenanceInterval, [] { return false; });
  }
}

}  // namespace sitelog::node
