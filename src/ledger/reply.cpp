#include "ledger/reply.h"

#include <algorithm>

#include "base/check.h"
#include "resp/text.h"

namespace sitelog::ledger {
namespace {

// Serialized sizes in RESP2, which is never shorter than RESP3.
constexpr std::size_t kNullBytes = 5;
constexpr std::size_t kOkBytes = 5;
constexpr std::size_t kLegNameBytes = 39;  // The map's header and its three field names.
constexpr std::size_t kMaxAccountBytes = 262 + resp::kMaxPositionBytes;
// All of a transfer's map but its legs, its reason, its original and its payload's bytes.
constexpr std::size_t kMaxTransferBytes = 176 + resp::kMaxPositionBytes;
constexpr std::size_t kMaxDetailFieldBytes = 37;  // Of each field that count_detail_fields counts.
constexpr std::size_t kMaxReservationBytes =
    176 + resp::kMaxPositionBytes;  // But its leg and payload's bytes.
constexpr std::size_t kReservationFieldCount = 7;

bool has_expired_payload(const std::optional<PayloadHash>& hash, const PayloadField& payload) {
  return hash && !payload.bytes && !payload.is_omitted;
}

void write_optional_string(resp::Writer& writer, std::optional<std::string_view> bytes) {
  if (!bytes) return writer.write_null();
  writer.write_bulk_string(*bytes);
}

void write_payload_fields(resp::Writer& writer, const std::optional<PayloadHash>& hash,
                          const PayloadField& payload) {
  write_field(writer, "payload", payload.bytes);
  if (has_expired_payload(hash, payload)) write_field(writer, "payload_expired", 1);
}

// Writes null for an empty account name and for an amount of 0.
void write_leg_fields(resp::Writer& writer, const Leg& leg) {
  const auto omit_empty = [](std::string_view name) {
    return name.empty() ? std::nullopt : std::optional(name);
  };
  write_field(writer, "debit", omit_empty(leg.debit_account));
  write_field(writer, "credit", omit_empty(leg.credit_account));
  writer.write_bulk_string("amount");
  leg.amount != 0 ? writer.write_integer(leg.amount) : writer.write_null();
}

std::size_t count_leg_bytes(const Leg& leg) {
  return kLegNameBytes + resp::count_bulk_string_bytes(leg.debit_account.size()) +
         resp::count_bulk_string_bytes(leg.credit_account.size()) + resp::count_number_bytes(leg.amount);
}

void write_state_fields(resp::Writer& writer, std::string_view state, const ReservationEnd& fields,
                        const PayloadField& payload) {
  write_field(writer, "state", state);
  write_field(writer, "deadline", fields.deadline_ms);
  write_leg_fields(writer, fields.leg);
  write_payload_fields(writer, fields.payload_hash, payload);
  write_field(writer, "time", fields.time_us);
}

bool has_deadline_field(const Transfer& transfer) {
  return transfer.type == TransferType::kReservation && transfer.outcome != Outcome::kVoided;
}

std::size_t count_true(std::initializer_list<bool> conditions) {
  return static_cast<std::size_t>(std::ranges::count(conditions, true));
}

std::size_t count_detail_fields(const Transfer& transfer) {
  return count_true({transfer.time_us != 0, has_deadline_field(transfer),
                     transfer.type == TransferType::kReturn, transfer.is_forced});
}

// Writes all of the map but `position`.
void write_row(resp::Writer& writer, const RowReply& reply) {
  const PayloadField payload{reply.payload};
  if (reply.kind == RowReply::Kind::kEndedReservation) {
    const ReservationEnd end = decode_reservation_end(reply.value).value();
    writer.write_map_header(count_reservation_fields(end, payload) + 1);
    return write_reservation_fields(writer, end, payload);
  }
  const Transfer transfer = decode_transfer(reply.value).value();
  if (reply.kind == RowReply::Kind::kTransfer) {
    writer.write_map_header(count_transfer_fields(transfer, payload) + 1);
    return write_transfer_fields(writer, transfer, payload);
  }
  writer.write_map_header(kReservationFieldCount + 1);
  write_state_fields(
      writer, "open",
      {.time_us = transfer.time_us, .deadline_ms = transfer.deadline_ms, .leg = transfer.legs[0]}, payload);
}

struct ReplyWriter {
  resp::Writer& writer;
  Position position;

  void operator()(NullReply /*reply*/) const { writer.write_null(); }
  void operator()(OkReply /*reply*/) const { writer.write_ok(); }
  void operator()(PositionReply /*reply*/) const { writer.write_position(position); }
  void operator()(std::int64_t number) const { writer.write_integer(number); }
  void operator()(const std::string& bytes) const { writer.write_bulk_string(bytes); }
  void operator()(const Error& error) const { writer.write_error(error.message); }
  void operator()(OversizedReply reply) const {
    writer.write_error(
        fmt::format("ERR the values exceed the reply limit: they have {} bytes", reply.byte_count));
  }

  void operator()(const ValueList& values) const {
    writer.write_array_header(values.size());
    for (const auto& value : values) write_optional_string(writer, value);
  }

  void operator()(const AccountReply& account) const {
    writer.write_map_header(count_account_fields(account) + 1);
    write_account_fields(writer, account, position);
  }

  void operator()(const std::unique_ptr<RowReply>& reply) const {
    SITELOG_CHECK(reply->reference.size == 0, "the payload at {} is not loaded", position.lsn);
    write_row(writer, *reply);
    write_field(writer, "position", position);
  }
};

struct ReplySizeCounter {
  std::size_t operator()(NullReply /*reply*/) const { return kNullBytes; }
  std::size_t operator()(OkReply /*reply*/) const { return kOkBytes; }
  std::size_t operator()(PositionReply /*reply*/) const { return resp::kMaxPositionBytes; }
  std::size_t operator()(std::int64_t number) const { return resp::count_number_bytes(number); }
  std::size_t operator()(const std::string& bytes) const {
    return resp::count_bulk_string_bytes(bytes.size());
  }
  std::size_t operator()(const Error& error) const { return error.message.size() + 3; }
  std::size_t operator()(OversizedReply reply) const { return reply.byte_count; }
  std::size_t operator()(const AccountReply& /*account*/) const { return kMaxAccountBytes; }

  std::size_t operator()(const ValueList& values) const {
    std::size_t byte_count = resp::count_number_bytes(std::ssize(values));
    for (const auto& value : values) byte_count += value ? (*this)(*value) : kNullBytes;
    return byte_count;
  }

  std::size_t operator()(const std::unique_ptr<RowReply>& reply) const {
    return reply->field_bytes + reply->get_payload_size();
  }
};

}  // namespace

std::size_t Reply::get_byte_count() const { return std::visit(ReplySizeCounter{}, value); }

std::size_t Reply::get_memory_bytes() const {
  if (const auto* bytes = std::get_if<std::string>(&value)) return bytes->size();
  if (const auto* values = std::get_if<ValueList>(&value))
    return values->size() * sizeof(ValueList::value_type) + get_byte_count();
  const auto* transfer = std::get_if<std::unique_ptr<RowReply>>(&value);
  if (transfer == nullptr) return 0;
  const RowReply& reply = **transfer;
  return sizeof(reply) + reply.value.size() + (reply.payload ? reply.payload->size() : 0);
}

const RowReply* Reply::get_missing_payload() const {
  const auto* transfer = std::get_if<std::unique_ptr<RowReply>>(&value);
  return transfer == nullptr || (*transfer)->reference.size == 0 ? nullptr : transfer->get();
}

void Reply::set_payload(Result<std::optional<std::string>> payload) {
  if (!payload) {
    value = Error{fmt::format("ERR cannot read the payload: {}", payload.error().message)};
    return;
  }
  RowReply& transfer = *std::get<std::unique_ptr<RowReply>>(value);
  transfer.payload = std::move(*payload);
  transfer.reference = {};
}

void write_reply(resp::Writer& writer, const Reply& reply, Position record_position) {
  const bool is_pending = reply.position == store::kPendingPosition;
  std::visit(ReplyWriter{writer, is_pending ? record_position : reply.position}, reply.value);
}

Error make_corruption_error(store::Key key) {
  std::string_view subject = key.space == store::KeySpace::kAccount ? "account" : "transfer";
  if (key.space == store::KeySpace::kHistory) subject = "the history of account";
  return {fmt::format("ERR the stored value of {} {} is corrupt or has an unsupported format version",
                      subject, resp::quote_text(key.name))};
}

bool read_account_version(const store::Version& version, std::optional<Account>& account) {
  if (!version.value) return true;
  if (!read_account(*version.value, account.emplace())) return false;
  if (account->creation_position == Position{}) account->creation_position = version.position;
  return true;
}

Result<std::optional<Account>> decode_account_version(store::Key key, const store::Version& version) {
  std::optional<Account> account;
  if (!read_account_version(version, account)) return tl::unexpected(make_corruption_error(key));
  return account;
}

void write_field(resp::Writer& writer, std::string_view name, std::int64_t number) {
  writer.write_bulk_string(name);
  writer.write_integer(number);
}

void write_field(resp::Writer& writer, std::string_view name, std::optional<std::string_view> bytes) {
  writer.write_bulk_string(name);
  write_optional_string(writer, bytes);
}

void write_field(resp::Writer& writer, std::string_view name, Position position) {
  writer.write_bulk_string(name);
  writer.write_position(position);
}

std::size_t count_transfer_fields(const Transfer& transfer, const PayloadField& payload) {
  return 5 + count_detail_fields(transfer) +
         count_true({transfer.is_declined(), transfer.legs.size() > 1,
                     has_expired_payload(transfer.payload_hash, payload)});
}

void write_transfer_fields(resp::Writer& writer, const Transfer& transfer, const PayloadField& payload) {
  write_field(writer, "status", format_status(transfer));
  if (transfer.is_declined()) write_field(writer, "reason", format_decline_reason(transfer));
  write_leg_fields(writer, transfer.legs.size() == 1 ? transfer.legs.front() : Leg{});
  if (transfer.legs.size() > 1) {
    writer.write_bulk_string("legs");
    writer.write_array_header(transfer.legs.size());
    for (const Leg& leg : transfer.legs) {
      writer.write_map_header(3);
      write_leg_fields(writer, leg);
    }
  }
  write_payload_fields(writer, transfer.payload_hash, payload);
  if (transfer.time_us != 0) write_field(writer, "time", transfer.time_us);
  if (has_deadline_field(transfer)) write_field(writer, "deadline", transfer.deadline_ms);
  if (transfer.type == TransferType::kReturn) write_field(writer, "original", transfer.original_id);
  if (transfer.is_forced) write_field(writer, "forced", 1);
}

std::size_t count_reservation_fields(const ReservationEnd& end, const PayloadField& payload) {
  return kReservationFieldCount + (has_expired_payload(end.payload_hash, payload) ? 1 : 0);
}

void write_reservation_fields(resp::Writer& writer, const ReservationEnd& end, const PayloadField& payload) {
  write_state_fields(writer, format_state(end.cause), end, payload);
}

std::size_t compute_max_field_bytes(const Transfer& transfer) {
  std::size_t byte_count =
      kMaxTransferBytes + transfer.original_id.size() + count_detail_fields(transfer) * kMaxDetailFieldBytes;
  if (transfer.is_declined())
    byte_count += resp::count_bulk_string_bytes(format_decline_reason(transfer).size());
  for (const Leg& leg : transfer.legs) byte_count += count_leg_bytes(leg);
  return byte_count;
}

std::size_t compute_max_field_bytes(const Leg& reservation_leg) {
  return kMaxReservationBytes + count_leg_bytes(reservation_leg);
}

std::size_t count_account_fields(const AccountReply& account) {
  return 4 + count_true({account.currency != Currency::kNone, account.is_debit_blocked,
                         account.is_credit_blocked, account.has_history});
}

void write_account_fields(resp::Writer& writer, const AccountReply& account,
                          std::optional<Position> position) {
  write_field(writer, "balance", account.balance);
  write_field(writer, "overdraft", account.overdraft);
  if (position) write_field(writer, "position", *position);
  write_field(writer, "version", account.version);
  write_field(writer, "reserved", account.reserved);
  if (account.currency != Currency::kNone) write_field(writer, "currency", format_currency(account.currency));
  if (account.is_debit_blocked) write_field(writer, "debits_blocked", 1);
  if (account.is_credit_blocked) write_field(writer, "credits_blocked", 1);
  if (account.has_history) write_field(writer, "history", 1);
}

}  // namespace sitelog::ledger
