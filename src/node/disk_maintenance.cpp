#include "node/disk_maintenance.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>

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
    trim_log(free_bytes < kLowSpaceFactor * config_.min_free_bytes);
    stopped.wait_for(lock, stop_token, kMaintenanceInterval, [] { return false; });
  }
}

void DiskMaintenance::trim_log(bool is_space_low) {
  log::Log& log = directory_.get_storage().get_log();
  const store::Database& database = directory_.get_storage().get_database();
  Lsn trim_lsn = database.get_durable_position().lsn;
  if (!is_space_low) {
    const std::uint64_t unreplicated_bytes = log.get_end_lsn() - retain_lsn_.load();
    const std::uint64_t retained_bytes =
        std::max(config_.min_log_bytes, std::min(unreplicated_bytes, config_.max_log_bytes));
    trim_lsn = std::min(trim_lsn, Lsn{log.get_end_lsn() - Lsn{retained_bytes}});
  }
  const std::vector<store::LsnRange> payload_ranges = database.get_log_payload_ranges();
  const auto trimmed = log.trim(trim_lsn, [&](Lsn start_lsn, Lsn end_lsn) {
    return std::ranges::any_of(payload_ranges, [&](store::LsnRange range) {
      return range.begin < end_lsn && start_lsn < range.end;
    });
  });
  if (!trimmed) spdlog::warn("cannot trim the log below lsn={}: {}", trim_lsn, trimmed.error().message);
}

}  // namespace sitelog::node
