// Strong types for log addresses, epochs and acknowledgement levels.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <compare>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>

namespace sitelog {

inline constexpr std::uint64_t kKiB = 1024;
inline constexpr std::uint64_t kMiB = 1024 * kKiB;
inline constexpr std::uint64_t kGiB = 1024 * kMiB;

using Duration = std::chrono::steady_clock::duration;
using TimePoint = std::chrono::steady_clock::time_point;

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr double to_fractional_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}
constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

// Log sequence number: a byte offset in the log, which starts at 0. Range ends are exclusive.
class Lsn {
 public:
  constexpr Lsn() = default;
  constexpr explicit Lsn(std::uint64_t offset) : offset_(offset) {}
  static constexpr Lsn max() { return Lsn{std::numeric_limits<std::uint64_t>::max()}; }

  constexpr std::uint64_t get_offset() const { return offset_; }
  constexpr auto operator<=>(const Lsn&) const = default;
  constexpr Lsn operator+(std::uint64_t byte_count) const { return Lsn{offset_ + byte_count}; }
  // Returns the byte count by which this LSN is ahead of `other`, or 0 if it is not ahead.
  constexpr std::uint64_t operator-(Lsn other) const {
    return offset_ > other.offset_ ? offset_ - other.offset_ : 0;
  }

 private:
  std::uint64_t offset_ = 0;
};

// One process incarnation writes all frames of an epoch. Epoch 0 precedes the first primary.
enum class Epoch : std::uint64_t {};
constexpr std::uint64_t get_number(Epoch epoch) { return static_cast<std::uint64_t>(epoch); }

// The end of a transaction in the log. Clients see it as "<epoch>-<lsn>".
struct Position {
  Epoch epoch{};
  Lsn lsn;
  constexpr auto operator<=>(const Position&) const = default;
};
std::string format_position(Position position);
std::optional<Position> parse_position(std::string_view text);

// Each level includes the ones before it.
enum class AckLevel : std::uint8_t { kReceived, kFlushed, kReplayed };
std::string_view format_ack_level(AckLevel level);
std::optional<AckLevel> parse_ack_level(std::string_view text);  // Ignores letter case.

}  // namespace sitelog

template <>
struct fmt::formatter<sitelog::Lsn> : fmt::formatter<std::uint64_t> {
  auto format(sitelog::Lsn lsn, format_context& context) const {
    return formatter<std::uint64_t>::format(lsn.get_offset(), context);
  }
};

template <>
struct fmt::formatter<sitelog::Epoch> : fmt::formatter<std::uint64_t> {
  auto format(sitelog::Epoch epoch, format_context& context) const {
    return formatter<std::uint64_t>::format(get_number(epoch), context);
  }
};
