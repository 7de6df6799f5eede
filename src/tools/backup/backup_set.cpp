#include "tools/backup/backup_set.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "consensus/record/epoch_list.h"
#include "consensus/record/history.h"
#include "env/file_system.h"

namespace sitelog::admin {
namespace {

constexpr std::uint32_t kManifestFormatVersion = 1;
constexpr std::string_view kNamePrefix = "backup-";

bool contains_position(const Backup& backup, Position position) {
  return position.lsn <= backup.get_position().lsn &&
         consensus::History(backup.manifest.record()).check_position(position) ==
             consensus::History::Validity::kValid;
}

Position get_base_position(const Backup* base) { return base == nullptr ? Position{} : base->get_position(); }

// Whether the log of `backup` continues the store of `base`.
bool can_replay_from(const Backup& backup, const Backup* base) {
  const Position position = get_base_position(base);
  return contains_position(backup, position) && Lsn{backup.manifest.log_start_lsn()} <= position.lsn &&
         (base == nullptr || is_on_history(*base, backup.manifest.record()));
}

std::optional<std::uint64_t> find_claim_id(const consensus::ClusterRecord& record, Epoch epoch) {
  const std::vector<consensus::EpochView> epochs = consensus::list_epochs(record);
  const auto view = std::ranges::find(epochs, epoch, &consensus::EpochView::epoch);
  return view == epochs.end() ? std::nullopt : view->claim_id;
}

// The null pointer stands for the empty store.
std::vector<const Backup*> list_bases(const std::vector<Backup>& backups) {
  std::vector<const Backup*> bases{nullptr};
  for (const Backup& backup : backups) bases.push_back(&backup);
  return bases;
}

// The order of the commands decides, because a record that was rebuilt from an old one can have a lower epoch
// than the history that it discards. A backup without a confirmed epoch can have a deposed primary's record.
const consensus::ClusterRecord& find_latest_record(const std::vector<Backup>& backups) {
  std::multimap<std::int64_t, const BackupManifest*> manifests;
  for (const Backup& backup : backups)
    manifests.emplace(parse_backup_time_ms(backup.path).value_or(backup.manifest.unix_time_ms()),
                      &backup.manifest);
  const BackupManifest* latest = manifests.begin()->second;
  for (const auto& [time_ms, manifest] : manifests) {
    if (manifest->has_confirmed_epoch() || manifest->record().epoch() >= latest->record().epoch())
      latest = manifest;
  }
  return latest->record();
}

}  // namespace

// Two runs of `store rebuild` before release 0.3.0 could start the same epoch, but with different claims.
bool is_on_history(const Backup& backup, const consensus::ClusterRecord& record) {
  const Position position = backup.get_position();
  if (consensus::History(record).check_position(position) != consensus::History::Validity::kValid)
    return false;
  const auto claim_id = find_claim_id(record, position.epoch);
  const auto backup_claim_id = find_claim_id(backup.manifest.record(), position.epoch);
  return !claim_id || !backup_claim_id || claim_id == backup_claim_id;
}

bool has_backup_name(const std::filesystem::directory_entry& entry) {
  return entry.path().filename().native().starts_with(kNamePrefix);
}

std::optional<std::int64_t> parse_backup_time_ms(const std::filesystem::path& path) {
  const std::string name = path.filename();
  std::int64_t time_ms = 0;
  if (!name.starts_with(kNamePrefix) || !absl::SimpleAtoi(name.substr(kNamePrefix.size()), &time_ms))
    return std::nullopt;
  return time_ms;
}

Result<Backup> load_backup(const std::filesystem::path& path) {
  const auto content =
      env::read_checksummed_file(env::get_posix_file_system(), path / "manifest", kManifestFormatVersion);
  SITELOG_RETURN_IF_ERROR(content);
  Backup backup{path};
  if (*content && backup.manifest.ParseFromString(**content)) return backup;
  return make_error("it has no valid manifest");
}

BackupSet load_backups(const std::filesystem::path& directory) {
  BackupSet set;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (!has_backup_name(entry)) continue;
    if (Result<Backup> backup = load_backup(entry.path())) {
      set.backups.push_back(std::move(*backup));
    } else {
      set.unreadable_backups.push_back({entry.path(), backup.error().message});
    }
  }
  sort_backups(set.backups);
  return set;
}

void sort_backups(std::vector<Backup>& backups) {
  std::ranges::sort(backups, {}, [](const Backup& backup) {
    return std::pair(backup.get_position(), backup.manifest.unix_time_ms());
  });
}

const Backup* find_newest_backup(const std::vector<Backup>& backups) {
  if (backups.empty()) return nullptr;
  const consensus::ClusterRecord& record = find_latest_record(backups);
  // The backup that has that record ends the search at the latest.
  return &*std::find_if(backups.rbegin(), backups.rend() - 1,
                        [&](const Backup& backup) { return is_on_history(backup, record); });
}

void write_manifest(const std::filesystem::path& path, const BackupManifest& manifest) {
  get_or_throw(env::write_checksummed_file(env::get_posix_file_system(), path / "manifest",
                                           kManifestFormatVersion, manifest.SerializeAsString()));
}

Backup publish_backup(const std::filesystem::path& staging_path, BackupManifest manifest) {
  env::FileSystem& file_system = env::get_posix_file_system();
  for (const char* name : kBackupSubdirectories)
    get_or_throw(file_system.sync_directory(staging_path / name));
  write_manifest(staging_path, manifest);
  const std::filesystem::path directory = staging_path.parent_path();
  std::int64_t time_ms = manifest.unix_time_ms();
  for (const auto& entry : std::filesystem::directory_iterator(directory))
    time_ms = std::max(time_ms, parse_backup_time_ms(entry.path()).value_or(0) + 1);
  const std::filesystem::path path = directory / fmt::format("{}{}", kNamePrefix, time_ms);
  get_or_throw(file_system.rename_file(staging_path, path));
  get_or_throw(file_system.sync_directory(directory));
  return {path, std::move(manifest)};
}

Result<RestorePlan> plan_restore(const std::vector<Backup>& backups, Position target) {
  const std::vector<const Backup*> bases = list_bases(backups);
  for (auto base = bases.rbegin(); base != bases.rend(); ++base) {
    const Position base_position = get_base_position(*base);
    if (*base != nullptr && base_position == target) return RestorePlan{*base, *base};
    if (base_position.lsn >= target.lsn) continue;
    const auto log_source = std::ranges::find_if(backups, [&](const Backup& backup) {
      return can_replay_from(backup, *base) && contains_position(backup, target);
    });
    if (log_source != backups.end()) return RestorePlan{*base, &*log_source};
  }
  return make_error("the backups cannot reach position {}; they reach {}", format_position(target),
                    fmt::join(list_restorable_ranges(backups), ", "));
}

std::vector<std::string> list_restorable_ranges(const std::vector<Backup>& backups) {
  const std::vector<const Backup*> bases = list_bases(backups);
  std::vector<std::pair<Position, Position>> ranges;
  for (const Backup& backup : backups) {
    // The search ends at `backup` itself at the latest.
    const Position start = get_base_position(*std::ranges::find_if(
        bases, [&](const Backup* base) { return base == &backup || can_replay_from(backup, base); }));
    if (!ranges.empty() && start <= ranges.back().second && contains_position(backup, ranges.back().second)) {
      ranges.back() = {std::min(start, ranges.back().first), backup.get_position()};
    } else {
      ranges.emplace_back(start, backup.get_position());
    }
  }
  std::vector<std::string> texts;
  for (const auto& [start, end] : ranges)
    texts.push_back((start == end ? "" : format_position(start) + " to ") + format_position(end));
  return texts;
}

}  // namespace sitelog::admin
