"""Invariants that hold whatever the order of operations is."""

from collections.abc import Iterator

from ..history import History, Operation
from ..replies import (REFUSAL_CODES, TRANSFER_COMMANDS, Transfer, get_error_code, get_read_positions,
                       is_indeterminate, is_result, normalize_reply)
from .ledger_model import VOIDED_ERROR
from .reference_log import ReferenceLog
from .violation import Violation, describe_operation


def check_conservation(history: History, log: ReferenceLog) -> Iterator[Violation]:
    # The total balance of the accounts that exist in each state.
    opening_totals = [0] * len(log.changes)
    for index, changes in enumerate(log.changes):
        difference, opening_totals[index] = 0, opening_totals[index - 1]
        for key, account in changes.items():
            previous = log.read_value(key, index - 1) if key[0] == "account" else None
            if previous is not None:
                difference += account.balance - previous.balance
            elif key[0] == "account":
                opening_totals[index] += account.balance
        if difference != 0:
            yield Violation("conserved_money", f"{log.positions[index]} changes the total by {difference}")
    for operation in history.operations:
        if operation.commands == [["ACCOUNT.SCAN"]] and is_result(operation.reply):
            total = sum(account.balance for _, account in normalize_reply(operation))
            opening_total = opening_totals[log.find_index(get_read_positions(operation)[0])]
            if total != opening_total:
                yield Violation("conserved_money", f"{describe_operation(operation)}: the total is {total}, "
                                                   f"expected {opening_total}")


def get_final_status(operation: Operation) -> str | None:
    """Returns the final status of a transfer, if the operation reported one."""
    if operation.is_transaction or not is_result(operation.reply):
        return None
    reply = normalize_reply(operation)
    if isinstance(reply, Transfer):
        return reply.status
    if operation.commands[0][0] not in TRANSFER_COMMANDS or reply == "CONFLICT":
        return None
    if get_error_code(operation.reply) is None:
        return "committed"
    return "voided" if reply == VOIDED_ERROR else "declined"


def check_single_outcome(history: History) -> Iterator[Violation]:
    first_answers: dict[str, tuple[str, Operation]] = {}
    for operation in history.operations:
        status = get_final_status(operation)
        if status is not None:
            first_status, first = first_answers.setdefault(operation.commands[0][1], (status, operation))
            if status != first_status:
                yield Violation("single_outcome",
                                f"{describe_operation(first)} contradicts {describe_operation(operation)}")
    for operation in history.operations:
        for name, *arguments in operation.commands if is_indeterminate(operation.reply) else []:
            if name in TRANSFER_COMMANDS and arguments[0] not in first_answers:
                yield Violation("single_outcome", f"{describe_operation(operation)} was never resolved")


def check_error_codes(history: History) -> Iterator[Violation]:
    """The workload sends only valid commands and only positions that a node reported as committed."""
    for operation in history.operations:
        is_expected = is_result(operation.reply) or is_indeterminate(operation.reply)
        if operation.commands == [["ACCOUNT.SCAN"]] and "cursor" in str(operation.reply):
            continue
        if not is_expected and get_error_code(operation.reply) not in REFUSAL_CODES:
            yield Violation("documented_errors", describe_operation(operation))
    for read in history.log_reads:
        if read.error is not None and read.error.split()[0] not in REFUSAL_CODES | {"TRIMMED"}:
            yield Violation("documented_errors", f"{read}")
