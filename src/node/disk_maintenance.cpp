#include "node/disk_maintenance.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>

#include "base/system.h"
#include "node/log_retention.h"
#include "node/payload_clock.h"

namespace sitelog::node {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(100);
// Below this multiple of `min_free_bytes`, no log is kept for absent members or for LOG.READ.
constexpr std::uint64_t kLowSpaceFactor = 4;
constexpr std::uint64_t kPassesPerExpiry = 10;

}  // namespace

DiskMaintenance::DiskMaintenance(const config::StorageConfig& config, DataDirectory& directory)
    : config_(config),
      directory_(directory),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

std::optional<Lsn> DiskMaintenance::take_payload_expiry() {
  const Lsn expiry_lsn = payload_expiry_lsn_.exchange(Lsn{});
  return expiry_lsn == Lsn{} ? std::nullopt : std::optional(expiry_lsn);
}

void DiskMaintenance::run(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  const store::Database& database = directory_.get_storage().get_database();
  std::optional<PayloadClock> payload_clock;
  if (config_.payload_retention) {
    payload_clock.emplace(log::get_posix_file_system(), directory_.get_path() / "payload-clock",
                          *config_.payload_retention, database.get_applied_position().lsn);
  }
  for (std::uint64_t pass_count = 0; !stop_token.stop_requested(); ++pass_count) {
    if (payload_clock && pass_count % kPassesPerExpiry == 0) {
      payload_expiry_lsn_ = payload_clock->advance(get_unix_time_ms(), database.get_applied_position().lsn);
    }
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
