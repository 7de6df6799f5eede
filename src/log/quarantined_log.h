// The segments that a cut at damage has kept as `<name>.damaged-at-<X>`.
#pragma once

#include <map>
#include <set>

#include "env/file_system.h"
#include "log/frame.h"

namespace sitelog::log {

// Modifies no file. Calls of read_next_frames must not overlap.
class QuarantinedLog {
 public:
  // Lists the files in `directory` once. `file_system` must outlive the result.
  static Result<QuarantinedLog> open(env::FileSystem& file_system, const std::filesystem::path& directory);

  bool is_empty() const { return cuts_.empty(); }

  // Blocks. Returns the intact frames that follow an exact copy of `last_frame` and have its epoch, within
  // `max_bytes` as in Log::read_frames. A call ends at its first failed read, which can take seconds, so a
  // later call can return more. It never reads the frame at a cut's X from that cut's files, and one that
  // has failed twice only with `should_retry`.
  //
  // The process that wrote `last_frame` wrote them too. The epoch alone would not show that, because a
  // discarded history can have used its number.
  std::vector<Frame> read_next_frames(const Frame& last_frame, std::size_t max_bytes,
                                      bool should_retry = false);

 private:
  struct Cut {
    Lsn damaged_lsn;                             // The X of the suffix.
    std::map<Lsn, std::filesystem::path> paths;  // By start LSN.
    std::set<Lsn> failed_segment_lsns;           // These segments are read frame by frame.
    std::map<Lsn, int> failure_counts;           // By the LSN of the block in which the frame starts.
  };

  explicit QuarantinedLog(env::FileSystem& file_system) : file_system_(file_system) {}
  // Appends to `frames`. Returns false if a read has failed.
  bool read_frames(Cut& cut, Lsn lsn, std::size_t max_bytes, bool should_retry, std::vector<Frame>& frames);

  env::FileSystem& file_system_;
  std::map<std::string, Cut> cuts_;  // By the suffix of the file names.
};

}  // namespace sitelog::log
