#pragma once

#include <rocksdb/env.h>
#include <rocksdb/listener.h>

#include <memory>

#include "store/rocksdb/background_pacer.h"

namespace sitelog::store {

// RocksDB's default environment, with two differences:
// - A failed sync of a file of the store ends the process, as it does for the log. RocksDB would undo the
//   operation and delete table files, although its manifest may already name them. In a checkpoint, it fails
//   only that checkpoint.
// - Files are written back in small pieces, one at a time, which keeps the device queue short for the log's
//   flushes. RocksDB's own bytes_per_sync leaves the last megabyte of each file to one large write.
rocksdb::Env* get_rocksdb_environment();

// Lowers the CPU priority of RocksDB's flush and compaction threads, and paces the compactions of accounts
// and transfers. For DBOptions::listeners.
std::shared_ptr<rocksdb::EventListener> make_scheduling_listener(
    std::shared_ptr<const BackgroundPacer> pacer);

}  // namespace sitelog::store
