// The stored values of accounts and transfers. docs/store-format.md gives the byte layout.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"
#include "ledger/payload_hash.h"

namespace sitelog::ledger {

inline constexpr std::size_t kMaxIdBytes = 128;

struct Account {
  std::int64_t balance = 0;
  std::int64_t overdraft = 0;  // A debit must leave the balance at or above -overdraft.
  // The arguments and result of ACCOUNT.CREATE, for its retries and for the conservation check.
  std::int64_t opening_balance = 0;
  std::int64_t opening_overdraft = 0;
  Position creation_position;  // 0-0 in the creating record, whose position is not known when it is built.
  std::int64_t version = 0;    // The number of ACCOUNT.UPDATE commands that it has had.
  bool operator==(const Account&) const = default;
};

using AccountBuffer = std::array<char, 72>;
std::string_view encode_account(const Account& account, AccountBuffer& buffer);  // Points into `buffer`.
std::optional<Account> decode_account(std::string_view value);                   // Accepts arbitrary bytes.

// The numbers are part of the format.
enum class Outcome : std::uint8_t {
  kCommitted = 0,
  kVoided = 1,
  kUnknownDebitAccount = 2,
  kUnknownCreditAccount = 3,
  kInsufficientFunds = 4,
  kOverflow = 5,
  kExpired = 6,
};

struct Leg {
  std::string_view debit_account;
  std::string_view credit_account;
  std::int64_t amount = 0;
  bool operator==(const Leg&) const = default;
};

// Immutable once stored. The payload's bytes are kept beside the value, and may expire; its hash never does.
struct Transfer {
  Outcome outcome = Outcome::kCommitted;
  std::uint32_t declined_leg_index = 0;
  std::optional<PayloadHash> payload_hash;
  absl::InlinedVector<Leg, 1> legs;  // Empty if and only if the id is voided.
  bool operator==(const Transfer&) const = default;

  bool is_declined() const { return outcome != Outcome::kCommitted && outcome != Outcome::kVoided; }
};

using TransferBuffer = absl::InlinedVector<char, 320>;  // Holds any one-leg transfer without allocating.
std::size_t compute_max_encoded_bytes(const Transfer& transfer);  // For any transfer with these legs.
TransferBuffer encode_transfer(const Transfer& transfer);
// Accepts arbitrary bytes. The account names point into `value`.
std::optional<Transfer> decode_transfer(std::string_view value);

// Returns "committed", "declined" or "voided".
std::string_view format_status(const Transfer& transfer);

// Returns the text after "DECLINED " for a transfer that is not committed. It names the leg if there are
// several.
std::string format_decline_reason(const Transfer& transfer);

}  // namespace sitelog::ledger
