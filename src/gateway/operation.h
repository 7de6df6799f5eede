#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "execution/request.h"
#include "frontend/link_protocol.h"

namespace sitelog::gateway {

namespace link = frontend::link;

// One request of a client, from its parsing to its reply.
struct Operation {
  enum class Kind : std::uint8_t {
    kReply,     // Answered when it was parsed.
    kPosition,  // POSITION. It is a read until the connection has a position of its own.
    kWatch,
    kRead,
    kWrite,  // Also a transaction with a WATCH or a CHECK.
  };
  enum class Target : std::uint8_t {
    kPrimary,
    kStandby,    // A nearby standby if there is one, and otherwise the primary.
    kFallback,   // A standby has refused, so the primary. While there is none, each readable node in turn.
    kScanNode,   // Whichever node has the cursor.
    kLogHolder,  // A node lacks the log, so the primary and then each current standby.
  };
  enum class Stage : std::uint8_t { kQueued, kSent, kDone };
  // What a write's last attempt says about the writes before it. See ClientQueue::resolve_unlogged_writes.
  enum class Evidence : std::uint8_t {
    kNone,       // It had no effect, or only repeated decided ids.
    kUnlogged,   // It changed nothing and was not confirmed. `reply` is set if the node has sent its reply.
    kLogged,     // Its record at `attempt_position` was not confirmed.
    kConfirmed,  // Its epoch was still current after it had executed.
    kLost,       // It may have a record at any position.
  };

  // True while the next attempt only asks whether the record at `unconfirmed_position` has committed.
  bool is_probe() const { return unconfirmed_position.has_value(); }
  bool is_write_attempt() const { return is_barrier || (kind == Kind::kWrite && !is_probe()); }
  // True if an attempt with an unknown outcome may be followed by another.
  bool is_repeatable() const { return is_idempotent && !allows_split; }
  bool searches_nodes() const { return target == Target::kScanNode || target == Target::kLogHolder; }

  Kind kind = Kind::kReply;
  Stage stage = Stage::kDone;
  Target target = Target::kPrimary;
  resp::Version version = resp::Version::kResp2;
  bool is_large = false;
  bool reads_values = false;  // The request's size does not bound its reply.
  bool is_blocking = false;
  bool may_need_old_log = false;   // Any node that has that log can answer, and the primary may lack it.
  bool allows_standby = false;     // The client has sent READONLY.
  bool needs_min_position = true;  // False for a scan's later page, which shows the snapshot of its first.
  // A second execution takes no effect twice, because each write has an id. Whether it also has the same
  // reply depends on the first: see execution::WriteOrder.
  bool is_idempotent = false;
  bool can_split = false;        // It has several ids, and so could decide only some of them.
  bool allows_split = false;     // It is sent without link::Request::must_decide.
  bool may_have_effect = false;  // An attempt may have changed the database.
  bool may_have_record = false;  // One of its own attempts, and not only its id, may be in the log.
  // The next attempt of this read is a write that changes nothing. The primary answers that only when each
  // earlier write of the client is decided.
  bool is_barrier = false;
  Evidence evidence = Evidence::kNone;
  std::uint64_t credential_index = 0;
  std::uint32_t max_reply_bytes = 0;    // Of the last attempt, or 0 without a limit.
  std::size_t byte_count = 0;           // Request::byte_count, by which a node admits writes.
  std::uint64_t tried_node_mask = 0;    // The nodes that have refused in this round of a search.
  std::uint64_t lacking_node_mask = 0;  // The nodes that lack the cursor or the log, and are not asked again.
  Lsn retained_lsn = Lsn::max();        // The lowest at which a lacking node's log continues.
  std::string commands;                 // RESP, without the WATCH commands of a transaction.
  // Those of a transaction, or the one that a kWatch starts.
  std::vector<std::shared_ptr<execution::Watch>> watches;
  std::optional<Position> unconfirmed_position;
  // Of a write: what its last unconfirmed attempt wrote or read. Of a read, if it is set: every state from
  // here on is fresh enough, so that a standby may answer.
  std::optional<Position> attempt_position;
  Position min_position;  // That the last attempt of a read carried.
  Position position;      // Of the answer.
  // The answer once the operation is done. Before that: a probe's answer if its record commits, or the last
  // refusal.
  std::string reply;
};

// `commands` is the RESP text that `request` was parsed from.
Operation make_operation(execution::Request& request, std::string commands);

// Turns a TRANSFER.RESOLVE whose id is a transfer into the TRANSFER.GET that has the same reply.
void convert_to_lookup(Operation& operation);

// Appends the frame of one attempt.
void write_request_frame(std::string& output, const link::Request& header, const Operation& operation);

}  // namespace sitelog::gateway
