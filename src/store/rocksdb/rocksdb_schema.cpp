#include "store/rocksdb/rocksdb_schema.h"

#include <rocksdb/cache.h>
#include <rocksdb/table.h>
#include <rocksdb/write_buffer_manager.h>
#include <spdlog/spdlog.h>

#include <cstdio>

#include "base/descriptor_budget.h"
#include "store/rocksdb/blob_collection.h"
#include "store/rocksdb/huge_page_allocator.h"
#include "store/rocksdb/long_key_blocks.h"
#include "store/rocksdb/memory_plan.h"

namespace sitelog::store {
namespace {

constexpr int kUnlimitedRunCount = 1 << 30;

// Sends RocksDB's warnings and errors to the process log. Its own file logger fails an assertion, which
// Debian's build keeps, on the first message after the disk was full.
class ProcessLogger final : public rocksdb::Logger {
 public:
  ProcessLogger() : Logger(rocksdb::WARN_LEVEL) {}

  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* format, va_list arguments) override { Logv(rocksdb::INFO_LEVEL, format, arguments); }

  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level < GetInfoLogLevel() || level == rocksdb::HEADER_LEVEL) return;
    char message[1024];
    std::vsnprintf(message, sizeof(message), format, arguments);
    spdlog::log(level == rocksdb::WARN_LEVEL ? spdlog::level::warn : spdlog::level::err, "RocksDB: {}",
                message);
  }
};

// Indexes and filters are partitioned and live in the block cache, so memory does not grow with the data.
rocksdb::BlockBasedTableOptions make_table_options(std::shared_ptr<rocksdb::Cache> block_cache) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = std::move(block_cache);
  table.checksum = rocksdb::kXXH3;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.filter_policy = make_filter_policy();
  table.partition_filters = true;
  table.optimize_filters_for_memory = true;
  table.cache_index_and_filter_blocks = true;
  table.metadata_cache_options.top_level_index_pinning = rocksdb::PinningTier::kAll;
  table.metadata_cache_options.partition_pinning = rocksdb::PinningTier::kFlushedAndSimilar;
  return table;
}

rocksdb::ColumnFamilyOptions make_row_options(const RocksDbOptions& options,
                                              const std::shared_ptr<rocksdb::Cache>& block_cache) {
  rocksdb::ColumnFamilyOptions family;
  family.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(block_cache)));
  family.write_buffer_size = plan_memory(options.memory_bytes).write_buffer_bytes / 4;
  family.max_write_buffer_number = 3;
  family.memtable_whole_key_filtering = true;
  family.memtable_prefix_bloom_size_ratio = 0.02;
  family.compression = rocksdb::kNoCompression;
  family.level_compaction_dynamic_level_bytes = true;
  family.max_bytes_for_level_base = 4 * family.write_buffer_size;
  family.target_file_size_base = 128 * kMiB;
  // A checkpoint never waits for a compaction. See count_excess_runs.
  family.level0_slowdown_writes_trigger = family.level0_stop_writes_trigger = kUnlimitedRunCount;
  family.hard_pending_compaction_bytes_limit = 0;
  return family;
}

// Random keys overlap every file, so leveled compaction would rewrite a whole level for each small batch.
// Tiered compaction merges runs of similar size instead.
rocksdb::ColumnFamilyOptions make_tiered_options(rocksdb::ColumnFamilyOptions family,
                                                 const MergePolicy& policy) {
  family.compaction_style = rocksdb::kCompactionStyleUniversal;
  family.level_compaction_dynamic_level_bytes = false;
  // A large run needs a level of its own to get files of a bounded size. In level 0 it is one file, whose
  // whole filter is in memory while the file is written, and is read when the store opens.
  family.num_levels = 50;
  family.level0_file_num_compaction_trigger = policy.trigger_run_count;
  // With any tolerance, the next merge of small runs would rewrite the output of the last one.
  family.compaction_options_universal.size_ratio = 0;
  family.compaction_options_universal.min_merge_width = policy.min_merged_run_count;
  family.compaction_options_universal.max_merge_width = policy.max_merged_run_count;
  family.compaction_options_universal.max_size_amplification_percent = policy.max_new_run_percent;
  // Otherwise RocksDB runs one compaction at a time until it is behind, and a paced one would block the rest.
  family.soft_pending_compaction_bytes_limit = 0;

  family.ttl = 0;
  family.periodic_compaction_seconds = 0;
  return family;
}

// Nearly every account lookup finds its key, so the oldest run needs no filter.
rocksdb::ColumnFamilyOptions make_account_options(const rocksdb::ColumnFamilyOptions& rows) {
  rocksdb::ColumnFamilyOptions family = make_tiered_options(rows, kResidentAccountMerges);
  family.optimize_filters_for_hits = true;
  // A block that starts at a page boundary takes one page to read instead of two.
  rocksdb::BlockBasedTableOptions table = *rows.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table.block_align = true;
  family.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return family;
}

// Compactions then move only the keys of large values. See journal/decisions/large-values.md.
rocksdb::ColumnFamilyOptions make_key_value_options(rocksdb::ColumnFamilyOptions family,
                                                    const std::shared_ptr<rocksdb::Cache>& block_cache) {
  family.enable_blob_files = true;
  family.min_blob_size = kMinBlobValueBytes;
  family.blob_cache = block_cache;
  family.blob_compression_type = kValueBlobCompression;
  family.enable_blob_garbage_collection = true;
  family.blob_garbage_collection_age_cutoff = kIdleAgeCutoff;  // update_blob_collection raises it.
  family.blob_garbage_collection_force_threshold = 0;          // It then proceeds without new writes too.
  // Keys have up to 64 KiB, so even a top-level index grows with the data, and must be evictable.
  rocksdb::BlockBasedTableOptions table =
      *family.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table.flush_block_policy_factory = make_long_key_block_policy();
  table.metadata_cache_options = {rocksdb::PinningTier::kNone, rocksdb::PinningTier::kNone,
                                  rocksdb::PinningTier::kNone};
  family.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return family;
}

rocksdb::ColumnFamilyOptions make_family_options(RowLayout layout, const rocksdb::ColumnFamilyOptions& rows,
                                                 const std::shared_ptr<rocksdb::Cache>& block_cache) {
  switch (layout) {
    case RowLayout::kUpdatedRandomKeys:
      return make_account_options(rows);
    case RowLayout::kImmutableRandomKeys:
      return make_tiered_options(rows, kTransferMerges);
    case RowLayout::kLargeValues:
      return make_key_value_options(rows, block_cache);
    case RowLayout::kPlain:
      break;
  }
  return rows;
}

// Keys ascend, so files never overlap and move down the levels without being rewritten.
rocksdb::ColumnFamilyOptions make_payload_options(rocksdb::ColumnFamilyOptions family) {
  family.enable_blob_files = true;
  family.memtable_whole_key_filtering = false;
  family.memtable_prefix_bloom_size_ratio = 0;
  family.level0_file_num_compaction_trigger = 1;  // DeleteFilesInRange skips level 0.
  family.ttl = 0;
  return family;
}

// Ingested files that overlap no other go to the last level, and stay there.
rocksdb::ColumnFamilyOptions make_partition_options(rocksdb::ColumnFamilyOptions family) {
  family.disable_auto_compactions = true;
  family.ttl = 0;
  return family;
}

rocksdb::DBOptions make_database_options(const RocksDbOptions& options,
                                         const std::shared_ptr<rocksdb::Cache>& block_cache) {
  rocksdb::DBOptions database;
  database.create_if_missing = true;
  database.create_missing_column_families = true;
  database.atomic_flush = true;  // There is no WAL: all column families must reach the same batch.
  database.write_buffer_manager = std::make_shared<rocksdb::WriteBufferManager>(
      plan_memory(options.memory_bytes).write_buffer_bytes, block_cache);
  database.use_direct_reads = options.use_direct_reads;
  database.max_background_flushes = 1;
  database.max_background_compactions = 8;  // Paced ones mostly sleep.
  // get_rocksdb_environment starts the write-backs.
  database.writable_file_max_buffer_size = 256 * kKiB;
  database.strict_bytes_per_sync = true;
  database.allow_fallocate = false;  // Freeing the unused part of a preallocation is a slow discard.
  // Opening must not touch every file.
  database.max_open_files = static_cast<int>(get_descriptor_budget().store_file_count);
  database.skip_stats_update_on_db_open = true;
  database.skip_checking_sst_file_sizes_on_db_open = true;
  database.verify_sst_unique_id_in_manifest = false;  // Ingested files have no id, which logs a warning.
  database.max_manifest_file_size = 64 * kMiB;
  database.avoid_unnecessary_blocking_io = true;
  database.info_log = std::make_shared<ProcessLogger>();
  database.stats_dump_period_sec = 0;
  database.stats_persist_period_sec = 0;
  return database;
}

}  // namespace

std::shared_ptr<const rocksdb::FilterPolicy> make_filter_policy() {
  return std::shared_ptr<const rocksdb::FilterPolicy>(rocksdb::NewBloomFilterPolicy(/*bits_per_key=*/14));
}

Schema make_schema(const RocksDbOptions& options) {
  const std::shared_ptr<rocksdb::Cache> block_cache =
      rocksdb::NewLRUCache(plan_memory(options.memory_bytes).block_cache_bytes, /*num_shard_bits=*/-1,
                           /*strict_capacity_limit=*/false,
                           /*high_pri_pool_ratio=*/0.8, get_huge_page_allocator());
  const rocksdb::ColumnFamilyOptions rows = make_row_options(options, block_cache);
  Schema schema{make_database_options(options, block_cache), {}, block_cache};
  for (const KeySpaceInfo& info : kKeySpaces)
    schema.families.emplace_back(std::string(info.family_name),
                                 make_family_options(info.layout, rows, block_cache));
  schema.families.emplace_back("payload", make_payload_options(rows));
  schema.families.emplace_back(rocksdb::kDefaultColumnFamilyName, rows);
  schema.families.emplace_back("transfer_partition", make_partition_options(rows));
  return schema;
}

rocksdb::Status open_database(Schema schema, const std::filesystem::path& directory,
                              std::vector<rocksdb::ColumnFamilyHandle*>& families, rocksdb::DB*& database) {
  constexpr std::size_t kPayloadCreationIndex = kPayloadFamilyId - 1;  // The default family has id 0.
  std::swap(schema.families[kPayloadFamilyIndex], schema.families[kPayloadCreationIndex]);
  rocksdb::Status status =
      rocksdb::DB::Open(schema.database, directory, schema.families, &families, &database);
  if (status.ok()) std::swap(families[kPayloadFamilyIndex], families[kPayloadCreationIndex]);
  return status;
}

}  // namespace sitelog::store
