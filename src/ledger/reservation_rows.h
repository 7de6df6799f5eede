// The rows that follow a reservation's Transfer. docs/store-format.md gives the byte layout.
//
// Invariant: a reservation has either a row in KeySpace::kDeadline, and is open, or a ReservationEnd.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "ledger/values.h"

namespace sitelog::ledger {

// Immutable once stored. It repeats the leg, so that the change feed needs no other row.
struct ReservationEnd {
  // The numbers are part of the format.
  enum class Cause : std::uint8_t {
    kSettled = 0,
    kReleased = 1,
    kExpired = 2,
    kOverflow = 3,  // Released, because the settlement would have overflowed the credit account.
  };

  Cause cause = Cause::kSettled;
  std::int64_t time_us = 0;
  std::int64_t deadline_ms = 0;
  Leg leg;
  std::optional<PayloadHash> payload_hash;
  bool operator==(const ReservationEnd&) const = default;
};

TransferBuffer encode_reservation_end(const ReservationEnd& end);
inline constexpr std::size_t kReservationEndTimeOffset = 2;  // Of `time_us` in that value.
// Accepts arbitrary bytes. The account names point into `value`.
std::optional<ReservationEnd> decode_reservation_end(std::string_view value);

std::string_view format_state(ReservationEnd::Cause cause);  // "settled", "released" or "expired".

// Names sort by the deadline, which must not be negative. The row's value is empty.
std::string make_deadline_name(std::int64_t deadline_ms, std::string_view id);
// The same in `buffer`, for an id of at most kMaxIdBytes.
using DeadlineBuffer = std::array<char, sizeof(std::uint64_t) + kMaxIdBytes>;
std::string_view encode_deadline_name(std::int64_t deadline_ms, std::string_view id, std::span<char> buffer);
std::string_view get_deadline_id(std::string_view name);

}  // namespace sitelog::ledger
