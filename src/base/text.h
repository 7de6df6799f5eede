// Helpers for text that people write and read: names, sizes and durations.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/types.h"

namespace sitelog {

bool equals_ignoring_case(std::string_view left, std::string_view right);

// Replaces each byte that is not printable ASCII with '?', and whitespace with ' '. Preserves the length.
std::string make_printable(std::string_view text);

// Returns `; did you mean "<name>"?` if one of `valid_names` is close to `name`, and otherwise lists them.
std::string format_suggestion(std::string_view name, std::span<const std::string> valid_names);

// Accepts a decimal number with a unit in any letter case: B, KiB to TiB, Ki to Ti, or KB to TB.
// Refuses the spellings of bits, such as "Mb".
Result<std::uint64_t> parse_byte_count(std::string_view text);
// Accepts a decimal number with a unit in any letter case: ns, us, ms, s, min, m, h, d, w or y. Refuses "M".
Result<Duration> parse_duration(std::string_view text);
// For a value that could plausibly be months: also refuses "m".
Result<Duration> parse_long_duration(std::string_view text);

// Exact: the result parses back to the argument.
std::string format_byte_count(std::uint64_t byte_count);
std::string format_duration(Duration duration);

// Rounded for reports, such as "1.5 GiB" and "2 min 5 s".
std::string format_rounded_byte_count(std::uint64_t byte_count);
std::string format_rounded_duration(Duration duration);

}  // namespace sitelog
