// The segments that a cut at damage has kept as `<name>.damaged-at-<X>`.
#pragma once

#include <map>

#include "env/file_system.h"
#include "log/frame.h"

namespace sitelog::log {

// Modifies no file. Thread-safe.
class QuarantinedLog {
 public:
  // Lists the files in `directory` once. `file_system` must outlive the result.
  static Result<QuarantinedLog> open(env::FileSystem& file_system, const std::filesystem::path& directory);

  bool is_empty() const { return cuts_.empty(); }

  // Blocks. Returns the intact frames that follow an exact copy of `last_frame` and have its epoch, within
  // `max_bytes` as in Log::read_frames. Returns none if a read fails.
  //
  // The process that wrote `last_frame` wrote them too. The epoch alone would not show that, because a
  // discarded history can have used its number.
  std::vector<Frame> read_next_frames(const Frame& last_frame, std::size_t max_bytes) const;

 private:
  using SegmentPaths = std::map<Lsn, std::filesystem::path>;  // By start LSN.

  explicit QuarantinedLog(env::FileSystem& file_system) : file_system_(file_system) {}
  std::vector<Frame> read_frames(const SegmentPaths& paths, Lsn lsn, std::size_t max_bytes) const;

  env::FileSystem& file_system_;
  std::map<std::string, SegmentPaths> cuts_;  // By the suffix of the file names.
};

}  // namespace sitelog::log
