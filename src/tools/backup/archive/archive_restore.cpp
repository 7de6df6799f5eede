#include "tools/backup/archive/archive_restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/format/checkpoint.h"
#include "base/text.h"
#include "copy/copy_check.h"
#include "copy/file_writer.h"
#include "log/segment_file.h"
#include "tools/backup/archive/archive_locations.h"
#include "tools/backup/archive/log_time.h"
#include "tools/backup/archive/restore_cut.h"
#include "tools/backup/backup_set.h"
#include "tools/backup/file_inspection.h"

namespace sitelog::admin {
namespace {

using std::filesystem::path;

// Objects are uploaded concurrently, so after a crash some of the last ones can be missing.
constexpr int kPrecheckedObjectCount = 32;

// Returns frames from `lsn` on, which is the end of the previous call's. `lsn` is below the stream's end.
std::vector<log::Frame> read_contiguous_frames(const ArchivedHistory& history, ObjectStream& stream,
                                               Lsn lsn) {
  std::vector<log::Frame> frames = stream.read_frames();
  if (!frames.empty() && frames.front().get_lsn() <= lsn) return frames;
  throw std::runtime_error(fmt::format(
      "no location has the log after position {0}. Add the other site's location with --archive, or pass "
      "--position {0} and lose the later writes",
      format_position(history.get_history().get_position(lsn))));
}

// Saves downloading a checkpoint for a replay that would fail near its end.
void check_last_objects(ArchivedHistory& history, Lsn start_lsn, Lsn end_lsn) {
  for (int count = 0; count < kPrecheckedObjectCount && end_lsn > start_lsn; ++count) {
    const Result<archive::LogObjectHeader> header = history.get_reader().read_header(Lsn{end_lsn - Lsn{1}});
    if (header) {
      end_lsn = header->start_lsn;
      continue;
    }
    const auto later_time_us = get_or_throw(history.get_reader().read_header(end_lsn)).first_time_us;
    const auto previous = history.find_neighbors(later_time_us - 1).previous;
    if (!previous || header.error().code != ErrorCode::kNotFound) return;
    ObjectStream stream(history, previous->end_lsn, end_lsn);
    read_contiguous_frames(history, stream, previous->end_lsn);
    return;
  }
}

// Writes the frames that overlap `range` as segments, and returns their end.
Lsn download_log(ArchivedHistory& history, LsnRange range, std::uint64_t segment_bytes,
                 const path& log_directory) {
  ObjectStream stream(history, range.begin, range.end);
  std::optional<replication::FileWriter> writer;
  Lsn segment_lsn;
  Lsn lsn = range.begin;
  while (lsn < range.end) {
    for (const log::Frame& frame : read_contiguous_frames(history, stream, lsn)) {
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
LsnRanges list_downloaded_ranges(store::StorageState state) {
  store::ArchiveCoverage& coverage = state.archive;
  if (coverage.hold_lsn && !coverage.ranges.empty())
    coverage.hold_lsn = std::max(*coverage.hold_lsn, coverage.ranges.back().end);
  return store::list_required_ranges(state);
}

class CheckpointLoader {
 public:
  // Lists the checkpoints at or below `cut_lsn`, of which some can be of another history.
  CheckpointLoader(ArchivedHistory& history, Lsn cut_lsn, std::uint64_t segment_bytes)
      : history_(history), locations_(history.get_reader().get_locations()), segment_bytes_(segment_bytes) {
    for (const archive::Branch& branch : history.get_lineage()) {
      std::ranges::copy_if(get_or_throw(archive::list_checkpoints(locations_, branch.id)),
                           std::back_inserter(names_),
                           [&](const archive::CheckpointName& name) { return name.lsn <= cut_lsn; });
    }
    std::ranges::sort(names_, std::greater());
  }

  Lsn get_newest_lsn() const { return names_.empty() ? history_.get_start_lsn() : names_.front().lsn; }

  // Fills `directory` from the newest usable checkpoint. Returns nothing if the replay must start at LSN 0.
  std::optional<RestoreBase> load_newest(const path& directory) {
    for (const archive::CheckpointName& name : names_) {
      const Result<bool> is_loaded = load_checkpoint(name, directory);
      if (is_loaded == true) return RestoreBase{archive::format_manifest_name(name), name.lsn};
      if (is_loaded) continue;
      // Another attempt is cheaper than the replay from an older checkpoint.
      if (is_loaded.error().code != ErrorCode::kCorruption && is_loaded.error().code != ErrorCode::kNotFound)
        throw ErrorException(is_loaded.error());
      spdlog::warn("cannot use the checkpoint {}: {}", archive::format_manifest_name(name),
                   is_loaded.error().message);
      for (const char* subdirectory : kBackupSubdirectories) {
        if (!exists(directory / subdirectory)) continue;
        for (const path& entry : list_volume_entries(directory / subdirectory)) remove_all(entry);
      }
    }
    if (history_.get_start_lsn() == Lsn{}) return std::nullopt;
    throw std::runtime_error(fmt::format(
        "the archive's log starts at LSN {}, and it has no usable checkpoint at or before the cut",
        history_.get_start_lsn()));
  }

 private:
  // Returns false for a checkpoint of another history.
  Result<bool> load_checkpoint(const archive::CheckpointName& name, const path& directory) {
    const replication::CopyDisk& disk = replication::get_posix_copy_disk();
    const Result<archive::CheckpointManifest> manifest = archive::read_manifest(locations_, name);
    SITELOG_RETURN_IF_ERROR(manifest);
    const Position position{Epoch{manifest->epoch()}, name.lsn};
    if (!check_epoch_range({position.epoch, Lsn{name.lsn - Lsn{1}}, name.lsn, manifest->claim_id()},
                           history_.get_history()))
      return false;
    spdlog::info("downloading the checkpoint at position {}", format_position(position));
    for (const char* subdirectory : kBackupSubdirectories)
      SITELOG_RETURN_IF_ERROR(disk.file_system.create_directory(directory / subdirectory));
    SITELOG_RETURN_IF_ERROR(archive::download_checkpoint(locations_, name, *manifest, disk, directory));
    const auto state = replication::check_store_copy(disk, directory / "store", position);
    SITELOG_RETURN_IF_ERROR(state);

    // The log must reach the store's position, even if nothing in it is required.
    const LsnRanges ranges =
        subtract_ranges(unite_ranges(list_downloaded_ranges(*state), {{Lsn{name.lsn - Lsn{1}}, name.lsn}}),
                        get_or_throw(replication::parse_ranges(manifest->unarchived_ranges())));
    Lsn written_lsn;
    for (const LsnRange range : ranges)
      written_lsn = download_log(history_, {std::max(range.begin, written_lsn), range.end}, segment_bytes_,
                                 directory / "log");
    return replication::check_copy(disk, directory, position).map([] { return true; });
  }

  ArchivedHistory& history_;
  const archive::Locations& locations_;
  const std::uint64_t segment_bytes_;
  std::vector<archive::CheckpointName> names_;  // Newest first.
};

bool is_branch_configured(const config::Config& config, const archive::BranchId& branch) {
  return std::ranges::any_of(config.archives, [&](const config::ArchiveConfig& table) {
    const auto store = open_configured_location(table);
    return store && archive::read_branch({*store}, branch);
  });
}

}  // namespace

Report restore_archive(const config::Config& config, const archive::Locations& locations,
                       const RestoreTarget& target, const ArchiveRestoreOptions& options) {
  const archive::BranchId branch = choose_branch(locations, options.branch);
  ArchivedHistory history(locations, branch);
  const Position position =
      options.time_us ? find_cut_at_time(history, *options.time_us)
                      : target.position.value_or(history.get_history().get_position(history.get_end_lsn()));
  check_cut(history, position);
  CheckpointLoader checkpoints(history, position.lsn, config.storage.segment_bytes);
  check_last_objects(history, checkpoints.get_newest_lsn(), position.lsn);
  const Report cut = describe_cut(history, position);

  Report report{{{"position", format_position(position)}},
                fmt::format("A restore would keep the log up to position {}.\n", format_position(position))};
  if (!options.is_dry_run) {
    std::optional<ObjectStream> stream;
    const auto read_frames = [&](Lsn lsn) {
      if (!stream) {
        spdlog::info("replaying {} of log", format_rounded_byte_count(position.lsn - lsn));
        stream.emplace(history, lsn, position.lsn);
      }
      return read_contiguous_frames(history, *stream, lsn);
    };
    report = create_restored_node(config, target,
                                  {.position = position,
                                   .record = history.get_record(),
                                   .newest_record = history.get_record(),
                                   .max_fence_epoch = history.get_record().fence_epoch(),
                                   .copy_base = std::bind_front(&CheckpointLoader::load_newest, &checkpoints),
                                   .read_frames = read_frames});
  }
  report.json["branch"] = archive::format_branch_id(branch);
  report.json.update(cut.json);
  report.text = cut.text + report.text;
  report.json["is_archive_configured"] = is_branch_configured(config, branch);
  if (report.json["is_archive_configured"] == false) {
    report.text +=
        "WARNING: no [[archive]] of the configuration file supplies this branch. Reads of archived payloads "
        "fail until one does.\n";
  }
  return report;
}

}  // namespace sitelog::admin
