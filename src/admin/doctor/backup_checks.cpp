#include <algorithm>

#include "admin/doctor/doctor.h"
#include "admin/reports/archive_status.h"
#include "base/system.h"

namespace sitelog::admin {
namespace {

// A daily backup has two hours to finish. The alert SitelogNoRecentBackup has the same limit.
constexpr Duration kMaxBackupAge = 26h;
constexpr Duration kMaxClockSkew = 1min;

bool is_recent(std::int64_t unix_time_ms, Duration max_age) {
  const auto age = std::chrono::milliseconds(get_unix_time_ms() - unix_time_ms);
  return unix_time_ms != 0 && age >= -kMaxClockSkew && age <= max_age;
}

std::string describe_newest(std::string_view noun, std::int64_t unix_time_ms) {
  if (unix_time_ms == 0) return fmt::format("there is no {}", noun);
  return fmt::format("the newest {} is from {}", noun, format_unix_time(unix_time_ms));
}

}  // namespace

Findings check_backups(const config::Config& config, const ClusterState& state) {
  std::int64_t backup_time_ms = 0;
  for (const consensus::NodeView& node : state.view.nodes())
    backup_time_ms = std::max(backup_time_ms, node.status().log_health().backup_time_ms());
  const consensus::ArchiveStatus* status = find_archive_status(state);
  const auto& archive = status != nullptr ? *status : consensus::ArchiveStatus::default_instance();

  Findings findings;
  for (const std::string& problem : archive.problems())
    findings.push_back({Severity::kWarning, "archive", problem});
  for (const consensus::ArchiveHealth& health : archive.archives()) {
    const Duration interval = config.storage.archive_checkpoint_interval;
    const bool has_checkpoint =
        is_recent(health.checkpoint_time_ms(), interval + std::min(interval + 1min, kMaxBackupAge));
    findings.push_back({has_checkpoint ? Severity::kOk : Severity::kWarning, "archive",
                        fmt::format("in site {}, {}", health.site(),
                                    describe_newest("checkpoint", health.checkpoint_time_ms()))});
  }
  if (is_recent(backup_time_ms, kMaxBackupAge)) {
    findings.push_back({Severity::kOk, "backup", describe_newest("backup", backup_time_ms)});
  } else if (status == nullptr || archive.state().is_stopped()) {
    findings.push_back(
        {Severity::kWarning, "backup",
         describe_newest("backup", backup_time_ms) +
             ", and no primary reports a running archive. Add an [[archive]] for each site, or run "
             "`sitelog backup` daily"});
  }
  return findings;
}

}  // namespace sitelog::admin
