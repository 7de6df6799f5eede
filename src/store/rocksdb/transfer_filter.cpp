#include "store/rocksdb/transfer_filter.h"

#include <pthread.h>
#include <rocksdb/cache.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <array>

#include "base/encoding.h"
#include "base/scheduling.h"
#include "base/system.h"
#include "base/text.h"
#include "store/rocksdb/key_range_split.h"
#include "store/rocksdb/rocksdb_schema.h"

namespace sitelog::store {
namespace {

constexpr std::string_view kSeedKey = "filter_seed";
constexpr std::uint64_t kMinFilterBytes = 64 * kKiB;
constexpr std::uint64_t kGrowthFactor = 4;
constexpr std::uint64_t kMinFilterBytesPerId = 2;
constexpr std::uint64_t kEstimatedFileBytesPerId = 80;
// An iterator keeps compacted files on the disk, so the scan replaces it after this many ids.
constexpr std::uint64_t kIteratorIdCount = 1 << 20;
constexpr std::uint64_t kPacingStepBytes = 256 * kKiB;
constexpr std::uint64_t kScanRangeCount = 64;
constexpr std::uint64_t kMinScanRangeBytes = 256 * kKiB;
// With fewer ids a scan takes under a second, so nothing about the filter is logged.
constexpr std::uint64_t kMinLoggedIdCount = 1 << 20;
constexpr Duration kRetryInterval = std::chrono::seconds(60);
// A checkpoint makes a save due without a notification.
constexpr Duration kPollInterval = std::chrono::seconds(1);
// Leaves the disk to the log while all parts of a new filter are saved.
constexpr Duration kSaveInterval = std::chrono::milliseconds(20);

std::uint64_t estimate_id_count(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family) {
  std::uint64_t file_bytes = 0;
  database.GetIntProperty(family, rocksdb::DB::Properties::kLiveSstFilesSize, &file_bytes);
  return file_bytes / kEstimatedFileBytesPerId;
}

}  // namespace

Result<std::uint64_t> load_filter_seed(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                                       const CorruptionHandler& on_corruption) {
  std::string bytes;
  rocksdb::Status status = database.Get({}, family, kSeedKey, &bytes);
  if (status.IsNotFound() || (status.ok() && bytes.size() != sizeof(std::uint64_t))) {
    bytes = view_bytes(make_random_id());
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    status = database.Put(options, family, kSeedKey, bytes);
    if (status.ok()) status = database.Flush({}, family);
  }
  return convert_read_status(status, "access to the filter's seed", on_corruption).map([&] {
    return load_value<std::uint64_t>(bytes.data());
  });
}

TransferFilter::TransferFilter(Dependencies dependencies, std::uint64_t max_byte_count)
    : dependencies_(std::move(dependencies)),
      max_byte_count_(max_byte_count),
      block_cache_(dependencies_.database.GetOptions(dependencies_.family)
                       .table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()
                       ->block_cache),
      shared_byte_count_(block_cache_->GetCapacity()),
      id_count_(estimate_id_count(dependencies_.database, dependencies_.family)),
      is_loading_(id_count_ >= kMinLoggedIdCount),
      thread_([this](const std::stop_token& stop_token) { run_maintenance(stop_token); }) {}

void TransferFilter::add_ids(std::span<const std::uint64_t> hashes, FilterPosition end_position) {
  const Result<> appended =
      dependencies_.files.append_batch(dependencies_.get_stored_position(), end_position, hashes);
  if (!std::exchange(is_journal_failing_, !appended) && !appended)
    spdlog::warn("cannot store the transfer id filter: {}", appended.error().message);

  std::array<std::shared_ptr<KeyFilter>, 2> filters;
  {
    const std::lock_guard lock(mutex_);
    filters = {complete_filter_, pending_filter_};
    id_count_ += hashes.size();
  }
  condition_.notify_one();
  for (const std::shared_ptr<KeyFilter>& filter : filters) {
    if (filter) filter->insert_hashes(hashes);
  }
}

std::uint64_t TransferFilter::hash_id(std::string_view id) const {
  return compute_checksum(id, dependencies_.files.get_seed());
}

std::shared_ptr<const KeyFilter> TransferFilter::get_complete_filter() const {
  const std::lock_guard lock(mutex_);
  return complete_filter_;
}

std::shared_ptr<const KeyFilter> TransferFilter::get_loaded_filter() const {
  const std::lock_guard lock(mutex_);
  return loaded_filter_.lock();
}

std::uint64_t TransferFilter::choose_byte_count() const {
  const std::uint64_t required_bytes = std::max(kMinFilterBytes, id_count_ * kMinFilterBytesPerId);
  std::uint64_t byte_count = max_byte_count_;
  while (byte_count / kGrowthFactor >= required_bytes) byte_count /= kGrowthFactor;
  return align_down(byte_count, KeyFilter::kBlockBytes);
}

bool TransferFilter::is_build_due() const {
  // A filter that was stored under another memory limit has another size, and is kept until it is full.
  return !complete_filter_ ||
         complete_filter_->get_byte_count() < std::min(choose_byte_count(), id_count_ * kMinFilterBytesPerId);
}

bool TransferFilter::is_save_due() const {
  return complete_filter_ && dependencies_.files.is_save_due(dependencies_.get_stored_position());
}

void TransferFilter::run_maintenance(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "id_filter");
  lower_thread_priority();
  const Result<> loaded = load_filter(stop_token);
  finish_pending_filter(loaded.has_value());
  std::unique_lock lock(mutex_);
  loaded_filter_ = complete_filter_;
  if (!loaded && !stop_token.stop_requested() && id_count_ >= kMinLoggedIdCount)
    spdlog::warn("scanning the transfer ids, because their stored filter is unusable: {}",
                 loaded.error().message);

  while (!stop_token.stop_requested()) {
    if (!condition_.wait_for(lock, stop_token, kPollInterval,
                             [&] { return is_build_due() || is_save_due(); }))
      continue;
    const bool should_build = is_build_due();
    lock.unlock();
    // The durable position is read first, so the filter contains every id below it.
    const FilterPosition durable_position = dependencies_.get_stored_position();
    const Result<> result = should_build
                                ? build_filter(stop_token)
                                : dependencies_.files.save_part(*get_complete_filter(), durable_position);
    if (should_build) finish_pending_filter(result.has_value());
    if (!result && !stop_token.stop_requested()) {
      spdlog::warn("cannot {} the transfer id filter; retrying in {}: {}", should_build ? "build" : "store",
                   format_duration(kRetryInterval), result.error().message);
    }
    lock.lock();
    condition_.wait_for(lock, stop_token, result ? kSaveInterval : kRetryInterval, [] { return false; });
  }
}

Result<> TransferFilter::load_filter(const std::stop_token& stop_token) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  const Result<std::uint64_t> byte_count = dependencies_.files.read_filter_byte_count();
  SITELOG_RETURN_IF_ERROR(byte_count);
  if (*byte_count > max_byte_count_)
    return make_error("it has {} bytes, but memory_bytes allows only {}", *byte_count, max_byte_count_);
  const std::shared_ptr<KeyFilter> filter = allocate_filter(*byte_count);
  SITELOG_RETURN_IF_ERROR(dependencies_.files.read_parts(*filter, stop_token));
  SITELOG_RETURN_IF_ERROR(dependencies_.files.replay_journal(*filter, set_pending_filter(filter)));
  if (*byte_count >= kMinLoggedIdCount * kMinFilterBytesPerId) {
    spdlog::info("loaded the transfer id filter: filter_bytes={} seconds={:.2f}", *byte_count,
                 to_seconds(std::chrono::steady_clock::now() - start_time));
  }
  return {};
}

Result<> TransferFilter::build_filter(const std::stop_token& stop_token) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  const std::uint64_t byte_count = choose_byte_count();
  lock.unlock();
  const std::shared_ptr<KeyFilter> filter = allocate_filter(byte_count);
  filter->clear();
  set_pending_filter(filter);
  const Result<std::uint64_t> scanned_count = insert_stored_ids(*filter, stop_token);
  SITELOG_RETURN_IF_ERROR(scanned_count);
  if (*scanned_count >= kMinLoggedIdCount) {
    spdlog::info("built the transfer id filter: id_count={} filter_bytes={} seconds={:.1f}", *scanned_count,
                 byte_count, to_seconds(std::chrono::steady_clock::now() - start_time));
  }
  dependencies_.files.reset_parts(*filter);
  lock.lock();
  id_count_ = std::max(id_count_, *scanned_count);
  return {};
}

std::shared_ptr<KeyFilter> TransferFilter::allocate_filter(std::uint64_t byte_count) {
  const std::uint64_t capacity = block_cache_->GetCapacity();
  block_cache_->SetCapacity(capacity - std::min(capacity, byte_count));
  return std::make_shared<KeyFilter>(byte_count);
}

FilterPosition TransferFilter::set_pending_filter(std::shared_ptr<KeyFilter> filter) {
  const std::lock_guard write_lock(dependencies_.write_mutex);
  const std::lock_guard lock(mutex_);
  pending_filter_ = std::move(filter);
  return dependencies_.get_stored_position();
}

void TransferFilter::finish_pending_filter(bool is_complete) {
  std::unique_lock lock(mutex_);
  if (is_complete) {
    complete_filter_.swap(pending_filter_);
    is_loading_ = false;
  }
  const std::shared_ptr<KeyFilter> unused_filter = std::move(pending_filter_);  // Freed without the lock.
  const std::uint64_t byte_count = complete_filter_ ? complete_filter_->get_byte_count() : 0;
  lock.unlock();
  block_cache_->SetCapacity(shared_byte_count_ - byte_count);
}

// Returns the number of ids that it read.
Result<std::uint64_t> TransferFilter::insert_stored_ids(KeyFilter& filter,
                                                        const std::stop_token& stop_token) const {
  // A filter that only grows still answers meanwhile, so that scan leaves the disk to the log.
  std::vector<std::string> boundary_ids;
  if (!get_complete_filter()) {
    const std::uint64_t file_bytes =
        estimate_id_count(dependencies_.database, dependencies_.family) * kEstimatedFileBytesPerId;
    boundary_ids = split_key_range(dependencies_.database, dependencies_.family,
                                   std::max(file_bytes / kScanRangeCount, kMinScanRangeBytes));
  }
  std::atomic<std::uint64_t> id_count = 0;
  SITELOG_RETURN_IF_ERROR(visit_key_ranges(boundary_ids, [&](const KeyRange& range) {
    return insert_id_range(filter, range, stop_token).map([&](std::uint64_t count) { id_count += count; });
  }));
  return id_count.load();
}

Result<std::uint64_t> TransferFilter::insert_id_range(KeyFilter& filter, const KeyRange& range,
                                                      const std::stop_token& stop_token) const {
  const rocksdb::ReadOptions options = make_scan_options();
  std::vector<std::uint64_t> hashes;
  std::uint64_t id_count = 0;
  const bool is_paced = get_complete_filter() != nullptr;
  BackgroundPacer::Job job(dependencies_.pacer, KeySpace::kTransfer, get_time());
  std::uint64_t unpaced_bytes = 0;
  for (std::string start_id(range.start_name);; hashes.clear()) {
    const std::unique_ptr<rocksdb::Iterator> iterator(
        dependencies_.database.NewIterator(options, dependencies_.family));
    const auto is_in_range = [&] {
      return iterator->Valid() && range.ends_after(iterator->key().ToStringView());
    };
    for (iterator->Seek(start_id); is_in_range() && hashes.size() < kIteratorIdCount; iterator->Next()) {
      if (stop_token.stop_requested()) return make_error("the store is closing");
      hashes.push_back(hash_id(iterator->key().ToStringView()));
      unpaced_bytes += iterator->key().size() + iterator->value().size();
      if (is_paced && unpaced_bytes >= kPacingStepBytes)
        std::this_thread::sleep_for(job.add_progress(std::exchange(unpaced_bytes, 0), get_time()));
    }
    filter.insert_hashes(hashes);
    id_count += hashes.size();
    if (!is_in_range()) {
      return convert_read_status(iterator->status(), "scan of the transfer ids", dependencies_.on_corruption)
          .map([&] { return id_count; });
    }
    start_id = iterator->key().ToString();
  }
}

}  // namespace sitelog::store
