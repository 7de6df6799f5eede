#pragma once

#include <rocksdb/env.h>

namespace sitelog::store {

// RocksDB's default environment, except that a failed sync of a file ends the process, as it does for the
// log. RocksDB would undo the operation and delete table files, although its manifest may already name them.
rocksdb::Env* get_rocksdb_environment();

}  // namespace sitelog::store
