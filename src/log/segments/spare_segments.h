#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <string_view>
#include <vector>

#include "env/file_system.h"

namespace sitelog::log {

// The files of the next segments, created and synced before a flush needs them. Thread-safe.
class SpareSegments {
 public:
  static constexpr std::string_view kNamePrefix = "spare-";

  struct Spare {
    std::filesystem::path path;
    std::shared_ptr<env::File> file;
  };

  SpareSegments(env::FileSystem& file_system, std::filesystem::path directory, std::uint64_t segment_bytes)
      : file_system_(file_system), directory_(std::move(directory)), segment_bytes_(segment_bytes) {}

  // Includes those that are being prepared.
  std::size_t get_count() const;
  // Adds one spare, unless get_count has reached `max_count`. Concurrent calls do their I/O in parallel.
  Result<> prepare_spare(std::size_t max_count);
  // Hands over a spare, after waiting for one or preparing one if necessary.
  Result<Spare> take_spare();

 private:
  Result<Spare> create_spare(std::uint64_t number) const;

  env::FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::uint64_t segment_bytes_;

  mutable std::mutex mutex_;  // Guards the members below. Never held during I/O.
  std::condition_variable preparation_ended_;
  std::deque<Spare> ready_spares_;
  std::size_t pending_count_ = 0;
  std::uint64_t next_number_ = 0;
  std::vector<std::uint64_t> failed_numbers_;  // Reused, so that retries do not accumulate empty files.
};

}  // namespace sitelog::log
