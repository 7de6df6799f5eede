#pragma once

#include <thread>

#include "config/config.h"
#include "node/storage/data_directory.h"

namespace sitelog::node {

// A thread that verifies the store's MANIFEST, table files and blob files in passes. No compaction reads an
// old file again, so its damage would otherwise be found only when it is needed.
class StoreScrubber {
 public:
  // The references must outlive this object.
  StoreScrubber(const config::StorageConfig& config, DataDirectory& directory);

 private:
  void run(const std::stop_token& stop_token);
  // Both return false if the file must be verified again.
  bool verify_manifest();
  bool verify_file(const store::DataFiles::value_type& file, const std::stop_token& stop_token);

  bool handle_result(const std::filesystem::path& path, const Result<>& result, int max_attempt_count);

  const config::StorageConfig& config_;
  DataDirectory& directory_;
  int attempt_count_ = 0;  // Failed attempts to verify the current file.
  std::jthread thread_;
};

}  // namespace sitelog::node
