#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace sitelog::archive {

using Sha256 = std::array<std::uint8_t, 32>;

// Returns the hash of the concatenation of `parts`.
Sha256 compute_sha256(std::span<const std::string_view> parts);
inline Sha256 compute_sha256(std::string_view bytes) { return compute_sha256({&bytes, 1}); }

std::string format_sha256(const Sha256& hash);  // In lower-case hexadecimal.

}  // namespace sitelog::archive
