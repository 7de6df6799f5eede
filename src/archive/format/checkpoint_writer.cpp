#include "archive/format/checkpoint_writer.h"

#include <algorithm>

#include "archive/format/object_download.h"
#include "archive/format/object_upload.h"
#include "archive/format/sha256.h"
#include "base/encoding.h"
#include "base/system.h"
#include "copy/copy_check.h"
#include "copy/damaged_frames.h"
#include "copy/file_writer.h"
#include "log/segment_file.h"

namespace sitelog::archive {
namespace {

using std::filesystem::path;

constexpr std::size_t kChunkBytes = 16 * kMiB;
constexpr int kMaxRetryCount = 10;

std::string format_segment_path(LsnRange range) {
  return "log/" + log::format_segment_name({range.begin, range.end});
}

// A file of a manifest's `log/`.
struct CarriedSegment {
  LsnRange range;
  const CheckpointFile* file = nullptr;
  const CheckpointFile* damage_record = nullptr;  // Null if the segment is intact.
};

std::vector<CarriedSegment> list_carried_segments(const CheckpointManifest& manifest) {
  std::map<std::string, const CheckpointFile*> files;
  for (const CheckpointFile& file : manifest.files()) files[file.path()] = &file;
  std::vector<CarriedSegment> segments;
  for (const auto& [file_path, file] : files) {
    const auto name = log::parse_segment_name(path(file_path).filename().native());
    if (!name || !name->end_lsn) continue;
    const LsnRange range{name->start_lsn, *name->end_lsn};
    const auto record = files.find("store/" + replication::format_damaged_file_name(range));
    segments.push_back({range, file, record == files.end() ? nullptr : record->second});
  }
  return segments;
}

LsnRanges list_carried_log(const CheckpointManifest& manifest) {
  LsnRanges ranges;
  for (const CarriedSegment& segment : list_carried_segments(manifest)) ranges.push_back(segment.range);
  return ranges;
}

class CheckpointWriter {
 public:
  CheckpointWriter(ObjectStore& store, const CheckpointName& name, const UploadControl& control)
      : store_(store), name_(name), control_(control) {}

  // Repeats `request` until it succeeds, or finds that an object is missing or damaged.
  template <class Request>
  std::invoke_result_t<Request> run_with_retries(const Request& request) const {
    for (int retry_count = 0; !control_.stop_token.stop_requested(); ++retry_count) {
      auto result = request();
      if (result || is_missing_or_damaged(result.error()) || retry_count == kMaxRetryCount) return result;
      sleep_unless_stopped(control_.first_retry_delay * (1 << retry_count), control_.stop_token);
    }
    return make_error("the upload was cancelled");
  }

  Result<> add_file(const replication::CopyDisk& disk, const path& file_path, const path& entry_path,
                    CheckpointFile& entry) {
    entry.set_path(entry_path);
    const auto file = disk.file_system.open_file(file_path, env::OpenMode::kRead, env::Caching::kDirect);
    SITELOG_RETURN_IF_ERROR(file);
    for (std::uint64_t offset = 0;; offset += kChunkBytes) {
      const Result<SharedBytes> bytes = (*file)->read(offset, kChunkBytes);
      SITELOG_RETURN_IF_ERROR(bytes);
      if (bytes->empty()) return {};
      SITELOG_RETURN_IF_ERROR(add_chunk(bytes->get_view(), entry));
    }
  }

  Result<> add_segment(const log::Log& log, LsnRange range, CheckpointFile& entry) {
    entry.set_path(format_segment_path(range));
    std::string chunk;
    for (Lsn lsn = range.begin; lsn < range.end;) {
      const auto frames = log.read_frames(lsn, std::min<std::uint64_t>(kChunkBytes, range.end - lsn));
      SITELOG_RETURN_IF_ERROR(frames);
      if (frames->empty()) return make_error("the log ends at lsn={}, expected {}", lsn, range.end);
      for (const log::Frame& frame : *frames) chunk += frame.get_bytes().get_view();
      lsn = frames->back().get_end_lsn();
      if (chunk.size() >= kChunkBytes / 2 || lsn >= range.end)
        SITELOG_RETURN_IF_ERROR(add_chunk(std::exchange(chunk, {}), entry));
    }
    return {};
  }

  // Stores the chunks of `file`, which belongs to the checkpoint `source_name`. `download` takes an object's
  // name and its check.
  template <class Downloader>
  Result<> copy_chunks(const CheckpointName& source_name, const CheckpointFile& file,
                       const Downloader& download) {
    for (const std::string& hash : file.chunk_hashes()) {
      const auto check = std::bind_front(check_chunk, hash);
      const Result<SharedBytes> stored = read_object(format_chunk_name(name_, hash)).and_then(check);
      if (!stored) {
        if (!is_missing_or_damaged(stored.error())) return tl::unexpected(stored.error());
        const Result<SharedBytes> bytes =
            run_with_retries([&] { return download(format_chunk_name(source_name, hash), check); });
        SITELOG_RETURN_IF_ERROR(bytes);
        SITELOG_RETURN_IF_ERROR(store_chunk(hash, bytes->get_view()));
      }
      control_.on_chunk_stored();
    }
    return {};
  }

  Result<SharedBytes> read_object(const std::string& name) const {
    return run_with_retries([&] { return store_.read_object(name); });
  }

  Result<> write_manifest(const CheckpointManifest& manifest) const {
    // Otherwise: a location that is emptied or rolled back during the upload gets a manifest without chunks.
    const Result<std::vector<std::string>> names =
        run_with_retries([&] { return store_.list_after(format_chunk_name(name_, ""), "", SIZE_MAX); });
    SITELOG_RETURN_IF_ERROR(names);
    for (const CheckpointFile& file : manifest.files()) {
      for (const std::string& hash : file.chunk_hashes()) {
        if (const std::string name = format_chunk_name(name_, hash);
            !std::ranges::binary_search(*names, name))
          return make_error("{} has lost {} during the upload", store_.get_url(), name);
      }
    }
    const std::string bytes = encode_manifest(manifest);
    const auto validate = [&](const SharedBytes& stored_bytes) {
      return parse_manifest(name_, stored_bytes).map([](const CheckpointManifest&) {});
    };
    return run_with_retries([&] {
      return upload_object(store_, manifest.name(), bytes).or_else([&](const Error& error) {
        return replace_if_damaged(store_, manifest.name(), bytes, error, validate);
      });
    });
  }

 private:
  Result<> add_chunk(std::string_view bytes, CheckpointFile& entry) {
    entry.add_chunk_hashes(std::string(view_bytes(compute_sha256(bytes))));
    return store_chunk(*entry.chunk_hashes().rbegin(), bytes).map(control_.on_chunk_stored);
  }

  Result<> store_chunk(std::string_view hash, std::string_view bytes) const {
    const std::string name = format_chunk_name(name_, hash);
    const auto store_once = [&]() -> Result<> {
      const Result<SharedBytes> stored = store_.read_object(name);
      if (stored) return stored->get_view() == bytes ? Result<>() : replace_object(store_, name, bytes);
      if (stored.error().code != ErrorCode::kNotFound) return tl::unexpected(stored.error());
      return upload_object(store_, name, bytes);
    };
    // A write that was lost or truncated is repeated too.
    return run_with_retries(
        [&] { return store_once().map_error([](const Error& error) { return Error{error.message}; }); });
  }

  ObjectStore& store_;
  const CheckpointName name_;
  const UploadControl& control_;
};

// Adds to `manifest` the segments of the checkpoint `previous` that hold some of `absent_log`, or intact
// frames of `damaged_log`, and returns their ranges. Otherwise: a restore takes the newer checkpoint, and
// loses payloads that the older one has.
Result<LsnRanges> reuse_segments(CheckpointWriter& writer, const CheckpointName& previous,
                                 const LsnRanges& absent_log, const LsnRanges& damaged_log,
                                 CheckpointManifest& manifest) {
  const auto download = [&](const std::string& name, const auto& parse) {
    return writer.read_object(name).and_then(parse);
  };
  const Result<CheckpointManifest> previous_manifest =
      download(format_manifest_name(previous), std::bind_front(parse_manifest, previous));
  LsnRanges reused_log;
  if (!previous_manifest && is_missing_or_damaged(previous_manifest.error())) return reused_log;
  SITELOG_RETURN_IF_ERROR(previous_manifest);
  const LsnRanges carried_log = list_carried_log(manifest);
  for (const CarriedSegment& segment : list_carried_segments(*previous_manifest)) {
    const bool is_needed = overlaps_range(absent_log, segment.range) ||
                           (segment.damage_record == nullptr && overlaps_range(damaged_log, segment.range));
    if (!is_needed || segment.range.end > Lsn{manifest.lsn()} || overlaps_range(carried_log, segment.range))
      continue;
    // A damage record has the same chunks as its segment.
    const Result<> copied = writer.copy_chunks(previous, *segment.file, download);
    if (!copied && is_missing_or_damaged(copied.error())) continue;
    SITELOG_RETURN_IF_ERROR(copied);
    *manifest.add_files() = *segment.file;
    if (segment.damage_record != nullptr) *manifest.add_files() = *segment.damage_record;
    reused_log.push_back(segment.range);
  }
  return reused_log;
}

// Adds the segments with the payloads that no log object has. Damaged frames are exported to `directory`.
Result<> add_segments(CheckpointWriter& writer, const replication::CopyDisk& disk, const log::Log& log,
                      const CheckpointUpload& upload, const store::StorageState& state, const path& directory,
                      CheckpointManifest& manifest) {
  const LsnRanges payloads = list_unarchived_payloads(state, upload.unarchived_ranges);
  LsnRanges segments =
      intersect_ranges(replication::list_segments(log, Lsn{manifest.lsn()}), upload.unarchived_ranges);
  std::erase_if(segments, [&](LsnRange segment) { return !overlaps_range(payloads, segment); });
  LsnRanges absent_log = subtract_ranges(payloads, segments);
  for (const CheckpointName& name : upload.earlier_checkpoints) {
    const LsnRanges damaged_log = intersect_ranges(segments, upload.unrepairable_log);
    if (absent_log.empty() && damaged_log.empty()) break;
    const Result<LsnRanges> reused_log = reuse_segments(writer, name, absent_log, damaged_log, manifest);
    SITELOG_RETURN_IF_ERROR(reused_log);
    segments = subtract_ranges(segments, *reused_log);
    absent_log = subtract_ranges(absent_log, *reused_log);
  }
  absent_log = intersect_ranges(absent_log, state.log_payload_ranges);
  // Otherwise: a node that is still copying its log uploads the newest checkpoint, and a restore from it
  // loses payloads that other members and checkpoints have.
  if (!absent_log.empty() && !upload.may_omit_payloads)
    return tl::unexpected(replication::make_missing_payload_error(absent_log.front()));
  LsnRanges intact_log = segments;
  for (const LsnRange candidate : intersect_ranges(segments, upload.unrepairable_log)) {
    const Result<LsnRanges> damaged_log =
        replication::export_damaged_frames(disk.file_system, log, candidate.begin, candidate.end, directory);
    SITELOG_RETURN_IF_ERROR(damaged_log);
    intact_log = subtract_ranges(intact_log, *damaged_log);
    // The exported file is uploaded twice: as a segment here, and later as the store's record of the damage.
    for (const LsnRange range : *damaged_log) {
      SITELOG_RETURN_IF_ERROR(writer.add_file(disk, directory / replication::format_damaged_file_name(range),
                                              format_segment_path(range), *manifest.add_files()));
    }
  }
  for (const LsnRange segment : intact_log)
    SITELOG_RETURN_IF_ERROR(writer.add_segment(log, segment, *manifest.add_files()));
  return {};
}

Result<CheckpointName> upload_files(ObjectStore& store, const replication::CopyDisk& disk,
                                    const replication::CopyOrigin& origin, const CheckpointUpload& upload,
                                    const UploadControl& control, const path& directory) {
  const auto report_corruption = [&](const Error& error) {
    if (error.code == ErrorCode::kCorruption) origin.report_store_corruption(error.message);
  };
  const Result<store::StorageState> state = replication::create_store_checkpoint(disk, origin, directory);
  SITELOG_RETURN_IF_ERROR(state);
  const CheckpointName name{state->position.lsn, upload.unix_time_ms, upload.branch};
  CheckpointManifest manifest;
  manifest.set_name(format_manifest_name(name));
  manifest.set_epoch(get_number(state->position.epoch));
  manifest.set_lsn(name.lsn.get_offset());
  manifest.set_claim_id(state->claim_id);
  *manifest.mutable_unarchived_ranges() = replication::encode_ranges(upload.unarchived_ranges);
  *manifest.mutable_required_log() = replication::encode_ranges(
      unite_ranges(subtract_ranges(state->log_payload_ranges, upload.unarchived_ranges),
                   {{Lsn{name.lsn - Lsn{1}}, name.lsn}}));

  CheckpointWriter writer(store, name, control);
  SITELOG_RETURN_IF_ERROR(add_segments(writer, disk, origin.log, upload, *state, directory, manifest));
  const auto file_names = disk.file_system.list_directory(directory);
  SITELOG_RETURN_IF_ERROR(file_names);
  for (const std::string& file_name : *file_names) {
    const path file_path = directory / file_name;
    SITELOG_RETURN_IF_ERROR(
        writer.add_file(disk, file_path, path("store") / file_name, *manifest.add_files()));
    // It comes second, so that damage before the upload has read a byte fails the checkpoint.
    SITELOG_RETURN_IF_ERROR(
        replication::FileVerifier(file_path).verify_file(disk, file_path).or_else(report_corruption));
    SITELOG_RETURN_IF_ERROR(disk.file_system.remove_file(file_path));  // A compaction may have replaced it.
  }
  return writer.write_manifest(manifest).map([&] { return name; });
}

}  // namespace

Result<CheckpointName> upload_checkpoint(ObjectStore& store, const replication::CopyDisk& disk,
                                         const replication::CopyOrigin& origin,
                                         const CheckpointUpload& upload, const UploadControl& control) {
  // After a crash, CheckpointSet removes it.
  const path directory = origin.directory / "checkpoints" / fmt::format("archive-{:016x}", make_random_id());
  Result<CheckpointName> name = upload_files(store, disk, origin, upload, control, directory);
  std::ignore = disk.file_system.remove_directory(directory);
  return name;
}

Result<> copy_checkpoint(const Locations& sources, const CheckpointName& name, ObjectStore& store,
                         const UploadControl& control) {
  CheckpointWriter writer(store, name, control);
  const Result<CheckpointManifest> manifest =
      writer.run_with_retries([&] { return read_manifest(sources, name); });
  SITELOG_RETURN_IF_ERROR(manifest);
  const auto download = [&](const std::string& chunk_name, const auto& check) {
    return download_object(sources, chunk_name, check);
  };
  for (const CheckpointFile& file : manifest->files())
    SITELOG_RETURN_IF_ERROR(writer.copy_chunks(name, file, download));
  return writer.write_manifest(*manifest);
}

LsnRanges list_unarchived_payloads(const store::StorageState& state, const LsnRanges& unarchived_ranges) {
  const LsnRanges archived_log =
      intersect_ranges(state.archive.ranges, {{state.payload_expiry_lsn, Lsn::max()}});
  return intersect_ranges(unite_ranges(state.log_payload_ranges, archived_log), unarchived_ranges);
}

bool can_improve_checkpoint(const CheckpointManifest& manifest, const log::Log& log,
                            const LsnRanges& payload_ranges) {
  const LsnRanges stored_log = merge_ranges(replication::list_segments(log, Lsn{manifest.lsn()}));
  const LsnRanges payloads = intersect_ranges(payload_ranges, stored_log);
  for (const CarriedSegment& segment : list_carried_segments(manifest)) {
    if (segment.damage_record != nullptr && overlaps_range(payloads, segment.range) &&
        contains_range(stored_log, segment.range) &&
        count_bytes(replication::find_damaged_frames(log, segment.range.begin, segment.range.end)) <
            segment.range.end - segment.range.begin)
      return true;
  }
  return !subtract_ranges(payloads, list_carried_log(manifest)).empty();
}

bool has_omitted_payloads(const CheckpointManifest& manifest, const CheckpointManifest& earlier_manifest,
                          const LsnRanges& payload_ranges) {
  const LsnRanges carried_log = list_carried_log(manifest);
  return std::ranges::any_of(list_carried_log(earlier_manifest), [&](LsnRange segment) {
    return overlaps_range(payload_ranges, segment) && !overlaps_range(carried_log, segment);
  });
}

}  // namespace sitelog::archive
