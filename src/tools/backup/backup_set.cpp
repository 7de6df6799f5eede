#include "tools/backup/backup_set.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "consensus/record/epoch_list.h"
#include "consensus/record/history.h"
#include "consensus/record/record.h"
#include "env/file_system.h"
#include "log/segment_file.h"

namespace sitelog::admin {
namespace {

constexpr std::uint32_t kManifestFormatVersion = 2;
// Releases before 0.4.0 wrote it, and cannot read the frames of a later backup.
constexpr std::uint32_t kLegacyManifestFormatVersion = 1;
constexpr std::string_view kNamePrefix = "backup-";

bool is_valid_position(const consensus::ClusterRecord& record, Position position) {
  return consensus::History(record).check_position(position) == consensus::History::Validity::kValid;
}

bool contains_position(const Backup& backup, Position position) {
  return position.lsn <= backup.get_position().lsn && is_valid_position(backup.manifest.record(), position);
}

Position get_base_position(const Backup* base) { return base == nullptr ? Position{} : base->get_position(); }

// Whether the log of `backup` continues the store of `base`.
bool can_replay_from(const Backup& backup, const Backup* base) {
  const Position position = get_base_position(base);
  return contains_position(backup, position) && Lsn{backup.manifest.log_start_lsn()} <= position.lsn &&
         (base == nullptr || is_on_history(*base, backup.manifest.record()));
}

// Two runs of `store rebuild` before release 0.3.0 could start the same epoch. An archived one has no claim
// id.
bool has_conflicting_epoch(const consensus::ClusterRecord& left, const consensus::ClusterRecord& right,
                           Epoch epoch) {
  const auto find_epoch = [&](const consensus::ClusterRecord& record) {
    const std::vector<consensus::EpochView> epochs = consensus::list_epochs(record);
    const auto view = std::ranges::find(epochs, epoch, &consensus::EpochView::epoch);
    return view == epochs.end() ? std::nullopt : std::optional(*view);
  };
  const auto left_view = find_epoch(left);
  const auto right_view = find_epoch(right);
  if (!left_view || !right_view) return false;
  if (left_view->claim_id && right_view->claim_id) return left_view->claim_id != right_view->claim_id;
  return left_view->start_lsn != right_view->start_lsn || left_view->primary != right_view->primary ||
         left_view->unix_time_ms / 1000 != right_view->unix_time_ms / 1000;
}

// The null pointer stands for the empty store.
std::vector<const Backup*> list_bases(const std::vector<Backup>& backups) {
  std::vector<const Backup*> bases{nullptr};
  for (const Backup& backup : backups) bases.push_back(&backup);
  return bases;
}

// Returns the last backup of each history that can be the current one, oldest first. A confirmed epoch rules
// out the histories of all earlier backups. Otherwise, only a record that continues a history does: the time
// does not, because a backup can have a deposed primary's record, and neither does the epoch, because a
// record that was rebuilt from an old one can have a lower epoch than the history that it discards.
std::vector<const Backup*> list_history_heads(const std::vector<Backup>& backups) {
  std::multimap<std::int64_t, const Backup*> backups_by_time;
  for (const Backup& backup : backups)
    backups_by_time.emplace(parse_backup_time_ms(backup.path).value_or(backup.manifest.unix_time_ms()),
                            &backup);
  const auto continues_history = [](const Backup* backup, const Backup* other) {
    return consensus::has_last_epoch_of(backup->manifest.record(), other->manifest.record());
  };
  std::vector<const Backup*> heads;
  for (const auto& entry : backups_by_time) {
    const Backup* const backup = entry.second;
    std::erase_if(heads, [&](const Backup* head) {
      return backup->manifest.has_confirmed_epoch() || continues_history(backup, head);
    });
    if (std::ranges::none_of(heads, [&](const Backup* head) { return continues_history(head, backup); }))
      heads.push_back(backup);
  }
  return heads;
}

const Backup& find_newest_on_history(const std::vector<Backup>& backups, const Backup& head) {
  // `head` ends the search at the latest.
  return *std::find_if(backups.rbegin(), backups.rend() - 1,
                       [&](const Backup& backup) { return is_on_history(backup, head.manifest.record()); });
}

// Names the backups that only one of `heads` continues.
std::string describe_histories(const std::vector<Backup>& backups, const std::vector<const Backup*>& heads) {
  std::string text;
  for (const Backup* head : heads) {
    std::vector<std::string> names;
    for (const Backup& backup : backups) {
      const auto continues_backup = [&](const Backup* other) {
        return consensus::has_last_epoch_of(other->manifest.record(), backup.manifest.record());
      };
      if (continues_backup(head) && std::ranges::count_if(heads, continues_backup) == 1)
        names.push_back(backup.path.filename());
    }
    text += fmt::format("\n  the history up to position {}: {}",
                        format_position(find_newest_on_history(backups, *head).get_position()),
                        fmt::join(names, ", "));
  }
  return text;
}

}  // namespace

bool is_on_history(const Backup& backup, const consensus::ClusterRecord& record) {
  const Position position = backup.get_position();
  return is_valid_position(record, position) &&
         !has_conflicting_epoch(record, backup.manifest.record(), position.epoch);
}

LsnRanges list_backup_segments(const Backup& backup) {
  LsnRanges segments;
  for (const BackupFile& file : backup.manifest.files()) {
    const auto name = log::parse_segment_name(std::filesystem::path(file.path()).filename().native());
    if (name && file.byte_count() != 0)
      segments.push_back({name->start_lsn, name->start_lsn + file.byte_count()});
  }
  std::ranges::sort(segments, {}, &LsnRange::begin);
  return segments;
}

std::vector<std::filesystem::path> list_volume_entries(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(directory), {});
  std::erase(paths, directory / "lost+found");
  return paths;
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
  const auto read_manifest = [&](std::uint32_t format_version) {
    return env::read_checksummed_file(env::get_posix_file_system(), path / "manifest", format_version);
  };
  auto content = read_manifest(kManifestFormatVersion);
  if (!content && content.error().code == ErrorCode::kUnsupportedVersion) {
    if (auto legacy_content = read_manifest(kLegacyManifestFormatVersion))
      content = std::move(legacy_content);
  }
  SITELOG_RETURN_IF_ERROR(content);
  Backup backup{path};
  if (!*content || !backup.manifest.ParseFromString(**content))
    return make_error(ErrorCode::kCorruption, "it has no valid manifest");
  return consensus::upgrade_record(*backup.manifest.mutable_record()).map([&] { return std::move(backup); });
}

BackupSet load_backups(const std::filesystem::path& directory) {
  BackupSet set;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (!has_backup_name(entry)) continue;
    if (Result<Backup> backup = load_backup(entry.path())) {
      set.backups.push_back(std::move(*backup));
    } else {
      set.unreadable_backups.push_back({entry.path(), backup.error()});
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
  return &find_newest_on_history(backups, *list_history_heads(backups).back());
}

Result<> check_single_history(const std::vector<Backup>& backups) {
  const std::vector<const Backup*> heads = list_history_heads(backups);
  if (heads.size() <= 1) return {};
  return make_error(
      "the backups hold {} histories, and do not show which one was kept. Pass --position, or move the "
      "backups of each discarded history out of the directory:{}",
      heads.size(), describe_histories(backups, heads));
}

Result<std::vector<Backup>> select_history(const std::vector<Backup>& backups, Position target) {
  const auto lacks_target = [&](const Backup& backup) {
    return !is_valid_position(backup.manifest.record(), target);
  };
  std::vector<const Backup*> heads = list_history_heads(backups);
  std::erase_if(heads, [&](const Backup* head) { return lacks_target(*head); });
  std::vector<Backup> voided_backups;
  if (heads.empty()) {  // `target` is void, so only a discarded history can have it.
    std::ranges::remove_copy_if(backups, std::back_inserter(voided_backups), lacks_target);
    heads = list_history_heads(voided_backups);
  }
  if (heads.empty()) return backups;
  const auto is_conflicting = [&](const Backup* backup) {
    return has_conflicting_epoch(heads.back()->manifest.record(), backup->manifest.record(), target.epoch);
  };
  if (std::ranges::any_of(heads, is_conflicting)) {
    return make_error(
        "position {} exists in several histories, and the backups do not show which one was kept. Move the "
        "backups of each discarded history out of the directory:{}",
        format_position(target), describe_histories(backups, heads));
  }
  std::vector<Backup> selected = backups;
  std::erase_if(selected, [&](const Backup& backup) {
    return backup.get_position().epoch >= target.epoch && is_conflicting(&backup);
  });
  return selected;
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
  const Backup* previous = nullptr;
  for (const Backup& backup : backups) {
    // The search ends at `backup` itself at the latest.
    const Position start = get_base_position(*std::ranges::find_if(
        bases, [&](const Backup* base) { return base == &backup || can_replay_from(backup, base); }));
    if (previous != nullptr && start <= previous->get_position() &&
        contains_position(backup, previous->get_position()) &&
        is_on_history(*previous, backup.manifest.record())) {
      ranges.back() = {std::min(start, ranges.back().first), backup.get_position()};
    } else {
      ranges.emplace_back(start, backup.get_position());
    }
    previous = &backup;
  }
  std::vector<std::string> texts;
  for (const auto& [start, end] : ranges)
    texts.push_back((start == end ? "" : format_position(start) + " to ") + format_position(end));
  return texts;
}

}  // namespace sitelog::admin
