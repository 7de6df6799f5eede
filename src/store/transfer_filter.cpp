#include "store/transfer_filter.h"

#include <pthread.h>
#include <rocksdb/cache.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <array>

#include "store/rocksdb_schema.h"
#include "store/tail_index.h"

namespace sitelog::store {
namespace {

constexpr std::uint64_t kMinFilterBytes = 64 * kKiB;
constexpr std::uint64_t kGrowthFactor = 4;
constexpr std::uint64_t kMinFilterBytesPerId = 2;
constexpr std::uint64_t kEstimatedFileBytesPerId = 80;
// An iterator keeps compacted files on the disk, so the scan replaces it after this many ids.
constexpr std::uint64_t kIteratorIdCount = 1 << 20;
constexpr std::chrono::seconds kRetryInterval{60};

// Inserts in bursts, so that the cache misses overlap. The last ids are inserted on destruction.
class BatchInserter {
 public:
  explicit BatchInserter(KeyFilter& filter) : filter_(filter) {}
  BatchInserter(const BatchInserter&) = delete;
  BatchInserter& operator=(const BatchInserter&) = delete;
  ~BatchInserter() { insert_hashes(); }

  void add_id(std::string_view id) {
    hashes_[hash_count_++] = hash_key({KeySpace::kTransfer, id});
    if (hash_count_ == hashes_.size()) insert_hashes();
  }

 private:
  void insert_hashes() {
    const std::span<const std::uint64_t> hashes(hashes_.data(), std::exchange(hash_count_, 0));
    for (const std::uint64_t hash : hashes) filter_.hint_hash(hash);
    for (const std::uint64_t hash : hashes) filter_.insert_hash(hash);
  }

  KeyFilter& filter_;
  std::array<std::uint64_t, kHintBatchSize> hashes_{};
  std::size_t hash_count_ = 0;
};

std::uint64_t estimate_id_count(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family) {
  std::uint64_t file_bytes = 0;
  database.GetIntProperty(family, rocksdb::DB::Properties::kLiveSstFilesSize, &file_bytes);
  return file_bytes / kEstimatedFileBytesPerId;
}

}  // namespace

TransferFilter::TransferFilter(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                               std::mutex& write_mutex, std::uint64_t max_byte_count,
                               CorruptionHandler on_corruption)
    : database_(database),
      family_(family),
      write_mutex_(write_mutex),
      max_byte_count_(max_byte_count),
      on_corruption_(std::move(on_corruption)),
      block_cache_(database.GetOptions(family)
                       .table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()
                       ->block_cache),
      shared_byte_count_(block_cache_->GetCapacity()),
      id_count_(estimate_id_count(database, family)),
      thread_([this](const std::stop_token& stop_token) { run_builds(stop_token); }) {}

void TransferFilter::add_rows(std::span<const Row> rows) {
  std::array<std::shared_ptr<KeyFilter>, 2> filters;
  {
    const std::lock_guard lock(mutex_);
    filters = {complete_filter_, pending_filter_};
    id_count_ += rows.size();
    if (is_build_due()) condition_.notify_one();
  }
  for (const std::shared_ptr<KeyFilter>& filter : filters) {
    if (!filter) continue;
    BatchInserter inserter(*filter);
    for (std::size_t index = 0; index < rows.size(); ++index) {
      if (index + kHintBatchSize < rows.size())
        __builtin_prefetch(rows[index + kHintBatchSize].key.name.data());
      inserter.add_id(rows[index].key.name);
    }
  }
}

std::shared_ptr<const KeyFilter> TransferFilter::get_complete_filter() const {
  const std::lock_guard lock(mutex_);
  return complete_filter_;
}

std::uint64_t TransferFilter::choose_byte_count() const {
  const std::uint64_t required_bytes = std::max(kMinFilterBytes, id_count_ * kMinFilterBytesPerId);
  std::uint64_t byte_count = max_byte_count_;
  while (byte_count / kGrowthFactor >= required_bytes) byte_count /= kGrowthFactor;
  return byte_count;
}

// A filter's size is rounded down to whole blocks, so it is compared with half of the chosen size.
bool TransferFilter::is_build_due() const {
  return !complete_filter_ || complete_filter_->get_byte_count() < choose_byte_count() / 2;
}

void TransferFilter::run_builds(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "id_filter");
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [&] { return is_build_due(); }) && !stop_token.stop_requested()) {
    lock.unlock();
    const Result<> result = build_filter(stop_token);
    lock.lock();
    pending_filter_.reset();
    block_cache_->SetCapacity(shared_byte_count_ -
                              (complete_filter_ ? complete_filter_->get_byte_count() : 0));
    if (result || stop_token.stop_requested()) continue;
    spdlog::warn("cannot build the transfer id filter; retrying in {} s: {}", kRetryInterval.count(),
                 result.error().message);
    condition_.wait_for(lock, stop_token, kRetryInterval, [] { return false; });
  }
}

Result<> TransferFilter::build_filter(const std::stop_token& stop_token) {
  const auto start_time = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  const std::uint64_t byte_count = choose_byte_count();
  lock.unlock();
  block_cache_->SetCapacity(block_cache_->GetCapacity() - byte_count);
  const auto filter = std::make_shared<KeyFilter>(byte_count);
  {
    const std::lock_guard write_lock(write_mutex_);
    const std::lock_guard state_lock(mutex_);
    pending_filter_ = filter;
  }
  const Result<std::uint64_t> scanned_count = insert_stored_ids(*filter, stop_token);
  if (!scanned_count) return tl::unexpected(scanned_count.error());
  if (*scanned_count >= kIteratorIdCount) {
    spdlog::info("built the transfer id filter: id_count={} filter_bytes={} seconds={:.1f}", *scanned_count,
                 byte_count,
                 std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
  }
  lock.lock();
  complete_filter_ = filter;
  pending_filter_.reset();
  id_count_ = std::max(id_count_, *scanned_count);
  return {};
}

// Returns the number of ids that it read.
Result<std::uint64_t> TransferFilter::insert_stored_ids(KeyFilter& filter,
                                                        const std::stop_token& stop_token) const {
  const rocksdb::ReadOptions options = make_scan_options();
  BatchInserter inserter(filter);
  std::uint64_t id_count = 0;
  for (std::string start_id;;) {
    const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options, family_));
    const std::uint64_t end_count = id_count + kIteratorIdCount;
    for (iterator->Seek(start_id); iterator->Valid() && id_count < end_count; iterator->Next(), ++id_count) {
      if (stop_token.stop_requested()) return make_error("the store is closing");
      inserter.add_id(iterator->key().ToStringView());
    }
    if (!iterator->Valid()) {
      return convert_read_status(iterator->status(), "scan of the transfer ids", on_corruption_).map([&] {
        return id_count;
      });
    }
    start_id = iterator->key().ToString();
  }
}

}  // namespace sitelog::store
