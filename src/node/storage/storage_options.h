// Derives the options of a node's log and store from its configuration.
#pragma once

#include "config/config.h"
#include "node/storage/node_storage.h"
#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::node {

// Returns the value of `memory_bytes = "auto"` for a node that may use `usable_bytes`. The rest is for client
// buffers, the log's cache and the operating system.
std::uint64_t choose_memory_bytes(std::uint64_t usable_bytes);

// If config.memory_bytes is unset, these take the process to be alone on its host.
NodeStorage::Options make_storage_options(const config::StorageConfig& config,
                                          const std::filesystem::path& data_directory);
store::RocksDbOptions make_store_options(const config::StorageConfig& config,
                                         const std::filesystem::path& data_directory);

}  // namespace sitelog::node
