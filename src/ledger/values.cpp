#include "ledger/values.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "ledger/value_coding.h"
#include "resp/text.h"
#include "store/model/change.h"

namespace sitelog::ledger {
namespace {

// Bits of an account's `flags`.
constexpr std::uint64_t kDebitBlockedBit = 1;
constexpr std::uint64_t kCreditBlockedBit = 2;
constexpr std::uint64_t kHistoryBit = 4;
constexpr std::uint64_t kOpeningHistoryBit = 8;
// Added to a transfer's `type`.
constexpr std::uint64_t kForcedBit = 8;

std::uint64_t pack_flags(const Account& account) {
  return (account.is_debit_blocked ? kDebitBlockedBit : 0) |
         (account.is_credit_blocked ? kCreditBlockedBit : 0) | (account.has_history ? kHistoryBit : 0) |
         (account.has_opening_history ? kOpeningHistoryBit : 0);
}

// Reads the fields that version 2 adds. Returns false for an unknown flag.
bool read_account_controls(ByteReader& reader, Account& account) {
  const std::uint64_t flags = reader.read_varint();
  account.is_debit_blocked = (flags & kDebitBlockedBit) != 0;
  account.is_credit_blocked = (flags & kCreditBlockedBit) != 0;
  account.has_history = (flags & kHistoryBit) != 0;
  account.has_opening_history = (flags & kOpeningHistoryBit) != 0;
  account.currency = Currency{reader.read_varint()};
  account.reserved = read_signed(reader);
  account.entry_count = reader.read_varint();
  account.state_count = reader.read_varint();
  return flags == pack_flags(account);
}

// The fields that version 2 adds.
char* write_transfer_details(char* end, const Transfer& transfer) {
  end = write_varint(end, static_cast<std::uint8_t>(transfer.type) | (transfer.is_forced ? kForcedBit : 0));
  end = write_signed(end, transfer.time_us);
  if (transfer.type == TransferType::kReservation) end = write_signed(end, transfer.deadline_ms);
  if (transfer.type == TransferType::kReturn) end = write_string(end, transfer.original_id);
  if (transfer.outcome == Outcome::kExceedsOriginal) end = write_signed(end, transfer.returnable_amount);
  if (transfer.outcome != Outcome::kCurrencyMismatch) return end;
  for (const Currency currency : transfer.currencies)
    end = write_varint(end, static_cast<std::uint64_t>(currency));
  return end;
}

// Returns false for an unknown type.
bool read_transfer_details(ByteReader& reader, Transfer& transfer) {
  const std::uint64_t type = reader.read_varint();
  transfer.is_forced = (type & kForcedBit) != 0;
  transfer.type = static_cast<TransferType>(type & ~kForcedBit);
  transfer.time_us = read_signed(reader);
  if (transfer.type == TransferType::kReservation) transfer.deadline_ms = read_signed(reader);
  if (transfer.type == TransferType::kReturn) transfer.original_id = read_string(reader);
  if (transfer.outcome == Outcome::kExceedsOriginal) transfer.returnable_amount = read_signed(reader);
  if (transfer.outcome == Outcome::kCurrencyMismatch)
    transfer.currencies = {Currency{reader.read_varint()}, Currency{reader.read_varint()}};
  return (type & ~kForcedBit) <= static_cast<std::uint8_t>(TransferType::kReturn);
}

bool has_valid_legs(const Transfer& transfer, std::uint64_t declined_leg_index) {
  if (transfer.outcome == Outcome::kVoided) return transfer.legs.empty();
  return declined_leg_index < transfer.legs.size() &&
         (transfer.type == TransferType::kPayment || transfer.legs.size() == 1);
}

std::optional<Transfer> decode_legs(std::string_view value, std::size_t max_leg_count) {
  ByteReader reader(value);
  const std::uint8_t format_version = reader.read_byte();
  const std::uint64_t outcome = reader.read_varint();
  std::uint64_t declined_leg_index = reader.read_varint();
  if (outcome > static_cast<std::uint8_t>(Outcome::kExceedsOriginal)) return std::nullopt;
  Transfer transfer{static_cast<Outcome>(outcome)};
  if (format_version != 1 && (format_version != 2 || !read_transfer_details(reader, transfer)))
    return std::nullopt;
  const std::string_view hash = read_string(reader);
  while (!reader.get_remainder().empty() && transfer.legs.size() < max_leg_count) {
    transfer.legs.push_back({read_string(reader), read_string(reader), read_signed(reader)});
  }
  if (!reader.get_remainder().empty()) declined_leg_index = 0;
  transfer.declined_leg_index = static_cast<std::uint32_t>(declined_leg_index);
  if (reader.has_failed() || !has_valid_legs(transfer, declined_leg_index)) return std::nullopt;
  if (hash.empty()) return transfer;
  transfer.payload_hash = PayloadHash::decode_bytes(hash);
  if (!transfer.payload_hash) return std::nullopt;
  return transfer;
}

std::string quote_currency(Currency currency) {
  return currency == Currency::kNone ? "none" : resp::quote_text(format_currency(currency));
}

}  // namespace

std::optional<Currency> parse_currency(std::string_view code) {
  const auto is_allowed = [](unsigned char byte) {
    return absl::ascii_isupper(byte) || absl::ascii_isdigit(byte);
  };
  if (code.empty() || code.size() > kMaxCurrencyBytes || !std::ranges::all_of(code, is_allowed))
    return std::nullopt;
  return Currency{__builtin_bswap64(store::compute_sort_prefix(code))};
}

std::string format_currency(Currency currency) {
  std::string code;
  for (auto bytes = static_cast<std::uint64_t>(currency); bytes != 0; bytes >>= 8)
    code += static_cast<char>(bytes);
  return code;
}

// Version 1 suffices for most accounts, and is shorter.
std::string_view encode_account(const Account& account, std::span<char, kMaxAccountValueBytes> buffer) {
  static_assert(sizeof(AccountBuffer) >= 2 + 11 * kMaxVarintBytes);
  const std::uint64_t flags = pack_flags(account);
  const bool has_controls = flags != 0 || account.currency != Currency::kNone || account.reserved != 0;
  char* end = write_varint(buffer.data(), has_controls ? 2 : 1);
  end = write_signed(end, account.balance);
  end = write_signed(end, account.overdraft);
  end = write_signed(end, account.opening_balance);
  end = write_signed(end, account.opening_overdraft);
  const bool is_pending = account.creation_position == store::kPendingPosition;
  end = write_varint(end, is_pending ? 0 : get_number(account.creation_position.epoch));
  end = write_wide_varint(end, is_pending ? 0 : account.creation_position.lsn.get_offset());
  if (has_controls) {
    end = write_varint(end, flags);
    end = write_varint(end, static_cast<std::uint64_t>(account.currency));
    end = write_signed(end, account.reserved);
    end = write_varint(end, account.entry_count);
    end = write_varint(end, account.state_count);
  }
  return {buffer.data(), account.version == 0 ? end : write_signed(end, account.version)};
}

bool read_account(std::string_view value, Account& account) {
  ByteReader reader(value);
  const std::uint8_t format_version = reader.read_byte();
  account.balance = read_signed(reader);
  account.overdraft = read_signed(reader);
  account.opening_balance = read_signed(reader);
  account.opening_overdraft = read_signed(reader);
  account.creation_position.epoch = Epoch{reader.read_varint()};
  account.creation_position.lsn = Lsn{reader.read_varint()};
  if (format_version != 1 && (format_version != 2 || !read_account_controls(reader, account))) return false;
  if (!reader.get_remainder().empty()) account.version = read_signed(reader);
  return is_fully_read(reader);
}

std::optional<Account> decode_account(std::string_view value) {
  std::optional<Account> account(std::in_place);
  if (!read_account(value, *account)) account.reset();
  return account;
}

std::size_t compute_max_encoded_bytes(const Transfer& transfer) {
  std::size_t max_byte_count = 4 + 5 * kMaxVarintBytes + PayloadHash::kMaxBytes;
  // A return's accounts are not among its arguments.
  if (transfer.type == TransferType::kReturn) max_byte_count += 3 * kMaxIdBytes;
  for (const Leg& leg : transfer.legs) {
    max_byte_count += leg.debit_account.size() + leg.credit_account.size() + 3 * kMaxVarintBytes;
  }
  return max_byte_count;
}

TransferBuffer encode_transfer(const Transfer& transfer) {
  TransferBuffer buffer(compute_max_encoded_bytes(transfer));
  char* end = write_varint(buffer.data(), 2);
  end = write_varint(end, static_cast<std::uint8_t>(transfer.outcome));
  end = write_varint(end, transfer.declined_leg_index);
  end = write_transfer_details(end, transfer);
  end = write_string(end, transfer.payload_hash ? transfer.payload_hash->get_bytes() : "");
  for (const Leg& leg : transfer.legs) {
    end = write_string(end, leg.debit_account);
    end = write_string(end, leg.credit_account);
    end = write_signed(end, leg.amount);
  }
  buffer.resize(static_cast<std::size_t>(end - buffer.data()));
  return buffer;
}

std::optional<Transfer> decode_transfer(std::string_view value) { return decode_legs(value, SIZE_MAX); }

std::optional<Transfer> decode_transfer_start(std::string_view value) { return decode_legs(value, 2); }

std::string_view format_status(const Transfer& transfer) {
  if (transfer.is_declined()) return "declined";
  if (transfer.is_reservation()) return "reserved";
  return transfer.outcome == Outcome::kVoided ? "voided" : "committed";
}

std::string format_decline_reason(const Transfer& transfer) {
  const std::string leg_prefix =
      transfer.legs.size() > 1 ? fmt::format("leg {}, ", transfer.declined_leg_index + 1) : "";
  const auto name_account = [&](std::string_view reason, bool is_debit) {
    const Leg& leg = transfer.legs[transfer.declined_leg_index];
    return fmt::format("{}: {}{} account {}", reason, leg_prefix, is_debit ? "debit" : "credit",
                       resp::quote_text(is_debit ? leg.debit_account : leg.credit_account));
  };
  switch (transfer.outcome) {
    case Outcome::kCommitted:
      break;
    case Outcome::kVoided:
      return fmt::format("voided: TRANSFER.{} voided this id",
                         transfer.type == TransferType::kReservation ? "RELEASE" : "RESOLVE");
    case Outcome::kUnknownDebitAccount:
    case Outcome::kUnknownCreditAccount:
      return name_account("unknown account", transfer.outcome == Outcome::kUnknownDebitAccount);
    case Outcome::kInsufficientFunds:
      return name_account("insufficient funds", /*is_debit=*/true);
    case Outcome::kOverflow:
    case Outcome::kReservedOverflow:
      return name_account("overflow", transfer.outcome == Outcome::kReservedOverflow);
    case Outcome::kExpired:
      return "expired";
    case Outcome::kCurrencyMismatch:
      return fmt::format("currency mismatch: {}{} and {}", leg_prefix, quote_currency(transfer.currencies[0]),
                         quote_currency(transfer.currencies[1]));
    case Outcome::kDebitBlocked:
    case Outcome::kCreditBlocked:
      return name_account("blocked", transfer.outcome == Outcome::kDebitBlocked);
    case Outcome::kNotReturnable:
      return "not returnable";
    case Outcome::kExceedsOriginal:
      return fmt::format("exceeds original: {} remain", transfer.returnable_amount);
  }
  return {};
}

std::string encode_returned_amount(std::int64_t amount) {
  char buffer[1 + kMaxVarintBytes];
  return {buffer, write_signed(write_varint(buffer, 1), amount)};
}

std::optional<std::int64_t> decode_returned_amount(std::string_view value) {
  ByteReader reader(value);
  const std::uint8_t format_version = reader.read_byte();
  const std::int64_t amount = read_signed(reader);
  return format_version == 1 && is_fully_read(reader) ? std::optional(amount) : std::nullopt;
}

}  // namespace sitelog::ledger
