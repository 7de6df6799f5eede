// Data commands. The ledger module performs no I/O, starts no thread and reads no clock.
//
// A request passes through:
//   I/O thread   find_command_spec, parse_command, Command::add_keys, then Database::prefetch or ::read
//   core thread  execute_command for a write or inside EXEC (execute.h); other reads use execute_read
//   I/O thread   write_reply, once the position is known and committed (reply.h)
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/feature_level.h"
#include "base/result.h"
#include "ledger/values.h"
#include "resp/request_parser.h"
#include "store/read_set.h"

namespace sitelog::ledger {

// With the longest ids, this many legs still fit in store::kMaxValueBytes.
inline constexpr std::size_t kMaxLegCount = 7500;

inline constexpr std::int64_t kNoDeadline = INT64_MAX;

enum class CommandKind : std::uint8_t {
  kTransfer,
  kTransferBatch,
  kTransferReserve,
  kTransferReturn,
  kTransferSettle,
  kTransferRelease,
  kReservationExpire,  // Only the primary issues it.
  kTransferGet,
  kReservationGet,
  kTransferResolve,
  kAccountCreate,
  kAccountUpdate,
  kAccountGet,
  kSetDictionary,
  kGet,  // This kind and the later ones use KeySpace::kKeyValue.
  kMultiGet,
  kExists,
  kSet,  // Also MSET.
  kSetIfAbsent,
  kSetIfPresent,
  kSetIfEqual,
  kCheck,  // Only inside MULTI.
  kDelete,
  kIncrement,  // INCR, INCRBY, DECR and DECRBY.
};

// Indexes in Command::keys. A ledger command's accounts follow these.
inline constexpr std::uint32_t kIdIndex = 0;
inline constexpr std::uint32_t kEndIndex = 1;  // Of a command on an existing reservation.
// Of a return.
inline constexpr std::uint32_t kOriginalIndex = 1;
inline constexpr std::uint32_t kOriginalEndIndex = 2;
inline constexpr std::uint32_t kReturnedAmountIndex = 3;

// A validated request. It points into the request's bytes, which must stay valid until its transaction is
// committed or aborted, but not into the argument array. A TRANSFER needs no heap memory.
struct Command {
  struct IndexedLeg {
    std::uint32_t debit_key_index = 0;
    std::uint32_t credit_key_index = 0;
    std::int64_t amount = 0;
  };

  CommandKind kind = CommandKind::kGet;
  bool is_write = false;
  bool is_forced = false;  // It ignores blocks.
  // The options of ACCOUNT.CREATE and ACCOUNT.UPDATE, with `overdraft` and `currency`.
  bool enables_history = false;
  std::optional<bool> blocks_debits;
  std::optional<bool> blocks_credits;
  std::optional<PayloadHash> payload_hash;
  PayloadHash::OldHash old_payload_hash{};        // Of the plain bytes. Set only if `payload` is compressed.
  absl::InlinedVector<std::string_view, 3> keys;  // For a transfer: its id, then each distinct account.
  absl::InlinedVector<IndexedLeg, 1> legs;
  store::Payload payload;
  absl::InlinedVector<std::string_view, 1> values;  // One for each key of a SET or MSET.
  std::int64_t amount = 0;                          // An opening balance, a return's amount or an increment.
  std::optional<std::int64_t> overdraft;
  Currency currency = Currency::kNone;
  FeatureLevel min_level = FeatureLevel::kInitial;  // The parser raises it for a later command or option.
  std::int64_t reservation_deadline_ms = 0;
  std::int64_t deadline_us = kNoDeadline;  // BEFORE: the write is valid while log time is lower.
  // IFEQ, or the value of a CHECK. Without one, a CHECK expects an absent key.
  std::optional<std::string_view> expected_value;
  std::optional<std::int64_t> expected_version;      // IFVERSION.
  std::shared_ptr<const std::string> adopted_names;  // Those of `keys` that are not in the request.

  bool is_key_value_command() const { return kind >= CommandKind::kGet; }
  // True if its first outcome is permanent, so that a repetition has no effect.
  bool is_decided_by_id() const;
  // True if its accounts are those of the transfer whose key has get_referenced_index().
  bool refers_to_transfer() const {
    return kind >= CommandKind::kTransferReturn && kind <= CommandKind::kReservationExpire;
  }
  std::uint32_t get_referenced_index() const {
    return kind == CommandKind::kTransferReturn ? kOriginalIndex : kIdIndex;
  }
  // Takes the accounts and the leg from that transfer's stored value. Returns whether the keys changed.
  bool adopt_accounts(std::optional<std::string_view> transfer_value);
  std::uint32_t get_first_account_index() const {
    if (!refers_to_transfer()) return kIdIndex + 1;
    return (kind == CommandKind::kTransferReturn ? kReturnedAmountIndex : kEndIndex) + 1;
  }
  Leg get_leg(std::size_t index) const {
    return {keys[legs[index].debit_key_index], keys[legs[index].credit_key_index], legs[index].amount};
  }

  std::uint32_t get_key_count() const { return static_cast<std::uint32_t>(keys.size()); }
  store::Key get_key(std::uint32_t index) const;
  // Adds every key, in order, and returns the index of the first.
  store::ReadSet::Index add_keys(store::ReadSet& read_set) const;
};

// Ends the reservation `id`, which must be due. It points into `id`.
Command make_expiry_command(std::string_view id);

// `arity` and the key fields have the meanings of the Redis COMMAND reply.
struct CommandSpec {
  std::string_view name;  // Uppercase.
  CommandKind kind;
  bool is_write;
  int arity;     // The argument count with the name; negative means "at least".
  int last_key;  // 0 if the keys have no fixed index; otherwise the first key is argument 1.
  int key_step;
  Result<> (*parse_arguments)(resp::Arguments arguments, Command& command);
};

std::span<const CommandSpec> get_command_specs();

// Ignores letter case. Returns nullptr for any other command, including the scans (scan.h).
const CommandSpec* find_command_spec(std::string_view name);

// Validates `arguments` and hashes the payload. An error's message is the whole error line ("ERR ...").
Result<Command> parse_command(const CommandSpec& spec, resp::Arguments arguments);
// The same without the hashes, for a command that is not executed in this process.
Result<Command> validate_command(const CommandSpec& spec, resp::Arguments arguments);

}  // namespace sitelog::ledger
