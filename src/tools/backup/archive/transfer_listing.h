// sitelog archive transfers
#pragma once

#include <functional>
#include <optional>

#include "admin/report.h"
#include "tools/backup/archive/archived_history.h"

namespace sitelog::admin {

struct TransferQuery {
  std::optional<std::int64_t> start_time_us;
  std::optional<std::int64_t> end_time_us;  // Inclusive.
  std::optional<std::string> id;
  bool has_payloads = false;
};

// Both arguments are as in decode_transaction.
using TransferVisitor = std::function<void(const Json& transaction, const Json& change)>;

// Visits the matching transfers and ends of reservations in log order. Returns a description of each part of
// the queried log that the archive lacks. Throws if an object is unreadable.
std::vector<std::string> list_transfers(ArchivedHistory& history, const TransferQuery& query,
                                        const TransferVisitor& visit);

}  // namespace sitelog::admin
