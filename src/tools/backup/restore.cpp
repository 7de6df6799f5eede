#include "tools/backup/restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "copy/file_writer.h"
#include "log/segments/segment_set.h"
#include "tools/backup/backup_set.h"
#include "tools/backup/damaged_file_error.h"
#include "tools/backup/file_inspection.h"
#include "tools/backup/payload_report.h"

namespace sitelog::admin {
namespace {

using std::filesystem::path;

constexpr std::size_t kBatchBytes = 4 * kMiB;

// The default is the newest backup, and never an older one in its place.
Position choose_position(const BackupSet& set, const path& directory, const RestoreTarget& target) {
  for (const UnreadableBackup& backup : set.unreadable_backups)
    spdlog::warn("cannot use {}: {}", backup.path.string(), backup.error.message);
  if (set.backups.empty())
    throw std::runtime_error(fmt::format("--from: {} holds no complete backup", directory.string()));
  if (target.position) return *target.position;
  get_or_throw(check_single_history(set.backups));
  const Backup& newest = *find_newest_backup(set.backups);
  for (const UnreadableBackup& backup : set.unreadable_backups) {
    const std::optional<std::int64_t> time_ms = parse_backup_time_ms(backup.path);
    if (time_ms && time_ms < parse_backup_time_ms(newest.path)) continue;
    throw std::runtime_error(fmt::format(
        "the newest backup, {}, is unreadable. To restore {} instead and lose the later writes, pass "
        "--position {}",
        backup.path.string(), newest.path.filename().string(), format_position(newest.get_position())));
  }
  return newest.get_position();
}

// A manifest of a release before 0.3.0 can have the checksum of damaged content.
void copy_backup(const Backup& backup, const path& data_directory) {
  const consensus::History history(backup.manifest.record());
  env::FileSystem& file_system = env::get_posix_file_system();
  for (const char* name : kBackupSubdirectories)
    get_or_throw(file_system.create_directory(data_directory / name));
  for (const BackupFile& file : backup.manifest.files()) {
    const path name = file.path();
    if (name.parent_path() != "store" && name.parent_path() != "log")
      throw std::runtime_error(fmt::format("the manifest of {} has an invalid path", backup.path.string()));
    const Result<> checked = scan_file(backup.path / name, data_directory / name)
                                 .check_content(history, file.checksum())
                                 .and_then([&] { return verify_stored_content(data_directory / name); });
    if (!checked) throw DamagedFileError(backup.path, name, checked.error());
  }
  for (const char* name : kBackupSubdirectories)
    get_or_throw(file_system.sync_directory(data_directory / name));
}

// Reads the segments of a backup. Throws DamagedFileError if they are damaged or not of its history.
class SegmentSource {
 public:
  SegmentSource(const Backup& backup, Lsn end_lsn)
      : backup_path_(backup.path), history_(backup.manifest.record()), end_lsn_(end_lsn) {}

  std::vector<log::Frame> read_frames(Lsn lsn) {
    if (!segments_) open_segments(lsn);
    const Result<log::SegmentFile> segment = segments_.value().open_segment(lsn);
    if (!segment) throw make_damage_error("", lsn, segment.error().message);
    const std::string name = log::format_segment_name(
        *std::ranges::find(names_, segment->start_lsn, &log::SegmentName::start_lsn));
    Result<log::FrameBatch> batch = log::read_segment_frames(*segment, lsn, kBatchBytes);
    if (!batch || batch->frames.empty())
      throw make_damage_error(name, lsn, batch ? batch->failure : batch.error().message);
    std::erase_if(batch->frames, [&](const log::Frame& frame) { return frame.get_lsn() >= end_lsn_; });
    for (const log::Frame& frame : batch->frames) {
      if (const Result<> checked = check_frame_epoch(frame, history_); !checked)
        throw make_damage_error(name, frame.get_lsn(), checked.error().message);
    }
    return std::move(batch->frames);
  }

 private:
  void open_segments(Lsn lsn) {
    const auto names = log::list_segment_names(env::get_posix_file_system(), backup_path_ / "log");
    if (!names || names->empty())
      throw make_damage_error("", lsn, names ? "it has no segment" : names.error().message);
    names_ = *names;
    segments_.emplace(env::get_posix_file_system(), backup_path_ / "log", names_, /*max_open_count=*/1);
  }

  DamagedFileError make_damage_error(const path& name, Lsn lsn, const std::string& reason) const {
    return {backup_path_, "log" / name, {fmt::format("at lsn={}: {}", lsn, reason)}};
  }

  const path backup_path_;
  const consensus::History history_;
  const Lsn end_lsn_;
  std::vector<log::SegmentName> names_;
  std::optional<log::SegmentSet> segments_;
};

// Copies `range` of one segment of `backup` as far as it is intact and of `history`. Returns the copy's end.
Lsn copy_intact_frames(const Backup& backup, LsnRange range, const consensus::History& history,
                       const path& log_directory) {
  SegmentSource source(backup, range.end);
  replication::FileWriter writer(replication::get_posix_copy_disk(),
                                 log_directory / log::format_segment_name({range.begin}), /*offset=*/0);
  Lsn lsn = range.begin;
  try {
    while (lsn < range.end) {
      for (const log::Frame& frame : source.read_frames(lsn)) {
        if (const Result<> checked = check_frame_epoch(frame, history); !checked)
          throw DamagedFileError(backup.path, "log", checked.error());
        get_or_throw(writer.append_parts({&frame.get_bytes(), 1}));
        lsn = frame.get_end_lsn();
      }
    }
  } catch (const DamagedFileError& error) {
    spdlog::warn("cannot take the payloads from LSN {} to LSN {} from another backup: {}", lsn, range.end,
                 error.what());
  }
  get_or_throw(writer.close_file({}).status);
  return lsn;
}

// Otherwise: the restore leaves out payloads that `base` lacks, although another backup has their last copy.
void add_absent_payloads(const Backup& base, const std::vector<Backup>& backups, const path& data_directory) {
  const Result<store::StorageState> inspected =
      replication::get_posix_copy_disk().inspect_store(data_directory / "store");
  if (!inspected) return;  // create_restored_node reports why the store does not open.
  const store::StorageState& state = *inspected;
  const LsnRanges segments = list_backup_segments(base);
  const LsnRanges needed_log = unite_ranges(subtract_ranges(state.log_payload_ranges, segments),
                                            list_archive_only_log(state, segments));
  LsnRanges gaps = subtract_ranges({{Lsn{}, base.get_position().lsn}}, segments);
  const consensus::History history(base.manifest.record());
  for (const Backup& backup : std::views::reverse(backups)) {
    if (!is_on_history(backup, base.manifest.record()) && !is_on_history(base, backup.manifest.record()))
      continue;
    for (const LsnRange part : intersect_ranges(list_backup_segments(backup), gaps)) {
      if (!overlaps_range(needed_log, part)) continue;
      const Lsn end_lsn = copy_intact_frames(backup, part, history, data_directory / "log");
      if (end_lsn != part.begin) gaps = subtract_ranges(gaps, {{part.begin, end_lsn}});
    }
  }
}

Report execute_plan(const config::Config& config, const RestoreTarget& target,
                    const std::vector<Backup>& backups, const RestorePlan& plan, Position position) {
  SegmentSource segments(*plan.log_source, position.lsn);
  RestoreSource source{.position = position,
                       .record = plan.log_source->manifest.record(),
                       .newest_record = find_newest_backup(backups)->manifest.record(),
                       .read_frames = std::bind_front(&SegmentSource::read_frames, &segments)};
  for (const Backup& backup : backups)
    source.max_fence_epoch = std::max(source.max_fence_epoch, backup.manifest.record().fence_epoch());
  source.copy_base = [&](const path& data_directory) -> std::optional<RestoreBase> {
    if (plan.base == nullptr) return std::nullopt;
    copy_backup(*plan.base, data_directory);
    add_absent_payloads(*plan.base, backups, data_directory);
    return RestoreBase{plan.base->path, plan.base->get_position().lsn};
  };
  return create_restored_node(config, target, source);
}

}  // namespace

Report restore_backup(const config::Config& config, const path& directory, const RestoreTarget& target) {
  const BackupSet set = load_backups(directory);
  const Position position = choose_position(set, directory, target);
  std::vector<Backup> usable_backups = get_or_throw(select_history(set.backups, position));
  if (usable_backups.size() != set.backups.size()) {
    spdlog::warn("ignoring the backups of another history that also has an epoch {}: {} of {}",
                 position.epoch, set.backups.size() - usable_backups.size(), set.backups.size());
  }
  // Every plan for one position of one history gives the same state.
  while (true) {
    try {
      return execute_plan(config, target, set.backups, get_or_throw(plan_restore(usable_backups, position)),
                          position);
    } catch (const DamagedFileError& error) {
      std::erase_if(usable_backups, [&](const Backup& backup) { return error.affects_backup(backup); });
      if (!plan_restore(usable_backups, position)) throw;
      spdlog::warn("reaching position {} from other backups: {}", format_position(position), error.what());
    }
  }
}

}  // namespace sitelog::admin
