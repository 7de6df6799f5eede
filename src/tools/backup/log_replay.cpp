#include "tools/backup/log_replay.h"

#include <algorithm>

#include "log/segments/segment_set.h"
#include "tools/backup/damaged_file_error.h"
#include "tools/backup/file_inspection.h"

namespace sitelog::admin {
namespace {

constexpr std::size_t kBatchBytes = 4 * kMiB;

log::Frame cut_frame(const log::Frame& frame, Position target) {
  log::Frame result = log::cut_frame(frame, target.lsn);
  const bool has_lost_all_records = result.get_record_count() == 0 && frame.get_record_count() != 0;
  if (Position{result.get_epoch(), result.get_end_lsn()} != target || has_lost_all_records)
    throw std::runtime_error(fmt::format("no transaction ends at position {}", format_position(target)));
  return result;
}

void apply_log(log::Log& log, store::Database& database, bool is_last_batch) {
  const Lsn end_lsn = get_or_throw(log.flush()).flushed_lsn;
  database.set_flushed_lsn(end_lsn);
  database.set_commit_lsn(end_lsn);
  while (get_or_throw(database.replay_step()) || get_or_throw(database.apply_step(/*force=*/is_last_batch))) {
  }
}

}  // namespace

void replay_backup_log(const std::filesystem::path& source_directory, const consensus::History& history,
                       Position target, log::Log& log, store::Database& database) {
  env::FileSystem& file_system = env::get_posix_file_system();
  if (log.get_end_lsn() >= target.lsn) return;
  const auto make_damage_error = [&](const std::filesystem::path& name, Lsn lsn, const std::string& reason) {
    return DamagedFileError(source_directory.parent_path(), source_directory.filename() / name,
                            {fmt::format("at lsn={}: {}", lsn, reason)});
  };
  const auto names = log::list_segment_names(file_system, source_directory);
  if (!names || names->empty())
    throw make_damage_error("", log.get_end_lsn(), names ? "it has no segment" : names.error().message);
  log::SegmentSet segments(file_system, source_directory, *names, /*max_open_count=*/1);
  while (log.get_end_lsn() < target.lsn) {
    const Lsn lsn = log.get_end_lsn();
    const Result<log::SegmentFile> segment = segments.open_segment(lsn);
    if (!segment) throw make_damage_error("", lsn, segment.error().message);
    const std::string name = log::format_segment_name(
        *std::ranges::find(*names, segment->start_lsn, &log::SegmentName::start_lsn));
    const Result<log::FrameBatch> batch = log::read_segment_frames(*segment, lsn, kBatchBytes);
    if (!batch || batch->frames.empty())
      throw make_damage_error(name, lsn, batch ? batch->failure : batch.error().message);
    for (const log::Frame& frame : batch->frames) {
      if (frame.get_lsn() >= target.lsn) break;
      const EpochRange range{frame.get_epoch(), frame.get_lsn(), frame.get_end_lsn(), frame.get_claim_id()};
      if (const Result<> checked = check_epoch_range(range, history); !checked)
        throw make_damage_error(name, frame.get_lsn(), checked.error().message);
      log.append(frame.get_end_lsn() < target.lsn ? frame : cut_frame(frame, target));
    }
    apply_log(log, database, /*is_last_batch=*/log.get_end_lsn() == target.lsn);
  }
}

}  // namespace sitelog::admin
