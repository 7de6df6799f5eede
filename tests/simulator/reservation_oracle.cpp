#include "simulator/reservation_oracle.h"

#include "ledger/reservation_rows.h"
#include "simulator/violation.h"

namespace sitelog::simulator {

ReservationOracle::Request ReservationOracle::make_request(Random& random, std::int64_t log_time_us) {
  for (const std::string account : {"payer", "payee"}) {
    Request creation{"ACCOUNT.CREATE", account, "OVERDRAFT", "1000000", "HISTORY"};
    if (!answers_.contains(creation) && random.draw_percent(40)) return creation;
  }
  if (reservations_.empty() || random.draw_percent(40)) {
    const std::string id = fmt::format("r{}", reservations_.size());
    deadlines_ms_[id] = log_time_us / 1000 + static_cast<std::int64_t>(random.draw_index(2000));
    return reservations_.emplace_back(Request{"TRANSFER.RESERVE", id, "payer", "payee", "1", "DEADLINE",
                                              std::to_string(deadlines_ms_[id])});
  }
  const std::size_t age = random.draw_index(std::min<std::size_t>(reservations_.size(), 8));
  const Request& reservation = reservations_[reservations_.size() - 1 - age];
  if (random.draw_percent(20)) return reservation;
  return {random.draw_percent(80) ? "TRANSFER.SETTLE" : "TRANSFER.RELEASE", reservation[1]};
}

void ReservationOracle::observe_execution(const Request& request, bool is_declined,
                                          std::int64_t log_time_us) const {
  if (request[0] != "TRANSFER.SETTLE" && request[0] != "TRANSFER.RESERVE") return;
  const std::int64_t deadline_ms = deadlines_ms_.at(request[1]);
  CHECK_INVARIANT(is_declined || log_time_us < deadline_ms * 1000,
                  "{} {} succeeded at log time {} us, with the deadline {} ms", request[0], request[1],
                  log_time_us, deadline_ms);
}

bool ReservationOracle::is_forfeited(LedgerOracle::Answer answer) const {
  return !ledger_.is_on_history(answer.position) && log_.is_forfeited(answer.position.epoch);
}

void ReservationOracle::observe_answer(Epoch epoch, const Request& request, LedgerOracle::Answer answer) {
  // An answer without a position is `ERR unknown reservation`, which is not final.
  if (log_.is_forfeited(epoch) || answer.position == Position{}) return;
  CHECK_INVARIANT(ledger_.is_on_history(answer.position) && answer.position.lsn <= log_.get_final_lsn(),
                  "{} {} was answered with {}, which is not final", request[0], request[1],
                  format_position(answer.position));
  LedgerOracle::Answer& first = answers_.try_emplace(request, answer).first->second;
  if (is_forfeited(first)) first = answer;
  CHECK_INVARIANT(first == answer, "{} {} was answered with {} and with {}", request[0], request[1],
                  format_position(first.position), format_position(answer.position));
}

void ReservationOracle::check_database(const store::Database& database) const {
  for (const auto& [request, answer] : answers_) {
    const bool is_settlement = request[0] == "TRANSFER.SETTLE";
    if ((!is_settlement && request[0] != "TRANSFER.RELEASE") || is_forfeited(answer)) continue;
    store::ReadSet keys;
    const auto index = keys.add_key({store::KeySpace::kReservationEnd, request[1]});
    get_or_throw(database.read(keys, store::IoMode::kBlocking));
    const store::Version version = keys.get_version(index);
    const auto end = ledger::decode_reservation_end(version.value.value_or(""));
    const bool is_settled = end && end->cause == ledger::ReservationEnd::Cause::kSettled;
    CHECK_INVARIANT(
        end ? version.position == answer.position && is_settled == (is_settlement != answer.is_declined)
            : !is_settlement || answer.is_declined,
        "{} {} was answered at {} with is_declined={}, but is stored at {} with is_settled={}", request[0],
        request[1], format_position(answer.position), answer.is_declined, format_position(version.position),
        is_settled);
  }
}

bool has_due_reservation(const store::Database& database, std::int64_t log_time_us) {
  const std::string end_name = ledger::make_deadline_name(log_time_us / 1000 + 1, "");
  bool is_due = false;
  const auto snapshot = database.create_snapshot(store::KeySpace::kDeadline);
  get_or_throw(snapshot->scan({store::KeySpace::kDeadline, ""}, [&](const store::Row& row) {
    is_due = row.key.name < end_name;
    return false;
  }));
  return is_due;
}

}  // namespace sitelog::simulator
