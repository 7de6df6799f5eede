// The result of a data command, and its serialization.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "ledger/reservation_rows.h"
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
  std::int64_t reserved = 0;
  Currency currency = Currency::kNone;
  bool is_debit_blocked = false;
  bool is_credit_blocked = false;
  bool has_history = false;
};

// A map that describes a stored row, which may have a payload.
struct RowReply {
  enum class Kind : std::uint8_t {
    kTransfer,
    kOpenReservation,   // `value` is a Transfer, whose payload the map leaves out.
    kEndedReservation,  // `value` is a ReservationEnd.
  };

  Kind kind = Kind::kTransfer;
  std::string value;                  // Encoded, and known to decode.
  std::size_t field_bytes = 0;        // From compute_max_field_bytes.
  store::PayloadReference reference;  // Empty once `payload` is final.
  std::optional<std::string> payload;
  std::optional<PayloadHash> payload_hash;  // That of `value`.

  // As the client gets it.
  std::size_t get_payload_size() const {
    if (reference.size == 0) return payload ? payload->size() : 0;
    return payload_hash && payload_hash->is_compressed() ? payload_hash->get_plain_size() : reference.size;
  }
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
               std::unique_ptr<RowReply>, OversizedReply, Error>
      value;
  Effect effect = Effect::kReadOnly;
  // Of the record that the reply reports. store::kPendingPosition means this command's own transaction.
  Position position;

  // Returns at least the size that write_reply sends, including a payload that is not loaded yet. It allows
  // for the longest position and for every optional field, and counts strings and legs exactly.
  std::size_t get_byte_count() const;
  std::size_t get_memory_bytes() const;  // Of the heap memory that it owns.

  // Unless this is null, read its `reference`, and pass the plain payload to set_payload before write_reply.
  const RowReply* get_missing_payload() const;
  void set_payload(Result<std::optional<std::string>> payload);
};

// `record_position` is the result of Transaction::commit, if the command's transaction wrote anything.
void write_reply(resp::Writer& writer, const Reply& reply, Position record_position = {});

// Returns the error for a stored value that does not decode.
Error make_corruption_error(store::Key key);

// Returns nullopt inside the Result if the account is absent. `creation_position` is filled in.
Result<std::optional<Account>> decode_account_version(store::Key key, const store::Version& version);
// The same in place, for an empty `account`. Returns false if the value does not decode.
[[nodiscard]] bool read_account_version(const store::Version& version, std::optional<Account>& account);

// Each writes one name and value of a map.
void write_field(resp::Writer& writer, std::string_view name, std::int64_t number);
void write_field(resp::Writer& writer, std::string_view name, std::optional<std::string_view> bytes);
void write_field(resp::Writer& writer, std::string_view name, Position position);

// The payload that a map reports.
struct PayloadField {
  std::optional<std::string_view> bytes;  // Unset if there is none, or it has expired or is omitted.
  bool is_omitted = false;
};

// The fields of a transfer's map other than `position`, shared by TRANSFER.GET and LOG.READ.
std::size_t count_transfer_fields(const Transfer& transfer, const PayloadField& payload);
void write_transfer_fields(resp::Writer& writer, const Transfer& transfer, const PayloadField& payload);
// The same for an ended reservation.
std::size_t count_reservation_fields(const ReservationEnd& end, const PayloadField& payload);
void write_reservation_fields(resp::Writer& writer, const ReservationEnd& end, const PayloadField& payload);
// These return at least the serialized size of the map, without the bytes of its payload.
std::size_t compute_max_field_bytes(const Transfer& transfer);
std::size_t compute_max_field_bytes(const Leg& reservation_leg);

// The fields of an account's map. The count leaves out `position`, which only some maps have.
inline AccountReply make_account_reply(const Account& account) {
  return {account.balance,  account.overdraft,        account.version,           account.reserved,
          account.currency, account.is_debit_blocked, account.is_credit_blocked, account.has_history};
}
std::size_t count_account_fields(const AccountReply& account);
void write_account_fields(resp::Writer& writer, const AccountReply& account,
                          std::optional<Position> position);

}  // namespace sitelog::ledger
