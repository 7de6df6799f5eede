#include "execution/transaction_runner.h"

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

}  // namespace

std::optional<RunSummary> run_request(Request& request, store::Transaction& transaction,
                                      std::size_t max_reply_bytes) {
  RunSummary summary{.has_mutable_reply = !request.watches.empty()};
  store::ReadSet::Index key_index = request.first_key_index;
  const std::optional<bool> has_changed = has_watched_key_changed(request, transaction, key_index);
  if (!has_changed) return std::nullopt;
  if (*has_changed) {
    request.outcome = Request::Outcome::kAborted;
    return summary;
  }

  if (request.is_exec) summary.reply_bytes = resp::count_number_bytes(std::ssize(request.steps));
  for (Step& step : request.steps) {
    if (summary.reply_bytes > max_reply_bytes) break;
    if (step.kind != Step::Kind::kCommand) {
      summary.reply_bytes += step.count_reply_bytes();
      continue;
    }
    std::optional<ledger::Reply> reply = ledger::execute_command(
        step.command, *request.keys, key_index, transaction, max_reply_bytes - summary.reply_bytes);
    if (!reply) return std::nullopt;
    key_index += step.command.get_key_count();
    summary.has_mutable_reply |= reply->effect == ledger::Effect::kReadOnly;
    if (reply->effect == ledger::Effect::kImmutable && step.command.is_write &&
        reply->position != store::kPendingPosition)
      summary.retried_lsn = std::max(summary.retried_lsn.value_or(Lsn{}), reply->position.lsn);
    summary.reply_bytes += reply->get_byte_count();
    step.reply = std::move(*reply);
  }
  return summary;
}

}  // namespace sitelog::execution
