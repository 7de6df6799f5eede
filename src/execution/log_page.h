// One LOG.READ reply.
#pragma once

#include <string>

#include "log/log.h"
#include "resp/writer.h"

namespace sitelog::execution {

struct LogPage {
  std::size_t record_count = 0;
  std::string records;  // Serialized.
  Position last_position;
  bool has_expired_payload = false;
  bool is_full = false;  // It ends at a limit of the page, so further commits would not change it.
};

// Blocks. Returns up to `max_record_count` transactions that end in (start.lsn, commit_lsn]. The page is
// shorter if it is large or reaches trimmed log, and empty only if there is no such transaction. `start` must
// be on the history, and `commit_lsn` a frame end. An error's message is the whole error line.
Result<LogPage> read_log_page(const log::Log& log, Position start, Lsn commit_lsn, Lsn payload_expiry_lsn,
                              std::size_t max_record_count, resp::Version version);

}  // namespace sitelog::execution
