"""What docs/gateway.md promises beyond a direct connection. The other checks cover its operations too."""

from collections.abc import Iterator

from ..history import GATEWAY, NO_REPLY, History
from ..replies import RESERVATION_COMMANDS, TRANSFER_COMMANDS, get_error_code, is_result
from .replay import Replay, get_request_token
from .violation import Violation, describe_operation

# The default of `gateway.hold_timeout`. The time counts from the oldest request of a pipeline.
HOLD_TIMEOUT_SECONDS = 30
RESENT_COMMANDS = (*TRANSFER_COMMANDS, *RESERVATION_COMMANDS, "TRANSFER.RESOLVE", "ACCOUNT.CREATE")


def check_gateway_errors(history: History) -> Iterator[Violation]:
    """Before the hold timeout, the only error is UNKNOWN, for a write that has no id."""
    for operation in history.operations:
        code = get_error_code(operation.reply)
        if operation.node != GATEWAY or is_result(operation.reply) or code == NO_REPLY:
            continue
        if operation.commands == [["ACCOUNT.SCAN"]] and "cursor" in str(operation.reply):
            continue
        is_held = operation.return_time - operation.invoke_time >= HOLD_TIMEOUT_SECONDS
        has_id = not operation.is_transaction and operation.commands[0][0] in RESENT_COMMANDS
        may_be_unknown = get_request_token(operation) is not None and not has_id
        if code in ("READONLY", "REDIRECT") or not (is_held or (code == "UNKNOWN" and may_be_unknown)):
            yield Violation("gateway_errors", describe_operation(operation))


def check_gateway_order(history: History, replay: Replay) -> Iterator[Violation]:
    """A connection's operations are recorded in the order in which they were sent."""
    last_indexes: dict[str, int] = {}
    for operation in history.operations:
        index = replay.get_entry_index(operation)
        # Otherwise the entry may come from another request: a retry, or a DEL of the same key.
        if operation.node != GATEWAY or index is None or not replay.is_only_request(operation):
            continue
        if index < last_indexes.get(operation.connection, 0):
            yield Violation("gateway_order",
                            f"{describe_operation(operation)} overtook an earlier write of its connection")
        last_indexes[operation.connection] = index
