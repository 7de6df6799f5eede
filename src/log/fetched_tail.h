// The file `fetched-tail`: frames that a node has obtained from a peer before it cuts its own copy of them at
// an unreadable block. Log::open appends them after the cut, so no crash leaves the node with less log.
#pragma once

#include "log/bad_block_reader.h"
#include "log/log.h"

namespace sitelog::log {

// For a log that is not open. The first frame must continue a prefix of that log that recovery will keep.
class FetchedTailWriter {
 public:
  FetchedTailWriter(env::FileSystem& file_system, std::filesystem::path directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  // Takes the bytes of whole frames, which follow those of the last successful call.
  Result<> append_frames(std::string_view bytes);
  // Durably replaces `fetched-tail` with the appended frames, if there are any. Call it last.
  Result<> commit_file();

 private:
  env::FileSystem& file_system_;
  const std::filesystem::path directory_;
  std::shared_ptr<env::File> file_;
  std::uint64_t byte_count_ = 0;
};

// Whether the node may hold frames beyond the end of the segments in `directory`.
bool may_have_fetched_tail(env::FileSystem& file_system, const std::filesystem::path& directory);

// For Log::open. Appends and flushes the fetched frames that continue `log`, and advances `end_position`,
// which is that of `log`. The log below `committed_lsn` is committed. Returns whether `log` now includes all
// the frames. Otherwise the file, if any, is quarantined.
Result<bool> append_fetched_tail(env::FileSystem& file_system, const std::filesystem::path& directory,
                                 const BadBlockReader& reader, Lsn committed_lsn, Log& log,
                                 Position& end_position);

Result<> remove_fetched_tail(env::FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace sitelog::log
