// The replies of LOG.READ and LOG.POSITION.
#pragma once

#include <string>

#include "execution/committed_log.h"
#include "execution/request.h"
#include "ledger/payload_dictionary.h"
#include "resp/writer.h"

namespace sitelog::execution {

struct LogPage {
  std::size_t record_count = 0;
  std::string records;  // Serialized.
  Position last_position;
  bool has_expired_payload = false;
  bool is_full = false;  // It ends at a limit of the page, so further commits would not change it.
};

// Blocks. Returns the transactions that `request` asks for and that end at or below `commit_lsn`, a frame
// end. The page is shorter if it is large or reaches trimmed log, and empty only if there is no such
// transaction. The request's positions must be on the history.
//
// An error has ErrorCode::kIo and a reason if this node cannot read the log. Otherwise its message is the
// whole error line: TRIMMED with ErrorCode::kNotFound, or BADPOSITION with ErrorCode::kOther.
Result<LogPage> read_log_page(const CommittedLog& log, const ReadState::LogRead& request, Lsn commit_lsn,
                              Lsn payload_expiry_lsn, resp::Version version,
                              const ledger::DictionaryFinder& find_dictionary = {});

// Blocks. Returns the end of the last frame whose log time is at most `time_us`, or nullopt if no frame below
// `commit_lsn` is later, so that the answer could still change. Its errors are those of read_log_page.
Result<std::optional<Position>> find_position_at_time(const CommittedLog& log, std::int64_t time_us,
                                                      Lsn commit_lsn);

}  // namespace sitelog::execution
