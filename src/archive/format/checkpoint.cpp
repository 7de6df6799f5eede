#include "archive/format/checkpoint.h"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include <algorithm>
#include <set>

#include "archive/format/object_download.h"
#include "archive/format/read_ahead.h"
#include "archive/format/sha256.h"
#include "base/encoding.h"
#include "copy/damaged_frames.h"
#include "copy/file_writer.h"
#include "env/checksummed_file.h"
#include "log/segment_file.h"

namespace sitelog::archive {
namespace {

using std::filesystem::path;

constexpr std::uint32_t kManifestVersion = 1;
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

bool is_damaged_segment(const path& file_path, const std::set<std::string>& manifest_paths) {
  const auto name = log::parse_segment_name(file_path.filename().native());
  return name && name->end_lsn &&
         manifest_paths.contains("store/" +
                                 replication::format_damaged_file_name({name->start_lsn, *name->end_lsn}));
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

std::string encode_manifest(const CheckpointManifest& manifest) {
  return env::encode_checksummed_file(kManifestVersion, manifest.SerializeAsString());
}

Result<CheckpointManifest> parse_manifest(const CheckpointName& name, const SharedBytes& bytes) {
  const std::string object_name = format_manifest_name(name);
  const Result<SharedBytes> content = env::parse_checksummed_file(bytes, object_name, kManifestVersion);
  SITELOG_RETURN_IF_ERROR(content);
  CheckpointManifest manifest;
  if (!manifest.ParseFromArray(content->data(), static_cast<int>(content->size())) ||
      manifest.name() != object_name || Lsn{manifest.lsn()} != name.lsn ||
      !replication::parse_ranges(manifest.unarchived_ranges()) ||
      !replication::parse_ranges(manifest.required_log()) ||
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
