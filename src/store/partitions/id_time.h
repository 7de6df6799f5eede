// Recognizes the transfer ids that begin with a time. docs/storage.md lists the formats.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace sitelog::store {

// Ids of one format sort by their time.
enum class IdFormat : std::uint8_t {
  kLowerCaseUuid,
  kUpperCaseUuid,
  kLowerCaseUlid,
  kUpperCaseUlid,
  kPrefix
};
inline constexpr std::size_t kIdFormatCount = 5;

struct IdTime {
  IdFormat format = IdFormat::kPrefix;
  std::int64_t time_ms = 0;  // Since the Unix epoch.
  bool operator==(const IdTime&) const = default;
};

// Accepts a UUIDv7 with hyphens or a ULID, in one case, and 13 digits of milliseconds followed by a hyphen.
std::optional<IdTime> parse_id_time(std::string_view id);

}  // namespace sitelog::store
