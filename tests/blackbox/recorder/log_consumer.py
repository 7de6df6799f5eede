"""LOG.READ consumers: one that stays on each node, and one that moves and records the reference log."""

import asyncio
import hashlib
import itertools
import marshal
import multiprocessing
import time
from typing import Any

from ..history import HistoryWriter, LogEntry, LogRead, Probe, Reply
from ..replies import decode_change, get_error_code, parse_map, parse_position
from .client import Client
from .connection import CONNECTION_ERRORS

STALL_TIMEOUT_SECONDS = 20
MAXIMUM_POSITION_LENGTH = 64
READ_COUNT = 200


def compute_digest(transaction: Reply) -> str:
    # Version 2 is the last whose output does not depend on object identity.
    return hashlib.sha1(marshal.dumps(transaction, 2)).hexdigest()[:12]


class SharedPosition:
    """A position that forked processes share. It is None until it is set."""

    def __init__(self) -> None:
        self._text: Any = multiprocessing.Array("c", MAXIMUM_POSITION_LENGTH)

    def get_position(self) -> str | None:
        return str(self._text.value.decode()) or None

    def set_position(self, position: str) -> None:
        self._text.value = position.encode()


class LogRange:
    """`end` is set when the run has ended. `reference` is the end of the reference log so far."""

    def __init__(self) -> None:
        self.start = ""
        self.reference = SharedPosition()
        self.end = SharedPosition()


class LogConsumer:
    def __init__(self, client: Client, writer: HistoryWriter, log_range: LogRange) -> None:
        self._client = client
        self._writer = writer
        self._range = log_range

    async def record_reference_log(self, prefix: str, entry_writer: HistoryWriter) -> None:
        """Moves to the next node whenever a reply is not full, which includes every failure.

        If its position becomes void, it starts again, so that the checker can name the lost writes.
        """
        nodes = itertools.cycle(self._client.endpoints.node_addresses)
        node, position = next(nodes), self._range.start
        progress = Progress(self._range.end)
        while not progress.has_finished(position):
            transactions, error_code = await self._read_log(node, position, timeout_seconds=2)
            if error_code == "BADPOSITION":
                entry_writer.discard_records()
                position = self._range.start
            for transaction in transactions:
                fields = parse_map(transaction)
                changes = [change for change in fields["changes"]
                           if decode_change(change)[0][1].startswith(prefix)]
                position = fields["position"]
                entry_writer.append_record(LogEntry(position, compute_digest(transaction), changes))
            self._range.reference.set_position(position)
            node = node if len(transactions) == READ_COUNT else next(nodes)

    async def follow_node(self, node: str) -> None:
        """Follows the node during the run, and then reads again what is on its disk."""
        for _ in range(2):
            position = self._range.start
            progress = Progress(self._range.end)
            while not progress.has_finished(position):
                transactions, error_code = await self._read_log(node, position, timeout_seconds=10)
                if error_code == "TRIMMED":
                    reference_position = self._range.reference.get_position() or position
                    position = max(position, reference_position, key=parse_position)
                elif transactions:
                    position = parse_map(transactions[-1])["position"]
            self._writer.append_record(
                Probe("readable_log", progress.has_reached_end(position), f"{node} stopped at {position}"))

    async def _read_log(self, node: str, position: str,
                        timeout_seconds: float) -> tuple[list[Reply], str | None]:
        """Returns the transactions, of which a failure gives none, and the error code."""
        try:
            async with self._client.borrow_session(node, timeout_seconds) as session:
                reply = await session.connection.execute_command(
                    ["LOG.READ", position, "COUNT", str(READ_COUNT), "BLOCK", "200"])
        except CONNECTION_ERRORS:
            reply = []
        error_code = get_error_code(reply)
        transactions = [] if error_code or reply is None else reply
        if error_code or transactions:
            entries = [[parse_map(entry)["position"], compute_digest(entry)] for entry in transactions]
            error = reply["error"] if error_code else None
            self._writer.append_record(LogRead(node, position, entries, time.monotonic(), error))
        if len(transactions) < READ_COUNT:
            await asyncio.sleep(0.1 if error_code else 0.02)
        return transactions, error_code


class Progress:
    """Ends a consumer at the end position, or once it has stalled after the end of the run."""

    def __init__(self, end: SharedPosition) -> None:
        self._end = end
        self._position = ""
        self._progress_time = time.monotonic()

    def has_finished(self, position: str) -> bool:
        if self._end.get_position() is None or position != self._position:
            self._position, self._progress_time = position, time.monotonic()
        has_stalled = time.monotonic() > self._progress_time + STALL_TIMEOUT_SECONDS
        return has_stalled or self.has_reached_end(position)

    def has_reached_end(self, position: str) -> bool:
        end_position = self._end.get_position()
        return end_position is not None and parse_position(position) >= parse_position(end_position)
