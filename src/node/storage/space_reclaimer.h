#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>

namespace sitelog::node {

// Frees the blocks of removed files in small steps. On a file system that is mounted with `discard`, freeing
// a whole segment delays the log's flushes by about 10 ms (journal/decisions/catch-up.md). Not thread-safe.
class SpaceReclaimer {
 public:
  SpaceReclaimer() = default;
  SpaceReclaimer(const SpaceReclaimer&) = delete;
  SpaceReclaimer& operator=(const SpaceReclaimer&) = delete;
  ~SpaceReclaimer() { release_files(); }

  // A fast log needs larger steps, or its segments would accumulate until the disk space is low.
  void set_log_rate(std::uint64_t bytes_per_second);
  // Call it just before `path` is removed. A file that cannot be opened is freed by its removal.
  void hold_file(const std::filesystem::path& path);
  // Whether further removals should wait for reclaim_step.
  bool is_full() const;

  // Shortens the oldest held file, unless it still has a name. Returns false if no file is held.
  bool reclaim_step();
  // Frees everything at once.
  void release_files();

 private:
  struct HeldFile {
    int descriptor = -1;
    std::uint64_t byte_count = 0;
  };

  void release_oldest_file();

  std::deque<HeldFile> files_;
  std::uint64_t held_bytes_ = 0;
  std::uint64_t scale_ = 1;  // Multiplies the size of a step and the limit of held_bytes_.
};

}  // namespace sitelog::node
