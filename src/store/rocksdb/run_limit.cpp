#include "store/rocksdb/run_limit.h"

#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {
namespace {

struct RunCounts {
  int total_count = 0;
  int merging_count = 0;
};

// Each file of level 0 is a sorted run, and so is each other level that has files.
RunCounts count_runs(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(family, &metadata);
  RunCounts counts;
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& file : level.files) {
      ++counts.total_count;
      if (file.being_compacted) ++counts.merging_count;
      if (level.level > 0) break;
    }
  }
  return counts;
}

}  // namespace

RunLimit::RunLimit(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family)
    : database_(database),
      family_(family),
      slowdown_run_count_(database.GetOptions(family).level0_slowdown_writes_trigger),
      stop_run_count_(database.GetOptions(family).level0_stop_writes_trigger) {}

Result<> RunLimit::update_triggers() {
  const RunCounts counts = count_runs(database_, family_);
  const int added_run_count =
      is_raised() || counts.total_count >= slowdown_run_count_ ? counts.merging_count : 0;
  if (added_run_count == added_run_count_) return {};
  const rocksdb::Status status = database_.SetOptions(
      family_, {{"level0_slowdown_writes_trigger", fmt::to_string(slowdown_run_count_ + added_run_count)},
                {"level0_stop_writes_trigger", fmt::to_string(stop_run_count_ + added_run_count)}});
  if (status.ok()) added_run_count_ = added_run_count;
  return convert_status(status, "change of the limit of sorted runs");
}

}  // namespace sitelog::store
