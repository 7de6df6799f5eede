#pragma once

#include <rocksdb/db.h>

#include "base/result.h"

namespace sitelog::store {

// RocksDB delays and then stops writes at a number of sorted runs that includes the inputs of running merges.
// A merge of all accounts takes minutes, and its inputs alone can reach that number. This class raises a
// column family's limits by those inputs, so that only the runs that no merge has taken can stop writes. See
// journal/decisions/merge-write-stop.md. Not thread-safe.
class RunLimit {
 public:
  // `family` uses universal compaction. It and `database` must outlive the object.
  RunLimit(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family);

  // Call it between writes, because DB::SetOptions waits for a stopped write. Visits every file's metadata.
  Result<> update_triggers();

  // The limits are raised from the first delay of writes until no merge of the family runs.
  bool is_raised() const { return added_run_count_ > 0; }

 private:
  rocksdb::DB& database_;
  rocksdb::ColumnFamilyHandle* const family_;
  const int slowdown_run_count_;
  const int stop_run_count_;
  int added_run_count_ = 0;
};

}  // namespace sitelog::store
