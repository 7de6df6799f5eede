#pragma once

#include <string_view>

namespace sitelog::consensus {

// The suspect reason of a node that may have lost only unflushed log, so that its saved amendment is intact.
// Any other reason takes precedence.
inline constexpr std::string_view kUnflushedLogReason =
    "it acknowledged at level received and did not shut down cleanly";

}  // namespace sitelog::consensus
