#include "tools/backup/backup.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/system.h"
#include "base/text.h"
#include "consensus/record/feature_level.h"
#include "consensus/record/history.h"
#include "log/segments/segment_set.h"
#include "node/copy_service.h"
#include "node/storage/directory_lock.h"
#include "tools/backup/backup_repair.h"
#include "tools/backup/backup_scrub.h"
#include "tools/backup/backup_set.h"
#include "tools/backup/backup_source.h"
#include "tools/backup/backup_staging.h"
#include "tools/backup/damaged_log.h"
#include "tools/backup/mirror.h"
#include "tools/backup/mirror_history.h"
#include "tools/backup/payload_report.h"

namespace sitelog::admin {
namespace {

// Covers the failover after a primary has become silent, unless `failure_timeout` is longer.
constexpr Duration kPrimaryTimeout = 10s;
constexpr Duration kPrimaryPollInterval = 200ms;
// A disk that damages the copy this often is unfit for a backup.
constexpr int kMaxCopyAttemptCount = 3;

struct SourcePlan {
  consensus::ClusterRecord record;
  std::vector<consensus::Member> sources;  // Best first.
  Lsn min_lsn;
  bool has_confirmed_epoch = false;
  bool lacks_payloads = false;  // Some member does.
};

SourcePlan plan_sources(const ClusterClient& client, const BackupOptions& options,
                        const std::string& previous_name) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kPrimaryTimeout;
  while (true) {
    const ClusterState state = get_or_throw(fetch_current_state(client));
    const Result<> confirmation = confirm_epoch(client, state);
    const std::vector<consensus::NodeState> nodes = fetch_node_states(client);
    const Result<Lsn> confirmed_lsn = find_confirmed_lsn(state, confirmation, nodes);
    SourcePlan plan{
        state.view.record(),
        rank_sources(state, nodes, confirmed_lsn.has_value(), previous_name, client.get_config().storage),
        options.allows_stale ? Lsn{} : confirmed_lsn.value_or(Lsn{}), confirmed_lsn.has_value()};
    plan.lacks_payloads = std::ranges::any_of(nodes, [](const consensus::NodeState& node) {
      return node.status.log_health().backfill().missing_payload_bytes() != 0;
    });
    if (!options.source.empty())
      plan.sources = {state.membership->get_member(get_or_throw(state.find_member_index(options.source)))};
    if (plan.sources.empty()) throw std::runtime_error("no member is reachable, registered and not suspect");
    if (confirmed_lsn || options.allows_stale) return plan;
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error(fmt::format("{}. To back up what {} has anyway, pass --allow-stale",
                                           confirmed_lsn.error().message, plan.sources.front().name()));
    }
    std::this_thread::sleep_for(kPrimaryPollInterval);
  }
}

// No replay passes a damaged frame.
Lsn find_log_start_lsn(const std::filesystem::path& mirror_path, Lsn end_lsn) {
  env::FileSystem& file_system = env::get_posix_file_system();
  const auto names = get_or_throw(log::list_segment_names(file_system, mirror_path / "log"));
  if (names.empty()) return end_lsn;
  const LsnRanges damaged_log = list_damaged_log(mirror_path);
  return std::max(log::SegmentSet(file_system, mirror_path / "log", names, 1).get_start_lsn(),
                  damaged_log.empty() ? Lsn{} : damaged_log.back().end);
}

// Any member's record will do, so the source need not outlive the copy.
consensus::ClusterRecord fetch_newest_record(const ClusterClient& client, consensus::ClusterRecord record) {
  for (const consensus::NodeState& node : fetch_node_states(client)) {
    if (node.record.cluster_id() == record.cluster_id() && node.record.version() > record.version() &&
        node.record.epoch() >= record.epoch())
      record = node.record;
  }
  return record;
}

// Returns a manifest without files.
BackupManifest make_manifest(const ClusterClient& client, const SourcePlan& plan, const MirrorUpdate& copy,
                             const std::filesystem::path& mirror_path) {
  BackupManifest manifest;
  *manifest.mutable_record() = fetch_newest_record(client, plan.record);
  get_or_throw(consensus::check_record_level(manifest.record()));  // It can have risen during the copy.
  if (consensus::History(manifest.record()).check_position(copy.position) !=
      consensus::History::Validity::kValid) {
    throw std::runtime_error(fmt::format("position {} of {} is not in the cluster's current history",
                                         format_position(copy.position), copy.source.name()));
  }
  manifest.set_has_confirmed_epoch(plan.has_confirmed_epoch);
  manifest.set_unix_time_ms(get_unix_time_ms());
  manifest.set_source(copy.source.name());
  manifest.set_epoch(get_number(copy.position.epoch));
  manifest.set_lsn(copy.position.lsn.get_offset());
  manifest.set_log_start_lsn(find_log_start_lsn(mirror_path, copy.position.lsn).get_offset());
  return manifest;
}

Report make_report(const Backup& backup, std::vector<Backup> backups, std::uint64_t transferred_bytes) {
  std::uint64_t byte_count = 0;
  for (const BackupFile& file : backup.manifest.files()) byte_count += file.byte_count();
  const std::string position = format_position(backup.get_position());
  backups.push_back(backup);
  sort_backups(backups);
  const std::vector<std::string> ranges = list_restorable_ranges(backups);
  return {{{"path", backup.path},
           {"position", position},
           {"source", backup.manifest.source()},
           {"byte_count", byte_count},
           {"transferred_bytes", transferred_bytes},
           {"restorable_ranges", ranges}},
          fmt::format(
              "Backed up position {} from {} to {}: {}, of which {} were copied.\nRestorable positions: {}\n",
              position, backup.manifest.source(), backup.path.string(), format_rounded_byte_count(byte_count),
              format_rounded_byte_count(transferred_bytes), fmt::join(ranges, ", "))};
}

void add_absent_log(const Backup& backup, Report& report) {
  const replication::CopyDisk& disk = replication::get_posix_copy_disk();
  const store::StorageState state = get_or_throw(disk.inspect_store(backup.path / "store"));
  const LsnRanges segments = list_backup_segments(backup);
  add_damaged_log(list_damaged_log(backup.path), report);
  add_archive_only_log(list_archive_only_log(state, segments), report);
  add_lost_log(subtract_ranges(state.log_payload_ranges, segments), report);
}

bool is_backup_directory(const std::filesystem::path& directory) {
  if (!exists(directory) || exists(directory / "mirror") ||
      std::ranges::any_of(std::filesystem::directory_iterator(directory), has_backup_name))
    return true;
  // These remain after the operator has deleted the backups and the mirror.
  return std::ranges::all_of(list_volume_entries(directory), [&](const std::filesystem::path& entry) {
    return entry.filename() == "lock" || (entry.filename() == kStagingName && exists(directory / "lock"));
  });
}

// The backup is complete even if no member hears of it.
void announce_backup(const ClusterClient& client, const BackupManifest& manifest) {
  node::NodeRequest request;
  request.set_backup_time_ms(manifest.unix_time_ms());
  map_in_parallel(manifest.record().configuration().members(), [&](const consensus::Member& member) {
    return client.call_member(member, request, kProbeTimeout);
  });
}

void repair_backups(const std::vector<DamagedFile>& damaged_files, const Backup& intact, Report& report) {
  report.json["repaired_files"] = report.json["damaged_files"] = report.json["unreadable_files"] =
      Json::array();
  BackupRepairer repairer(intact);
  for (const DamagedFile& damaged : damaged_files) {
    if (!exists(damaged.backup_path)) continue;  // The operator has deleted it meanwhile.
    const std::string path = damaged.get_path();
    const bool is_repaired = repairer.repair_file(damaged);
    if (is_repaired) {
      report.json["repaired_files"].push_back(path);
      report.text += fmt::format("Repaired: {}\n", path);
    } else if (damaged.read_error.empty()) {
      // Its other files can hold the last copy of a payload.
      report.json["damaged_files"].push_back(path);
      report.text += fmt::format("DAMAGED; move its backup out of this directory: {}\n", path);
    } else {
      report.json["unreadable_files"].push_back(path);
      report.text += fmt::format("UNREADABLE; it may be intact: {}: {}\n", path, damaged.read_error);
    }
    report.is_success &= is_repaired;
  }
}

}  // namespace

Report create_backup(const ClusterClient& client, const ClusterState& state, const BackupOptions& options) {
  const std::filesystem::path mirror_path = options.directory / "mirror";
  if (!is_backup_directory(options.directory)) {
    throw std::runtime_error(
        fmt::format("--to: {} is neither empty nor a backup directory", options.directory.string()));
  }
  get_or_throw(env::get_posix_file_system().create_directory(mirror_path));
  const node::DirectoryLock lock(options.directory);
  const auto [backups, unreadable_backups] = load_backups(options.directory);
  const Backup* previous = find_newest_backup(backups);
  const std::uint64_t cluster_id = state.view.record().cluster_id();
  if (previous != nullptr && previous->manifest.record().cluster_id() != cluster_id) {
    throw std::runtime_error(
        fmt::format("--to: {} holds backups of cluster {:016x}, but this is cluster {:016x}",
                    options.directory.string(), previous->manifest.record().cluster_id(), cluster_id));
  }

  auto damaged_files =
      options.should_skip_verification ? std::vector<DamagedFile>() : scrub_backups(backups, mirror_path);
  for (const UnreadableBackup& unreadable : unreadable_backups)
    damaged_files.push_back(make_damaged_file(unreadable.path, "manifest", unreadable.error));

  if (previous != nullptr &&
      exists(mirror_path / "source")) {  // Keeps the log in the mirror of an earlier release.
    replication::CopyProgress progress;
    *progress.mutable_history_id() = node::make_history_id(previous->manifest.record());
    get_or_throw(replication::write_progress(env::get_posix_file_system(), mirror_path, progress));
    remove(mirror_path / "source");
  }
  // An interrupted backup can have changed the source.
  // That only affects the choice of the source, so an unreadable file does not matter.
  std::string mirror_source;
  if (const auto progress = replication::read_progress(env::get_posix_file_system(), mirror_path))
    mirror_source = progress->source().name();
  if (mirror_source.empty() && previous != nullptr) mirror_source = previous->manifest.source();
  const SourcePlan plan = plan_sources(client, options, mirror_source);
  discard_diverged_mirror(mirror_path, previous, plan.record);
  const std::filesystem::path staging_path = options.directory / kStagingName;
  std::uint64_t transferred_bytes = 0;
  for (int attempt_count = 1;; ++attempt_count) {
    const MirrorUpdate copy = update_mirror(
        client,
        {.directory = mirror_path,
         .history_id = node::make_history_id(plan.record),
         .min_lsn = plan.min_lsn,
         .is_for_backup = true,
         .accepts_deferred_log = options.allows_damaged_log,
         .allows_damaged_log = options.allows_damaged_log},
        plan.sources, options.rate_limit.value_or(client.get_config().replication.catch_up_rate),
        plan.lacks_payloads);
    transferred_bytes += copy.transferred_bytes;
    BackupManifest manifest = make_manifest(client, plan, copy, mirror_path);
    save_mirror_record(mirror_path, manifest.record());
    const Result<> staged = stage_files(mirror_path, staging_path, previous, manifest);
    if (staged) {
      const Backup backup = publish_backup(staging_path, std::move(manifest));
      Report report = make_report(backup, backups, transferred_bytes);
      add_absent_log(backup, report);
      repair_backups(damaged_files, backup, report);
      if (plan.has_confirmed_epoch) announce_backup(client, backup.manifest);
      return report;
    }
    if (attempt_count == kMaxCopyAttemptCount) {
      throw std::runtime_error(fmt::format("the copy failed its verification {} times: {}", attempt_count,
                                           staged.error().message));
    }
    spdlog::warn("repeating a part of the copy: {}", staged.error().message);
  }
}

}  // namespace sitelog::admin
