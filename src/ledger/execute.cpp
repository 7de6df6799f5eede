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
      return set_values(command, execution);
    case CommandKind::kDelete:
      return delete_keys(command, execution);
    case CommandKind::kIncrement:
      return increment_value(command, execution);
  }
  fail_check(__FILE__, __LINE__, "command.kind", "not a CommandKind");
}

}  // namespace

std::optional<Reply> execute_command(const Command& command, const store::ReadSet& keys,
                                     store::ReadSet::Index first_index, store::Transaction& transaction,
                                     std::size_t max_reply_bytes) {
  Execution execution(keys, first_index, &transaction);
  std::optional<Reply> reply = dispatch_command(command, execution, max_reply_bytes);
  if (execution.is_stale()) reply.reset();
  return reply;
}

Reply execute_read(const Command& command, const store::ReadSet& keys, store::ReadSet::Index first_index) {
  SITELOG_CHECK(!command.is_write, "kind={}", static_cast<int>(command.kind));
  Execution execution(keys, first_index, nullptr);
  return dispatch_command(command, execution, store::ReadSet::kMaxValueByteCount);
}

}  // namespace sitelog::ledger
