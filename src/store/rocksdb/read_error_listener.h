#pragma once

#include <rocksdb/listener.h>

#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::store {

// Passes the failed reads of table and blob files to `on_read_error`, which may be empty. For
// DBOptions::listeners.
std::shared_ptr<rocksdb::EventListener> make_read_error_listener(ReadErrorHandler on_read_error);

}  // namespace sitelog::store
