"""LOG.READ consumers: one that stays on each node, and one that moves and records the reference log."""

import asyncio
import hashlib
import random
import time
from collections.abc import Callable

from ..history import HistoryWriter, LogEntry, LogRead, Reply
from ..replies import decode_change, get_error_code, parse_map, parse_position
from .client import Client
from .connection import CONNECTION_ERRORS

STALL_TIMEOUT_SECONDS = 20


def compute_digest(transaction: Reply) -> str:
    return hashlib.blake2b(repr(transaction).encode(), digest_size=6).hexdigest()


class LogConsumers:
    """`get_end_position` returns None until the run has ended."""

    def __init__(self, client: Client, writer: HistoryWriter, prefix: str, start_position: str,
                 get_end_position: Callable[[], str | None]) -> None:
        self._client = client
        self._writer = writer
        self._prefix = prefix
        self._start_position = start_position
        self._reference_position = start_position
        self._get_end_position = get_end_position
        self._nodes = list(client.endpoints.node_addresses)

    async def run_consumers(self) -> None:
        await asyncio.gather(self._record_reference_log(), *map(self._follow_node, self._nodes))

    async def _record_reference_log(self) -> None:
        generator = random.Random(0)
        progress = Progress(self._get_end_position)
        while not progress.has_finished(self._reference_position):
            node = generator.choice(self._nodes)
            transactions = await self._read_log(node, self._reference_position, timeout_seconds=1)
            for transaction in transactions or []:
                fields = parse_map(transaction)
                changes = [change for change in fields["changes"]
                           if decode_change(change)[0][1].startswith(self._prefix)]
                self._reference_position = fields["position"]
                self._writer.append_record(LogEntry(fields["position"], compute_digest(transaction), changes))

    async def _follow_node(self, node: str) -> None:
        """Follows the node during the run, and then reads again what is on its disk."""
        for _ in range(2):
            position = self._start_position
            progress = Progress(self._get_end_position)
            while not progress.has_finished(position):
                transactions = await self._read_log(node, position, timeout_seconds=10)
                if transactions is None:
                    position = max(position, self._reference_position, key=parse_position)
                elif transactions:
                    position = parse_map(transactions[-1])["position"]

    async def _read_log(self, node: str, position: str, timeout_seconds: float) -> list[Reply] | None:
        """Returns None for TRIMMED, and no transactions for any other failure."""
        try:
            async with self._client.borrow_session(node, timeout_seconds) as session:
                reply = await session.connection.execute_command(
                    ["LOG.READ", position, "COUNT", "500", "BLOCK", "200"])
        except CONNECTION_ERRORS:
            reply = []
        error_code = get_error_code(reply)
        transactions = [] if error_code or reply is None else reply
        if error_code or transactions:
            entries = [[parse_map(entry)["position"], compute_digest(entry)] for entry in transactions]
            error = reply["error"] if error_code else None
            self._writer.append_record(LogRead(node, position, entries, time.monotonic(), error))
        if len(transactions) < 100:
            await asyncio.sleep(0.1 if error_code else 0.02)
        return None if error_code == "TRIMMED" else transactions


class Progress:
    """Ends a consumer at the end position, or once it has stalled after the end of the run."""

    def __init__(self, get_end_position: Callable[[], str | None]) -> None:
        self._get_end_position = get_end_position
        self._position = ""
        self._progress_time = time.monotonic()

    def has_finished(self, position: str) -> bool:
        end_position = self._get_end_position()
        if end_position is None or position != self._position:
            self._position, self._progress_time = position, time.monotonic()
        if end_position is None:
            return False
        has_stalled = time.monotonic() > self._progress_time + STALL_TIMEOUT_SECONDS
        return has_stalled or parse_position(position) >= parse_position(end_position)
