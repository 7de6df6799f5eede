// A store checkpoint in the archive is a manifest, which is written last, and the chunks that it names. The
// checkpoints of one month share their equal chunks, so that the month's directory can be deleted as a whole.
#pragma once

#include "archive/format/checkpoint.pb.h"
#include "archive/format/object_names.h"
#include "archive/store/object_store.h"
#include "copy/checkpoint_set.h"

namespace sitelog::archive {

// What the name of a manifest says.
struct CheckpointName {
  Lsn lsn;
  std::int64_t unix_time_ms = 0;
  BranchId branch;
  auto operator<=>(const CheckpointName&) const = default;
};

std::string format_manifest_name(const CheckpointName& name);
std::string format_chunk_name(const CheckpointName& name, std::string_view hash);

// Returns the checkpoints of `branch` in any of `locations`, in LSN order.
Result<std::vector<CheckpointName>> list_checkpoints(const Locations& locations, const BranchId& branch);

std::string encode_manifest(const CheckpointManifest& manifest);
Result<CheckpointManifest> parse_manifest(const CheckpointName& name, const SharedBytes& bytes);
Result<CheckpointManifest> read_manifest(const Locations& locations, const CheckpointName& name);
// Returns `bytes` if they have the SHA-256 `hash`.
Result<SharedBytes> check_chunk(std::string_view hash, const SharedBytes& bytes);

// Writes the checkpoint's files under `directory`, which has `store/` and `log/`, as a rebuild does.
Result<> download_checkpoint(const Locations& locations, const CheckpointName& name,
                             const CheckpointManifest& manifest, const replication::CopyDisk& disk,
                             const std::filesystem::path& directory);

}  // namespace sitelog::archive
