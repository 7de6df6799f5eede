#include "tools/backup/archive/checkpoint_loader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/format/carried_log.h"
#include "archive/state/archive_state.h"
#include "copy/copy_check.h"
#include "copy/file_writer.h"
#include "log/segment_file.h"
#include "store/rocksdb/meta_row_reader.h"
#include "tools/backup/backup_set.h"

namespace sitelog::admin {
namespace {

using std::filesystem::path;

// Writes the frames that overlap `range` as segments, and returns their end.
Lsn download_log(ArchivedHistory& history, LsnRange range, std::uint64_t segment_bytes,
                 const path& log_directory) {
  ObjectStream stream(history, range.begin, range.end);
  std::optional<replication::FileWriter> writer;
  Lsn segment_lsn;
  Lsn lsn = range.begin;
  while (lsn < range.end) {
    for (const log::Frame& frame : stream.read_contiguous_frames(lsn)) {
      if (!writer) {
        segment_lsn = frame.get_lsn();
        writer.emplace(replication::get_posix_copy_disk(),
                       log_directory / log::format_segment_name({segment_lsn}), 0);
      }
      get_or_throw(writer->append_parts({&frame.get_bytes(), 1}));
      lsn = frame.get_end_lsn();
      if (lsn < range.end && lsn - segment_lsn < segment_bytes) continue;
      get_or_throw(writer->close_file({}).status);
      writer.reset();
    }
  }
  return lsn;
}

// While a location is being filled, `hold_lsn` is below log that the nodes had already trimmed. Otherwise:
// the restore writes the whole archive to the node's disk.
LsnRanges list_downloaded_ranges(store::StorageState state, const path& store_directory) {
  std::optional<Lsn>& hold_lsn = state.archive.hold_lsn;
  const auto row = get_or_throw(store::read_meta_row(store_directory, archive::kArchiveStateKey.name));
  if (archive::ArchiveState trim_record; hold_lsn && row && trim_record.ParseFromString(*row))
    hold_lsn = std::max(*hold_lsn, Lsn{trim_record.archived_lsn()});
  // The log must reach the store's position, even if nothing in it is required.
  return unite_ranges(store::list_required_ranges(state),
                      {{Lsn{state.position.lsn - Lsn{1}}, state.position.lsn}});
}

}  // namespace

CheckpointLoader::CheckpointLoader(ArchivedHistory& history, Lsn cut_lsn, std::uint64_t segment_bytes)
    : history_(history),
      cut_lsn_(cut_lsn),
      segment_bytes_(segment_bytes),
      scanner_(history.get_reader().get_locations(), history.get_lineage().front().id),
      range_(choose_range()) {}

archive::RestorableRange CheckpointLoader::choose_range() {
  const archive::Restorability result = get_or_throw(scanner_.find_restorable_ranges({cut_lsn_}));
  for (const archive::RejectedCheckpoint& rejected : result.rejected_checkpoints)
    spdlog::warn("cannot use the checkpoint {}: {}", archive::format_manifest_name(rejected.name),
                 rejected.reason);
  if (const archive::RestorableRange* range = result.find_range(cut_lsn_)) return *range;
  throw std::runtime_error(explain_refusal());
}

std::string CheckpointLoader::explain_refusal() {
  const LsnRanges cuts =
      get_or_throw(scanner_.find_restorable_ranges({.lists_all_ranges = true})).list_cuts();
  const auto later = std::ranges::upper_bound(cuts, cut_lsn_, {}, &LsnRange::begin);
  std::string text = later == cuts.begin()
                         ? fmt::format(
                               "the archive's log starts at LSN {}, and it has no usable checkpoint at or "
                               "before the cut",
                               history_.get_start_lsn())
                         : describe_missing_log(history_, std::prev(later)->end);
  if (later != cuts.end()) {
    text += fmt::format(". The first restorable position after the cut is {}",
                        format_position(history_.get_history().get_position(later->begin)));
  }
  return text;
}

std::optional<RestoreBase> CheckpointLoader::load_checkpoint(const path& directory) {
  while (const std::optional<archive::CheckpointName> name = range_.checkpoint) {
    Error error;
    try {
      download_base(*name, directory);
      return RestoreBase{archive::format_manifest_name(*name), name->lsn};
    } catch (const std::exception& exception) {
      error = convert_exception(exception);
      if (error.code == ErrorCode::kNoSpace) throw;
    }
    spdlog::warn("cannot load the checkpoint {}: {}", archive::format_manifest_name(*name), error.message);
    for (const char* subdirectory : kBackupSubdirectories) {
      if (!exists(directory / subdirectory)) continue;
      for (const path& entry : list_volume_entries(directory / subdirectory)) remove_all(entry);
    }
    scanner_.ignore_checkpoint(*name);
    const archive::Restorability result = get_or_throw(scanner_.find_restorable_ranges({cut_lsn_}));
    const archive::RestorableRange* range = result.find_range(cut_lsn_);
    // The checkpoint may be intact, so the error must not advise an earlier cut.
    if (range == nullptr)
      throw std::runtime_error("the archive has no usable checkpoint for this cut: " + error.message);
    range_ = *range;
  }
  return std::nullopt;
}

// create_restored_node names the payloads that neither a checkpoint nor an object has.
void CheckpointLoader::download_base(const archive::CheckpointName& name, const path& directory) {
  const replication::CopyDisk& disk = replication::get_posix_copy_disk();
  const archive::Locations& locations = history_.get_reader().get_locations();
  const archive::CheckpointManifest manifest = get_or_throw(archive::read_manifest(locations, name));
  const Position position{Epoch{manifest.epoch()}, name.lsn};
  spdlog::info("downloading the checkpoint at position {}", format_position(position));
  for (const char* subdirectory : kBackupSubdirectories)
    get_or_throw(disk.file_system.create_directory(directory / subdirectory));
  get_or_throw(archive::download_checkpoint(locations, name, manifest, disk, directory));
  const store::StorageState state =
      get_or_throw(replication::check_store_copy(disk, directory / "store", position));
  const LsnRanges ranges =
      subtract_ranges(list_downloaded_ranges(state, directory / "store"),
                      get_or_throw(replication::parse_ranges(manifest.unarchived_ranges())));
  Lsn written_lsn;
  for (const LsnRange range : get_or_throw(history_.list_stored_log(ranges))) {
    written_lsn = download_log(history_, {std::max(range.begin, written_lsn), range.end}, segment_bytes_,
                               directory / "log");
  }
  add_carried_log(
      name,
      get_or_throw(archive::list_absent_log(state.log_payload_ranges, disk.file_system, directory / "log")),
      directory / "log");
}

// Otherwise: a node that was still copying old payloads has taken the newest checkpoint, and the restore
// loses payloads that an older one carries.
void CheckpointLoader::add_carried_log(const archive::CheckpointName& base, LsnRanges absent_log,
                                       const path& log_directory) {
  if (absent_log.empty()) return;
  const archive::Restorability all =
      get_or_throw(scanner_.find_restorable_ranges({.lists_all_ranges = true}));
  for (const archive::RestorableRange& range : all.ranges) {
    if (absent_log.empty() || !range.checkpoint || range.checkpoint == base) continue;
    absent_log = get_or_throw(
        archive::download_carried_log(history_.get_reader().get_locations(), *range.checkpoint, absent_log,
                                      replication::get_posix_copy_disk(), log_directory));
  }
}

}  // namespace sitelog::admin
