#include "base/types.h"

#include <array>
#include <charconv>

#include "base/text.h"

namespace sitelog {
namespace {

constexpr std::array<std::string_view, 3> kAckLevelNames = {"received", "flushed", "replayed"};

std::optional<std::uint64_t> parse_unsigned(std::string_view text) {
  std::uint64_t value = 0;
  const char* const end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value);
  if (result.ec != std::errc{} || result.ptr != end) return std::nullopt;
  return value;
}

}  // namespace

std::string format_position(Position position) { return fmt::format("{}-{}", position.epoch, position.lsn); }

std::optional<Position> parse_position(std::string_view text) {
  const std::size_t separator_index = text.find('-');
  if (separator_index == std::string_view::npos) return std::nullopt;
  const auto epoch = parse_unsigned(text.substr(0, separator_index));
  const auto lsn = parse_unsigned(text.substr(separator_index + 1));
  if (!epoch || !lsn) return std::nullopt;
  return Position{Epoch{*epoch}, Lsn{*lsn}};
}

std::string_view format_ack_level(AckLevel level) {
  return kAckLevelNames.at(static_cast<std::size_t>(level));
}

std::optional<AckLevel> parse_ack_level(std::string_view text) {
  for (const AckLevel level : {AckLevel::kReceived, AckLevel::kFlushed, AckLevel::kReplayed}) {
    if (equals_ignoring_case(text, format_ack_level(level))) return level;
  }
  return std::nullopt;
}

}  // namespace sitelog
