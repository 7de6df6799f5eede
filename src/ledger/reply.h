// The result of a data command, and its serialization.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "ledger/values.h"
#include "resp/writer.h"
#include "store/model/change.h"

namespace sitelog::ledger {

// What must hold before a reply is sent.
enum class Effect : std::uint8_t {
  // The command wrote to the transaction. Wait until its record is committed.
  kLogged,
  // The answer comes from the existing record at Reply::position and can never change: a duplicate, a
  // CONFLICT, or a transfer that was found. Wait until that record is committed. No read barrier is needed.
  kImmutable,
  // The answer comes from mutable state. Wait for Transaction::get_dependency and for a read barrier.
  kReadOnly,
  // The deadline had passed at the log time of the command's frame. Wait until that frame is committed: only
  // then is every later primary's log time past the deadline too.
  kExpired,
};

struct OkReply {};
struct NullReply {};
struct PositionReply {};

struct AccountReply {
  std::int64_t balance = 0;
  std::int64_t overdraft = 0;
  std::int64_t version = 0;
};

struct TransferReply {
  std::string value;                  // Encoded, and known to decode.
  store::PayloadReference reference;  // Empty once `payload` is final.
  std::optional<std::string> payload;
  std::size_t field_bytes = 0;  // From compute_max_field_bytes.
};

// Stands for values that were not copied, because they exceed the caller's limit.
struct OversizedReply {
  std::size_t byte_count = 0;
};

using ValueList = std::vector<std::optional<std::string>>;

// Owns its data: it outlives the Command, the request and the ReadSet, and may move between threads.
struct Reply {
  // An Error's message is the whole error line.
  std::variant<NullReply, OkReply, PositionReply, std::int64_t, std::string, ValueList, AccountReply,
               std::unique_ptr<TransferReply>, OversizedReply, Error>
      value;
  Effect effect = Effect::kReadOnly;
  // Of the record that the reply reports. store::kPendingPosition means this command's own transaction.
  Position position;

  // Returns at least the size that write_reply sends, including a payload that is not loaded yet. It allows
  // for the longest position and for every optional field, and counts strings and legs exactly.
  std::size_t get_byte_count() const;
  std::size_t get_memory_bytes() const;  // Of the heap memory that it owns.

  // If this is set, pass the result of Database::read_payload to set_payload before write_reply.
  std::optional<store::PayloadReference> get_missing_payload() const;
  void set_payload(Result<std::optional<std::string>> payload);
};

// `record_position` is the result of Transaction::commit, if the command's transaction wrote anything.
void write_reply(resp::Writer& writer, const Reply& reply, Position record_position = {});

// Returns the error for a stored value that does not decode.
Error make_corruption_error(store::Key key);

// The fields of a transfer's map other than `position`, shared by TRANSFER.GET and LOG.READ.
// An unset `payload` is absent or has expired.
std::size_t count_transfer_fields(const Transfer& transfer, std::optional<std::string_view> payload);
void write_transfer_fields(resp::Writer& writer, const Transfer& transfer,
                           std::optional<std::string_view> payload);
// Returns at least the serialized size of a transfer's map, without the bytes of its payload.
std::size_t compute_max_field_bytes(const Transfer& transfer);

// The fields of an account's map. kAccountFieldCount leaves out `position`, which only some maps have.
inline constexpr std::size_t kAccountFieldCount = 3;
inline AccountReply make_account_reply(const Account& account) {
  return {account.balance, account.overdraft, account.version};
}
void write_account_fields(resp::Writer& writer, AccountReply account, std::optional<Position> position);

}  // namespace sitelog::ledger
