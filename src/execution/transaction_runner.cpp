#include "execution/transaction_runner.h"

#include "base/mutation.h"
#include "ledger/execute.h"

namespace sitelog::execution {
namespace {

// Advances `key_index` past the watched keys. Returns nullopt if the prefetch is stale.
std::optional<bool> has_watched_key_changed(const Request& request, store::Transaction& transaction,
                                            store::ReadSet::Index& key_index) {
  for (const auto& watch : request.watches) {
    for (std::size_t count = 0; count < watch->keys.size(); ++count) {
      const auto has_changed = transaction.has_changed_since(*request.keys, key_index++, watch->lsn);
      if (has_changed != false) return has_changed;
    }
  }
  return false;
}

// `key_index` is that of the first step. Returns nullopt if the prefetch is stale.
std::optional<bool> has_failed_check(const Request& request, store::Transaction& transaction,
                                     store::ReadSet::Index key_index) {
  for (const Step& step : request.steps) {
    if (step.command.kind == ledger::CommandKind::kCheck) {
      const auto is_met = ledger::evaluate_check(step.command, *request.keys, key_index, transaction);
      if (!is_met) return std::nullopt;
      if (!*is_met) return true;
    }
    key_index += step.command.get_key_count();
  }
  return false;
}

// Invariant: a write with an id may be resent unseen only if it has decided that id for good, because only
// then does each later execution find the same record. EXPIRED and an absent reservation decide nothing.
// Otherwise: SETTLE r finds no reservation or is late, the client's next write commits, the link ends,
// another client reserves or ends r, and the resent SETTLE reports an outcome that follows that next write.
bool leaves_id_undecided(const ledger::Command& command, const ledger::Reply& reply) {
  return command.is_decided_by_id() && reply.effect != ledger::Effect::kLogged &&
         reply.effect != ledger::Effect::kImmutable && !is_mutated("follow_undecided_write");
}

}  // namespace

std::optional<RunSummary> run_request(Request& request, store::Transaction& transaction,
                                      std::size_t max_reply_bytes, std::int64_t log_time_us) {
  RunSummary summary{.has_mutable_reply = !request.watches.empty()};
  store::ReadSet::Index key_index = request.first_key_index;
  std::optional<bool> is_aborted = has_watched_key_changed(request, transaction, key_index);
  if (request.is_exec && is_aborted == false) is_aborted = has_failed_check(request, transaction, key_index);
  if (!is_aborted) return std::nullopt;
  if (*is_aborted) {
    request.outcome = Request::Outcome::kAborted;
    return RunSummary{.has_mutable_reply = true};
  }

  if (request.is_exec) summary.reply_bytes = resp::count_number_bytes(std::ssize(request.steps));
  bool is_stale = false;
  request.order.is_undecided = false;
  for (Step& step : request.steps) {
    if (summary.reply_bytes > max_reply_bytes) break;
    if (step.kind != Step::Kind::kCommand) {
      summary.reply_bytes += step.count_reply_bytes();
      continue;
    }
    const store::ReadSet::Index first_index =
        std::exchange(key_index, key_index + step.command.get_key_count());
    std::optional<ledger::Reply> reply =
        ledger::execute_command(step.command, *request.keys, first_index, transaction,
                                max_reply_bytes - summary.reply_bytes, log_time_us);
    if (!reply && !step.command.refers_to_transfer()) return std::nullopt;
    // The later steps may lack accounts too. One repetition for each would take quadratic time.
    is_stale |= !reply;
    if (!reply) continue;
    summary.has_mutable_reply |= reply->effect == ledger::Effect::kReadOnly;
    request.order.is_undecided |= leaves_id_undecided(step.command, *reply);
    summary.has_expired_reply |= reply->effect == ledger::Effect::kExpired;
    if (reply->effect == ledger::Effect::kImmutable && step.command.is_write &&
        reply->position != store::kPendingPosition)
      summary.retried_lsn = std::max(summary.retried_lsn.value_or(Lsn{}), reply->position.lsn);
    summary.reply_bytes += reply->get_byte_count();
    step.reply = std::move(*reply);
  }
  return is_stale ? std::nullopt : std::optional(summary);
}

}  // namespace sitelog::execution
