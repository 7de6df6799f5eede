#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "archive/format/archive_reader.h"
#include "archive/upload/location_driver.h"
#include "execution/committed_log.h"
#include "store/database.h"

namespace sitelog::node {

// Reads what the trim record in `database` says is archived. That record is never older than the one by which
// the node has trimmed. Thread-safe.
class ArchivedLogReader final : public execution::ArchivedLog {
 public:
  // `locations` are in order of preference, and may be empty. `database` must outlive the reader.
  ArchivedLogReader(const store::Database& database, const std::vector<archive::SiteLocation>& locations);

  Lsn find_archived_lsn(Lsn lsn) const override;
  Result<SharedBytes> read_bytes(Lsn lsn, std::size_t byte_count) const override;
  Result<std::vector<log::Frame>> read_frames(Lsn lsn, std::size_t max_bytes) const override;

  [[nodiscard]] bool cancel_requests() const;  // As ObjectStore::cancel_requests.
  std::uint64_t get_read_count() const { return read_count_; }
  std::uint64_t get_failed_read_count() const { return failed_read_count_; }

 private:
  Result<archive::ArchiveReader*> find_reader(Lsn lsn) const;
  template <class Value, class Read>
  Result<Value> run_read(Lsn lsn, Read read) const;

  const store::Database& database_;
  archive::Locations locations_;
  mutable std::atomic<std::uint64_t> read_count_ = 0;
  mutable std::atomic<std::uint64_t> failed_read_count_ = 0;
  mutable std::mutex mutex_;  // Guards the members below.
  mutable std::map<archive::BranchId, archive::ArchiveReader> readers_;
  mutable Error timeout_error_;
  mutable TimePoint retry_time_;  // Until then, reads fail with `timeout_error_`.
};

}  // namespace sitelog::node
