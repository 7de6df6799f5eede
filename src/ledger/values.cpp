#include "ledger/values.h"

#include "resp/text.h"
#include "store/model/coding.h"

namespace sitelog::ledger {
namespace {

using store::ByteReader;
using store::kMaxVarintBytes;
using store::write_varint;

constexpr std::uint8_t kFormatVersion = 1;

char* write_signed(char* output, std::int64_t number) {
  return write_varint(output,
                      (static_cast<std::uint64_t>(number) << 1) ^ static_cast<std::uint64_t>(number >> 63));
}

std::int64_t read_signed(ByteReader& reader) {
  const std::uint64_t number = reader.read_varint();
  return static_cast<std::int64_t>((number >> 1) ^ (0 - (number & 1)));
}

char* write_string(char* output, std::string_view bytes) {
  return store::write_bytes(write_varint(output, bytes.size()), bytes);
}

std::string_view read_string(ByteReader& reader) { return reader.read_bytes(reader.read_varint()); }

}  // namespace

std::string_view encode_account(const Account& account, AccountBuffer& buffer) {
  static_assert(sizeof(AccountBuffer) >= 1 + 7 * kMaxVarintBytes);
  char* end = write_varint(buffer.data(), kFormatVersion);
  end = write_signed(end, account.balance);
  end = write_signed(end, account.overdraft);
  end = write_signed(end, account.opening_balance);
  end = write_signed(end, account.opening_overdraft);
  end = write_varint(end, get_number(account.creation_position.epoch));
  end = write_varint(end, account.creation_position.lsn.get_offset());
  return {buffer.data(), account.version == 0 ? end : write_signed(end, account.version)};
}

std::optional<Account> decode_account(std::string_view value) {
  ByteReader reader(value);
  if (reader.read_byte() != kFormatVersion) return std::nullopt;
  const Account account{.balance = read_signed(reader),
                        .overdraft = read_signed(reader),
                        .opening_balance = read_signed(reader),
                        .opening_overdraft = read_signed(reader),
                        .creation_position = {Epoch{reader.read_varint()}, Lsn{reader.read_varint()}},
                        .version = reader.get_remainder().empty() ? 0 : read_signed(reader)};
  if (reader.has_failed() || !reader.get_remainder().empty()) return std::nullopt;
  return account;
}

std::size_t compute_max_encoded_bytes(const Transfer& transfer) {
  std::size_t max_byte_count = 3 + kMaxVarintBytes + PayloadHash::kMaxBytes;
  for (const Leg& leg : transfer.legs) {
    max_byte_count += leg.debit_account.size() + leg.credit_account.size() + 3 * kMaxVarintBytes;
  }
  return max_byte_count;
}

TransferBuffer encode_transfer(const Transfer& transfer) {
  TransferBuffer buffer(compute_max_encoded_bytes(transfer));
  char* end = write_varint(buffer.data(), kFormatVersion);
  end = write_varint(end, static_cast<std::uint8_t>(transfer.outcome));
  end = write_varint(end, transfer.declined_leg_index);
  end = write_string(end, transfer.payload_hash ? transfer.payload_hash->get_bytes() : "");
  for (const Leg& leg : transfer.legs) {
    end = write_string(end, leg.debit_account);
    end = write_string(end, leg.credit_account);
    end = write_signed(end, leg.amount);
  }
  buffer.resize(static_cast<std::size_t>(end - buffer.data()));
  return buffer;
}

std::optional<Transfer> decode_transfer(std::string_view value) {
  ByteReader reader(value);
  if (reader.read_byte() != kFormatVersion) return std::nullopt;
  const std::uint64_t outcome = reader.read_varint();
  const std::uint64_t declined_leg_index = reader.read_varint();
  const std::string_view hash = read_string(reader);
  Transfer transfer{static_cast<Outcome>(outcome), static_cast<std::uint32_t>(declined_leg_index)};
  while (!reader.get_remainder().empty()) {
    transfer.legs.push_back({read_string(reader), read_string(reader), read_signed(reader)});
  }
  const bool has_valid_legs = transfer.outcome == Outcome::kVoided
                                  ? transfer.legs.empty()
                                  : declined_leg_index < transfer.legs.size();
  if (reader.has_failed() || outcome > static_cast<std::uint8_t>(Outcome::kExpired) || !has_valid_legs) {
    return std::nullopt;
  }
  if (hash.empty()) return transfer;
  transfer.payload_hash = PayloadHash::decode_bytes(hash);
  if (!transfer.payload_hash) return std::nullopt;
  return transfer;
}

std::string_view format_status(const Transfer& transfer) {
  if (transfer.is_declined()) return "declined";
  return transfer.outcome == Outcome::kVoided ? "voided" : "committed";
}

std::string format_decline_reason(const Transfer& transfer) {
  if (transfer.outcome == Outcome::kVoided) return "voided: TRANSFER.RESOLVE voided this id";
  if (transfer.outcome == Outcome::kExpired) return "expired";
  std::string_view reason = "unknown account";
  if (transfer.outcome == Outcome::kInsufficientFunds) reason = "insufficient funds";
  if (transfer.outcome == Outcome::kOverflow) reason = "overflow";
  const bool is_debit =
      transfer.outcome == Outcome::kUnknownDebitAccount || transfer.outcome == Outcome::kInsufficientFunds;
  const Leg& leg = transfer.legs[transfer.declined_leg_index];
  return fmt::format("{}: {}{} account {}", reason,
                     transfer.legs.size() > 1 ? fmt::format("leg {}, ", transfer.declined_leg_index + 1) : "",
                     is_debit ? "debit" : "credit",
                     resp::quote_text(is_debit ? leg.debit_account : leg.credit_account));
}

}  // namespace sitelog::ledger
