"""Checks the errors that docs/gateway.md allows a gateway to return."""

from .history import GATEWAYS, HOLD_TIMEOUT, READ_COMMANDS, READ_REFUSALS, WRITE_REFUSALS, split_deadline
from .injector import OPERATOR_COMMANDS


def is_always_resent(operation):
    """In a transaction of several writes, each must be certain to decide its id."""
    def has_id(command):
        name = split_deadline(command)[1][0]
        return name not in READ_COMMANDS and (name.startswith(b"TRANSFER") or name == b"ACCOUNT.CREATE")

    def can_stay_undecided(command):
        deadline_us, (name, *_) = split_deadline(command)
        can_expire = name in (b"TRANSFER.RELEASE", b"TRANSFER.RESOLVE", b"ACCOUNT.CREATE")
        return name in (b"TRANSFER.SETTLE", b"TRANSFER.RETURN") or (can_expire and deadline_us is not None)

    commands = [command for command in operation.commands if command[0] != b"POSITION"]
    return not operation.watch and all(map(has_id, commands)) and (
        len(commands) == 1 or not any(map(can_stay_undecided, commands)))


def check_error(operation, has_only_operator_commands, verdict):
    code = operation.error_code
    if code in ("REDIRECT", "READONLY"):
        verdict.add_violation("gateway_errors", f"a gateway returned {code}", operation)
    elif code == "UNKNOWN" and has_only_operator_commands:
        verdict.add_violation("planned_change", "a gateway did not learn the write's outcome", operation)
    elif code in WRITE_REFUSALS | READ_REFUSALS or (code == "UNKNOWN" and is_always_resent(operation)):
        is_future_time = "log time has not passed" in operation.reply.message
        if operation.end_time - operation.start_time < HOLD_TIMEOUT - 1 and not is_future_time:
            verdict.add_violation("gateway_errors", "a gateway failed a request before hold_timeout",
                                  operation)


def check_connection_failure(operation, faults, verdict):
    error, failure_time, timeout = operation.failure
    was_restarted = operation.node == GATEWAYS[1] and any(
        fault.name == "restart_gateway" and fault.start_time < failure_time for fault in faults)
    if not was_restarted and not (isinstance(error, TimeoutError) and timeout < HOLD_TIMEOUT):
        verdict.add_violation("gateway_errors", "a gateway closed a connection, or did not answer", operation)


def check_gateways(history, order, verdict):
    has_only_operator_commands = all(fault.name in OPERATOR_COMMANDS for fault in history.faults)
    pipeline_errors = {}  # The error with which a gateway gave up a write, by (connection, start time).
    for operation in history.operations:
        if not operation.is_through_gateway:
            continue
        pipeline, code = (operation.connection, operation.start_time), operation.error_code
        if operation.failure and pipeline not in pipeline_errors:
            check_connection_failure(operation, history.faults, verdict)
        if code:
            check_error(operation, has_only_operator_commands, verdict)
            if operation.is_write and (code in WRITE_REFUSALS or "hold_timeout" in operation.reply.message):
                pipeline_errors[pipeline] = operation.reply
        elif pipeline in pipeline_errors and operation.end_time and operation in order.logged_indexes:
            detail = f"a write ran after an earlier one of its pipeline got {pipeline_errors[pipeline]}"
            verdict.add_violation("gateway_order", detail, operation)
    verdict.counts["pipelines that a gateway gave up"] = len(pipeline_errors)
