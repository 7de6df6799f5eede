#pragma once

#include <rocksdb/env.h>
#include <rocksdb/listener.h>

#include <memory>

#include "base/types.h"

namespace sitelog::store {

// RocksDB's default environment, with two differences:
// - A failed sync of a file ends the process, as it does for the log. RocksDB would undo the operation and
//   delete table files, although its manifest may already name them.
// - Files are written back in small pieces, one at a time, which keeps the device queue short for the log's
//   flushes. RocksDB's own bytes_per_sync leaves the last megabyte of each file to one large write.
rocksdb::Env* get_rocksdb_environment();

// Replay waits for the store, so the environment's pieces are large for the next second: the store's
// throughput then matters more than the latency of this node's flushes. Thread-safe. See
// journal/standby-lag.md.
void report_apply_backlog(TimePoint now);
std::size_t get_write_back_bytes(TimePoint now);

// Lowers the CPU priority of RocksDB's flush and compaction threads. For DBOptions::listeners.
std::shared_ptr<rocksdb::EventListener> make_priority_listener();

}  // namespace sitelog::store
