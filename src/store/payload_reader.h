#pragma once

#include <list>
#include <string>
#include <vector>

#include "log/log.h"
#include "store/model/storage.h"

namespace sitelog::store {

struct LoggedPayloads {
  std::vector<log::Frame> frames;
  std::list<std::string> buffers;
  std::vector<StoredPayload> payloads;  // Views into `frames` and `buffers`, ascending by address.
};

// Reads the oldest payloads in `ranges` (see StorageState::log_payload_ranges) until it has `min_bytes`, or
// has read a few times as much log, which the result keeps in memory. It removes them from `ranges`, which
// then starts at a payload. Blocks. After an error, discard `ranges`.
Result<LoggedPayloads> take_oldest_payloads(const log::Log& log, std::vector<LsnRange>& ranges,
                                            std::uint64_t min_bytes);

}  // namespace sitelog::store
