// The elements of a LOG.READ reply.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "resp/writer.h"

namespace sitelog::ledger {

// Writes one log record as a map of `position`, `time` and `changes`. After an error, whose message is the
// whole error line, discard the writer's output.
Result<> write_log_transaction(resp::Writer& writer, std::string_view record, Position position,
                               std::int64_t unix_time_us);

}  // namespace sitelog::ledger
