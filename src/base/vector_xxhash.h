// xxHash with the widest vector instructions that the processor has. The hashes are the same.
#pragma once

#include <cstdint>
#include <string_view>

namespace sitelog {

// Returns XXH3-64 of `bytes`, without a seed.
std::uint64_t compute_xxh3(std::string_view bytes);

}  // namespace sitelog
