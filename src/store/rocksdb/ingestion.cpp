#include "store/rocksdb/ingestion.h"

#include <fmt/format.h>
#include <rocksdb/snapshot.h>

namespace sitelog::store {
namespace {

constexpr std::string_view kStagedExtension = ".staged";

void remove_file(const std::filesystem::path& path) {
  std::error_code ignored;
  std::filesystem::remove(path, ignored);
}

}  // namespace

Ingestion::~Ingestion() {
  for (const rocksdb::IngestExternalFileArg& family : families_) {
    for (const std::string& path : family.external_files) remove_file(path);
  }
}

rocksdb::Status Ingestion::write_file(rocksdb::ColumnFamilyHandle* family, const FileFiller& fill) {
  if (families_.empty() || families_.back().column_family != family) {
    families_.emplace_back().column_family = family;
    families_.back().options.move_files = true;
    families_.back().options.write_global_seqno = false;
  }
  std::vector<std::string>& paths = families_.back().external_files;
  paths.push_back(directory_ / fmt::format("{}-{}{}", family->GetName(), paths.size(), kStagedExtension));
  remove_file(paths.back());  // It may be a hard link to a live file, which must not be overwritten.

  const rocksdb::Options options = database_.GetOptions(family);
  rocksdb::SstFileWriter writer(rocksdb::EnvOptions(options), options, family,
                                /*invalidate_page_cache=*/false);
  rocksdb::Status status = writer.Open(paths.back());
  if (status.ok()) status = fill(writer);
  return status.ok() ? writer.Finish() : status;
}

rocksdb::Status Ingestion::commit() {
  // While a snapshot exists, RocksDB gives each file a new sequence number and, under universal compaction,
  // puts it in level 0. Otherwise it may reuse the sequence number of an older sorted run.
  const rocksdb::ManagedSnapshot snapshot(&database_);
  return database_.IngestExternalFiles(families_);
}

void remove_staged_files(const std::filesystem::path& directory) {
  std::error_code ignored;
  for (std::filesystem::directory_iterator entry(directory, ignored), end; entry != end;
       entry.increment(ignored)) {
    if (entry->path().extension() == kStagedExtension) remove_file(entry->path());
  }
}

}  // namespace sitelog::store
