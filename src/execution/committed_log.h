#pragma once

#include <vector>

#include "log/log.h"
#include "store/database.h"

namespace sitelog::execution {

// The log in the archives. Thread-safe. Every call blocks, and returns only verified bytes.
class ArchivedLog {
 public:
  virtual ~ArchivedLog() = default;

  // Returns the first archived LSN from `lsn` on, or Lsn::max(). It reads only this node's store.
  virtual Lsn find_archived_lsn(Lsn lsn) const = 0;
  virtual Result<SharedBytes> read_bytes(Lsn lsn, std::size_t byte_count) const = 0;
  // As CommittedLog::read_frames.
  virtual Result<std::vector<log::Frame>> read_frames(Lsn lsn, std::size_t max_bytes) const = 0;
};

// One request's access to the committed log: this node's segments and, where those fail, the archives.
// Every call blocks.
class CommittedLog {
 public:
  // Without `may_read_archive`, a read that needs `archived_log` fails, and sets needs_archive().
  explicit CommittedLog(const log::Log& log, const ArchivedLog* archived_log = nullptr,
                        bool may_read_archive = true)
      : log_(log), archived_log_(archived_log), may_read_archive_(may_read_archive) {}

  bool needs_archive() const { return needs_archive_; }

  // Returns the first LSN from `lsn` on that is not trimmed. Segments with payloads are kept, so the log can
  // have gaps below its start LSN. Log that this node has not copied yet is not trimmed, but fails to read.
  Lsn find_retained_lsn(Lsn lsn) const;
  bool is_trimmed(Lsn lsn) const { return find_retained_lsn(lsn) != lsn; }

  // Returns at least the frame that holds the byte at `lsn`, and about `max_bytes` at most.
  Result<std::vector<log::Frame>> read_frames(Lsn lsn, std::size_t max_bytes) const;
  // The same for a frame boundary, which needs no search.
  Result<std::vector<log::Frame>> read_frames_at_boundary(Lsn lsn, std::size_t max_bytes) const;
  Result<log::Frame> find_frame(Lsn lsn) const;

  // As Database::read_payload.
  Result<std::optional<std::string>> read_payload(const store::Database& database,
                                                  const store::PayloadReference& payload) const;

 private:
  bool can_read_archive(Lsn lsn) const;

  const log::Log& log_;
  const ArchivedLog* const archived_log_;
  const bool may_read_archive_;
  mutable bool needs_archive_ = false;
};

}  // namespace sitelog::execution
