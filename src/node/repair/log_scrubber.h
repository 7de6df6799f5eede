#pragma once

#include <cstdint>
#include <filesystem>

#include "log/log.h"

namespace sitelog::node {

// Reads the committed log in passes, so that damage is reported while the peers still have their copies.
// A pass ends at the commit LSN of its start: a log that grows faster than it is read must not keep the
// oldest segments from being read again. Starts no threads and reads no clocks. Not thread-safe.
class LogScrubber {
 public:
  // Resumes the pass that `path` records. Without a valid file, a new pass is due.
  LogScrubber(log::Log& log, log::FileSystem& file_system, std::filesystem::path path,
              Duration pass_interval);
  ~LogScrubber();  // Saves the position.

  // Verifies about `byte_count` bytes, and reports damage to the log. Does no I/O between passes.
  void scrub_log(std::int64_t unix_time_ms, Lsn commit_lsn, std::uint64_t byte_count);

  // The time at which the last complete pass started, or 0.
  std::int64_t get_completed_pass_time_ms() const { return completed_pass_time_ms_; }

 private:
  // Returns the bytes that it verified.
  std::uint64_t verify_next_frames(std::uint64_t byte_count);
  void save_position() const;

  log::Log& log_;
  log::FileSystem& file_system_;
  std::filesystem::path path_;
  std::int64_t pass_interval_ms_;
  std::int64_t pass_time_ms_ = 0;  // Equal to completed_pass_time_ms_ between passes.
  std::int64_t completed_pass_time_ms_ = 0;
  Lsn next_lsn_;
  Lsn pass_end_lsn_;
  std::int64_t save_time_ms_ = 0;
  std::int64_t byte_budget_ = 0;  // Negative after a frame that was larger than the budget.
};

}  // namespace sitelog::node
