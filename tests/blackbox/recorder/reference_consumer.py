"""The LOG.READ consumer that moves between the nodes and records the reference log."""

import asyncio
import itertools
import time
from collections import deque
from collections.abc import Callable

from ..history import HistoryWriter, LogEntry, Probe
from ..replies import decode_change, parse_map, parse_position
from .client import Client
from .connection import decode_reply
from .log_consumer import LogConsumer, LogRange, LogReply, Progress
from .log_cursor import get_transaction_position, get_transaction_time_us

READ_TIMEOUT_SECONDS = 2
FAILED_NODE_RETRY_SECONDS = 8
# One request at a time reads about 40 MB/s between machines, so a backlog is read in concurrent ranges.
RANGE_BYTES = 16 << 20
CONCURRENT_RANGE_COUNT = 6


class ReferenceConsumer(LogConsumer):
    def __init__(self, client: Client, writer: HistoryWriter, log_range: LogRange, prefix: str) -> None:
        super().__init__(client, writer, log_range, prefix)
        self._nodes = itertools.cycle(client.endpoints.node_addresses)
        self._retry_times = dict.fromkeys(client.endpoints.node_addresses, 0.0)
        self._progress = Progress(log_range.end)
        # Confirmed positions, at least RANGE_BYTES apart.
        self._boundaries: deque[str] = deque()
        self._log_time_us = 0

    async def record_reference_log(self, entry_writer: HistoryWriter,
                                   get_confirmed_position: Callable[[], str]) -> None:
        """If a position becomes void, it starts again, so that the checker can name the lost writes."""
        sampler = asyncio.create_task(self._sample_boundaries(get_confirmed_position))
        ranges: deque[asyncio.Task[list[LogReply]]] = deque()
        while not self._progress.has_finished(self._cursor.position):
            if not ranges:
                start = self._cursor.position
            while self._boundaries and len(ranges) < CONCURRENT_RANGE_COUNT:
                end = self._boundaries.popleft()
                if parse_position(end) > parse_position(start):
                    ranges.append(asyncio.create_task(self._read_range(start, end)))
                    start = end
            replies = await (ranges.popleft() if ranges else self._read_range(start, None))
            for reply in replies:
                await self._record_entries(reply, entry_writer)
            if replies and replies[-1].error_code == "BADPOSITION":
                while ranges:
                    ranges.pop().cancel()
                self._boundaries.clear()
                entry_writer.discard_records()
                self._log_time_us = 0
                self._cursor.seek_position(self._range.start)
            self._range.reference.set_position(self._cursor.selected_position)
        sampler.cancel()

    async def _sample_boundaries(self, get_confirmed_position: Callable[[], str]) -> None:
        boundary = self._range.start
        while True:
            await asyncio.sleep(0.05)
            position = get_confirmed_position()
            if parse_position(position)[1] >= parse_position(boundary)[1] + RANGE_BYTES:
                boundary = position
                self._boundaries.append(boundary)

    async def _read_range(self, position: str, end: str | None) -> list[LogReply]:
        """Reads from `position` to `end` or beyond, or one reply if `end` is None.

        It ends early only at BADPOSITION, or when the consumer has finished.
        """
        replies, node = [], self._choose_node()
        while not self._progress.has_finished(self._cursor.position):
            reply = await self._read_log(node, position, READ_TIMEOUT_SECONDS)
            if reply.transactions or reply.error_code == "BADPOSITION":
                replies.append(reply)
            if reply.transactions:
                position = get_transaction_position(reply.transactions[-1])
            self._retry_times[node] = time.monotonic() + FAILED_NODE_RETRY_SECONDS if reply.error_code else 0
            if end is None or reply.error_code == "BADPOSITION" or (
                    parse_position(position) >= parse_position(end)):
                break
            node = node if reply.is_full else self._choose_node()
        return replies

    def _choose_node(self) -> str:
        """Returns the next node that has not failed recently, or the next node if all have."""
        for node in itertools.islice(self._nodes, len(self._retry_times)):
            if self._retry_times[node] < time.monotonic():
                return node
        return next(self._nodes)

    async def _record_entries(self, reply: LogReply, entry_writer: HistoryWriter) -> None:
        """Drops the transactions that the previous range read beyond its end, and a reply after a gap."""
        cursor_key = parse_position(self._cursor.position)
        if parse_position(reply.after_position) > cursor_key:
            return
        transactions = list(itertools.dropwhile(
            lambda encoded: parse_position(get_transaction_position(encoded)) <= cursor_key,
            reply.transactions)) if reply.after_position != self._cursor.position else reply.transactions
        self._probe_log_time(transactions)
        for transaction in self._consume_transactions(reply.node, transactions):
            fields = parse_map(await decode_reply(transaction.encoded_map))
            changes = [change for change in fields["changes"]
                       if decode_change(change)[0][1].startswith(self._prefix)]
            entry_writer.append_record(LogEntry(transaction.position, transaction.digest, changes,
                                                transaction.skipped_count, fields["time"]))

    def _probe_log_time(self, transactions: list[bytes]) -> None:
        """Covers the transactions of other workloads too, which the checker does not see."""
        for transaction in transactions:
            previous_time_us, self._log_time_us = self._log_time_us, get_transaction_time_us(transaction)
            if self._log_time_us < previous_time_us:
                detail = f"{get_transaction_position(transaction)} has time {self._log_time_us}"
                self._writer.append_record(Probe("log_time", False, f"{detail} after {previous_time_us}"))
