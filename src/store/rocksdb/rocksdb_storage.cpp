#include "store/rocksdb/rocksdb_storage.h"

#include <rocksdb/convenience.h>
#include <rocksdb/listener.h>
#include <rocksdb/utilities/checkpoint.h>
#include <rocksdb/write_buffer_manager.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <mutex>
#include <thread>

#include "base/system.h"
#include "store/accounts/account_snapshot.h"
#include "store/checkpoint/pending_snapshot.h"
#include "store/model/stored_format.h"
#include "store/rocksdb/account_merge_policy.h"
#include "store/rocksdb/account_warm_up.h"
#include "store/rocksdb/blob_collection.h"
#include "store/rocksdb/checkpoint_writer.h"
#include "store/rocksdb/compaction_budget.h"
#include "store/rocksdb/ingestion.h"
#include "store/rocksdb/live_files.h"
#include "store/rocksdb/manifest_verification.h"
#include "store/rocksdb/memory_plan.h"
#include "store/rocksdb/merge_backlog.h"
#include "store/rocksdb/read_error_listener.h"
#include "store/rocksdb/rocksdb_environment.h"
#include "store/rocksdb/rocksdb_schema.h"
#include "store/rocksdb/rocksdb_snapshot.h"
#include "store/rocksdb/store_inspection.h"
#include "store/rocksdb/transfer_merge_policy.h"
#include "store/rocksdb/transfer_partitions.h"

namespace sitelog::store {
namespace {

constexpr Duration kWriteStopPollInterval = std::chrono::milliseconds(20);

std::uint64_t estimate_file_bytes(std::span<const Row> rows) {
  constexpr std::size_t kRowOverheadBytes = 16;
  std::uint64_t byte_count = 0;
  for (const Row& row : rows)
    byte_count += row.key.name.size() + row.version.value.value_or("").size() + kRowOverheadBytes;
  return byte_count;
}

// Reports the failures of background jobs.
class FailureListener final : public rocksdb::EventListener {
 public:
  explicit FailureListener(const RocksDbOptions& options)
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

  bool has_write_failed() const { return has_write_failed_; }

 private:
  const CorruptionHandler on_corruption_;
  const std::function<void()> on_write_failure_;
  std::atomic<bool> has_write_failed_ = false;
};

class RocksDbStorage final : public Storage {
 public:
  explicit RocksDbStorage(RocksDbOptions options) : options_(std::move(options)) {}

  ~RocksDbStorage() override {
    if (!database_) return;
    warm_up_thread_ = {};
    if (buffer_) std::ignore = buffer_->flush();
    buffer_.reset();
    charge_pending_bytes(0);
    writer_.reset();
    options_thread_ = {};
    budget_thread_ = {};
    rocksdb::CancelAllBackgroundWork(database_.get(), /*wait=*/true);
    for (rocksdb::ColumnFamilyHandle* family : families_) database_->DestroyColumnFamilyHandle(family);
  }

  Result<> open() {
    if (mkdir(options_.directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      return wrap_error(convert_errno(), "cannot create the directory");
    }
    SITELOG_RETURN_IF_ERROR(check_before_opening(options_));
    Schema schema = make_schema(options_);
    pending_charge_.emplace(/*_buffer_size=*/0, schema.block_cache);
    schema.database.env = get_rocksdb_environment();
    schema.database.sst_file_manager =
        compaction_budget_.emplace(options_.directory, options_.min_free_bytes).get_file_manager();
    schema.database.listeners.push_back(failures_);
    schema.database.listeners.push_back(make_read_error_listener(options_.on_read_error));
    schema.database.listeners.push_back(make_scheduling_listener(pacer_));
    rocksdb::DB* database = nullptr;
    const rocksdb::Status status = open_database(std::move(schema), options_.directory, families_, database);
    if (!status.ok()) return convert_read_status(status, "open", options_.on_corruption);
    database_.reset(database);
    remove_staged_files(options_.directory);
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
    SITELOG_RETURN_IF_ERROR(start_checkpoints());
    warm_up_thread_ = start_account_warm_up(accounts_, *database_, families_[kAccountFamilyIndex],
                                            create_rocksdb_snapshot(), get_applied_state().position.lsn,
                                            is_loading_accounts_);
    return {};
  }

  StorageState get_applied_state() const override { return buffer_->get_applied_state(); }
  StorageState get_durable_state() const override { return buffer_->get_durable_state(); }

  bool is_loading() const override {
    return is_loading_accounts_ || writer_->get_transfer_filter().is_loading();
  }

  Result<> write(const StorageBatch& batch) override {
    SITELOG_RETURN_IF_ERROR(wait_for_merges());
    update_pacer(batch);
    SITELOG_RETURN_IF_ERROR(buffer_->add_batch(batch));
    accounts_.update_rows(get_space_rows(batch, KeySpace::kAccount));
    delete_expired_payloads(get_durable_state());
    return {};
  }

  Result<> flush() override { return buffer_->flush(); }

  std::shared_ptr<const StorageSnapshot> create_snapshot() const override {
    SpaceRuns runs = buffer_->get_row_runs();
    auto rows = std::make_shared<const PendingSnapshot>(std::move(runs), create_rocksdb_snapshot());
    return std::make_shared<const AccountSnapshot>(accounts_, std::move(rows),
                                                   get_applied_state().position.lsn);
  }

  Result<std::optional<std::string>> read_payload(Lsn address) const override {
    const std::string key = encode_payload_key(address);
    const PendingRuns runs = buffer_->get_payload_runs();
    if (const std::optional<PendingRow> row = find_pending_row(runs, key))
      return std::string(*row->decode_version().value);
    std::string bytes;
    const rocksdb::Status status = database_->Get({}, families_[kPayloadFamilyIndex], key, &bytes);
    if (status.IsNotFound()) return std::nullopt;
    return convert_read_status(status, "read of a payload", options_.on_corruption).map([&] {
      return std::optional(std::move(bytes));
    });
  }

  Result<> scan_payloads(Lsn start_address, const PayloadVisitor& visit) const override {
    const std::string start_key = encode_payload_key(start_address);
    const auto scan_stored = [&](const RowVisitor& visit_row) {
      const std::unique_ptr<rocksdb::Iterator> iterator(
          database_->NewIterator(make_scan_options(), families_[kPayloadFamilyIndex]));
      for (iterator->Seek(start_key); iterator->Valid(); iterator->Next()) {
        if (!visit_row({{.name = iterator->key().ToStringView()}, {iterator->value().ToStringView()}})) break;
      }
      return convert_read_status(iterator->status(), "scan of the payloads", options_.on_corruption);
    };
    return scan_pending_rows(buffer_->get_payload_runs(), {}, {start_key}, scan_stored, [&](const Row& row) {
      const std::optional<Lsn> address = decode_payload_key(row.key.name);
      return !address || visit({*address, *row.version.value});
    });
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
    SITELOG_RETURN_IF_ERROR(flush());
    return writer_->create_copy(directory, [&]() -> Result<> {
      if (const Result<> result = link_checkpoint_files(directory); !result)
        return wrap_error(result.error(), "cannot create the checkpoint {}", directory.string());
      chmod(directory.c_str(), S_IRWXU);
      return {};
    });
  }

 private:
  std::shared_ptr<const StorageSnapshot> create_rocksdb_snapshot() const {
    return std::make_shared<const RocksDbSnapshot>(*database_, families_, &writer_->get_transfer_filter(),
                                                   cache_misses_, options_.on_corruption,
                                                   writer_->get_partition_index());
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

  Result<> start_checkpoints() {
    const Result<CheckpointHeader> header = read_durable_header(*database_, options_.on_corruption);
    SITELOG_RETURN_IF_ERROR(header);
    const auto seed = load_filter_seed(*database_, families_[kStateFamilyIndex], options_.on_corruption);
    SITELOG_RETURN_IF_ERROR(seed);
    const auto partitions = load_partition_index(*database_, families_[kPartitionFamilyIndex]);
    if (!partitions)
      return convert_read_status(rocksdb::Status::Corruption(partitions.error().message), "open",
                                 options_.on_corruption);
    writer_.emplace(CheckpointWriter::Dependencies{*database_, families_, options_, pacer_}, *header, *seed,
                    *partitions);
    SITELOG_RETURN_IF_ERROR(writer_->drop_unreferenced_blob_files());
    update_excess_run_count();
    CheckpointBuffer::Callbacks callbacks{
        .write_checkpoint =
            [this](const Generation& generation, const CheckpointBuffer::PacingFunction& pace) {
              const Result<> written = writer_->write_checkpoint(generation, pace);
              if (options_.on_checkpoint_attempt) options_.on_checkpoint_attempt(written.has_value());
              return written.map([&] {
                update_excess_run_count();
                delete_expired_payloads(generation.get_end_state());
              });
            },
        .on_memory_change = [this](std::uint64_t byte_count) { charge_pending_bytes(byte_count); },
        .on_generation_queued =
            [this](const Generation& generation) { writer_->prepare_checkpoint(generation); }};
    buffer_.emplace(
        header->state,
        CheckpointBuffer::Limits{plan_memory(options_.memory_bytes).pending_bytes, options_.max_replay_bytes},
        std::move(callbacks));
    return {};
  }

  void charge_pending_bytes(std::uint64_t byte_count) {
    const std::uint64_t charged_bytes = pending_charge_->memory_usage();
    if (byte_count > charged_bytes) pending_charge_->ReserveMem(byte_count - charged_bytes);
    if (byte_count < charged_bytes) pending_charge_->FreeMem(charged_bytes - byte_count);
  }

  int update_excess_run_count() {
    int run_count = 0;
    for (const KeySpaceInfo& info : kKeySpaces)
      run_count = std::max(run_count, count_excess_runs(*database_, families_[info.get_index()]));
    return excess_run_count_ = run_count;
  }

  // Batches wait instead of checkpoints, because a flush that frees the log must not wait for a merge that
  // needs that space.
  Result<> wait_for_merges() {
    if (excess_run_count_ < kLateMergeRunCount || update_excess_run_count() < kWriteStopRunCount) return {};
    spdlog::warn("stopping writes to the store until its merges catch up: excess_run_count={}",
                 excess_run_count_.load());
    update_pacer({});
    const TimePoint start_time = get_time();
    while (update_excess_run_count() >= kWriteStopRunCount) {
      if (options_.merge_wait_timeout && get_time() - start_time >= *options_.merge_wait_timeout)
        return make_error("the store's merges have not caught up yet; they may need more disk space");
      if (failures_->has_write_failed())
        return make_error(ErrorCode::kIo, "a background job of RocksDB failed");
      std::this_thread::sleep_for(kWriteStopPollInterval);
    }
    return {};
  }

  void update_pacer(const StorageBatch& batch) {
    const bool should_pace = excess_run_count_ < kLateMergeRunCount;
    for (const KeySpaceInfo& info : kKeySpaces) {
      if (!info.is_tiered()) continue;
      pacer_->record_write(info.space, estimate_file_bytes(get_space_rows(batch, info.space)), get_time());
      // A cold lookup searches every input of an unfinished merge.
      const bool has_cold_lookups = info.space == KeySpace::kAccount && accounts_.has_overflowed();
      pacer_->set_paced(info.space, should_pace && !has_cold_lookups);
    }
  }

  // Drops whole files, and with them their blob files, without rewriting anything. A later call retries, and
  // also gets the files that were still in level 0.
  //
  // The applied expiry is too high: a copy or a crash image has the durable state, and would lack payloads
  // that have not expired in it.
  void delete_expired_payloads(const StorageState& durable_state) {
    const Lsn lsn = durable_state.payload_expiry_lsn;
    if (lsn == Lsn{}) return;
    const std::string end_key = encode_payload_key(lsn);
    const rocksdb::Slice end(end_key);
    const rocksdb::Status status = rocksdb::DeleteFilesInRange(
        database_.get(), families_[kPayloadFamilyIndex], nullptr, &end, /*include_end=*/false);
    if (!status.ok()) spdlog::warn("cannot delete the payloads below lsn={}: {}", lsn, status.ToString());
  }

  const RocksDbOptions options_;
  const std::shared_ptr<FailureListener> failures_ = std::make_shared<FailureListener>(options_);
  const std::shared_ptr<BackgroundPacer> pacer_ = std::make_shared<BackgroundPacer>();
  std::optional<CompactionBudget> compaction_budget_;
  std::unique_ptr<rocksdb::DB> database_;
  std::jthread budget_thread_;
  std::jthread options_thread_;
  std::vector<rocksdb::ColumnFamilyHandle*> families_;

  // Excludes changes of options from each other and from create_checkpoint: RocksDB 7.8 can otherwise delete
  // the OPTIONS file that it copies.
  std::mutex options_mutex_;
  std::atomic<int> excess_run_count_ = 0;  // The highest of any key space, at its last update.
  // Without a limit of its own, it only takes the memory of `buffer_` from the block cache.
  std::optional<rocksdb::WriteBufferManager> pending_charge_;
  std::optional<CheckpointWriter> writer_;
  std::optional<CheckpointBuffer> buffer_;

  mutable CacheMissTracker cache_misses_;
  mutable AccountTable accounts_{plan_memory(options_.memory_bytes).account_table_bytes, make_random_id()};
  std::atomic<bool> is_loading_accounts_ = false;
  std::jthread warm_up_thread_;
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
