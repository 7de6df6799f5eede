#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulator/ledger_oracle.h"
#include "simulator/scheduler.h"
#include "store/database.h"

namespace sitelog::simulator {

// Generates reservations between two accounts of their own, and checks that each ends once and that none
// settles late. A violation aborts the process.
class ReservationOracle {
 public:
  using Request = std::vector<std::string>;

  ReservationOracle(const LogOracle& log, const LedgerOracle& ledger) : log_(log), ledger_(ledger) {}

  // Returns a new request or a retry. Deadlines are shortly after `log_time_us`.
  Request make_request(Random& random, std::int64_t log_time_us);
  // A primary logged `request` at `log_time_us`, on any branch of the log.
  void observe_execution(const Request& request, bool is_declined, std::int64_t log_time_us) const;
  void observe_answer(Epoch epoch, const Request& request, LedgerOracle::Answer answer);
  // Checks that the committed state has every settlement that was confirmed, and none that was declined.
  void check_database(const store::Database& database) const;

 private:
  bool is_forfeited(LedgerOracle::Answer answer) const;

  const LogOracle& log_;
  const LedgerOracle& ledger_;
  std::map<std::string, std::int64_t> deadlines_ms_;  // By id.
  std::vector<Request> reservations_;
  std::map<Request, LedgerOracle::Answer> answers_;
};

// Returns whether the committed state has an open reservation that is due at `log_time_us`.
bool has_due_reservation(const store::Database& database, std::int64_t log_time_us);

}  // namespace sitelog::simulator
