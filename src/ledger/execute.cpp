#include "ledger/execute.h"

#include "base/check.h"
#include "ledger/execution.h"

namespace sitelog::ledger {
namespace {

Reply dispatch_command(const Command& command, Execution& execution, std::size_t max_reply_bytes) {
  switch (command.kind) {
    case CommandKind::kTransfer:
    case CommandKind::kTransferBatch:
    case CommandKind::kTransferReserve:
    case CommandKind::kTransferReturn:
      return execute_transfer(command, execution);
    case CommandKind::kTransferSettle:
    case CommandKind::kTransferRelease:
    case CommandKind::kReservationExpire:
      return end_reservation(command, execution);
    case CommandKind::kReservationGet:
      return get_reservation(execution);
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
    case CommandKind::kSetDictionary:
      return set_dictionary(command, execution);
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

// For a command whose deadline has passed. The retry of a decided id gets its first outcome at any time.
bool is_refused_as_expired(const Command& command, Execution& execution) {
  if (!command.is_decided_by_id()) return true;
  const bool checks_deadline_itself = command.kind <= CommandKind::kReservationExpire;
  return !checks_deadline_itself && !execution.get_version(kIdIndex).value;
}

}  // namespace

Reply make_expired_reply(const Command& command, const Execution& execution) {
  return {Error{fmt::format("EXPIRED the deadline {} has passed: log time is {}", command.deadline_us / 1000,
                            execution.get_log_time_us() / 1000)},
          Effect::kExpired};
}

Reply Execution::make_row_reply(std::uint32_t index, RowReply::Kind kind, std::size_t field_bytes,
                                Effect effect, const std::optional<PayloadHash>& payload_hash) {
  const store::Version version = get_version(index);
  // The applier can evict the row after the caller's load. The execution is then stale, and is repeated.
  if (is_stale_) return {NullReply{}};
  auto reply = std::make_unique<RowReply>(RowReply{kind, std::string(*version.value), field_bytes});
  if (kind == RowReply::Kind::kOpenReservation) return {std::move(reply), effect, version.position};
  if (version.position != store::kPendingPosition) {
    reply->reference = version.payload;
    reply->payload_hash = payload_hash;
  } else if (const store::Payload payload = transaction_->get_pending_payload(get_key(index));
             !payload.bytes.empty()) {
    reply->payload = payload.bytes;  // It is plain, because nothing inside MULTI is compressed.
  }
  return {std::move(reply), effect, version.position};
}

std::optional<Reply> execute_command(Command& command, const store::ReadSet& keys,
                                     store::ReadSet::Index first_index, store::Transaction& transaction,
                                     std::size_t max_reply_bytes, std::int64_t log_time_us) {
  Execution execution(keys, first_index, &transaction, log_time_us);
  // This does not depend on the command's outcome, so one run of a long EXEC finds the keys of all its steps.
  if (command.refers_to_transfer() &&
      command.adopt_accounts(execution.get_version(command.get_referenced_index()).value)) {
    return std::nullopt;
  }
  std::optional<Reply> reply(execution.has_passed(command.deadline_us) &&
                                     is_refused_as_expired(command, execution)
                                 ? make_expired_reply(command, execution)
                                 : dispatch_command(command, execution, max_reply_bytes));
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
