// What a segment holds after its last frame. Frames are identical on all replicas, so they cannot say what
// this disk has written; the pattern and the write marker do, at no extra I/O.
//
// An address is the segment's start LSN plus a file offset. Both depend on it, so that a misdirected write
// proves nothing, and on the log's salt, so that a payload cannot imitate them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/types.h"

namespace sitelog::log {

// Random for each log directory.
enum class Salt : std::uint64_t {
  kNone =
      0,  // Releases before 0.4.0 wrote zeros for a pattern, and markers without a salt. A copy has neither.
  kLost = UINT64_MAX,  // The directory had a salt. No pattern and no marker matches.
};

constexpr bool is_usable(Salt salt) { return salt != Salt::kNone && salt != Salt::kLost; }

// `bytes` end at a sector boundary, whose address is `end_address`.
void fill_pattern(std::span<char> bytes, Lsn end_address, Salt salt);

// Returns how many bytes at the end of `bytes` equal the pattern. They lie in the sector that ends at
// `sector_end_address`, and end a multiple of 8 bytes before it.
std::size_t count_pattern_suffix(std::string_view bytes, Lsn sector_end_address, Salt salt);

// The last bytes of a write's last block. The next write to that segment overwrites it.
struct WriteMarker {
  static constexpr std::size_t kBytes = 32;

  Lsn flushed_lsn;             // The frames below it were synced before this write began.
  Lsn end_lsn;                 // The end of this write's data.
  bool is_truncation = false;  // Everything from `end_lsn` on is discarded, and is about to be erased.

  void store(char* output, Lsn address, Salt salt) const;
  static std::optional<WriteMarker> parse(const char* bytes, Lsn address, Salt salt);
};

}  // namespace sitelog::log
