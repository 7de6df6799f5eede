// Verifies the content of one file of a backup, as it is on the disk.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.h"
#include "consensus/record/epoch_range.h"
#include "log/frame.h"

namespace sitelog::admin {

using consensus::check_epoch_range;
using consensus::EpochRange;

Result<> check_frame_epoch(const log::Frame& frame, const consensus::History& history);

struct FileInspection {
  // Returns the first error among `status` and the results of check_epoch_range.
  Result<> check_content(const consensus::History& history) const;
  // Also compares the checksum.
  Result<> check_content(const consensus::History& history, std::uint64_t expected_checksum) const;

  std::optional<std::uint64_t> checksum;  // As in a manifest. Unset after a read error.
  Result<> status;
  std::vector<EpochRange> epoch_ranges;
};

// Computes the checksum of `path`, and verifies a segment's frames in the same pass. If `target_path` is set,
// durably copies the file there, and throws if that cannot be written. A segment that the sibling `store/`
// lists as damaged has only a checksum.
FileInspection scan_file(const std::filesystem::path& path,
                         const std::optional<std::filesystem::path>& target_path = std::nullopt);

// Verifies the block or record checksums of a table or blob file. Evicts any file from the page
// cache, so that a later opening of the store verifies what is on the disk.
Result<> verify_stored_content(const std::filesystem::path& path);

// Runs both. The checksum comes first, so damage at any time fails either the verification or the checksum.
FileInspection inspect_file(const std::filesystem::path& path);

}  // namespace sitelog::admin
