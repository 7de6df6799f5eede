#include "copy/checkpoint_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/encoding.h"
#include "base/text.h"
#include "base/timing.h"
#include "copy/copy_check.h"
#include "copy/damaged_frames.h"
#include "store/model/log_deletion.h"

namespace sitelog::replication {
namespace {

constexpr std::string_view kManifestName = "checkpoint-manifest";
constexpr std::uint32_t kManifestFormatVersion = 1;
// Lets the receiver restart on its copy, and subscribe to the log that follows it.
constexpr Duration kMinIdleTimeout = 60s;
constexpr Duration kSpaceCheckInterval = 1s;

std::filesystem::path get_file_name(const CheckpointFile& file) {
  return std::filesystem::path(file.path()).filename();
}

// Defers the archived segments first. Otherwise: they make a short unarchived end wait too, and the loss of
// the other site leaves a gap in the archive.
LsnRanges choose_deferred_log(const LsnRanges& segments, const store::StorageState& state,
                              std::uint64_t max_accompanying_bytes) {
  if (count_bytes(segments) <= max_accompanying_bytes) return {};
  const LsnRanges required_log = store::list_required_ranges(state);
  LsnRanges archived_segments = segments;
  std::erase_if(archived_segments, [&](LsnRange segment) {
    return !overlaps_range(state.archive.ranges, segment) || overlaps_range(required_log, segment);
  });
  return count_bytes(segments) - count_bytes(archived_segments) <= max_accompanying_bytes ? archived_segments
                                                                                          : segments;
}

}  // namespace

LsnRanges list_segments(const log::Log& log, Lsn end_lsn, const store::StorageState* state,
                        std::uint64_t min_bytes) {
  // The receiver trims archived log on its own evidence.
  const LsnRanges required_log = state != nullptr ? store::list_undeletable_log(*state, {}) : LsnRanges{};
  if (state != nullptr && state->archive.hold_lsn) min_bytes = 0;  // The archive serves LOG.READ.
  LsnRanges segments;
  for (const auto& [start_lsn, segment_end_lsn] : log.list_segment_ranges()) {
    const store::LsnRange segment{start_lsn, std::min(segment_end_lsn, end_lsn)};
    if (segment.begin < segment.end &&
        (state == nullptr || segment_end_lsn + min_bytes > state->position.lsn ||
         overlaps_range(required_log, segment))) {
      segments.push_back(segment);
    }
  }
  return segments;
}

Result<store::StorageState> create_store_checkpoint(const CopyDisk& disk, const CopyOrigin& origin,
                                                    const std::filesystem::path& directory) {
  SITELOG_RETURN_IF_ERROR(disk.file_system.create_directory(directory.parent_path()));
  Result<store::StorageState> state = origin.create_checkpoint(directory);
  SITELOG_RETURN_IF_ERROR(
      state.and_then([&](const auto& value) { return check_store_copy(disk, directory, value.position); })
          .or_else([&](const Error& error) {
            if (error.code == ErrorCode::kCorruption) origin.report_store_corruption(error.message);
          }));
  return state;
}

CheckpointSet::CheckpointSet(CopyHost& host, const CopyDisk& disk, const CopyOrigin& origin)
    : host_(host), disk_(disk), origin_(origin), root_(origin.directory / "checkpoints") {
  const auto names = disk.file_system.list_directory(root_);
  if (!names) {
    if (names.error().code != ErrorCode::kNotFound) spdlog::warn("{}", names.error().message);
    return;
  }
  // The next start tries again. A caller that misses its checkpoint takes another.
  for (const std::string& name : *names) {
    if (const Result<> loaded = load_checkpoint(root_ / name); !loaded)
      spdlog::warn("cannot load the checkpoint {}: {}", name, loaded.error().message);
  }
}

Result<> CheckpointSet::load_checkpoint(const std::filesystem::path& path) {
  SavedCheckpoint saved;
  const auto content =
      env::read_checksummed_file(disk_.file_system, path / kManifestName, kManifestFormatVersion);
  if (!content && content.error().code == ErrorCode::kIo) return tl::unexpected(content.error());
  if (!content || !*content || !saved.ParseFromString(**content) || !saved.has_manifest() ||
      checkpoints_.contains(saved.caller()))
    return disk_.file_system.remove_directory(path);
  const auto checkpoint =
      std::make_shared<Checkpoint>(Checkpoint{saved.manifest().checkpoint_id(), path, saved.manifest()});
  for (int index = 0; const CheckpointFile& file : saved.manifest().files()) {
    const Result<bool> is_held = disk_.file_system.has_file(path / get_file_name(file));
    SITELOG_RETURN_IF_ERROR(is_held);
    if (*is_held) {
      checkpoint->held_files.insert(index);
    } else {
      checkpoint->released_bytes += file.byte_count();
    }
    ++index;
  }
  checkpoints_[saved.caller()] = checkpoint;
  return {};
}

// The manifest is written last, so a directory without one is incomplete.
Result<> CheckpointSet::save_manifest(const std::string& caller, const CheckpointManifest& manifest,
                                      const std::filesystem::path& path) const {
  SITELOG_RETURN_IF_ERROR(disk_.file_system.sync_directory(path));
  SITELOG_RETURN_IF_ERROR(disk_.file_system.sync_directory(root_));
  SavedCheckpoint saved;
  saved.set_caller(caller);
  *saved.mutable_manifest() = manifest;
  return env::write_checksummed_file(disk_.file_system, path / kManifestName, kManifestFormatVersion,
                                     saved.SerializeAsString());
}

Result<> CheckpointSet::save_forwarded_checkpoint(const CopyDirectory& copy,
                                                  const std::set<std::string>& callers) const {
  const CheckpointManifest& manifest = copy.get_manifest();
  for (int index = 0; const std::string& caller : callers) {
    const std::filesystem::path path = root_ / fmt::format("forwarded-{}", index++);
    SITELOG_RETURN_IF_ERROR(disk_.file_system.remove_directory(path));
    SITELOG_RETURN_IF_ERROR(disk_.file_system.create_directory(path));
    for (const CheckpointFile& file : manifest.files())
      SITELOG_RETURN_IF_ERROR(
          disk_.file_system.link_file(copy.path / file.path(), path / get_file_name(file)));
    SITELOG_RETURN_IF_ERROR(save_manifest(caller, manifest, path));
  }
  return {};
}

Result<CheckpointManifest> CheckpointSet::create_files(const std::string& caller,
                                                       const OpenCheckpoint& request, std::uint64_t id,
                                                       const std::filesystem::path& path,
                                                       const FileVersions& omitted_files,
                                                       const std::vector<Lsn>& unrepairable_lsns) const {
  env::FileSystem& file_system = disk_.file_system;
  const log::Log::Pin pin = origin_.log.pin_segments();
  // Read first, because a range leaves it when its segment arrives, or when a later state has no need for it.
  const LsnRanges missing_log = origin_.log.get_missing_ranges();
  const Result<store::StorageState> state = create_store_checkpoint(disk_, origin_, path);
  SITELOG_RETURN_IF_ERROR(state);

  CheckpointManifest manifest;
  manifest.set_checkpoint_id(id);
  manifest.set_is_for_backup(request.is_for_backup());
  manifest.set_store_id(origin_.store_id);
  manifest.set_epoch(get_number(state->position.epoch));
  manifest.set_lsn(state->position.lsn.get_offset());
  // A rebuild omits the log that is retained only for members that lag, such as the caller itself.
  LsnRanges ranges = list_segments(origin_.log, state->position.lsn,
                                   request.is_for_backup() ? nullptr : &*state, origin_.min_log_bytes);
  if (!request.is_for_backup()) {
    const LsnRanges required_log = store::list_undeletable_log(*state, {});
    std::erase_if(ranges, [&](store::LsnRange segment) {
      return !unrepairable_lsns.empty() && segment.begin <= unrepairable_lsns.back() &&
             !overlaps_range(required_log, segment);
    });
    if (request.accepts_deferred_log()) {
      LsnRanges deferred_log = choose_deferred_log(ranges, *state, origin_.max_accompanying_bytes);
      // These segments accompany the store, so that the receiver can keep its own bytes of their damage.
      std::erase_if(deferred_log, [&](LsnRange segment) {
        const auto lsn = std::ranges::lower_bound(unrepairable_lsns, segment.begin);
        return lsn != unrepairable_lsns.end() && *lsn < segment.end;
      });
      ranges = subtract_ranges(ranges, deferred_log);
      *manifest.mutable_deferred_log() =
          encode_ranges(subtract_ranges(unite_ranges(deferred_log, missing_log), ranges));
    }
  } else if (request.accepts_deferred_log()) {  // The backup then lists the payloads that this node lacks.
    LsnRanges lost_log = subtract_ranges(missing_log, ranges);
    std::erase_if(lost_log,
                  [&](LsnRange range) { return !overlaps_range(state->log_payload_ranges, range); });
    *manifest.mutable_deferred_log() = encode_ranges(lost_log);
  }
  for (const Lsn lsn : unrepairable_lsns) {
    if (!request.accepts_damaged_frames() || !overlaps_range(ranges, {lsn, lsn + 1})) continue;
    const auto damaged_ranges =
        export_damaged_frames(file_system, origin_.log, lsn, state->position.lsn, path);
    SITELOG_RETURN_IF_ERROR(damaged_ranges);
    ranges = subtract_ranges(ranges, *damaged_ranges);
  }
  if (!request.is_for_backup()) ranges.push_back({state->position.lsn, Lsn::max()});
  *manifest.mutable_log_ranges() = encode_ranges(merge_ranges(ranges));

  const auto names = file_system.list_directory(path);
  SITELOG_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    const auto status = file_system.get_file_status(path / name);
    SITELOG_RETURN_IF_ERROR(status);
    if (omitted_files.contains(name) && omitted_files.at(name) == status->modification_time_ns) {
      SITELOG_RETURN_IF_ERROR(file_system.remove_file(path / name));
      continue;
    }
    CheckpointFile& file = *manifest.add_files();
    file.set_path("store/" + name);
    file.set_byte_count(status->byte_count);
    file.set_modification_time_ns(status->modification_time_ns);
    file.set_is_immutable(name.ends_with(".sst") || name.ends_with(".blob"));
    if (file.is_immutable()) continue;  // The store has synced it.
    SITELOG_RETURN_IF_ERROR(file_system.open_file(path / name, env::OpenMode::kRead, env::Caching::kBuffered)
                                .and_then([](const auto& opened) { return opened->try_sync(); }));
  }
  return save_manifest(caller, manifest, path).map([&] { return manifest; });
}

void CheckpointSet::create_checkpoint(const std::string& caller, const OpenCheckpoint& request) {
  // The caller may have sent the same request to another holder, whose files must never pass for these.
  const std::filesystem::path directory = root_ / std::to_string(++last_directory_id_);
  const std::uint64_t id = compute_checksum(origin_.store_id + directory.native(), request.open_id()) | 1;
  const auto checkpoint =
      std::make_shared<Checkpoint>(Checkpoint{.id = id, .path = directory, .open_id = request.open_id()});
  checkpoints_[caller] = checkpoint;
  pinned_lsn_ = Lsn{};
  host_.run_job(
      [this, caller, request, id, directory, omitted_files = unreadable_filter_files_,
       lsns = unrepairable_lsns_] {
        return create_files(caller, request, id, directory, omitted_files, lsns);
      },
      [this, caller, checkpoint](Result<CheckpointManifest> manifest) {
        for (int index = 0; manifest && index < manifest->files_size(); ++index)
          checkpoint->held_files.insert(index);
        checkpoint->manifest = std::move(manifest);
        if (!checkpoints_.contains(caller) || checkpoints_[caller] != checkpoint)
          remove_checkpoint(checkpoint);
      });
}

void CheckpointSet::remove_checkpoint(CheckpointPointer checkpoint) {
  std::erase_if(checkpoints_, [&](const auto& entry) { return entry.second == checkpoint; });
  if (checkpoint->manifest)
    host_.run_job(
        [this, path = checkpoint->path] { std::ignore = disk_.file_system.remove_directory(path); });
}

void CheckpointSet::handle_poll(const std::string& caller, const CopyPoll& poll, const std::string& refusal,
                                CopyOffer& offer) {
  const CheckpointPointer checkpoint = checkpoints_.contains(caller) ? checkpoints_[caller] : nullptr;
  const bool is_new = poll.has_open() && !(checkpoint && checkpoint->open_id == poll.open().open_id());
  if (checkpoint && poll.has_open() && !is_new) {
    if (checkpoint->manifest && *checkpoint->manifest) *offer.mutable_manifest() = **checkpoint->manifest;
    if (checkpoint->manifest && !*checkpoint->manifest)
      offer.set_open_error(make_printable(checkpoint->manifest->error().message));
  } else if (checkpoint && !is_new && checkpoint->id == poll.checkpoint_id() && checkpoint->is_ready()) {
    offer.set_has_checkpoint(renew_checkpoint(*checkpoint, poll));
  } else if (checkpoint) {
    remove_checkpoint(checkpoint);
  }
  if (!is_new) return;
  offer.set_open_error(refusal);
  if (refusal.empty() && origin_.get_applied_state().position.lsn >= Lsn{poll.open().min_lsn()})
    create_checkpoint(caller, poll.open());
}

bool CheckpointSet::renew_checkpoint(Checkpoint& checkpoint, const CopyPoll& poll) {
  const auto& missing_files = poll.missing_file_indexes();
  std::vector<std::filesystem::path> paths;
  if (std::cmp_not_equal(missing_files.size(), checkpoint.held_files.size())) {
    std::erase_if(checkpoint.held_files, [&](int index) {
      if (std::ranges::binary_search(missing_files, index)) return false;
      paths.push_back(checkpoint.get_file_path(index));
      checkpoint.released_bytes += checkpoint.get_manifest().files(index).byte_count();
      return true;
    });
  }
  const Lsn missing_lsn = poll.missing_log().empty() ? Lsn::max() : Lsn{poll.missing_log(0).start_lsn()};
  if (!paths.empty() || missing_lsn > checkpoint.missing_lsn ||
      poll.remaining_bytes() < checkpoint.min_remaining_bytes)
    checkpoint.idle_time = {};
  checkpoint.missing_lsn = missing_lsn;
  checkpoint.min_remaining_bytes = std::min(checkpoint.min_remaining_bytes, poll.remaining_bytes());
  if (!paths.empty()) {
    host_.run_job([this, paths] {
      for (const auto& path : paths) std::ignore = disk_.file_system.remove_file(path);
    });
  }
  return std::cmp_equal(missing_files.size(), checkpoint.held_files.size());
}

std::filesystem::path CheckpointSet::Checkpoint::get_file_path(int index) const {
  return path / get_file_name(get_manifest().files(index));
}

CheckpointSet::CheckpointPointer CheckpointSet::find_checkpoint(const Object& object) const {
  for (const auto& [caller, checkpoint] : checkpoints_) {
    if (checkpoint->id == object.id && checkpoint->held_files.contains(static_cast<int>(object.index)))
      return checkpoint;
  }
  return nullptr;
}

std::optional<std::filesystem::path> CheckpointSet::find_file(const Object& object) const {
  const CheckpointPointer checkpoint = find_checkpoint(object);
  return checkpoint ? std::optional(checkpoint->get_file_path(static_cast<int>(object.index))) : std::nullopt;
}

void CheckpointSet::handle_damage(const Object& object) {
  const std::optional<std::filesystem::path> found_path = find_file(object);
  if (!found_path) return;
  // No scrubber reads the files of the id filter, and a store opens without them.
  if (const std::string name = found_path->filename(); name.starts_with("filter-")) {
    unreadable_filter_files_[name] =
        find_checkpoint(object)->get_manifest().files(static_cast<int>(object.index)).modification_time_ns();
  }
  const auto verify_file = [this, path = *found_path] {
    Result<> verified = disk_.verify_store_file(path, path.extension());
    const auto status = disk_.file_system.get_file_status(path);
    const auto live_status = disk_.file_system.get_file_status(origin_.directory / "store" / path.filename());
    if (!verified && verified.error().code == ErrorCode::kCorruption && status && live_status &&
        *status == *live_status)
      origin_.report_store_corruption(verified.error().message);
    return verified;
  };
  host_.run_job(verify_file, [this, checkpoint = find_checkpoint(object)](const Result<>&) {
    remove_checkpoint(checkpoint);
  });
}

void CheckpointSet::remove_if_large(const std::string& caller, const CheckpointPointer& checkpoint) {
  const auto measure_exclusive_bytes = [this, path = checkpoint->path] {
    std::uint64_t byte_count = 0;
    const auto names = disk_.file_system.list_directory(path);
    if (!names) return byte_count;  // The next check repeats it.
    for (const std::string& name : *names) {
      const auto status = disk_.file_system.get_file_status(path / name);
      if (status && status->link_count == 1) byte_count += status->byte_count;
    }
    return byte_count;
  };
  host_.run_job(measure_exclusive_bytes, [this, caller, checkpoint](std::uint64_t byte_count) {
    if (byte_count <= origin_.negligible_bytes) return;
    spdlog::warn("removing the checkpoint of {} to free disk space", caller);
    remove_checkpoint(checkpoint);
  });
}

void CheckpointSet::handle_tick(bool is_space_low, Lsn retain_lsn) {
  const bool should_check_space = is_space_low && host_.get_time() >= space_check_time_;
  if (should_check_space) space_check_time_ = host_.get_time() + kSpaceCheckInterval;
  Lsn pinned_lsn = Lsn::max();
  for (const auto& [caller, checkpoint] : std::map(checkpoints_)) {
    // The caller acknowledges log beyond the checkpoint only after it has restarted on its copy.
    const bool is_installed = checkpoint->is_ready() && !checkpoint->get_manifest().is_for_backup() &&
                              retain_lsn > Lsn{checkpoint->get_manifest().lsn()};
    pinned_lsn = std::min(pinned_lsn, std::max(checkpoint->missing_lsn, is_installed ? retain_lsn : Lsn{}));
    if (should_check_space && checkpoint->is_ready()) remove_if_large(caller, checkpoint);
    checkpoint->idle_time += kTickInterval;
    const std::uint64_t complete_bytes = checkpoint->held_files.empty() ? 0 : checkpoint->released_bytes;
    if (checkpoint->idle_time >
        kMinIdleTimeout + estimate_copy_duration(complete_bytes, /*is_awaited=*/false))
      remove_checkpoint(checkpoint);
  }
  pinned_lsn_ = is_space_low ? Lsn::max() : pinned_lsn;
}

}  // namespace sitelog::replication
