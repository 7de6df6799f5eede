#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "config/config.h"
#include "node/storage/data_directory.h"
#include "node/storage/log_retention.h"
#include "node/storage/payload_clock.h"
#include "node/storage/space_reclaimer.h"

namespace sitelog::node {

// The thread that watches free disk space, removes the log that nobody needs, and ages payloads.
class DiskMaintenance {
 public:
  // The references must outlive this object. Rebuilds and backups need the log from `get_pinned_lsn`.
  DiskMaintenance(const config::StorageConfig& config, DataDirectory& directory,
                  std::function<Lsn()> get_pinned_lsn, ArchiveCheck check_archive);

  // Any thread. Every member has flushed the log below `lsn`.
  void set_retain_lsn(Lsn lsn) { retain_lsn_ = lsn; }
  // Any thread. A flush that failed counts as a full disk until no unflushed frame is left.
  void set_flush_failing(bool is_failing) { is_flush_failing_ = is_failing; }
  // Any thread. Returns, about once a second, the LSN below which payloads are older than `retention`.
  std::optional<Lsn> take_payload_expiry(std::optional<Duration> retention);
  const PayloadClock& get_payload_clock() const { return payload_clock_; }
  // Any thread. Whether a write of the store has failed, and its disk now accepts writes again.
  bool should_reopen_store() const { return should_reopen_store_; }
  // Any thread. Whether a copy, on either side, must release space before `min_free_bytes` stops the node.
  bool is_space_low_for_copies() const { return is_space_low_for_copies_; }
  std::uint64_t get_spare_bytes() const { return spare_bytes_; }  // Any thread. Free space above that limit.

 private:
  void run(const std::stop_token& stop_token);
  bool can_write_store(std::uint64_t free_bytes) const;
  Result<> free_log_space(bool is_space_low);

  const config::StorageConfig& config_;
  DataDirectory& directory_;
  const std::function<Lsn()> get_pinned_lsn_;
  const ArchiveCheck check_archive_;
  std::atomic<bool> is_space_low_for_copies_ = false;
  std::atomic<std::uint64_t> spare_bytes_ = 0;
  std::atomic<Lsn> retain_lsn_;
  std::atomic<bool> is_flush_failing_ = false;
  std::atomic<bool> should_reopen_store_ = false;
  PayloadClock payload_clock_;
  std::atomic<bool> is_payload_expiry_due_ = false;
  Lsn durable_lsn_;  // This member and the next belong to the thread.
  TimePoint flush_check_time_;
  SpaceReclaimer reclaimer_;
  std::jthread thread_;
};

}  // namespace sitelog::node
