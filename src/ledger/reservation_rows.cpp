#include "ledger/reservation_rows.h"

#include "base/check.h"
#include "ledger/value_coding.h"

namespace sitelog::ledger {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr std::size_t kDeadlineBytes = sizeof(std::uint64_t);

}  // namespace

TransferBuffer encode_reservation_end(const ReservationEnd& end) {
  TransferBuffer buffer(3 + 5 * kMaxVarintBytes + PayloadHash::kMaxBytes + end.leg.debit_account.size() +
                        end.leg.credit_account.size());
  char* next = write_varint(buffer.data(), kFormatVersion);
  next = write_varint(next, static_cast<std::uint8_t>(end.cause));
  next = write_signed(next, end.time_us);
  next = write_signed(next, end.deadline_ms);
  next = write_string(next, end.leg.debit_account);
  next = write_string(next, end.leg.credit_account);
  next = write_signed(next, end.leg.amount);
  next = write_string(next, end.payload_hash ? end.payload_hash->get_bytes() : "");
  buffer.resize(static_cast<std::size_t>(next - buffer.data()));
  return buffer;
}

std::optional<ReservationEnd> decode_reservation_end(std::string_view value) {
  ByteReader reader(value);
  if (reader.read_byte() != kFormatVersion) return std::nullopt;
  ReservationEnd end{.cause = ReservationEnd::Cause{reader.read_byte()},
                     .time_us = read_signed(reader),
                     .deadline_ms = read_signed(reader),
                     .leg = {read_string(reader), read_string(reader), read_signed(reader)}};
  const std::string_view hash = read_string(reader);
  if (!hash.empty()) end.payload_hash = PayloadHash::decode_bytes(hash);
  const bool is_valid = is_fully_read(reader) && end.cause <= ReservationEnd::Cause::kOverflow &&
                        (hash.empty() || end.payload_hash);
  return is_valid ? std::optional(end) : std::nullopt;
}

std::string_view format_state(ReservationEnd::Cause cause) {
  if (cause == ReservationEnd::Cause::kSettled) return "settled";
  return cause == ReservationEnd::Cause::kExpired ? "expired" : "released";
}

std::string_view encode_deadline_name(std::int64_t deadline_ms, std::string_view id, std::span<char> buffer) {
  SITELOG_CHECK(kDeadlineBytes + id.size() <= buffer.size(), "id has {} bytes", id.size());
  return {buffer.data(),
          store::write_bytes(write_big_endian(buffer.data(), static_cast<std::uint64_t>(deadline_ms)), id)};
}

std::string make_deadline_name(std::int64_t deadline_ms, std::string_view id) {
  std::string name(kDeadlineBytes + id.size(), '\0');
  encode_deadline_name(deadline_ms, id, name);
  return name;
}

std::string_view get_deadline_id(std::string_view name) {
  return name.substr(std::min(name.size(), kDeadlineBytes));
}

}  // namespace sitelog::ledger
