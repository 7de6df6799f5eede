"""Finds the request behind each log entry, and replays the log order on the ledger model."""

from collections import defaultdict
from collections.abc import Iterator

from ..history import Operation
from ..replies import (RESERVATION_COMMANDS, ExpiredPayload, get_error_code, has_expired, is_indeterminate,
                       is_result)
from .ledger_model import EXPIRY_COMMAND
from .reference_log import ReferenceLog
from .violation import Violation, describe_operation

# What identifies a write, both in its request and in its log entry.
Token = tuple[str, ...]
# Each key of these spaces is written once.
IMMUTABLE_SPACES = ("transfer", "reservation")


def get_request_token(operation: Operation) -> Token | None:
    match operation.commands[-1]:
        case ["SET", _, value, *_]:
            return ("value", value)
        case ["TRANSFER" | "TRANSFER.BATCH" | "TRANSFER.RESOLVE", transfer_id, *_]:
            return ("transfer", transfer_id)
        case [name, transfer_id, *_] if name in RESERVATION_COMMANDS:
            return ("transfer", transfer_id)
        case ["ACCOUNT.CREATE", account, *_]:
            return ("account", account, "0")
        case ["ACCOUNT.UPDATE", account, _, overdraft, *_]:
            return ("account", account, overdraft)
        case ["INCRBY", _, increment]:
            return ("increment", increment)
        case ["DEL", key]:
            return ("deletion", key)
    return None


def get_entry_token(log: ReferenceLog, index: int) -> Token:
    changes = log.changes[index]
    # The tag key identifies a MULTI. Otherwise a transfer takes precedence over its accounts.
    key = max(changes, key=lambda key: (key[1].endswith(":tag"), key[0] in IMMUTABLE_SPACES))
    (kind, name), value = key, changes[key]
    if kind in IMMUTABLE_SPACES:
        return ("transfer", name)
    if kind == "account":
        return ("account", name, str(value.overdraft))
    if value is None:
        return ("deletion", name)
    if value.isdigit():
        return ("increment", str(int(value) - int(log.read_value(key, index - 1) or 0)))
    return ("value", value)


def has_failed_condition(operation: Operation) -> bool:
    """A nil reply is a failed SET condition or an aborted EXEC."""
    return operation.reply is None or (
        operation.commands[0][0] == "ACCOUNT.UPDATE" and get_error_code(operation.reply) == "CONFLICT")


def may_have_written(operation: Operation) -> bool:
    return is_indeterminate(operation.reply) or (
        is_result(operation.reply) and not has_failed_condition(operation) and not has_expired(operation))


def sort_by_payload_evidence(requests: list[Operation]) -> list[Operation]:
    """The replies show which arguments were logged. Attempts with equal arguments keep their order."""
    conflicting = [request.commands for request in requests if get_error_code(request.reply) == "CONFLICT"]
    accepted = [request.commands for request in requests
                if is_result(request.reply) and get_error_code(request.reply) != "CONFLICT"]
    return sorted(requests, key=lambda request: (request.commands not in accepted,
                                                 request.commands in conflicting))


class Replay:
    """`origins` maps each entry's index to the earliest request that can have produced it."""

    def __init__(self, log: ReferenceLog, operations: list[Operation]) -> None:
        self._log = log
        self._requests: dict[Token | None, list[Operation]] = defaultdict(list)
        for operation in sorted(operations, key=lambda operation: operation.invoke_time):
            self._requests[get_request_token(operation)].append(operation)
        self.origins: dict[int, Operation] = {}
        self._entry_indexes: dict[int, int] = {}
        self.violations = [violation for index in range(1, log.last_index + 1) if log.changes[index]
                           for violation in self._replay_entry(index)]

    def get_entry_index(self, operation: Operation) -> int | None:
        return self._entry_indexes.get(id(operation))

    def is_only_attempt(self, operation: Operation) -> bool:
        """True if no other request for the same write was sent before `operation` returned."""
        requests = self._requests[get_request_token(operation)]
        return len(requests) == 1 or requests[1].invoke_time > operation.return_time

    def is_only_request(self, operation: Operation) -> bool:
        return len(self._requests[get_request_token(operation)]) == 1

    def _replay_entry(self, index: int) -> Iterator[Violation]:
        log = self._log
        entry = f"entry {log.positions[index]} {str(log.changes[index])[:600]}"
        for key in log.changes[index]:
            if key[0] in IMMUTABLE_SPACES and log.get_versions(key)[0] != index:
                yield Violation("exactly_once", f"{entry} repeats {key[0]} {key[1]}")
                return
        token = get_entry_token(log, index)
        end = log.changes[index].get(("reservation", token[1]))
        # A late request logs the same entry as the primary does by itself, so an expiry has no origin.
        if end is not None and end.state == "expired":
            if not self._produces_entry(Operation([[EXPIRY_COMMAND, token[1]]]), index):
                yield Violation("ledger_model", f"{entry} is not the expiry of a due reservation")
            return
        requests = self._requests[token]
        candidates = self._find_deletions(requests, index) if token[0] == "deletion" else [
            request for request in requests if may_have_written(request)]
        expired_keys = [key for key, value in log.changes[index].items()
                        if key[0] == "transfer" and isinstance(value.payload, ExpiredPayload)]
        if expired_keys:
            candidates = sort_by_payload_evidence(candidates)
        origin = next((request for request in candidates if self._produces_entry(request, index)), None)
        if origin is None:
            refused = [request for request in requests if token[0] != "deletion" and not may_have_written(
                request) and self._produces_entry(request, index)]
            attempts = [describe_operation(request) for request in (refused or candidates)[:4]]
            if refused:
                yield Violation("refusal_has_no_effect", f"{entry} comes only from refused {attempts}")
            else:
                yield Violation("ledger_model", f"{entry} is not the result of any request; see {attempts}")
        elif id(origin) in self._entry_indexes:
            yield Violation("exactly_once", f"{entry} repeats {describe_operation(origin)}")
        else:
            self.origins[index] = origin
            self._entry_indexes[id(origin)] = index
            # A retry with another payload must conflict even if the log was read after the expiry.
            for key in expired_keys:
                _, execution = log.execute_operation(origin, index - 1, log.positions[index])
                log.changes[index][key] = execution.writes[key]

    def _find_deletions(self, requests: list[Operation], index: int) -> list[Operation]:
        """A DEL carries no unique value, so its POSITION identifies it, if that arrived."""
        position = self._log.positions[index]
        confirmed = [request for request in requests
                     if request.session_position == position and request.reply == 1]
        return confirmed or [request for request in requests if id(request) not in self._entry_indexes and (
            is_indeterminate(request.reply) or (request.reply == 1 and request.session_position is None))]

    def _produces_entry(self, request: Operation, index: int) -> bool:
        log = self._log
        _, execution = log.execute_operation(request, index - 1, log.positions[index])
        expected_changes = log.select_modified(execution.writes, index - 1)
        return expected_changes == log.select_modified(log.changes[index], index - 1)
