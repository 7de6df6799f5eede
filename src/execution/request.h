// One client request, from its parsing to its reply.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "execution/write_order.h"
#include "ledger/command.h"
#include "ledger/history_query.h"
#include "ledger/reply.h"
#include "ledger/scan.h"
#include "store/read_set.h"

namespace sitelog::execution {

// Identifies the client connection of a request among those that have requests. Only the request's owner
// knows what the value means. 0 is no connection.
enum class ClientHandle : std::uintptr_t {};

struct PreparedWrite;

// One command of a request. Only an EXEC has more or fewer than one.
struct Step {
  enum class Kind : std::uint8_t {
    kCommand,   // `command` runs and sets `reply`.
    kPosition,  // POSITION inside MULTI.
    kConstant,  // `bytes` is the serialized reply, which was known when the command was queued.
  };

  // Sets `bytes` and `byte_count`, and returns the copies, from which the caller parses `command`.
  absl::InlinedVector<std::string_view, 8> copy_arguments(std::span<const std::string_view> arguments);
  std::size_t count_reply_bytes() const;  // At least what is sent.

  Kind kind = Kind::kCommand;
  std::size_t byte_count = 0;
  // For kCommand: the arguments that `command` points into. Immutable, because a frame may share them.
  std::shared_ptr<char[]> bytes;
  ledger::Command command;
  ledger::Reply reply;
};

// One WATCH command. `lsn` is set when the command's turn comes, before a later EXEC is dispatched.
struct Watch {
  std::vector<std::string> keys;
  Lsn lsn;
  Epoch epoch{};  // Only on a gateway: the epoch of the primary that gave `lsn`.
};

// The arguments and progress of a request that the Reader answers.
struct ReadState {
  struct LogRead {
    Position position;
    std::size_t record_count = 0;
    std::optional<Duration> block_timeout;
    bool is_block_unlimited = false;  // BLOCK 0, whose reply is never an empty array.
    std::optional<Position> until;
    bool omits_payloads = false;
  };

  // The read is attempted again when one of these is met, or when the ServingState changes.
  struct Wait {
    std::uint64_t state_version = 0;
    Lsn visible_lsn = Lsn::max();
    bool is_for_barrier = false;
    bool is_for_new_records = false;  // LOG.READ BLOCK: the timeout yields an empty reply, not an error.
    TimePoint deadline;
  };

  std::optional<Position> after_position;
  // From a gateway: the read waits for this position too, and is otherwise as fresh as it would be without
  // it.
  Position min_position;
  // A write of this connection got UNKNOWN with this position. The read waits until it is committed or void.
  Position undecided_position;
  bool allows_standby = false;  // The connection sent READONLY.
  // A gateway's plain LOG.READ: only a primary that has confirmed its epoch may report the end of the log.
  bool needs_latest_log = false;
  Lsn retained_lsn;        // After TRIMMED: where this node's log continues.
  TimePoint attempt_time;  // When the current attempt started.
  std::uint64_t barrier_ticket = 0;
  std::optional<ledger::ScanRequest> scan;
  std::optional<ledger::HistoryQuery> history;
  std::optional<std::int64_t> position_time_us;  // LOG.POSITION.
  std::optional<LogRead> log_read;
  // On a standby: the last write that the first attempt had to await, and the epoch of that attempt.
  std::optional<Position> replayed_write;
  std::optional<Wait> wait;
  std::optional<TimePoint> first_wait_time;
};

// Owned by its connection. While `stage` is kExecuting the core thread, and while it is kPrefetching or
// kOnWorker a worker thread, has exclusive use of every member but `stage`, `client` and the two byte counts.
struct Request {
  enum class Kind : std::uint8_t {
    kReply,     // Answered when it was parsed.
    kPosition,  // Answered when every earlier request is.
    kWatch,
    kWrite,         // Runs on the executor.
    kRead,          // Steps that run on committed state.
    kScan,          // ReadState::scan, history or position_time_us.
    kLogRead,       // ReadState::log_read.
    kLoadPayloads,  // A confirmed kWrite whose replies still lack stored payloads.
  };
  enum class Stage : std::uint8_t { kPrefetching, kQueued, kExecuting, kOnWorker, kDone };
  // The result of SlicedWrite. After kStale, the request repeats its prefetch and starts again.
  enum class Slicing : std::uint8_t { kNone, kPrepared, kStale };
  // Every outcome but kSucceeded and kAborted has its serialized error in `reply`.
  enum class Outcome : std::uint8_t {
    kSucceeded,
    kAborted,  // An EXEC whose watched keys changed, or one of whose CHECKs failed.
    kFailed,
    kBusy,
    kNoQuorum,
    kReadOnly,
    kUnknown,
    kRedirected,
    kUnknownCursor,
    // Only a gateway gets these four. See frontend::link::Verdict.
    kOutOfOrder,
    kWouldSplit,
    kTooLarge,
    kVoidPosition,
  };

  // Adds the watched keys and then each step's keys, and sets `first_key_index` and `key_count`.
  void add_keys(store::ReadSet& read_set);
  // Takes the result from `prepared`, if that has it. Call it first when the executor has returned the
  // request.
  void adopt_result();
  bool is_loaded(const store::ReadSet& read_set) const;
  // True if a payload must be loaded before the reply. A gateway also needs the reply of an unconfirmed EXEC.
  bool has_missing_payload() const;
  bool has_position_step() const;
  std::int64_t get_earliest_deadline_us() const;
  bool needs_log_time() const;
  // Appends the commands that refer to a transfer and do not know its accounts.
  void list_unresolved_commands(std::vector<ledger::Command*>& commands);
  // True for a transfer or an account command outside MULTI.
  bool is_lone_ledger_write() const;
  bool may_read_large_values() const { return !is_lone_ledger_write(); }
  std::size_t count_reply_bytes() const;  // At least what write_reply sends.
  std::size_t count_reply_memory_bytes() const;
  void refuse(Outcome refusal, std::string_view error_line);
  // For a write that has executed, and that the executor stops waiting for.
  void mark_unconfirmed(std::string_view error_line);
  // Undoes mark_unconfirmed, so that write_reply gives the reply that the execution computed.
  void restore_result();
  // What POSITION inside MULTI returns: the record that decided the transaction, if one did.
  Position get_transaction_position(Position session_position) const;
  // `session_position` is the newest position that the connection has written or read, this request included.
  void write_reply(std::string& output, Position session_position) const;

  Kind kind = Kind::kReply;
  Stage stage = Stage::kDone;
  Outcome outcome = Outcome::kSucceeded;
  resp::Version version = resp::Version::kResp2;
  Slicing slicing = Slicing::kNone;
  bool is_exec = false;
  bool is_executed = false;        // A write whose reply has entered the ReplyGate.
  bool is_logged = false;          // `position` is that of this request's own record.
  bool is_large = false;           // It has too many keys or bytes for a thread that serves small requests.
  bool is_on_bulk_worker = false;  // Only there may a read load more than kMaxSmallRequestBytes.
  bool may_read_archive = false;   // It goes to the workers that may wait for an archive.
  bool is_forwarded = false;       // A gateway has sent it.
  bool is_immutable = false;   // A write that logged nothing, and whose replies all come from decided ids.
  bool names_primary = false;  // With Outcome::kRedirected: the error is REDIRECT, and not TRYAGAIN.
  // The read was fresh enough, but this node has trimmed its log (Outcome::kFailed) or cannot read it
  // (Outcome::kRedirected). Another node may have that log.
  bool lacks_log = false;
  Outcome unconfirmed_outcome = Outcome::kSucceeded;  // After mark_unconfirmed: what `outcome` was.
  std::uint32_t max_reply_bytes = 0;  // A gateway's limit, or 0. A longer reply becomes Outcome::kTooLarge.
  std::uint32_t thread_index = 0;
  store::ReadSet::Index first_key_index = 0;
  store::ReadSet::Index key_count = 0;
  std::shared_ptr<const store::ReadSet> keys;  // Prefetched, and shared with the rest of its batch.
  std::shared_ptr<PreparedWrite> prepared;     // See prepare_writes.
  TimePoint queue_time;                        // When it entered the prefetch queue, then the executor's.
  Position position;                           // The newest that the request wrote or read.
  WriteOrder order;
  std::vector<std::shared_ptr<Watch>> watches;
  absl::InlinedVector<Step, 1> steps;
  Position expiry_position;  // Covers the expiry of each payload that a reply reports as expired.

  ClientHandle client{};
  std::size_t byte_count = 0;                            // Charged to the session while the request exists.
  std::size_t buffer_byte_count = 0;                     // The same, but charged as a buffer.
  const std::atomic<bool>* is_session_killed = nullptr;  // Set by CLIENT KILL on any thread.
  Position unconfirmed_position;                         // After Outcome::kUnknown: what `position` was.
  TimePoint arrival_time;
  std::string reply;  // Serialized. If it is empty, the steps' replies are the answer.
  std::unique_ptr<ReadState> read;
};

}  // namespace sitelog::execution
