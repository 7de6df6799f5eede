"""Checks of payload expiry and of backups."""

from collections.abc import Iterator
from dataclasses import replace

from ..history import EXPIRED_DIGEST, History, Operation
from ..replies import (Account, ExpiredPayload, Reservation, Transfer, is_result,
                       normalize_reply, parse_position)
from .reference_log import ReferenceLog
from .replay import Replay
from .violation import Violation, describe_operation


def get_expired_transfers(operation: Operation) -> list[Transfer]:
    if not is_result(operation.reply) or not any(
            command[0] in ("TRANSFER.GET", "TRANSFER.RESOLVE") for command in operation.commands):
        return []
    reply = normalize_reply(operation)
    return [transfer for transfer in (reply if isinstance(reply, list) else [reply])
            if isinstance(transfer, Transfer) and isinstance(transfer.payload, ExpiredPayload)]


def check_payload_expiry(history: History, log: ReferenceLog, replay: Replay) -> Iterator[Violation]:
    """The model compares all other fields of a transfer whose payload has expired."""
    retention_seconds = history.run.payload_retention_seconds

    def is_early(index: int, time: float) -> bool:
        origin = replay.origins.get(index)
        return retention_seconds is None or (
            origin is not None and time < origin.invoke_time + retention_seconds)

    suffix = f"is too early for payload_retention {retention_seconds} s"
    for operation in history.operations:
        for transfer in get_expired_transfers(operation):
            if is_early(log.find_index(str(transfer.position)), operation.return_time):
                yield Violation("payload_expiry", f"{describe_operation(operation)} {suffix}")
    for read in history.log_reads:
        for position, digest in read.entries:
            if digest.endswith(EXPIRED_DIGEST) and (index := log.find_index(position)):
                # The expired payload may be that of a skipped transaction, which follows the previous entry.
                if is_early(index - bool(history.log_entries[index - 1].skipped_count), read.return_time):
                    yield Violation("payload_expiry", f"LOG.READ of {position} on {read.node} {suffix}")


def check_expiry_in_log_reads(history: History) -> Iterator[Violation]:
    """A reply that reaches a position at which a payload had expired must not contain that payload."""
    expiry_positions: dict[str | None, tuple[int, int]] = {}
    for operation in history.operations:
        for transfer in get_expired_transfers(operation) if operation.session_position else []:
            read_position = parse_position(str(operation.session_position))
            expiry_positions[transfer.position] = min(
                read_position, expiry_positions.get(transfer.position, read_position))
    for read in history.log_reads:
        for position, digest in read.entries:
            if (position in expiry_positions and not digest.endswith(EXPIRED_DIGEST)
                    and parse_position(read.entries[-1][0]) >= expiry_positions[position]):
                yield Violation("payload_expiry", f"{read.node} returned the expired payload of {position}")


def check_backups(history: History, log: ReferenceLog) -> Iterator[Violation]:
    for backup in history.backups:
        if not log.contains_position(backup.position) or parse_position(backup.position)[1] < parse_position(
                backup.confirmed_position)[1]:
            yield Violation("backup", f"{backup} lacks a confirmed write or is not in the final history")
    for read in history.restored_reads:
        operation, index = Operation([read.command], reply=read.reply), log.find_index(read.position)
        expected_reply, _ = log.execute_operation(operation, index)
        expected_position, reply = history.backups[-1].position, normalize_reply(operation)
        # The restored cluster has expired the open reservations, at positions of its own.
        if isinstance(expected_reply, Account):
            expected_reply = replace(expected_reply, reserved=0)
        elif isinstance(expected_reply, Reservation) and expected_reply.state == "open" and reply:
            expected_reply = Reservation("expired", reply.position)
        if read.position != expected_position or reply != expected_reply:
            yield Violation("backup", f"{read}, expected {expected_reply} at {expected_position}")
