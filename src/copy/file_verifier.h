// These checks keep damage in the network or on a holder's disk from spreading.
#pragma once

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "base/types.h"
#include "copy/copy_host.h"
#include "replication/frame_assembler.h"

namespace sitelog::replication {

// What a segment must satisfy besides the checksums of its frames.
struct FrameCheck {
  std::function<bool(const log::Frame&)> is_on_history;  // May be empty.
  bool accepts_damage = false;  // Nothing is verified, except that all bytes in the segment's name arrive.
};

// Verifies one file of a checkpoint. A segment is verified as it arrives, because reading it back would be a
// third of a copy's disk traffic. Holds at most one chunk and one frame.
class FileVerifier {
 public:
  // `name` is the file's path in the manifest.
  explicit FileVerifier(const std::filesystem::path& name, FrameCheck check = {});

  bool is_segment() const { return frames_.has_value(); }
  // Errors have ErrorCode::kCorruption.
  Result<> add_chunk(SharedBytes bytes, const std::function<void(const log::Frame&)>& visit_frame = {});
  // Call it once the whole file is at `path`. A segment must end with a complete frame.
  Result<> verify_file(const CopyDisk& disk, const std::filesystem::path& path) const;
  // For a segment, returns the end of the valid frames that have arrived.
  Lsn get_verified_lsn() const { return verified_lsn_; }

 private:
  std::filesystem::path name_;
  std::optional<FrameAssembler> frames_;
  FrameCheck check_;
  Lsn end_lsn_;  // Of the bytes that have arrived.
  std::optional<Lsn> named_end_lsn_;
  Lsn verified_lsn_;
};

}  // namespace sitelog::replication
