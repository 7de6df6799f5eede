#include "tools/backup/archive/archive_restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/format/object_download.h"
#include "base/text.h"
#include "tools/backup/archive/archive_locations.h"
#include "tools/backup/archive/checkpoint_loader.h"
#include "tools/backup/archive/restore_cut.h"
#include "tools/backup/payload_report.h"

namespace sitelog::admin {
namespace {

// Returns null if a location could not be read. It opens a location that the operator has left out only if
// none of the others is configured, because the lost site's directory can block forever.
Json check_branch_configured(const config::Config& config, const archive::Locations& passed_locations,
                             const archive::BranchId& branch) {
  for (const auto& store : passed_locations) {
    if (std::ranges::count(config.archives, store->get_url(), &config::ArchiveConfig::url) != 0 &&
        archive::read_branch({store}, branch))
      return true;
  }
  Json is_configured = false;
  for (const config::ArchiveConfig& table : config.archives) {
    const Result<archive::Branch> stored = open_configured_location(table).and_then(
        [&](const auto& store) { return archive::read_branch({store}, branch); });
    if (stored) return true;
    if (!archive::is_missing_or_damaged(stored.error())) is_configured = nullptr;
  }
  return is_configured;
}

}  // namespace

Report restore_archive(const config::Config& config, const archive::Locations& locations,
                       const RestoreTarget& target, const ArchiveRestoreOptions& options) {
  const archive::BranchId branch = choose_branch(locations, options.branch);
  ArchivedHistory history(locations, branch);
  const Position position =
      options.time_us ? find_cut_at_time(history, *options.time_us)
                      : target.position.value_or(history.get_history().get_position(history.get_end_lsn()));
  check_cut_position(history, position);
  CheckpointLoader checkpoints(history, position.lsn, config.storage.segment_bytes);
  check_cut_frame(history, position);
  const Report cut = describe_cut(history, position);

  Report report{{{"position", format_position(position)}},
                fmt::format("A restore would keep the log up to position {}.\n", format_position(position))};
  if (options.is_dry_run) {
    add_lost_log(checkpoints.get_range().missing_log, report);
  } else {
    std::optional<ObjectStream> stream;
    const auto read_frames = [&](Lsn lsn) {
      if (!stream) {
        spdlog::info("replaying {} of log", format_rounded_byte_count(position.lsn - lsn));
        stream.emplace(history, lsn, position.lsn);
      }
      return stream->read_contiguous_frames(lsn);
    };
    report = create_restored_node(
        config, target,
        {.position = position,
         .record = history.get_record(),
         .newest_record = history.get_record(),
         .max_fence_epoch = history.get_record().fence_epoch(),
         .copy_base = std::bind_front(&CheckpointLoader::load_checkpoint, &checkpoints),
         .read_frames = read_frames,
         .list_archived_log = std::bind_front(&ArchivedHistory::list_stored_log, &history)});
  }
  report.json["branch"] = archive::format_branch_id(branch);
  report.json.update(cut.json);
  report.text = cut.text + report.text;
  const Json& is_configured = report.json["is_archive_configured"] =
      check_branch_configured(config, locations, branch);
  if (is_configured != true) {
    report.text += fmt::format(
        "WARNING: no {}[[archive]] of the configuration file supplies this branch. Reads of archived "
        "payloads "
        "fail until one does.\n",
        is_configured.is_null() ? "reachable " : "");
  }
  return report;
}

}  // namespace sitelog::admin
