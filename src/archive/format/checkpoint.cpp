#include "archive/format/checkpoint.h"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <set>

#include "archive/format/object_download.h"
#include "archive/format/object_upload.h"
#include "archive/format/read_ahead.h"
#include "base/encoding.h"
#include "copy/copy_check.h"
#include "copy/damaged_frames.h"
#include "copy/file_writer.h"
#include "env/checksummed_file.h"
#include "log/segment_file.h"

namespace sitelog::archive {
namespace {

using std::filesystem::path;

constexpr std::uint32_t kManifestVersion = 1;
constexpr std::size_t kChunkBytes = 16 * kMiB;
constexpr std::int64_t kMaxUnixTimeMs = 253'402'300'799'999;  // The end of the year 9999.

std::string format_month_prefix(const CheckpointName& name) {
  return fmt::format("{}{:%Y-%m}/", format_checkpoint_prefix(name.branch),
                     fmt::gmtime(name.unix_time_ms / 1000));
}

std::optional<CheckpointName> parse_manifest_name(const BranchId& branch, std::string_view text) {
  std::string_view rest = text.substr(text.rfind('/') + 1);
  const Lsn lsn{take_number(rest, 10)};
  const std::uint64_t unix_time_ms = take_number(rest, 10);
  if (unix_time_ms > kMaxUnixTimeMs) return std::nullopt;
  const CheckpointName name{lsn, static_cast<std::int64_t>(unix_time_ms), branch};
  return format_manifest_name(name) == text ? std::optional(name) : std::nullopt;
}

bool is_valid_path(const path& file_path) {
  const std::string name = file_path.filename();
  const bool is_segment = log::parse_segment_name(name).has_value();
  return file_path.parent_path() == (is_segment ? "log" : "store") && !name.empty() && !name.starts_with('.');
}

std::string format_segment_path(LsnRange range) {
  return "log/" + log::format_segment_name({range.begin, range.end});
}

bool is_damaged_segment(const path& file_path, const std::set<std::string>& manifest_paths) {
  const auto name = log::parse_segment_name(file_path.filename().native());
  return name && name->end_lsn &&
         manifest_paths.contains("store/" +
                                 replication::format_damaged_file_name({name->start_lsn, *name->end_lsn}));
}

class CheckpointWriter {
 public:
  CheckpointWriter(ObjectStore& store, const CheckpointName& name, std::stop_token stop_token)
      : store_(store), name_(name), stop_token_(std::move(stop_token)) {}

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

 private:
  Result<> add_chunk(std::string_view bytes, CheckpointFile& entry) {
    if (stop_token_.stop_requested()) return make_error("the upload was cancelled");
    entry.add_chunk_hashes(std::string(view_bytes(compute_sha256(bytes))));
    const std::string name = format_chunk_name(name_, *entry.chunk_hashes().rbegin());
    const Result<SharedBytes> stored = store_.read_object(name);
    if (stored) return stored->get_view() == bytes ? Result<>() : replace_object(store_, name, bytes);
    if (stored.error().code != ErrorCode::kNotFound) return tl::unexpected(stored.error());
    return upload_object(store_, name, bytes);
  }

  ObjectStore& store_;
  const CheckpointName name_;
  const std::stop_token stop_token_;
};

// Returns the segments that hold those payloads of `state` that no log object has.
Result<LsnRanges> list_unarchived_segments(const log::Log& log, const store::StorageState& state,
                                           const LsnRanges& unarchived_ranges) {
  const LsnRanges payloads = intersect_ranges(state.log_payload_ranges, unarchived_ranges);
  LsnRanges segments =
      intersect_ranges(replication::list_segments(log, state.position.lsn), unarchived_ranges);
  std::erase_if(segments, [&](LsnRange segment) { return !overlaps_range(payloads, segment); });
  if (const LsnRanges gaps = subtract_ranges(payloads, segments); !gaps.empty())
    return tl::unexpected(replication::make_missing_payload_error(gaps.front()));
  return segments;
}

Result<CheckpointName> upload_files(ObjectStore& store, const replication::CopyDisk& disk,
                                    const replication::CopyOrigin& origin, const CheckpointUpload& upload,
                                    const path& directory) {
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

  CheckpointWriter writer(store, name, upload.stop_token);
  const auto segments = list_unarchived_segments(origin.log, *state, upload.unarchived_ranges);
  SITELOG_RETURN_IF_ERROR(segments);
  LsnRanges intact_log = *segments;
  for (const LsnRange candidate : intersect_ranges(*segments, upload.unrepairable_log)) {
    const Result<LsnRanges> damaged_log = replication::export_damaged_frames(
        disk.file_system, origin.log, candidate.begin, candidate.end, directory);
    SITELOG_RETURN_IF_ERROR(damaged_log);
    intact_log = subtract_ranges(intact_log, *damaged_log);
    // The exported file is uploaded twice: as a segment here, and below as the store's record of the damage.
    for (const LsnRange range : *damaged_log) {
      SITELOG_RETURN_IF_ERROR(writer.add_file(disk, directory / replication::format_damaged_file_name(range),
                                              format_segment_path(range), *manifest.add_files()));
    }
  }
  for (const LsnRange segment : intact_log)
    SITELOG_RETURN_IF_ERROR(writer.add_segment(origin.log, segment, *manifest.add_files()));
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
  const std::string bytes = env::encode_checksummed_file(kManifestVersion, manifest.SerializeAsString());
  return upload_object(store, manifest.name(), bytes).map([&] { return name; });
}

}  // namespace

std::string format_manifest_name(const CheckpointName& name) {
  return fmt::format("{}manifest/{:020}-{}", format_month_prefix(name), name.lsn, name.unix_time_ms);
}

std::string format_chunk_name(const CheckpointName& name, std::string_view hash) {
  return fmt::format("{}chunk/{}", format_month_prefix(name),
                     absl::BytesToHexString({hash.data(), hash.size()}));
}

Result<std::vector<CheckpointName>> list_checkpoints(const Locations& locations, const BranchId& branch) {
  const std::string prefix = format_checkpoint_prefix(branch);
  const auto months =
      merge_listings(locations, [&](ObjectStore& store) { return store.list_directories(prefix); });
  SITELOG_RETURN_IF_ERROR(months);
  std::vector<CheckpointName> checkpoints;
  for (const std::string& month : *months) {
    const auto names = list_objects(locations, prefix + month + "/manifest/");
    SITELOG_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (const auto checkpoint = parse_manifest_name(branch, name)) checkpoints.push_back(*checkpoint);
    }
  }
  std::ranges::sort(checkpoints);
  return checkpoints;
}

Result<CheckpointManifest> parse_manifest(const CheckpointName& name, const SharedBytes& bytes) {
  const std::string object_name = format_manifest_name(name);
  const Result<SharedBytes> content = env::parse_checksummed_file(bytes, object_name, kManifestVersion);
  SITELOG_RETURN_IF_ERROR(content);
  CheckpointManifest manifest;
  if (!manifest.ParseFromArray(content->data(), static_cast<int>(content->size())) ||
      manifest.name() != object_name || Lsn{manifest.lsn()} != name.lsn ||
      !replication::parse_ranges(manifest.unarchived_ranges()) ||
      !std::ranges::all_of(manifest.files(), is_valid_path, &CheckpointFile::path))
    return make_error(ErrorCode::kCorruption, "{} is not a valid manifest", object_name);
  return manifest;
}

Result<CheckpointManifest> read_manifest(const Locations& locations, const CheckpointName& name) {
  return download_object(locations, format_manifest_name(name), std::bind_front(parse_manifest, name));
}

Result<SharedBytes> check_chunk(std::string_view hash, const SharedBytes& bytes) {
  if (view_bytes(compute_sha256(bytes.get_view())) == hash) return bytes;
  return make_error(ErrorCode::kCorruption, "the chunk does not match its hash");
}

Result<CheckpointName> upload_checkpoint(ObjectStore& store, const replication::CopyDisk& disk,
                                         const replication::CopyOrigin& origin,
                                         const CheckpointUpload& upload) {
  // After a crash, CheckpointSet removes it.
  const path directory = origin.directory / "checkpoints" / fmt::format("archive-{:016x}", make_random_id());
  Result<CheckpointName> name = upload_files(store, disk, origin, upload, directory);
  std::ignore = disk.file_system.remove_directory(directory);
  return name;
}

Result<> download_checkpoint(const Locations& locations, const CheckpointName& name,
                             const CheckpointManifest& manifest, const replication::CopyDisk& disk,
                             const path& directory) {
  std::vector<std::string> hashes;
  std::set<std::string> paths;
  for (const CheckpointFile& file : manifest.files()) {
    hashes.insert(hashes.end(), file.chunk_hashes().begin(), file.chunk_hashes().end());
    paths.insert(file.path());
  }
  ReadAhead<Result<SharedBytes>> chunks(hashes, [&](const std::string& hash) {
    return download_object(locations, format_chunk_name(name, hash), std::bind_front(check_chunk, hash));
  });
  for (const CheckpointFile& file : manifest.files()) {
    replication::FileWriter writer(disk, directory / file.path(), /*offset=*/0,
                                   {.accepts_damage = is_damaged_segment(file.path(), paths)});
    Result<> status;
    for (int index = 0; status && index < file.chunk_hashes_size(); ++index) {
      status = chunks.take_next().value().and_then([&](const SharedBytes& bytes) {
        return writer.append_parts({&bytes, 1});
      });
    }
    SITELOG_RETURN_IF_ERROR(writer.close_file(status).status);
  }
  return {};
}

}  // namespace sitelog::archive
