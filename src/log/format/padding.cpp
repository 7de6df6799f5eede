#include "log/format/padding.h"

#include <algorithm>
#include <array>

#include "base/encoding.h"
#include "env/file_system.h"

namespace sitelog::log {
namespace {

constexpr std::uint32_t kMarkerMagic = 0x4d574c53;  // "SLWM"
constexpr std::uint16_t kMarkerVersion = 2;

struct StoredMarker {
  std::uint32_t magic;
  std::uint16_t version;
  std::uint16_t is_truncation;
  Lsn flushed_lsn;
  Lsn end_lsn;
  std::uint64_t checksum;
};
static_assert(sizeof(StoredMarker) == WriteMarker::kBytes);

std::uint64_t compute_marker_checksum(const StoredMarker& marker, Lsn address, Salt salt) {
  return compute_checksum(view_bytes(marker).substr(0, offsetof(StoredMarker, checksum)),
                          address.get_offset() ^ static_cast<std::uint64_t>(salt));
}

// A sector repeats one word, so that filling it costs as little as zeroing it.
std::uint64_t compute_pattern_word(Lsn sector_end_address, Salt salt) {
  return compute_checksum(view_bytes(sector_end_address), static_cast<std::uint64_t>(salt));
}

}  // namespace

void fill_pattern(std::span<char> bytes, Lsn end_address, Salt salt) {
  for (; bytes.size() >= env::kSectorBytes; end_address = Lsn{end_address.get_offset() - env::kSectorBytes}) {
    const std::uint64_t word = compute_pattern_word(end_address, salt);
    bytes = bytes.first(bytes.size() - env::kSectorBytes);
    for (std::size_t offset = 0; offset < env::kSectorBytes; offset += sizeof word)
      std::memcpy(bytes.data() + bytes.size() + offset, &word, sizeof word);
  }
  if (bytes.empty()) return;
  std::array<std::uint64_t, env::kSectorBytes / sizeof(std::uint64_t)> sector;
  sector.fill(compute_pattern_word(end_address, salt));
  std::ranges::copy(view_bytes(sector).substr(env::kSectorBytes - bytes.size()), bytes.data());
}

std::size_t count_pattern_suffix(std::string_view bytes, Lsn sector_end_address, Salt salt) {
  if (!is_usable(salt)) return 0;
  const std::uint64_t word = compute_pattern_word(sector_end_address, salt);
  std::size_t count = 0;
  while (count < bytes.size() &&
         bytes[bytes.size() - 1 - count] == view_bytes(word)[sizeof word - 1 - count % sizeof word]) {
    ++count;
  }
  return count;
}

void WriteMarker::store(char* output, Lsn address, Salt salt) const {
  StoredMarker marker{kMarkerMagic, kMarkerVersion, is_truncation, flushed_lsn, end_lsn, /*checksum=*/0};
  marker.checksum = compute_marker_checksum(marker, address, salt);
  std::ranges::copy(view_bytes(marker), output);
}

std::optional<WriteMarker> WriteMarker::parse(const char* bytes, Lsn address, Salt salt) {
  const auto marker = load_value<StoredMarker>(bytes);
  if (salt == Salt::kLost || marker.magic != kMarkerMagic ||
      marker.checksum != compute_marker_checksum(marker, address, salt))
    return std::nullopt;
  return WriteMarker{marker.flushed_lsn, marker.end_lsn, marker.is_truncation != 0};
}

}  // namespace sitelog::log
