#include "node/storage/data_directory.h"

#include <spdlog/spdlog.h>

#include <thread>
#include <utility>

#include "base/system.h"
#include "base/text.h"
#include "copy/nested_segments.h"
#include "copy/rebuild_directory.h"
#include "node/storage/identity_file.h"
#include "node/storage/state_file.h"
#include "node/storage/store_deletion_check.h"
#include "store/rocksdb/store_verification.h"

namespace sitelog::node {
namespace {

constexpr std::string_view kCorruptionFileName = "store-corrupt";
constexpr std::string_view kReadErrorFileName = "store-read-error";
constexpr std::uint32_t kCorruptionFormatVersion = 1;
constexpr Duration kReadErrorConfirmationDelay =
    std::chrono::milliseconds(ReadErrorTracker::kConfirmationDelayMs);
constexpr Duration kFullDiskRetryDelay = std::chrono::seconds(1);
constexpr Duration kMergeWaitTimeout = std::chrono::seconds(2);  // A stop of the node waits as long.
constexpr Duration kOwnerRetryInterval = std::chrono::milliseconds(100);

// An unreadable owner file counts as a possible loss, after which the node proves nothing to a recovery.
void wait_for_readable_owner_files(const std::filesystem::path& directory) {
  const TimePoint deadline = get_time() + kReadErrorConfirmationDelay;
  while (get_time() < deadline && has_unreadable_owner_file(env::get_posix_file_system(), directory))
    std::this_thread::sleep_for(kOwnerRetryInterval);
}

}  // namespace

DataDirectory::DataDirectory(const config::StorageConfig& config, std::filesystem::path path,
                             std::string node_name)
    : path_(std::move(path)),
      node_name_(std::move(node_name)),
      lock_(path_),
      volumes_(path_),
      copy_disk_{volumes_, replication::get_posix_copy_disk().inspect_store,
                 replication::get_posix_copy_disk().verify_store_file},
      read_errors_(env::get_posix_file_system(), path_ / kReadErrorFileName, path_ / "store" / "owner") {
  wait_for_readable_owner_files(path_);
  get_or_throw(check_data_owner(env::get_posix_file_system(), path_, node_name_));
  volumes_.prepare_volumes();
  const Lsn verified_lsn = get_or_throw(replication::install_rebuilt_data(copy_disk_, path_));
  get_or_throw(replication::merge_nested_segments(env::get_posix_file_system(), path_ / "log"));
  // These files are also the probes by which the log and the store tell a bad sector from an outage.
  get_or_throw(NodeStorage::repair_owner_files(env::get_posix_file_system(), path_, node_name_,
                                               volumes_.is_volume(path_ / "log")));
  const std::filesystem::path identity_path = path_ / "identity";
  const bool is_original = has_valid_identity(identity_path);
  const bool is_copy = !is_original && std::filesystem::exists(path_ / "state");
  load_corruption();
  if (const auto reset = try_open(config, is_copy, verified_lsn)) {
    move_data_aside(reset->reason);
    if (const auto second_reset = try_open(config, is_copy, Lsn{}))
      throw std::runtime_error(
          fmt::format("cannot start with an empty log and store: {}", second_reset->reason));
  }
  if (!is_original) write_identity(identity_path);
}

void DataDirectory::load_corruption() {
  const std::filesystem::path corruption_path = path_ / kCorruptionFileName;
  // It describes the store that a rebuild has just replaced.
  if (std::filesystem::exists(path_ / replication::kReplacedName / "store"))
    std::filesystem::remove(corruption_path);
  if (!std::filesystem::exists(corruption_path)) return;
  const auto description =
      env::read_checksummed_file(env::get_posix_file_system(), corruption_path, kCorruptionFormatVersion);
  corruption_description_ =
      make_printable(description ? description->value_or("") : description.error().message);
  is_store_corrupt_ = true;
  spdlog::error("{} marks the store as corrupt: {}", corruption_path.native(), get_corruption_description());
}

std::string DataDirectory::get_corruption_description() const {
  if (!is_store_corrupt_) return "";
  const std::lock_guard lock(corruption_mutex_);
  return corruption_description_.empty() ? "the cause is not recorded" : corruption_description_;
}

bool DataDirectory::has_store_failed() const { return has_store_failed_ && get_time() >= reopen_time_; }

bool DataDirectory::is_store_unwritable() const {
  return storage_->has_store() && !is_store_corrupt_ && (has_store_failed_ || is_checkpoint_failing_);
}

NodeStorage::StoreResult DataDirectory::open_store(const config::StorageConfig& config) {
  store::RocksDbOptions store_options = make_store_options(config, path_);
  store_options.on_corruption = [this](const std::string& text) { report_store_corruption(text); };
  store_options.on_read_error = [this](const store::FileRange& range) { report_store_read_error(range); };
  store_options.on_write_failure = [this] { has_store_failed_ = true; };
  store_options.on_checkpoint_attempt = [this](bool is_written) { is_checkpoint_failing_ = !is_written; };
  store_options.merge_wait_timeout = kMergeWaitTimeout;
  Result<> deletion_check;
  store_options.check_deletion = [&](const store::StorageState& state, const auto& unlisted_paths) {
    return deletion_check =
               check_store_deletion(env::get_posix_file_system(), path_ / "log", state, unlisted_paths);
  };
  auto store = store::open_rocksdb_storage(store_options);
  // This verdict is not saved, because the log's volume may only be unmounted. Each start repeats the check.
  if (!deletion_check && deletion_check.error().code == ErrorCode::kCorruption)
    return wrap_error(deletion_check.error(), "its store did not fit its log");
  if (store) return std::ref(*(store_ = std::move(*store)));

  const Error& error = store.error();
  if (error.code == ErrorCode::kCorruption) report_store_corruption(error.message);
  if (is_store_corrupt_) return make_error(ErrorCode::kCorruption, "{}", get_corruption_description());
  if (error.code != ErrorCode::kNoSpace && error.code != ErrorCode::kIo) throw ErrorException(error);
  // The cause may end. If it is a bad sector, the next attempt confirms it as corruption.
  has_store_failed_ = true;
  reopen_time_ =
      get_time() + (error.code == ErrorCode::kIo ? kReadErrorConfirmationDelay : kFullDiskRetryDelay);
  return tl::unexpected(error);
}

std::optional<NodeStorage::NeedsReset> DataDirectory::try_open(const config::StorageConfig& config,
                                                               bool is_copy, Lsn verified_lsn) {
  NodeStorage::Options options = make_storage_options(config, path_);
  options.node_name = node_name_;
  options.is_copy = is_copy;
  options.verified_lsn = verified_lsn;
  auto result = get_or_throw(NodeStorage::open(env::get_posix_file_system(), open_store(config), options));
  if (const auto* reset = std::get_if<NodeStorage::NeedsReset>(&result)) {
    store_.reset();
    return *reset;
  }
  storage_ = std::move(std::get<std::unique_ptr<NodeStorage>>(result));
  if (storage_->has_store()) return std::nullopt;
  store_.reset();
  spdlog::error("running without the store: {}", storage_->get_store_error().value().message);
  return std::nullopt;
}

void DataDirectory::report_store_corruption(const std::string& description) {
  const std::lock_guard lock(corruption_mutex_);
  if (is_store_corrupt_) return;
  spdlog::error("the store is corrupt: {}", description);
  const auto saved = env::write_checksummed_file(env::get_posix_file_system(), path_ / kCorruptionFileName,
                                                 kCorruptionFormatVersion, description);
  if (!saved) spdlog::error("cannot record the corruption: {}", saved.error().message);
  corruption_description_ = make_printable(description);
  is_store_corrupt_ = true;
}

void DataDirectory::report_store_read_error(const store::FileRange& range) {
  if (const auto description = read_errors_.add_error(range, get_unix_time_ms()))
    report_store_corruption(*description);
}

Result<> DataDirectory::verify_store(const std::stop_token& stop_token,
                                     const std::function<void()>& on_progress) {
  Result<> result = store::verify_open_store(
      get_store(), std::bind_front(&DataDirectory::report_store_read_error, this), stop_token, on_progress);
  if (!result && result.error().code == ErrorCode::kCorruption)
    report_store_corruption(result.error().message);
  return result;
}

// After a crash between the renames, the next open moves the remaining half, or replays a complete log.
void DataDirectory::move_data_aside(const std::string& reason) {
  env::FileSystem& file_system = env::get_posix_file_system();
  get_or_throw(NodeStorage::save_data_loss(file_system, path_, consensus::DataLoss::DISCARDED_LOG, reason));
  const std::filesystem::path aside_path = path_ / fmt::format("aside-{}", get_unix_time_ms());
  spdlog::error("moving the log and the store to {}, which an operator may delete: {}", aside_path.string(),
                reason);
  get_or_throw(file_system.create_directory(aside_path));
  for (const std::string_view name : std::initializer_list<std::string_view>{
           "store", "log", replication::kReplacedName, kReadErrorFileName, kCorruptionFileName}) {
    if (!std::filesystem::exists(path_ / name)) continue;
    get_or_throw(volumes_.rename_directory(path_ / name, aside_path / name));
    get_or_throw(file_system.sync_directory(aside_path));
    get_or_throw(file_system.sync_directory(path_));
  }
  corruption_description_.clear();
  is_store_corrupt_ = has_store_failed_ = is_checkpoint_failing_ = false;
}

}  // namespace sitelog::node
