#pragma once

#include "execution/committed_log.h"
#include "execution/dictionary_cache.h"
#include "execution/published_state.h"
#include "execution/request.h"
#include "execution/scan_cursors.h"
#include "log/log.h"
#include "store/database.h"

namespace sitelog::execution {

enum class ReadStatus : std::uint8_t {
  kDone,        // The request has its reply or its error.
  kWouldBlock,  // Repeat the attempt on a worker thread with IoMode::kBlocking.
  kWaiting,     // Repeat the attempt when is_wait_over, or call expire_read.
};

// Answers requests from committed state, and decides when that state is fresh enough. Thread-safe.
class Reader {
 public:
  Reader(const store::Database& database, const log::Log& log, const PublishedState& published_state,
         ScanCursors& scan_cursors, const ArchivedLog* archived_log = nullptr)
      : database_(database),
        log_(log),
        archived_log_(archived_log),
        published_state_(published_state),
        scan_cursors_(scan_cursors) {}

  DictionaryCache& get_dictionaries() const { return dictionaries_; }

  // For every kind of request from kWatch on, except kWrite.
  ReadStatus attempt_read(Request& request, const StateSnapshot& state, store::IoMode mode) const;

  bool is_wait_over(const ReadState& read, const StateSnapshot& state) const;

  // Answers a request whose wait has timed out.
  void expire_read(Request& request, const StateSnapshot& state) const;

  // Returns false for a read that a primary may answer from a state older than the request.
  static bool needs_latest_state(const Request& request);

  // Returns whether the position of the finished read `request` is as fresh as a first POSITION must be.
  static bool has_latest_position(const Request& request, const consensus::ServingState& state);

  // Returns whether `request` is certain to wait for a barrier, which may then start before its turn.
  static bool needs_barrier(const Request& request, const consensus::ServingState& state);

 private:
  bool has_latest_state(const ReadState& read, const consensus::ServingState& state) const;
  ReadStatus await_latest_state(Request& request, const StateSnapshot& state) const;
  // A read on a standby must reflect the confirmed writes below the result.
  Lsn get_max_acked_lsn(const consensus::ServingState& state) const;

  // These return nullopt if the read may proceed.
  std::optional<ReadStatus> await_position(Request& request, const StateSnapshot& state,
                                           Position position) const;
  // For a position that the client has named, and that may be from another cluster.
  std::optional<ReadStatus> await_client_position(Request& request, const StateSnapshot& state,
                                                  Position position) const;
  // The read shows the state at `visible_lsn`, and no acknowledged write beyond `write_lsn` can change it.
  static std::optional<ReadStatus> await_replayed_write(Request& request, const StateSnapshot& state,
                                                        Lsn visible_lsn, Lsn write_lsn);

  ReadStatus read_keys(Request& request, const StateSnapshot& state, store::IoMode mode) const;
  ReadStatus load_payloads(Request& request, const StateSnapshot& state, store::IoMode mode) const;
  // For a read of more keys than the tail can name.
  std::optional<ReadStatus> await_whole_state(Request& request, const StateSnapshot& state) const;
  ReadStatus read_history(Request& request, const StateSnapshot& state, store::IoMode mode) const;
  ReadStatus read_position_at_time(Request& request, const StateSnapshot& state, store::IoMode mode) const;
  ReadStatus read_scan(Request& request, const StateSnapshot& state, store::IoMode mode) const;
  void write_scan_page(Request& request, const consensus::ServingState& state) const;
  ReadStatus read_log(Request& request, const StateSnapshot& state, store::IoMode mode) const;
  ReadStatus fail_log_read(Request& request, const StateSnapshot& state, const Error& error) const;
  // Refuses a read that is fresh enough, because this node has trimmed its log (ErrorCode::kNotFound) or
  // cannot read it.
  ReadStatus report_missing_log(Request& request, const StateSnapshot& state, const Error& error) const;

  const store::Database& database_;
  const log::Log& log_;
  const ArchivedLog* const archived_log_;
  const PublishedState& published_state_;
  ScanCursors& scan_cursors_;
  mutable DictionaryCache dictionaries_{database_};
  mutable std::atomic<Lsn> last_unreadable_lsn_ = Lsn::max();  // A client's retries are logged once.
};

}  // namespace sitelog::execution
