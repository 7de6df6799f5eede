#pragma once

#include <filesystem>

namespace sitelog::node {

// Creates `directory` if needed, and excludes other processes through its file `lock`. Throws on failure.
class DirectoryLock {
 public:
  explicit DirectoryLock(const std::filesystem::path& directory);
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  ~DirectoryLock();

 private:
  int descriptor_;
};

}  // namespace sitelog::node
