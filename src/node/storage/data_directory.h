#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>

#include "config/config.h"
#include "node/storage/directory_lock.h"
#include "node/storage/node_storage.h"
#include "node/storage/read_error_tracker.h"
#include "node/storage/storage_options.h"
#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::node {

// A node's data directory, locked against other processes and open. The constructor throws on failure.
class DataDirectory {
 public:
  DataDirectory(const config::StorageConfig& config, std::filesystem::path path, std::string node_name);

  const std::filesystem::path& get_path() const { return path_; }
  store::Storage& get_store() { return *store_; }
  NodeStorage& get_storage() { return *storage_; }

  // Any thread. Durably records it, so that the next open moves the log and the store aside.
  void report_store_corruption(const std::string& description);
  // Any thread. An error that persists while the rest of the disk works counts as corruption.
  void report_store_read_error(const store::FileRange& range);
  // Any thread. Blocks. Verifies the store's files on the disk, and reports their damage.
  Result<> verify_store(const std::stop_token& stop_token);
  bool is_store_corrupt() const { return is_store_corrupt_; }
  // Whether the store refuses writes until it is opened again.
  bool has_store_failed() const { return has_store_failed_; }

 private:
  // Returns the reason if the log and the store must be moved aside; the node is then durably suspect.
  std::optional<std::string> try_open(const config::StorageConfig& config, const std::string& suspect_reason,
                                      Lsn verified_lsn);
  void quarantine_data(const std::string& reason);

  std::filesystem::path path_;
  std::string node_name_;
  DirectoryLock lock_;
  ReadErrorTracker read_errors_;
  std::mutex corruption_mutex_;
  std::atomic<bool> is_store_corrupt_ = false;
  std::atomic<bool> has_store_failed_ = false;
  std::unique_ptr<store::Storage> store_;
  std::unique_ptr<NodeStorage> storage_;
};

}  // namespace sitelog::node
