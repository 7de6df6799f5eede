// The elements of a LOG.READ reply.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "ledger/payload_dictionary.h"
#include "resp/writer.h"

namespace sitelog::ledger {

// Writes one log record, which ends at `position`, as a map of `position`, `time` and `changes`. Payloads at
// addresses below `payload_expiry_lsn` are reported as expired; returns whether there was one. After an
// error, whose message is the whole error line, discard the writer's output.
Result<bool> write_log_transaction(resp::Writer& writer, std::string_view record, Position position,
                                   std::int64_t unix_time_us, Lsn payload_expiry_lsn,
                                   bool omits_payloads = false, const DictionaryFinder& find_dictionary = {});

}  // namespace sitelog::ledger
