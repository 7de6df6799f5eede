// ACCOUNT.HISTORY and ACCOUNT.GET with AT. They keep no state: history rows never change.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "resp/request_parser.h"
#include "resp/writer.h"
#include "store/database.h"

namespace sitelog::ledger {

// Owns its data, so it may move to a worker thread.
struct HistoryQuery {
  std::string account;
  bool is_statement = false;  // Otherwise it asks for the account at `until`.
  std::optional<Position> after;
  std::optional<Position> until;
  std::uint64_t first_sequence = 1;
  std::uint64_t entry_count = 0;
};

// An error's message is the whole error line.
Result<HistoryQuery> parse_statement(resp::Arguments arguments);
Result<HistoryQuery> parse_past_account(resp::Arguments arguments);

// Blocks. The query's positions must be visible and on the cluster's history. Writes the reply and returns
// the position of the state that it read. After an error, whose message is the whole error line, discard the
// writer's output. Only a failed read has a code other than ErrorCode::kOther.
Result<Position> answer_history_query(const store::Database& database, const HistoryQuery& query,
                                      resp::Writer& writer);

}  // namespace sitelog::ledger
