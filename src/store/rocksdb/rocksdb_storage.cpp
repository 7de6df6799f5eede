#include "store/rocksdb/rocksdb_storage.h"

#include <rocksdb/convenience.h>
#include <rocksdb/listener.h>
#include <rocksdb/utilities/checkpoint.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <mutex>
#include <thread>

#include "base/system.h"
#include "store/accounts/account_snapshot.h"
#include "store/model/stored_format.h"
#include "store/rocksdb/account_merge_policy.h"
#include "store/rocksdb/account_warm_up.h"
#include "store/rocksdb/blob_collection.h"
#include "store/rocksdb/compaction_budget.h"
#include "store/rocksdb/live_files.h"
#include "store/rocksdb/manifest_verification.h"
#include "store/rocksdb/memory_plan.h"
#include "store/rocksdb/read_error_listener.h"
#include "store/rocksdb/rocksdb_environment.h"
#include "store/rocksdb/rocksdb_ingestion.h"
#include "store/rocksdb/rocksdb_schema.h"
#include "store/rocksdb/rocksdb_snapshot.h"
#include "store/rocksdb/run_limit.h"
#include "store/rocksdb/store_inspection.h"
#include "store/rocksdb/transfer_filter.h"
#include "store/rocksdb/transfer_merge_policy.h"

namespace sitelog::store {
namespace {

constexpr std::uint64_t kMaxUnreclaimedBlobBytes = 64 * kKiB;
constexpr Duration kFlushPollInterval = std::chrono::milliseconds(1);

std::uint64_t estimate_file_bytes(std::span<const Row> rows) {
  constexpr std::size_t kRowOverheadBytes = 16;
  std::uint64_t byte_count = 0;
  for (const Row& row : rows)
    byte_count += row.key.name.size() + row.version.value.value_or("").size() + kRowOverheadBytes;
  return byte_count;
}

// Tracks the state that the flushed files hold, and reports the failures of background jobs.
class DurabilityListener final : public rocksdb::EventListener {
 public:
  explicit DurabilityListener(const RocksDbOptions& options)
      : on_corruption_(options.on_corruption), on_write_failure_(options.on_write_failure) {}

  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* status) override {
    std::ignore = convert_read_status(*status, "background job", on_corruption_);
    // A compaction that found no space is merely repeated.
    if (status->severity() < rocksdb::Status::kHardError) return;
    *status = rocksdb::Status(*status, rocksdb::Status::kFatalError);
    has_write_failed_ = true;
    if (on_write_failure_) on_write_failure_();
  }

  // With atomic_flush, RocksDB 7.8's recovery from a failed flush often hangs or fails an assertion.
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status status,
                            bool* should_recover) override {
    if (status.severity() >= rocksdb::Status::kHardError) *should_recover = false;
  }

  // With atomic_flush, RocksDB calls this after the manifest holds the files of all column families.
  void OnFlushCompleted(rocksdb::DB* database, const rocksdb::FlushJobInfo& info) override {
    if (info.cf_name != rocksdb::kDefaultColumnFamilyName) return;
    if (const Result<> result = refresh(*database); !result) spdlog::error("{}", result.error().message);
  }

  Result<> refresh(rocksdb::DB& database) {
    rocksdb::ReadOptions options;
    options.read_tier = rocksdb::kPersistedTier;
    std::string bytes;
    const rocksdb::Status status = database.Get(options, kStateKey, &bytes);
    if (status.IsNotFound()) return {};
    if (!status.ok()) return convert_read_status(status, "read of the state", on_corruption_);
    return decode_state(bytes).map([&](const StorageState& state) { advance(state); });
  }

  void advance(const StorageState& state) {
    const std::lock_guard lock(mutex_);
    if (state.position.lsn >= state_.position.lsn) state_ = state;
  }

  StorageState get_state() const {
    const std::lock_guard lock(mutex_);
    return state_;
  }

  bool has_write_failed() const { return has_write_failed_; }

 private:
  const CorruptionHandler on_corruption_;
  const std::function<void()> on_write_failure_;
  std::atomic<bool> has_write_failed_ = false;
  mutable std::mutex mutex_;
  StorageState state_;
};

class RocksDbStorage final : public Storage {
 public:
  explicit RocksDbStorage(RocksDbOptions options) : options_(std::move(options)) {}

  ~RocksDbStorage() override {
    if (!database_) return;
    warm_up_thread_ = {};
    transfer_filter_.reset();
    options_thread_ = {};
    budget_thread_ = {};
    // RocksDB's own last flush would wait for the running compactions if there are many sorted runs.
    std::ignore = request_flush(/*should_wait=*/true);
    rocksdb::CancelAllBackgroundWork(database_.get(), /*wait=*/true);
    for (rocksdb::ColumnFamilyHandle* family : families_) database_->DestroyColumnFamilyHandle(family);
  }

  Result<> open() {
    if (mkdir(options_.directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      return wrap_error(convert_errno(), "cannot create the directory");
    }
    SITELOG_RETURN_IF_ERROR(check_before_opening(options_));
    Schema schema = make_schema(options_);
    schema.database.env = get_rocksdb_environment();
    schema.database.sst_file_manager =
        compaction_budget_.emplace(options_.directory, options_.min_free_bytes).get_file_manager();
    schema.database.listeners.push_back(durability_);
    schema.database.listeners.push_back(make_read_error_listener(options_.on_read_error));
    schema.database.listeners.push_back(make_scheduling_listener(pacer_));
    rocksdb::DB* database = nullptr;
    const rocksdb::Status status = open_database(std::move(schema), options_.directory, families_, database);
    if (!status.ok()) return convert_read_status(status, "open", options_.on_corruption);
    database_.reset(database);
    for (const KeySpaceInfo& info : kKeySpaces) {
      if (info.is_tiered()) run_limits_.emplace_back(*database_, families_[info.get_index()]);
    }
    budget_thread_ = compaction_budget_->start_updates(*database_);
    options_thread_ = compaction_budget_->watch_spare_space([this](std::uint64_t spare_bytes) {
      const std::lock_guard lock(options_mutex_);
      for (const Result<>& result :
           {update_blob_collection(*database_, families_[kKeyValueFamilyIndex], spare_bytes),
            update_account_merges(*database_, families_[kAccountFamilyIndex], spare_bytes,
                                  !accounts_.has_overflowed()),
            update_transfer_merges(*database_, families_[kTransferFamilyIndex], spare_bytes)}) {
        if (!result) spdlog::warn("{}", result.error().message);
      }
    });
    SITELOG_RETURN_IF_ERROR(durability_->refresh(*database_));
    applied_state_ = durability_->get_state();
    flush_request_lsn_ = applied_state_.position.lsn;
    SITELOG_RETURN_IF_ERROR(drop_unreferenced_blob_files());
    SITELOG_RETURN_IF_ERROR(start_transfer_filter());
    warm_up_thread_ =
        start_account_warm_up(accounts_, *database_, families_[kAccountFamilyIndex],
                              create_rocksdb_snapshot(), applied_state_.position.lsn, is_loading_accounts_);
    return {};
  }

  StorageState get_applied_state() const override {
    const std::lock_guard lock(state_mutex_);
    return applied_state_;
  }

  StorageState get_durable_state() const override { return durability_->get_state(); }

  bool is_loading() const override { return is_loading_accounts_ || transfer_filter_->is_loading(); }

  Result<> write(const StorageBatch& batch) override {
    const std::lock_guard lock(write_mutex_);
    update_run_limits();
    update_pacer(batch);
    if (batch.state.position != get_applied_state().position) transfer_filter_->add_batch(batch);
    if (Result<> result = should_ingest(batch) ? ingest(batch) : write_to_memtables(batch); !result) {
      return result;
    }
    accounts_.update_rows(get_space_rows(batch, KeySpace::kAccount));
    {
      const std::lock_guard state_lock(state_mutex_);
      applied_state_ = batch.state;
    }
    // Last, so that a reader that misses a payload then finds it expired in the applied state.
    if (batch.state.payload_expiry_lsn > Lsn{}) delete_payloads_below(batch.state.payload_expiry_lsn);
    return {};
  }

  Result<> flush() override {
    const std::lock_guard lock(write_mutex_);
    return flush_locked();
  }

  std::shared_ptr<const StorageSnapshot> create_snapshot() const override {
    return std::make_shared<const AccountSnapshot>(accounts_, create_rocksdb_snapshot(),
                                                   get_applied_state().position.lsn);
  }

  Result<std::optional<std::string>> read_payload(Lsn address) const override {
    std::string bytes;
    const rocksdb::Status status =
        database_->Get({}, families_[kPayloadFamilyIndex], encode_payload_key(address), &bytes);
    if (status.IsNotFound()) return std::nullopt;
    return convert_read_status(status, "read of a payload", options_.on_corruption).map([&] {
      return std::optional(std::move(bytes));
    });
  }

  Result<> scan_payloads(Lsn start_address, const PayloadVisitor& visit) const override {
    const std::unique_ptr<rocksdb::Iterator> iterator(
        database_->NewIterator(make_scan_options(), families_[kPayloadFamilyIndex]));
    for (iterator->Seek(encode_payload_key(start_address)); iterator->Valid(); iterator->Next()) {
      const std::optional<Lsn> address = decode_payload_key(iterator->key().ToStringView());
      if (address && !visit({*address, iterator->value().ToStringView()})) break;
    }
    return convert_read_status(iterator->status(), "scan of the payloads", options_.on_corruption);
  }

  DataFiles list_data_files() const override {
    DataFiles files;
    for (const auto& [number, file] : list_live_files(*database_, options_.directory))
      files[number] = file.path;
    return files;
  }

  Result<> verify_file_list() const override {
    return verify_open_manifest(*database_, options_.directory, options_.on_read_error);
  }

  Result<StorageState> create_checkpoint(const std::filesystem::path& directory) override {
    SITELOG_RETURN_IF_ERROR(verify_file_list());
    const std::lock_guard lock(write_mutex_);
    if (auto result = flush_locked(); !result) return tl::unexpected(result.error());
    if (const Result<> result = link_checkpoint_files(directory); !result)
      return wrap_error(result.error(), "cannot create the checkpoint {}", directory.string());
    chmod(directory.c_str(), S_IRWXU);
    if (const Result<> linked = filter_files_->link_files(directory); !linked)
      spdlog::warn("the checkpoint lacks the transfer id filter: {}", linked.error().message);
    return get_applied_state();
  }

 private:
  std::shared_ptr<const StorageSnapshot> create_rocksdb_snapshot() const {
    return std::make_shared<const RocksDbSnapshot>(*database_, families_, &*transfer_filter_, cache_misses_,
                                                   options_.on_corruption);
  }

  Result<> link_checkpoint_files(const std::filesystem::path& directory) {
    const std::lock_guard lock(options_mutex_);
    rocksdb::Checkpoint* checkpoint = nullptr;
    rocksdb::Status status = rocksdb::Checkpoint::Create(database_.get(), &checkpoint);
    if (status.ok()) status = std::unique_ptr<rocksdb::Checkpoint>(checkpoint)->CreateCheckpoint(directory);
    if (!status.IsPathNotFound()) return convert_status(status, "checkpoint");
    // The missing path can also be the destination, or a file that the store does not need.
    SITELOG_RETURN_IF_ERROR(check_live_files(*database_, options_.directory));
    return make_error(ErrorCode::kIo, "RocksDB checkpoint failed: {}", status.ToString());
  }

  // A checkpoint would fail to link those that are deleted. See has_unreferenced_blob_files.
  Result<> drop_unreferenced_blob_files() {
    rocksdb::ColumnFamilyMetaData family;
    database_->GetColumnFamilyMetaData(families_[kPayloadFamilyIndex], &family);
    if (!has_unreferenced_blob_files(family)) return {};
    fill_write_batch({.state = applied_state_});
    add_blob_placeholder(applied_state_);
    return submit_write_batch().and_then([&] { return flush_locked(); });
  }

  Result<> start_transfer_filter() {
    const auto seed = load_filter_seed(*database_, families_[kStateFamilyIndex], options_.on_corruption);
    SITELOG_RETURN_IF_ERROR(seed);
    filter_files_.emplace(env::get_posix_file_system(), options_.directory, *seed);
    transfer_filter_.emplace(
        TransferFilter::Dependencies{*database_, families_[static_cast<std::size_t>(KeySpace::kTransfer)],
                                     *this, write_mutex_, *filter_files_, options_.on_corruption, pacer_},
        plan_memory(options_.memory_bytes).transfer_filter_bytes);
    return {};
  }

  bool has_property(const std::string& name) const {
    std::uint64_t value = 0;
    return database_->GetIntProperty(name, &value) && value != 0;
  }

  bool is_compaction_behind() const {
    return has_property(rocksdb::DB::Properties::kActualDelayedWriteRate) ||
           has_property(rocksdb::DB::Properties::kIsWriteStopped);
  }

  void update_run_limits() {
    if (!is_compaction_behind() && std::ranges::none_of(run_limits_, &RunLimit::is_raised)) return;
    const std::lock_guard lock(options_mutex_);
    for (RunLimit& limit : run_limits_) {
      if (const Result<> result = limit.update_triggers(); !result)
        spdlog::warn("{}", result.error().message);
    }
  }

  void update_pacer(const StorageBatch& batch) {
    const bool should_pace = !is_compaction_behind();
    for (const KeySpaceInfo& info : kKeySpaces) {
      if (!info.is_tiered()) continue;
      pacer_->record_write(info.space, estimate_file_bytes(get_space_rows(batch, info.space)), get_time());
      // A cold lookup searches every input of an unfinished merge.
      const bool has_cold_lookups = info.space == KeySpace::kAccount && accounts_.has_overflowed();
      pacer_->set_paced(info.space, should_pace && !has_cold_lookups);
    }
  }

  // Ingestion ignores write stalls, so a batch takes the other path, and waits, when compaction is behind.
  bool should_ingest(const StorageBatch& batch) const {
    return batch.rows.size() >= options_.min_ingested_row_count &&
           !has_property(rocksdb::DB::Properties::kIsWriteStopped) && suits_ingestion(batch);
  }

  Result<> ingest(const StorageBatch& batch) {
    // The ingested state becomes durable at once, so every earlier batch must be durable before it.
    const Result<> flushed = get_durable_state() == get_applied_state() ? Result<>{} : flush_locked();
    return flushed.and_then([&] { return ingest_batch(*database_, families_, options_, batch); }).map([&] {
      durability_->advance(batch.state);
    });
  }

  Result<> write_to_memtables(const StorageBatch& batch) {
    if (auto result = flush_if_due(); !result) return result;
    fill_write_batch(batch);
    return submit_write_batch();
  }

  Result<> submit_write_batch() {
    wait_for_flush_start();  // The write requests a flush if a memtable is full.
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    return convert_status(database_->Write(options, &write_batch_), "write");
  }

  void fill_write_batch(const StorageBatch& batch) {
    write_batch_.Clear();
    for (const Row& row : batch.rows) {
      rocksdb::ColumnFamilyHandle* family = families_[static_cast<std::size_t>(row.key.space)];
      if (row.version.value) {
        write_batch_.Put(family, row.key.name, encode_version(row.version, value_buffer_));
      } else {
        write_batch_.Delete(family, row.key.name);
      }
    }
    for (const StoredPayload& payload : batch.payloads) {
      write_batch_.Put(families_[kPayloadFamilyIndex], encode_payload_key(payload.address), payload.bytes);
    }
    if (batch.state.payload_expiry_lsn > get_applied_state().payload_expiry_lsn &&
        get_payload_blob_bytes() > kMaxUnreclaimedBlobBytes)
      add_blob_placeholder(batch.state);
    write_batch_.Put(families_[kStateFamilyIndex], kStateKey, encode_state(batch.state));
  }

  // RocksDB 7.8 deletes a blob file only once a newer one is in use, so the last payloads would never be
  // deleted. The key is longer than any payload's, and expires like one. It precedes the payloads that are
  // not copied yet, so that files do not overlap.
  void add_blob_placeholder(const StorageState& state) {
    const std::vector<LsnRange>& ranges = state.log_payload_ranges;
    const Lsn lsn = ranges.empty() ? state.position.lsn : Lsn{ranges.front().begin - Lsn{1}};
    write_batch_.Put(families_[kPayloadFamilyIndex], encode_payload_key(lsn) + '\0', "-");
  }

  std::uint64_t get_payload_blob_bytes() const {
    std::uint64_t byte_count = 0;
    database_->GetIntProperty(families_[kPayloadFamilyIndex], rocksdb::DB::Properties::kLiveBlobFileSize,
                              &byte_count);
    return byte_count;
  }

  Result<> flush_if_due() {
    const Lsn applied_lsn = get_applied_state().position.lsn;
    const Lsn durable_lsn = get_durable_state().position.lsn;
    if (durable_lsn < flush_request_lsn_ || applied_lsn - durable_lsn < options_.max_unflushed_log_bytes)
      return {};
    flush_request_lsn_ = applied_lsn;
    return request_flush(/*should_wait=*/false);
  }

  // The durable state decides, so that a flush which RocksDB did not wait for counts as failed.
  Result<> flush_locked() {
    Result<> result =
        request_flush(/*should_wait=*/true).and_then([&] { return durability_->refresh(*database_); });
    if (!result || get_durable_state() == get_applied_state()) return result;
    return make_error("RocksDB did not flush: durable_lsn={} applied_lsn={}",
                      get_durable_state().position.lsn, get_applied_state().position.lsn);
  }

  // Keeps at most one flush request queued. With two, the first can include a column family whose only
  // memtable belongs to the second, and RocksDB 7.8 fails an assertion if that flush then fails. Every batch
  // writes the state, so its family shows whether a request is queued.
  void wait_for_flush_start() const {
    std::uint64_t is_pending = 0;
    while (database_->GetIntProperty(families_[kStateFamilyIndex],
                                     rocksdb::DB::Properties::kMemTableFlushPending, &is_pending) &&
           is_pending != 0 && !durability_->has_write_failed()) {
      std::this_thread::sleep_for(kFlushPollInterval);
    }
  }

  Result<> request_flush(bool should_wait) {
    wait_for_flush_start();
    rocksdb::FlushOptions options;
    options.wait = should_wait;
    options.allow_write_stall = true;
    return convert_status(database_->Flush(options, families_), "flush");
  }

  // Drops whole files, and with them their blob files, without rewriting anything. A later call retries.
  void delete_payloads_below(Lsn lsn) {
    const std::string end_key = encode_payload_key(lsn);
    const rocksdb::Slice end(end_key);
    const rocksdb::Status status = rocksdb::DeleteFilesInRange(
        database_.get(), families_[kPayloadFamilyIndex], nullptr, &end, /*include_end=*/false);
    if (!status.ok()) spdlog::warn("cannot delete the payloads below lsn={}: {}", lsn, status.ToString());
  }

  const RocksDbOptions options_;
  const std::shared_ptr<DurabilityListener> durability_ = std::make_shared<DurabilityListener>(options_);
  const std::shared_ptr<BackgroundPacer> pacer_ = std::make_shared<BackgroundPacer>();
  std::optional<CompactionBudget> compaction_budget_;
  std::unique_ptr<rocksdb::DB> database_;
  std::jthread budget_thread_;
  std::jthread options_thread_;
  std::vector<rocksdb::ColumnFamilyHandle*> families_;

  // Excludes writes from flushes and checkpoints: RocksDB 7.8 chooses the column families of a manual atomic
  // flush before it stops writers, and so could omit one.
  std::mutex write_mutex_;
  // Excludes changes of options from each other and from checkpoints: RocksDB 7.8 can otherwise delete the
  // OPTIONS file that a checkpoint copies. Locked after write_mutex_.
  std::mutex options_mutex_;
  rocksdb::WriteBatch write_batch_;
  std::string value_buffer_;
  Lsn flush_request_lsn_;
  std::vector<RunLimit> run_limits_;
  std::optional<FilterFiles> filter_files_;
  std::optional<TransferFilter> transfer_filter_;

  mutable CacheMissTracker cache_misses_;
  mutable AccountTable accounts_{plan_memory(options_.memory_bytes).account_table_bytes, make_random_id()};
  std::atomic<bool> is_loading_accounts_ = false;
  std::jthread warm_up_thread_;

  mutable std::mutex state_mutex_;
  StorageState applied_state_;
};

}  // namespace

Result<std::unique_ptr<Storage>> open_rocksdb_storage(const RocksDbOptions& options) {
  auto storage = std::make_unique<RocksDbStorage>(options);
  if (const Result<> result = storage->open(); !result) {
    return wrap_error(result.error(), "cannot open the store in {}", options.directory.string());
  }
  return storage;
}

}  // namespace sitelog::store
