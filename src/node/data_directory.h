#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "config/config.h"
#include "node/node_storage.h"
#include "store/storage.h"

namespace sitelog::node {

// A node's data directory, locked against other processes and open. The constructor throws on failure.
class DataDirectory {
 public:
  DataDirectory(const config::StorageConfig& config, std::filesystem::path path);

  const std::filesystem::path& get_path() const { return path_; }
  store::Storage& get_store() { return *store_; }
  NodeStorage& get_storage() { return *storage_; }

 private:
  class Lock {
   public:
    explicit Lock(const std::filesystem::path& directory);
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;
    ~Lock();

   private:
    int descriptor_;
  };

  void open(const config::StorageConfig& config, const std::string& suspect_reason);
  void move_data_aside(const std::string& reason);

  std::filesystem::path path_;
  Lock lock_;
  std::unique_ptr<store::Storage> store_;
  std::unique_ptr<NodeStorage> storage_;
};

}  // namespace sitelog::node
