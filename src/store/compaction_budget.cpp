#include "store/compaction_budget.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "store/rocksdb_environment.h"

namespace sitelog::store {
namespace {

constexpr std::chrono::seconds kUpdateInterval{1};
// RocksDB also fails a flush at its space limit. This is added to the limit and to what each compaction
// needs, so that only compactions reach it.
constexpr std::uint64_t kFlushHeadroomBytes = 1ULL << 60;

std::uint64_t get_live_bytes(rocksdb::DB& database) {
  std::uint64_t table_bytes = 0;
  std::uint64_t blob_bytes = 0;
  database.GetAggregatedIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes);
  database.GetAggregatedIntProperty(rocksdb::DB::Properties::kLiveBlobFileSize, &blob_bytes);
  return table_bytes + blob_bytes;
}

}  // namespace

CompactionBudget::CompactionBudget(std::filesystem::path directory, std::uint64_t reserved_bytes)
    : directory_(std::move(directory)), file_manager_(rocksdb::NewSstFileManager(get_rocksdb_environment())) {
  file_manager_->SetCompactionBufferSize(kFlushHeadroomBytes + std::min(reserved_bytes, kFlushHeadroomBytes));
  update_budget(/*live_bytes=*/0);
}

std::jthread CompactionBudget::start_updates(rocksdb::DB& database) const {
  return std::jthread([this, &database](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::condition_variable_any stopped;
    std::unique_lock lock(mutex);
    while (!stop_token.stop_requested()) {
      update_budget(get_live_bytes(database));
      stopped.wait_for(lock, stop_token, kUpdateInterval, [] { return false; });
    }
  });
}

// RocksDB reserves the whole input of each running compaction, so its finished outputs count as free.
void CompactionBudget::update_budget(std::uint64_t live_bytes) const {
  std::error_code error;
  const std::uint64_t free_bytes = std::filesystem::space(directory_, error).available;
  if (error) return;
  const std::uint64_t total_bytes = file_manager_->GetTotalSize();
  const std::uint64_t output_bytes = total_bytes - std::min(total_bytes, live_bytes);
  file_manager_->SetMaxAllowedSpaceUsage(kFlushHeadroomBytes + total_bytes + free_bytes + output_bytes);
}

}  // namespace sitelog::store
