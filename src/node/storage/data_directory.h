#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>

#include "config/config.h"
#include "copy/copy_host.h"
#include "node/storage/directory_lock.h"
#include "node/storage/node_storage.h"
#include "node/storage/read_error_tracker.h"
#include "node/storage/storage_options.h"
#include "node/storage/volume_file_system.h"
#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::node {

// A node's data directory, locked against other processes and open. The constructor throws on failure.
class DataDirectory {
 public:
  DataDirectory(const config::StorageConfig& config, std::filesystem::path path, std::string node_name);

  const std::filesystem::path& get_path() const { return path_; }
  // For the directories of a rebuild.
  const replication::CopyDisk& get_copy_disk() const { return copy_disk_; }
  store::Storage& get_store() { return storage_->get_store(); }
  NodeStorage& get_storage() { return *storage_; }

  // Any thread. Records it durably. The store stays in use until its replacement is verified.
  void report_store_corruption(const std::string& description);
  // Any thread. An error that persists while the rest of the disk works counts as corruption.
  void report_store_read_error(const store::FileRange& range);
  // Any thread. Blocks. Verifies the store's files on the disk, and reports their damage.
  Result<> verify_store(const std::stop_token& stop_token, const std::function<void()>& on_progress);
  bool is_store_corrupt() const { return is_store_corrupt_; }
  std::string get_corruption_description() const;  // Printable. Empty unless the store is corrupt.
  // Whether the store refuses writes or did not open, and it is time to open it again.
  bool has_store_failed() const;
  // Any thread. Whether the last write of an open store has failed. A corrupt store is replaced instead,
  // which needs a disk that accepts the copy.
  bool is_store_unwritable() const;

 private:
  void load_corruption();
  std::optional<NodeStorage::NeedsReset> try_open(const config::StorageConfig& config, bool is_copy,
                                                  Lsn verified_lsn);
  NodeStorage::StoreResult open_store(const config::StorageConfig& config);
  void move_data_aside(const std::string& reason);

  std::filesystem::path path_;
  std::string node_name_;
  DirectoryLock lock_;
  VolumeFileSystem volumes_;
  const replication::CopyDisk copy_disk_;
  ReadErrorTracker read_errors_;
  mutable std::mutex corruption_mutex_;
  std::string corruption_description_;
  std::atomic<bool> is_store_corrupt_ = false;
  std::atomic<bool> has_store_failed_ = false;
  std::atomic<bool> is_checkpoint_failing_ = false;
  TimePoint reopen_time_;
  std::unique_ptr<store::Storage> store_;  // Null unless `storage_` uses it.
  std::unique_ptr<NodeStorage> storage_;
};

}  // namespace sitelog::node
