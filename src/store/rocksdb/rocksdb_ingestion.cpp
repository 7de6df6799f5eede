#include "store/rocksdb/rocksdb_ingestion.h"

#include <rocksdb/snapshot.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>

#include "base/prefetch.h"
#include "store/model/stored_format.h"
#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {
namespace {

constexpr std::size_t kHintDistance = 8;
// About the size of a batch of small rows, which every compaction copies anyway.
constexpr std::size_t kMaxIngestedBlobBytes = 4 * kMiB;

// One batch's filter is small. Unpartitioned, it needs no search for the partition and MultiGet overlaps its
// cache misses. Compaction writes partitioned filters.
rocksdb::Options make_file_options(rocksdb::Options options) {
  rocksdb::BlockBasedTableOptions table =
      *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table.partition_filters = false;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

rocksdb::Status add_rows(rocksdb::SstFileWriter& writer, std::span<const Row> rows) {
  std::string value;
  rocksdb::Status status;
  for (std::size_t index = 0; index < rows.size() && status.ok(); ++index) {
    if (index + kHintDistance < rows.size()) {
      const Row& later_row = rows[index + kHintDistance];
      prefetch_for_reading(std::span(later_row.key.name));
      prefetch_for_reading(std::span<const char>(later_row.version.value.value_or("")));
    }
    const Row& row = rows[index];
    status = row.version.value ? writer.Put(row.key.name, encode_version(row.version, value))
                               : writer.Delete(row.key.name);
  }
  return status;
}

class Ingestion {
 public:
  Ingestion(rocksdb::DB& database, const std::filesystem::path& directory)
      : database_(database), directory_(directory) {}
  Ingestion(const Ingestion&) = delete;
  Ingestion& operator=(const Ingestion&) = delete;

  ~Ingestion() {
    for (const rocksdb::IngestExternalFileArg& file : files_) remove_file(file.external_files.front());
  }

  template <class Filler>
  rocksdb::Status write_file(rocksdb::ColumnFamilyHandle* family, Filler fill) {
    const std::string path = directory_ / (family->GetName() + ".staged");
    remove_file(path);  // After a crash, it may be a hard link to a live file, which must not be overwritten.
    rocksdb::IngestExternalFileArg& file = files_.emplace_back();
    file.column_family = family;
    file.external_files = {path};
    file.options.move_files = true;
    file.options.write_global_seqno = false;

    const rocksdb::Options options = make_file_options(database_.GetOptions(family));
    rocksdb::SstFileWriter writer(rocksdb::EnvOptions(options), options, family,
                                  /*invalidate_page_cache=*/false);
    rocksdb::Status status = writer.Open(path);
    if (status.ok()) status = fill(writer);
    return status.ok() ? writer.Finish() : status;
  }

  rocksdb::Status commit() {
    // While a snapshot exists, RocksDB gives each file a new sequence number and, under universal compaction,
    // puts it in level 0. Otherwise it may reuse the sequence number of an older sorted run.
    const rocksdb::ManagedSnapshot snapshot(&database_);
    return database_.IngestExternalFiles(files_);
  }

 private:
  static void remove_file(const std::filesystem::path& path) {
    std::error_code ignored;
    std::filesystem::remove(path, ignored);
  }

  rocksdb::DB& database_;
  const std::filesystem::path& directory_;
  std::vector<rocksdb::IngestExternalFileArg> files_;
};

}  // namespace

bool suits_ingestion(const StorageBatch& batch) {
  std::size_t blob_bytes = 0;
  for (const Row& row : get_space_rows(batch, KeySpace::kKeyValue)) {
    const std::size_t value_size = row.version.value.value_or("").size();
    if (value_size >= kMinBlobValueBytes) blob_bytes += value_size;
  }
  return batch.payloads.empty() && blob_bytes <= kMaxIngestedBlobBytes;
}

Result<> ingest_batch(rocksdb::DB& database, std::span<rocksdb::ColumnFamilyHandle* const> families,
                      const RocksDbOptions& options, const StorageBatch& batch) {
  Ingestion ingestion(database, options.directory);
  rocksdb::Status status = ingestion.write_file(
      families[kStateFamilyIndex],
      [&](rocksdb::SstFileWriter& writer) { return writer.Put(kStateKey, encode_state(batch.state)); });
  for (std::size_t space = 0; space < kKeySpaceCount && status.ok(); ++space) {
    const std::span<const Row> rows = get_space_rows(batch, static_cast<KeySpace>(space));
    if (rows.empty()) continue;
    status = ingestion.write_file(families[space],
                                  [&](rocksdb::SstFileWriter& writer) { return add_rows(writer, rows); });
  }
  return convert_read_status(status.ok() ? ingestion.commit() : status, "ingestion", options.on_corruption);
}

}  // namespace sitelog::store
