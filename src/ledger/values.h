// The stored values of accounts and transfers. docs/store-format.md gives the byte layout.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/types.h"
#include "ledger/payload_hash.h"

namespace sitelog::ledger {

inline constexpr std::size_t kMaxIdBytes = 128;

// A code of up to kMaxCurrencyBytes, in little-endian byte order. kNone matches only itself.
enum class Currency : std::uint64_t { kNone = 0 };
inline constexpr std::size_t kMaxCurrencyBytes = sizeof(Currency);
std::optional<Currency> parse_currency(std::string_view code);  // Accepts uppercase letters and digits.
std::string format_currency(Currency currency);

// Invariant: balance - reserved >= -INT64_MAX, so a settlement cannot overflow the debit account.
struct Account {
  std::int64_t balance = 0;
  std::int64_t overdraft = 0;  // A debit must leave balance - reserved at or above -overdraft.
  // The arguments and result of ACCOUNT.CREATE, for its retries and for the conservation check.
  std::int64_t opening_balance = 0;
  std::int64_t opening_overdraft = 0;
  Position creation_position;  // 0-0 in the creating record, whose position is not known when it is built.
  std::int64_t version = 0;    // The number of ACCOUNT.UPDATE commands that it has had.
  std::int64_t reserved = 0;   // The sum of its open reservations.
  Currency currency = Currency::kNone;
  // The lengths of its two series of history rows (history_rows.h).
  std::uint64_t entry_count = 0;
  std::uint64_t state_count = 0;
  bool is_debit_blocked = false;
  bool is_credit_blocked = false;
  bool has_history = false;
  bool has_opening_history = false;  // ACCOUNT.CREATE turned it on.
  bool operator==(const Account&) const = default;
};

inline constexpr std::size_t kMaxAccountValueBytes = 112;
using AccountBuffer = std::array<char, kMaxAccountValueBytes>;
// Points into `buffer`. A pending creation position is stored as 0-0.
std::string_view encode_account(const Account& account, std::span<char, kMaxAccountValueBytes> buffer);
std::optional<Account> decode_account(std::string_view value);  // Accepts arbitrary bytes.
// The same in place, into an `account` with default values. Returns false instead of nullopt.
[[nodiscard]] bool read_account(std::string_view value, Account& account);

// The numbers are part of the format.
enum class Outcome : std::uint8_t {
  kCommitted = 0,
  kVoided = 1,
  kUnknownDebitAccount = 2,
  kUnknownCreditAccount = 3,
  kInsufficientFunds = 4,
  kOverflow = 5,
  kExpired = 6,
  kCurrencyMismatch = 7,
  kDebitBlocked = 8,
  kCreditBlocked = 9,
  kReservedOverflow = 10,
  kNotReturnable = 11,
  kExceedsOriginal = 12,
};

// The numbers are part of the format.
enum class TransferType : std::uint8_t { kPayment = 0, kReservation = 1, kReturn = 2 };

struct Leg {
  std::string_view debit_account;  // Both are empty in a return that was declined without an original leg.
  std::string_view credit_account;
  std::int64_t amount = 0;
  bool operator==(const Leg&) const = default;
};

// Immutable once stored. The payload's bytes are kept beside the value, and may expire; its hash never does.
struct Transfer {
  Outcome outcome = Outcome::kCommitted;
  std::uint32_t declined_leg_index = 0;
  std::optional<PayloadHash> payload_hash;
  absl::InlinedVector<Leg, 1> legs;  // Empty if and only if the id is voided. Only a payment has several.
  TransferType type = TransferType::kPayment;
  bool is_forced = false;
  std::int64_t time_us = 0;              // Log time. Releases before 0.4.0 stored none.
  std::int64_t deadline_ms = 0;          // Of a reservation.
  std::string_view original_id;          // Of a return.
  std::int64_t returnable_amount = 0;    // After kExceedsOriginal.
  std::array<Currency, 2> currencies{};  // After kCurrencyMismatch: of the debit and the credit account.
  bool operator==(const Transfer&) const = default;

  bool is_declined() const { return outcome != Outcome::kCommitted && outcome != Outcome::kVoided; }
  // Its funds were reserved. A ReservationEnd says whether they still are.
  bool is_reservation() const { return type == TransferType::kReservation && outcome == Outcome::kCommitted; }
};

using TransferBuffer = absl::InlinedVector<char, 384>;  // Holds any one-leg payment without allocating.
// For any outcome of a transfer with these arguments.
std::size_t compute_max_encoded_bytes(const Transfer& transfer);
TransferBuffer encode_transfer(const Transfer& transfer);
inline constexpr std::size_t kTransferTimeOffset = 4;  // Of `time_us` in the value of a committed transfer.
// Accepts arbitrary bytes. The views point into `value`.
std::optional<Transfer> decode_transfer(std::string_view value);
// The same in constant time: it leaves out every leg after the second, and `declined_leg_index`.
std::optional<Transfer> decode_transfer_start(std::string_view value);

// Returns "committed", "reserved", "declined" or "voided".
std::string_view format_status(const Transfer& transfer);

// Returns the text after "DECLINED " for a transfer that is not committed. It names the leg if there are
// several.
std::string format_decline_reason(const Transfer& transfer);

// The value of KeySpace::kReturnedAmount: the sum of a payment's committed returns.
std::string encode_returned_amount(std::int64_t amount);
std::optional<std::int64_t> decode_returned_amount(std::string_view value);

}  // namespace sitelog::ledger
