#include "ledger/execute.h"

#include "base/check.h"
#include "ledger/execution.h"

namespace sitelog::ledger {
namespace {

Reply dispatch_command(const Command& command, Execution& execution, std::size_t max_reply_bytes) {
  switch (command.kind) {
    case CommandKind::kTransfer:
    case CommandKind::kTransferBatch:
      return execute_transfer(command, execution);
    case CommandKind::kTransferGet:
      return get_transfer(execution);
    case CommandKind::kTransferResolve:
      return resolve_transfer(execution);
    case CommandKind::kAccountCreate:
      return create_account(command, execution);
    case CommandKind::kAccountUpdate:
      return update_account(command, execution);
    case CommandKind::kAccountGet:
      return get_account(execution);
    case CommandKind::kGet:
      return get_value(execution);
    case CommandKind::kMultiGet:
      return get_values(command, execution, max_reply_bytes);
    case CommandKind::kExists:
      return count_present_keys(command, execution);
    case CommandKind::kSet:
    case CommandKind::kSetIfAbsent:
    case CommandKind::kSetIfPresent:
    case CommandKind::kSetIfEqual:
      return set_values(command, execution);
    case CommandKind::kCheck:
      return {OkReply{}};  // evaluate_check has passed.
    case CommandKind::kDelete:
      return delete_keys(command, execution);
    case CommandKind::kIncrement:
      return increment_value(command, execution);
  }
  fail_check(__FILE__, __LINE__, "command.kind", "not a CommandKind");
}

// Returns nullopt for the retry of a decided id, which gets its first outcome at any time.
std::optional<Reply> expire_write(const Command& command, Execution& execution, std::int64_t log_time_us) {
  using enum CommandKind;
  const bool is_transfer = command.kind == kTransfer || command.kind == kTransferBatch;
  const bool has_id = is_transfer || command.kind == kTransferResolve || command.kind == kAccountCreate;
  if (has_id && execution.get_version(0).value) return std::nullopt;
  if (is_transfer) return decline_expired_transfer(command, execution);
  return Reply{Error{fmt::format("EXPIRED the deadline {} has passed: log time is {}",
                                 command.deadline_us / 1000, log_time_us / 1000)},
               Effect::kExpired};
}

}  // namespace

std::optional<Reply> execute_command(const Command& command, const store::ReadSet& keys,
                                     store::ReadSet::Index first_index, store::Transaction& transaction,
                                     std::size_t max_reply_bytes, std::int64_t log_time_us) {
  Execution execution(keys, first_index, &transaction);
  std::optional<Reply> reply;
  if (log_time_us >= command.deadline_us) [[unlikely]]
    reply = expire_write(command, execution, log_time_us);
  if (!reply) reply.emplace(dispatch_command(command, execution, max_reply_bytes));
  if (execution.is_stale()) reply.reset();
  return reply;
}

std::optional<bool> evaluate_check(const Command& command, const store::ReadSet& keys,
                                   store::ReadSet::Index first_index, store::Transaction& transaction) {
  Execution execution(keys, first_index, &transaction);
  const bool is_met = has_expected_value(command, execution);
  return execution.is_stale() ? std::nullopt : std::optional(is_met);
}

Reply execute_read(const Command& command, const store::ReadSet& keys, store::ReadSet::Index first_index) {
  SITELOG_CHECK(!command.is_write, "kind={}", static_cast<int>(command.kind));
  Execution execution(keys, first_index, nullptr);
  return dispatch_command(command, execution, store::ReadSet::kMaxValueByteCount);
}

}  // namespace sitelog::ledger
