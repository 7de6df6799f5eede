#include "base/text.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <numeric>
#include <ranges>
#include <vector>

namespace sitelog {
namespace {

struct Unit {
  std::string_view name;
  std::uint64_t factor;
  bool is_input_only = false;
};

constexpr std::uint64_t kNanosecondsPerSecond = 1'000'000'000;

// In order of preference for formatting.
constexpr auto kByteUnits = std::to_array<Unit>({{"TiB", 1024 * kGiB},
                                                 {"GiB", kGiB},
                                                 {"MiB", kMiB},
                                                 {"TB", 1'000'000'000'000},
                                                 {"GB", 1'000'000'000},
                                                 {"MB", 1'000'000},
                                                 {"KiB", kKiB},
                                                 {"KB", 1'000},
                                                 {"B", 1},
                                                 {"Ti", 1024 * kGiB, true},
                                                 {"Gi", kGiB, true},
                                                 {"Mi", kMiB, true},
                                                 {"Ki", kKiB, true}});
// A year has 366 days, so that a retention of "7y" is never shorter than seven calendar years.
constexpr auto kDurationUnits = std::to_array<Unit>({{"y", 366 * 86'400 * kNanosecondsPerSecond, true},
                                                     {"w", 7 * 86'400 * kNanosecondsPerSecond, true},
                                                     {"d", 86'400 * kNanosecondsPerSecond},
                                                     {"h", 3'600 * kNanosecondsPerSecond},
                                                     {"min", 60 * kNanosecondsPerSecond},
                                                     {"m", 60 * kNanosecondsPerSecond},
                                                     {"s", kNanosecondsPerSecond},
                                                     {"ms", 1'000'000},
                                                     {"us", 1'000},
                                                     {"ns", 1}});

bool is_same_letter(unsigned char left, unsigned char right) {
  return std::tolower(left) == std::tolower(right);
}

// Levenshtein distance that ignores letter case.
std::size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<std::size_t> distances(right.size() + 1);
  std::iota(distances.begin(), distances.end(), 0);
  for (const char left_character : left) {
    std::size_t diagonal = distances[0]++;
    for (std::size_t index = 0; index < right.size(); ++index) {
      const std::size_t substitution = diagonal + (is_same_letter(left_character, right[index]) ? 0 : 1);
      diagonal = distances[index + 1];
      distances[index + 1] = std::min({substitution, diagonal + 1, distances[index] + 1});
    }
  }
  return distances.back();
}

Result<std::uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units,
                                     std::string_view example) {
  std::uint64_t count = 0;
  const auto [number_end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  std::string_view unit_name = text.substr(number_end - text.data());
  std::string_view decimals;
  if (unit_name.size() > 1 && unit_name.front() == '.' && unit_name[1] >= '0' && unit_name[1] <= '9') {
    decimals = unit_name.substr(1, unit_name.find_first_not_of("0123456789", 1) - 1);
    unit_name.remove_prefix(1 + decimals.size());
  }
  if (unit_name.starts_with(' ')) unit_name.remove_prefix(1);
  const auto unit = std::ranges::find_if(
      units, [&](const Unit& candidate) { return equals_ignoring_case(candidate.name, unit_name); });
  if (error == std::errc::invalid_argument || unit == units.end()) {
    return make_error(R"(expected a number with a unit, such as {}; got "{}")", example,
                      make_printable(text));
  }
  std::uint64_t fraction = 0;  // Rounded down to a whole byte or nanosecond.
  for (const char digit : std::views::reverse(decimals))
    fraction = (fraction + (digit - '0') * unit->factor) / 10;
  if (error != std::errc{} || count > (std::numeric_limits<std::int64_t>::max() - fraction) / unit->factor) {
    return make_error(R"("{}" is too large)", text);
  }
  return count * unit->factor + fraction;
}

tl::unexpected<Error> make_minute_or_month_error(std::string_view text) {
  return make_error(
      R"("{}" is ambiguous; write "{}min" for minutes, or a number of days such as "30d" for months)", text,
      text.substr(0, text.size() - 1));
}

std::string format_quantity(std::uint64_t value, std::span<const Unit> units) {
  const Unit& unit = *std::ranges::find_if(units, [&](const Unit& candidate) {
    return !candidate.is_input_only && value % candidate.factor == 0;
  });
  return fmt::format("{}{}", value / unit.factor, unit.name);
}

}  // namespace

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, is_same_letter);
}

std::string make_printable(std::string_view text) {
  std::string printable(text);
  for (char& character : printable) {
    const auto byte = static_cast<unsigned char>(character);
    if (std::isprint(byte) == 0) character = std::isspace(byte) != 0 ? ' ' : '?';
  }
  return printable;
}

std::string format_suggestion(std::string_view name, std::span<const std::string> valid_names) {
  if (valid_names.empty()) return "";
  const auto get_distance = [&](const std::string& valid_name) {
    return compute_edit_distance(name, valid_name);
  };
  const std::string& closest_name = *std::ranges::min_element(valid_names, {}, get_distance);
  if (get_distance(closest_name) <= (name.size() + 2) / 3)
    return fmt::format(R"(; did you mean "{}"?)", closest_name);
  return fmt::format("; expected one of: {}", fmt::join(valid_names, ", "));
}

Result<std::uint64_t> parse_byte_count(std::string_view text) {
  const Result<std::uint64_t> byte_count = parse_quantity(text, kByteUnits, R"("64MiB" or "2GB")");
  if (byte_count && text.ends_with('b') && text.find_first_of("KMGT") != std::string_view::npos) {
    return make_error(R"("{}" is ambiguous, because "b" also means bits; for bytes, write "{}B")", text,
                      text.substr(0, text.size() - 1));
  }
  return byte_count;
}

Result<Duration> parse_duration(std::string_view text) {
  const auto nanosecond_count = parse_quantity(text, kDurationUnits, R"("100ms", "5s" or "30d")");
  SITELOG_RETURN_IF_ERROR(nanosecond_count);
  if (text.ends_with('M')) return make_minute_or_month_error(text);
  return Duration{std::chrono::nanoseconds{*nanosecond_count}};
}

Result<Duration> parse_long_duration(std::string_view text) {
  const Result<Duration> duration = parse_duration(text);
  return duration && text.ends_with('m') ? make_minute_or_month_error(text) : duration;
}

std::string format_byte_count(std::uint64_t byte_count) {
  return byte_count == 0 ? "0B" : format_quantity(byte_count, kByteUnits);
}

std::string format_duration(Duration duration) {
  if (duration == Duration::zero()) return "0s";
  return format_quantity(std::chrono::nanoseconds{duration}.count(), kDurationUnits);
}

std::string format_rounded_byte_count(std::uint64_t byte_count) {
  for (const Unit& unit : kByteUnits) {
    if (!unit.name.ends_with("iB") || byte_count < unit.factor) continue;
    return fmt::format("{:.1f} {}", static_cast<double>(byte_count) / static_cast<double>(unit.factor),
                       unit.name);
  }
  return fmt::format("{} B", byte_count);
}

std::string format_rounded_duration(Duration duration) {
  const auto millisecond_count = std::chrono::round<std::chrono::milliseconds>(duration).count();
  const auto second_count = std::chrono::round<std::chrono::seconds>(duration).count();
  if (millisecond_count < 1000) return fmt::format("{} ms", millisecond_count);
  if (second_count < 60) return fmt::format("{:.1f} s", to_seconds(duration));
  if (second_count < 3600) return fmt::format("{} min {} s", second_count / 60, second_count % 60);
  return fmt::format("{} h {} min", second_count / 3600, second_count % 3600 / 60);
}

}  // namespace sitelog
