// The log below a rebuilt store's position that was left out of the copy, and that PayloadBackfill fetches.
// The file `missing-payloads` in the log's directory lists it. Any other gap among the payloads is damage.
// The functions block.
#pragma once

#include "copy/copy_directory.h"

namespace sitelog::replication {

// Returns no range if there is no such file. The ranges can include log that has arrived since the save.
Result<LsnRanges> load_missing_log(env::FileSystem& file_system, const std::filesystem::path& log_directory);
// Durably replaces the file, or removes it if `ranges` is empty.
Result<> save_missing_log(env::FileSystem& file_system, const std::filesystem::path& log_directory,
                          const LsnRanges& ranges);

// Tells `log` its missing ranges, and removes the downloads that a crash interrupted.
Result<> open_missing_log(env::FileSystem& file_system, const std::filesystem::path& log_directory,
                          log::Log& log);

inline LsnRanges list_deferred_log(const CheckpointManifest& manifest) {
  return parse_ranges(manifest.deferred_log()).value_or(LsnRanges{});
}

Result<> remove_file_if_present(env::FileSystem& file_system, const std::filesystem::path& file_path);

}  // namespace sitelog::replication
