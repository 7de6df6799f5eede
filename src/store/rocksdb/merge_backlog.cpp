#include "store/rocksdb/merge_backlog.h"

#include <algorithm>

namespace sitelog::store {

// Each file of level 0 is a sorted run, and so is each other level that has files.
int count_excess_runs(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(family, &metadata);
  int run_count = 0;
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& file : level.files) {
      if (!file.being_compacted) ++run_count;
      if (level.level > 0) break;
    }
  }
  return std::max(0, run_count - database.GetOptions(family).level0_file_num_compaction_trigger);
}

}  // namespace sitelog::store
