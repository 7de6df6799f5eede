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
    kScanNode,   // Whichever node has the cursor.
    kLogHolder,  // The primary has refused, so each current standby in turn, and then the primary again.
  };
  enum class Stage : std::uint8_t { kQueued, kSent, kDone };

  // True while the next attempt only asks whether the record at `unconfirmed_position` has committed.
  bool is_probe() const { return unconfirmed_position.has_value(); }
  bool is_write_attempt() const { return kind == Kind::kWrite && !is_probe(); }

  Kind kind = Kind::kReply;
  Stage stage = Stage::kDone;
  Target target = Target::kPrimary;
  resp::Version version = resp::Version::kResp2;
  bool is_large = false;
  bool reads_values = false;  // The request's size does not bound its reply.
  bool is_blocking = false;
  bool may_need_old_log = false;  // Any node that has that log can answer, and the primary may lack it.
  bool allows_standby = false;    // The client has sent READONLY.
  bool needs_min_position =
      true;  // False for a read whose result cannot be older than the client's position.
  // A second execution changes nothing and has the same reply, because each write has an id.
  bool is_idempotent = false;
  bool may_have_effect = false;  // An attempt may have changed the database.
  bool is_unlogged = false;      // The last attempt got link::Verdict::kUnlogged.
  std::uint64_t credential_index = 0;
  std::uint32_t max_reply_bytes = 0;  // Of the last attempt, or 0 without a limit.
  std::size_t byte_count = 0;         // Request::byte_count, by which a node admits writes.
  std::uint64_t tried_node_mask = 0;  // The nodes that lack the cursor or the log.
  std::string commands;               // RESP, without the WATCH commands of a transaction.
  // Those of a transaction, or the one that a kWatch starts.
  std::vector<std::shared_ptr<execution::Watch>> watches;
  std::optional<Position> unconfirmed_position;
  Position position;  // Of the answer.
  // The answer once the operation is done. Before that: a probe's answer if its record commits, or the last
  // refusal.
  std::string reply;
};

// `commands` is the RESP text that `request` was parsed from.
Operation make_operation(execution::Request& request, std::string commands);

// Appends the frame of one attempt.
void write_request_frame(std::string& output, const link::Request& header, const Operation& operation);

}  // namespace sitelog::gateway
