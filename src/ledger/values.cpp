#include "ledger/values.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "resp/text.h"

namespace sitelog::ledger {
namespace {

constexpr char kFormatVersion = 1;
constexpr std::size_t kMaxVarintBytes = 10;
constexpr unsigned kVarintBits = 7;
constexpr std::uint64_t kVarintContinuation = 1U << kVarintBits;

// Writes one value, of at most `max_field_bytes` after the version, and sizes `output` when destroyed.
class ValueEncoder {
 public:
  ValueEncoder(ValueBuffer& output, std::size_t max_field_bytes) : output_(output) {
    output_.resize(1 + max_field_bytes);
    cursor_ = output_.data();
    *cursor_++ = kFormatVersion;
  }
  ValueEncoder(const ValueEncoder&) = delete;
  ValueEncoder& operator=(const ValueEncoder&) = delete;
  ~ValueEncoder() { output_.resize(static_cast<std::size_t>(cursor_ - output_.data())); }

  void write_unsigned(std::uint64_t number) {
    for (; number >= kVarintContinuation; number >>= kVarintBits) {
      *cursor_++ = static_cast<char>(number | kVarintContinuation);
    }
    *cursor_++ = static_cast<char>(number);
  }
  void write_signed(std::int64_t number) {
    write_unsigned((static_cast<std::uint64_t>(number) << 1) ^ static_cast<std::uint64_t>(number >> 63));
  }
  void write_bytes(std::string_view bytes) {
    write_unsigned(bytes.size());
    cursor_ = std::ranges::copy(bytes, cursor_).out;
  }

 private:
  ValueBuffer& output_;
  char* cursor_ = nullptr;
};

// After a failure, reads return zero values and is_valid() stays false.
class ValueDecoder {
 public:
  explicit ValueDecoder(std::string_view value) : is_valid_(value.starts_with(kFormatVersion)) {
    if (is_valid_) rest_ = value.substr(1);
  }

  bool is_valid() const { return is_valid_; }
  bool is_at_end() const { return rest_.empty(); }

  std::uint64_t read_unsigned() {
    std::uint64_t number = 0;
    for (unsigned shift = 0; shift < 64 && !rest_.empty(); shift += kVarintBits) {
      const auto byte = static_cast<unsigned char>(rest_.front());
      rest_.remove_prefix(1);
      number |= (byte & (kVarintContinuation - 1)) << shift;
      if (byte < kVarintContinuation) return number;
    }
    mark_invalid();
    return 0;
  }
  std::int64_t read_signed() {
    const std::uint64_t number = read_unsigned();
    return static_cast<std::int64_t>((number >> 1) ^ (0 - (number & 1)));
  }
  std::string_view read_bytes() {
    const std::uint64_t size = read_unsigned();
    if (size > rest_.size()) mark_invalid();
    const std::string_view bytes = rest_.substr(0, size);
    rest_.remove_prefix(bytes.size());
    return bytes;
  }

 private:
  void mark_invalid() {
    is_valid_ = false;
    rest_ = {};
  }

  bool is_valid_;
  std::string_view rest_;
};

}  // namespace

void encode_account(const Account& account, ValueBuffer& output) {
  ValueEncoder encoder(output, 6 * kMaxVarintBytes);
  encoder.write_signed(account.balance);
  encoder.write_signed(account.overdraft);
  encoder.write_signed(account.opening_balance);
  encoder.write_signed(account.opening_overdraft);
  encoder.write_unsigned(get_number(account.creation_position.epoch));
  encoder.write_unsigned(account.creation_position.lsn.get_offset());
}

std::optional<Account> decode_account(std::string_view value) {
  ValueDecoder decoder(value);
  const Account account{.balance = decoder.read_signed(),
                        .overdraft = decoder.read_signed(),
                        .opening_balance = decoder.read_signed(),
                        .opening_overdraft = decoder.read_signed(),
                        .creation_position = {Epoch{decoder.read_unsigned()}, Lsn{decoder.read_unsigned()}}};
  if (!decoder.is_valid() || !decoder.is_at_end()) return std::nullopt;
  return account;
}

PayloadHash compute_payload_hash(std::string_view payload) {
  XXH128_canonical_t hash;
  XXH128_canonicalFromHash(&hash, XXH3_128bits(payload.data(), payload.size()));
  return std::bit_cast<PayloadHash>(hash);
}

void encode_transfer(const Transfer& transfer, ValueBuffer& output) {
  std::size_t max_field_bytes = kMaxVarintBytes + sizeof(PayloadHash);
  for (const Leg& leg : transfer.legs) {
    max_field_bytes += leg.debit_account.size() + leg.credit_account.size() + 3 * kMaxVarintBytes;
  }
  ValueEncoder encoder(output, max_field_bytes);
  encoder.write_unsigned(static_cast<std::uint8_t>(transfer.outcome));
  encoder.write_unsigned(transfer.declined_leg_index);
  encoder.write_bytes(transfer.payload_hash
                          ? std::string_view(transfer.payload_hash->data(), sizeof(PayloadHash))
                          : std::string_view());
  for (const Leg& leg : transfer.legs) {
    encoder.write_bytes(leg.debit_account);
    encoder.write_bytes(leg.credit_account);
    encoder.write_signed(leg.amount);
  }
}

std::optional<Transfer> decode_transfer(std::string_view value) {
  ValueDecoder decoder(value);
  const std::uint64_t outcome = decoder.read_unsigned();
  const std::uint64_t declined_leg_index = decoder.read_unsigned();
  const std::string_view hash = decoder.read_bytes();
  Transfer transfer{static_cast<Outcome>(outcome), static_cast<std::uint32_t>(declined_leg_index)};
  while (!decoder.is_at_end()) {
    transfer.legs.push_back({decoder.read_bytes(), decoder.read_bytes(), decoder.read_signed()});
  }
  const bool has_valid_legs = transfer.outcome == Outcome::kVoided
                                  ? transfer.legs.empty()
                                  : declined_leg_index < transfer.legs.size();
  if (!decoder.is_valid() || outcome > static_cast<std::uint8_t>(Outcome::kOverflow) || !has_valid_legs) {
    return std::nullopt;
  }
  if (hash.empty()) return transfer;
  if (hash.size() != sizeof(PayloadHash)) return std::nullopt;
  std::ranges::copy(hash, transfer.payload_hash.emplace().begin());
  return transfer;
}

std::string_view format_status(const Transfer& transfer) {
  if (transfer.is_declined()) return "declined";
  return transfer.outcome == Outcome::kVoided ? "voided" : "committed";
}

std::string format_decline_reason(const Transfer& transfer, bool include_leg) {
  if (transfer.outcome == Outcome::kVoided) return "voided: TRANSFER.RESOLVE voided this id";
  std::string_view reason = "unknown account";
  if (transfer.outcome == Outcome::kInsufficientFunds) reason = "insufficient funds";
  if (transfer.outcome == Outcome::kOverflow) reason = "overflow";
  const bool is_debit =
      transfer.outcome == Outcome::kUnknownDebitAccount || transfer.outcome == Outcome::kInsufficientFunds;
  const Leg& leg = transfer.legs[transfer.declined_leg_index];
  return fmt::format("{}: {}{} account {}", reason,
                     include_leg ? fmt::format("leg {}, ", transfer.declined_leg_index + 1) : "",
                     is_debit ? "debit" : "credit",
                     resp::quote_text(is_debit ? leg.debit_account : leg.credit_account));
}

}  // namespace sitelog::ledger
