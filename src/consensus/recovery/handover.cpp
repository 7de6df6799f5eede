#include "consensus/recovery/handover.h"

#include "consensus/recovery/operation_check.h"

namespace sitelog::consensus {

std::optional<Operation> find_handover(const RecoveryContext& context) {
  const std::string& primary = context.record.primary();
  if (!context.is_writable() || !context.find_last_primary_status()->is_stopping()) return std::nullopt;
  // It names no successor, so that the recovery can choose another if the expected one fails.
  Operation operation;
  operation.set_cause(fmt::format("primary {} was stopping", primary));
  operation.set_replaced_primary(primary);
  const auto plan = probe_recovery(context, operation, /*excluded_node=*/primary);
  if (!plan || !plan->can_meet_rule) return std::nullopt;
  Operation switchover = operation;
  switchover.set_primary(plan->get_primary());
  return check_operation(context, switchover) ? std::optional(operation) : std::nullopt;
}

}  // namespace sitelog::consensus
