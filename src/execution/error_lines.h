// Error lines that more than one stage of the client path sends.
#pragma once

#include <string>
#include <string_view>

#include "consensus/replica/serving_state.h"
#include "store/database.h"

namespace sitelog::execution {

inline constexpr std::string_view kQueueDelayError = "BUSY the write waited too long to be executed";
inline constexpr std::string_view kRequestMemoryError = "BUSY too many request bytes are in flight";
inline constexpr std::string_view kReplyWindowError = "TRYAGAIN the reply is too large for this link";

std::string format_read_only_error(const consensus::ServingState& state);

// For a blocking load that did not return LoadStatus::kLoaded.
std::string format_load_error(const Result<store::LoadStatus>& status);

// For a request whose replies exceed kMaxReplyBytes.
std::string format_reply_limit_error();
// For a transaction that kLargeReplyBytesPerSecond refuses.
std::string format_reply_rate_error();

}  // namespace sitelog::execution
