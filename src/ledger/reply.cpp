#include "ledger/reply.h"

#include "base/check.h"
#include "resp/text.h"

namespace sitelog::ledger {
namespace {

// Serialized sizes in RESP2, which is never shorter than RESP3.
constexpr std::size_t kNullBytes = 5;
constexpr std::size_t kOkBytes = 5;
constexpr std::size_t kLegNameBytes = 39;  // The map's header and its three field names.
constexpr std::size_t kMaxAccountBytes = 128 + resp::kMaxPositionBytes;
// All of a transfer's map but its legs, its reason and its payload's bytes.
constexpr std::size_t kMaxTransferBytes = 176 + resp::kMaxPositionBytes;

bool has_expired_payload(const Transfer& transfer, std::optional<std::string_view> payload) {
  return transfer.payload_hash && !payload;
}

void write_optional_string(resp::Writer& writer, std::optional<std::string_view> bytes) {
  if (!bytes) return writer.write_null();
  writer.write_bulk_string(*bytes);
}

// A null `leg` writes null values.
void write_leg_fields(resp::Writer& writer, const Leg* leg) {
  writer.write_bulk_string("debit");
  leg != nullptr ? writer.write_bulk_string(leg->debit_account) : writer.write_null();
  writer.write_bulk_string("credit");
  leg != nullptr ? writer.write_bulk_string(leg->credit_account) : writer.write_null();
  writer.write_bulk_string("amount");
  leg != nullptr ? writer.write_integer(leg->amount) : writer.write_null();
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

  void operator()(AccountReply account) const {
    writer.write_map_header(kAccountFieldCount + 1);
    write_account_fields(writer, account, position);
  }

  void operator()(const std::unique_ptr<TransferReply>& reply) const {
    const auto transfer = decode_transfer(reply->value);
    SITELOG_CHECK(transfer && reply->reference.size == 0, "transfer at {} is not loaded", position.lsn);
    writer.write_map_header(count_transfer_fields(*transfer, reply->payload) + 1);
    write_transfer_fields(writer, *transfer, reply->payload);
    writer.write_bulk_string("position");
    writer.write_position(position);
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
  std::size_t operator()(AccountReply /*account*/) const { return kMaxAccountBytes; }

  std::size_t operator()(const ValueList& values) const {
    std::size_t byte_count = resp::count_number_bytes(std::ssize(values));
    for (const auto& value : values) byte_count += value ? (*this)(*value) : kNullBytes;
    return byte_count;
  }

  std::size_t operator()(const std::unique_ptr<TransferReply>& reply) const {
    return reply->field_bytes + (reply->payload ? reply->payload->size() : reply->reference.size);
  }
};

}  // namespace

std::size_t Reply::get_byte_count() const { return std::visit(ReplySizeCounter{}, value); }

std::size_t Reply::get_memory_bytes() const {
  if (const auto* bytes = std::get_if<std::string>(&value)) return bytes->size();
  if (const auto* values = std::get_if<ValueList>(&value))
    return values->size() * sizeof(ValueList::value_type) + get_byte_count();
  const auto* transfer = std::get_if<std::unique_ptr<TransferReply>>(&value);
  if (transfer == nullptr) return 0;
  const TransferReply& reply = **transfer;
  return sizeof(reply) + reply.value.size() + (reply.payload ? reply.payload->size() : 0);
}

std::optional<store::PayloadReference> Reply::get_missing_payload() const {
  const auto* transfer = std::get_if<std::unique_ptr<TransferReply>>(&value);
  if (transfer == nullptr || (*transfer)->reference.size == 0) return std::nullopt;
  return (*transfer)->reference;
}

void Reply::set_payload(Result<std::optional<std::string>> payload) {
  if (!payload) {
    value = Error{fmt::format("ERR cannot read the payload: {}", payload.error().message)};
    return;
  }
  TransferReply& transfer = *std::get<std::unique_ptr<TransferReply>>(value);
  transfer.payload = std::move(*payload);
  transfer.reference = {};
}

void write_reply(resp::Writer& writer, const Reply& reply, Position record_position) {
  const bool is_pending = reply.position == store::kPendingPosition;
  std::visit(ReplyWriter{writer, is_pending ? record_position : reply.position}, reply.value);
}

Error make_corruption_error(store::Key key) {
  return {fmt::format("ERR the stored value of {} {} is corrupt or has an unsupported format version",
                      key.space == store::KeySpace::kAccount ? "account" : "transfer",
                      resp::quote_text(key.name))};
}

std::size_t count_transfer_fields(const Transfer& transfer, std::optional<std::string_view> payload) {
  return 5 + (transfer.is_declined() ? 1 : 0) + (transfer.legs.size() > 1 ? 1 : 0) +
         (has_expired_payload(transfer, payload) ? 1 : 0);
}

void write_transfer_fields(resp::Writer& writer, const Transfer& transfer,
                           std::optional<std::string_view> payload) {
  const bool has_several_legs = transfer.legs.size() > 1;
  writer.write_bulk_string("status");
  writer.write_bulk_string(format_status(transfer));
  if (transfer.is_declined()) {
    writer.write_bulk_string("reason");
    writer.write_bulk_string(format_decline_reason(transfer));
  }
  write_leg_fields(writer, transfer.legs.size() == 1 ? transfer.legs.data() : nullptr);
  if (has_several_legs) {
    writer.write_bulk_string("legs");
    writer.write_array_header(transfer.legs.size());
    for (const Leg& leg : transfer.legs) {
      writer.write_map_header(3);
      write_leg_fields(writer, &leg);
    }
  }
  writer.write_bulk_string("payload");
  write_optional_string(writer, payload);
  if (has_expired_payload(transfer, payload)) {
    writer.write_bulk_string("payload_expired");
    writer.write_integer(1);
  }
}

std::size_t compute_max_field_bytes(const Transfer& transfer) {
  std::size_t byte_count = kMaxTransferBytes;
  if (transfer.is_declined())
    byte_count += resp::count_bulk_string_bytes(format_decline_reason(transfer).size());
  for (const Leg& leg : transfer.legs) {
    byte_count += kLegNameBytes + resp::count_bulk_string_bytes(leg.debit_account.size()) +
                  resp::count_bulk_string_bytes(leg.credit_account.size()) +
                  resp::count_number_bytes(leg.amount);
  }
  return byte_count;
}

void write_account_fields(resp::Writer& writer, AccountReply account, std::optional<Position> position) {
  writer.write_bulk_string("balance");
  writer.write_integer(account.balance);
  writer.write_bulk_string("overdraft");
  writer.write_integer(account.overdraft);
  if (position) {
    writer.write_bulk_string("position");
    writer.write_position(*position);
  }
  writer.write_bulk_string("version");
  writer.write_integer(account.version);
}

}  // namespace sitelog::ledger
