#include "node/storage/disk_maintenance.h"

#include <spdlog/spdlog.h>
#include <sys/statvfs.h>

#include "base/rate_meter.h"
#include "base/system.h"
#include "config/free_space.h"
#include "copy/rebuild_directory.h"
#include "store/rocksdb/memory_plan.h"

namespace sitelog::node {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(100);
// Frees at least 750 MB/s, which is more than a paced catch-up releases.
constexpr Duration kReclaimStepInterval = std::chrono::milliseconds(2);
// Below this multiple of `min_free_bytes`, no log is kept for absent members or for LOG.READ.
constexpr std::uint64_t kLowSpaceFactor = 4;
constexpr std::uint64_t kPassesPerSecond = 10;
// Under load the store flushes by itself more often than this.
constexpr Duration kIdleFlushDelay = std::chrono::seconds(10);
constexpr Duration kLowSpaceFlushDelay = std::chrono::seconds(1);

std::optional<std::uint64_t> measure_free_bytes(const std::filesystem::path& directory, bool should_log) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  if (error && should_log)
    spdlog::error("cannot measure the free space of {}: {}", directory.native(), error.message());
  return error ? std::nullopt : std::optional(space.available);
}

// A file system without a limit on inodes reports a total of 0.
bool can_create_file(const std::filesystem::path& directory, std::uint64_t file_bytes) {
  struct statvfs status {};
  return statvfs(directory.c_str(), &status) == 0 && (status.f_flag & ST_RDONLY) == 0 &&
         (status.f_files == 0 || status.f_favail > 0) && status.f_bavail * status.f_frsize >= file_bytes;
}

}  // namespace

DiskMaintenance::DiskMaintenance(const config::StorageConfig& config, DataDirectory& directory,
                                 std::function<Lsn()> get_pinned_lsn, ArchiveCheck check_archive)
    : config_(config),
      directory_(directory),
      get_pinned_lsn_(std::move(get_pinned_lsn)),
      check_archive_(std::move(check_archive)),
      payload_clock_(env::get_posix_file_system(), directory.get_path() / "payload-clock", get_time(),
                     directory.get_storage().get_commit_lsn()),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

std::optional<Lsn> DiskMaintenance::take_payload_expiry(std::optional<Duration> retention) {
  if (!retention || !is_payload_expiry_due_.exchange(false)) return std::nullopt;
  const Lsn expiry_lsn = payload_clock_.find_expiry_lsn(*retention);
  return expiry_lsn == Lsn{} ? std::nullopt : std::optional(expiry_lsn);
}

void DiskMaintenance::run(const std::stop_token& stop_token) {
  const store::Database& database = directory_.get_storage().get_database();
  RateMeter log_rate;
  for (std::uint64_t pass_count = 0; !stop_token.stop_requested(); ++pass_count) {
    const bool is_new_second = pass_count % kPassesPerSecond == 0;
    if (is_new_second) {
      const Lsn applied_lsn = database.get_applied_position().lsn;  // Read before the time that it precedes.
      payload_clock_.advance_time(get_time(), applied_lsn);
      is_payload_expiry_due_ = true;
    }
    // Unknown free space refuses writes, but is no reason to delete log or copies.
    // Each of the two directories can be a volume.
    const auto store_bytes =
        measure_free_bytes(directory_.get_path() / "store", /*should_log=*/is_new_second);
    const auto log_bytes = measure_free_bytes(directory_.get_path() / "log", /*should_log=*/is_new_second);
    const std::optional<std::uint64_t> measured_bytes = std::min(store_bytes, log_bytes);
    const std::uint64_t free_bytes = measured_bytes.value_or(0);
    // A node that cannot save a fence must not count for commits.
    const bool is_state_full =
        !can_create_file(directory_.get_path() / ".", config::get_min_state_free_bytes(config_));
    // A truncation can void the frames whose flush failed, and no flush follows while the disk counts as
    // full.
    const log::Log& log = directory_.get_storage().get_log();
    if (log.get_flushed_lsn() == log.get_end_lsn()) is_flush_failing_ = false;
    log_rate.update(static_cast<double>(log.get_flushed_lsn().get_offset()), get_time());
    reclaimer_.set_log_rate(log_rate.get_bytes_per_second());
    directory_.get_storage().set_disk_full(free_bytes < config_.min_free_bytes || is_state_full ||
                                           is_flush_failing_ || directory_.is_store_unwritable());
    is_space_low_for_copies_ = measured_bytes && free_bytes < 2 * config_.min_free_bytes;
    spare_bytes_ = free_bytes - std::min(free_bytes, 2 * config_.min_free_bytes);
    const bool is_space_low = measured_bytes && free_bytes < kLowSpaceFactor * config_.min_free_bytes;
    if (is_new_second && directory_.has_store_failed() && can_write_store(store_bytes.value_or(0))) {
      spdlog::warn("restarting to reopen the store, because its disk accepts writes again");
      should_reopen_store_ = true;
    }
    // Trimming visits every segment, and with payloads in the log there are tens of thousands.
    if (is_new_second || is_space_low) {
      // The data that a copy has replaced is kept until that copy opens.
      if (directory_.get_storage().has_store())
        replication::remove_discarded_data(directory_.get_copy_disk().file_system, directory_.get_path());
      if (const auto freed = free_log_space(is_space_low); !freed && is_new_second)
        spdlog::warn("cannot trim the log: {}", freed.error().message);
    }
    const TimePoint next_pass_time = get_time() + kMaintenanceInterval;
    while (!stop_token.stop_requested() && get_time() < next_pass_time && reclaimer_.reclaim_step())
      std::this_thread::sleep_for(kReclaimStepInterval);
    sleep_unless_stopped(next_pass_time - get_time(), stop_token);
  }
}

// Requires room for one flush of the write buffers, and not `min_free_bytes`: only a flush releases the log.
bool DiskMaintenance::can_write_store(std::uint64_t free_bytes) const {
  const store::RocksDbOptions options = make_store_options(config_, directory_.get_path());
  env::FileSystem& file_system = env::get_posix_file_system();
  const std::filesystem::path path = options.directory / "write-probe";
  return free_bytes >= store::plan_memory(options.memory_bytes).write_buffer_bytes &&
         env::write_checksummed_file(file_system, path, 1, "") && file_system.remove_file(path);
}

// Only a flush of the store releases log and blob files, and without new writes RocksDB starts none.
Result<> DiskMaintenance::free_log_space(bool is_space_low) {
  const auto limits =
      is_space_low ? RetentionLimits{}
                   : RetentionLimits{config_.min_log_bytes, config_.max_log_bytes, config_.local_log_bytes};
  NodeStorage& storage = directory_.get_storage();
  const Result<> trimmed =
      trim_log(storage, retain_lsn_, limits, check_archive_, [&](Lsn start_lsn, Lsn end_lsn) {
        if (end_lsn > get_pinned_lsn_()) return true;
        if (is_space_low) return false;
        if (reclaimer_.is_full()) return true;
        if (const auto segment = storage.get_log().find_segment(start_lsn))
          reclaimer_.hold_file(segment->path);
        return false;
      });
  // After an error a removal may not be durable, so the file must stay whole.
  if (is_space_low || !trimmed) reclaimer_.release_files();
  SITELOG_RETURN_IF_ERROR(trimmed);

  store::Storage& store = directory_.get_store();
  const TimePoint now = get_time();
  const store::StorageState durable_state = store.get_durable_state();
  const Lsn durable_lsn = durable_state.position.lsn;
  if (std::exchange(durable_lsn_, durable_lsn) != durable_lsn) flush_check_time_ = now;
  if (now - flush_check_time_ < (is_space_low ? kLowSpaceFlushDelay : kIdleFlushDelay)) return {};
  flush_check_time_ = now;
  const store::StorageState applied_state = store.get_applied_state();
  const bool should_flush =
      applied_state.payload_expiry_lsn > durable_state.payload_expiry_lsn ||
      (applied_state != durable_state && would_flush_free_log(storage, applied_state, retain_lsn_, limits));
  return should_flush ? store.flush() : Result<>{};
}

}  // namespace sitelog::node
