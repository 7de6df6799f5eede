"""Sends operations over pooled connections and records each with its reply."""

import asyncio
import itertools
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

from ..history import GATEWAY, NO_REPLY, Command, HistoryWriter, Operation, Reply
from ..replies import list_deadlines
from .connection import CONNECTION_ERRORS, Connection, Security, open_connection

# Small pages split the checked accounts. Large ones skip the accounts of other workloads.
SMALL_PAGE_SIZE = "4"
LARGE_PAGE_SIZE = "10000"


@dataclass(frozen=True)
class Endpoints:
    node_addresses: dict[str, str]
    monitor_addresses: list[str]
    security: Security
    gateway_address: str = ""

    def get_address(self, node: str) -> str:
        return self.gateway_address if node == GATEWAY else self.node_addresses[node]


def format_commands(operation: Operation) -> list[Command]:
    commands = [command if deadline_ms is None else ["BEFORE", str(deadline_ms), *command]
                for command, deadline_ms in zip(operation.commands, list_deadlines(operation))]
    if operation.is_transaction:
        return [["MULTI"], *commands, ["EXEC"]]
    prefix = [] if operation.after_position is None else ["AFTER", operation.after_position]
    return [prefix + commands[0]]


@dataclass
class Session:
    """One connection, used by one task at a time."""

    connection: Connection
    node: str
    name: str
    is_readonly: bool
    writer: HistoryWriter

    async def execute_pipeline(self, operations: list[Operation]) -> None:
        """Sends all operations at once, each followed by POSITION. Records them even if it is cancelled."""
        self._begin_operations(operations)
        try:
            self.connection.send_commands([command for operation in operations
                                           for command in [*format_commands(operation), ["POSITION"]]])
            for operation in operations:
                replies = [await self.connection.read_reply() for _ in format_commands(operation)]
                operation.reply, operation.return_time = replies[-1], time.monotonic()
                position = await self.connection.read_reply()
                operation.session_position = position if isinstance(position, str) else None
        finally:
            for operation in operations:
                operation.return_time = operation.return_time or time.monotonic()
                self.writer.append_record(operation)

    async def scan_accounts(self, operation: Operation, prefix: str) -> None:
        """Records all pages of an ACCOUNT.SCAN as one operation, with the accounts under `prefix`."""
        self._begin_operations([operation])
        pages: list[Reply] = []
        while not pages or (isinstance(pages[-1], list) and pages[-1][0] != "0"):
            cursor = pages[-1][0] if pages else "0"
            page_size = LARGE_PAGE_SIZE if pages and not pages[-1][2] else SMALL_PAGE_SIZE
            command = ["ACCOUNT.SCAN", cursor, "COUNT", page_size, "MATCH", f"{prefix}*"]
            page = Operation([command], after_position=operation.after_position)
            pages.append(await self.connection.execute_command(format_commands(page)[0]))
        operation.reply = pages if isinstance(pages[-1], list) else pages[-1]
        operation.return_time = time.monotonic()
        self.writer.append_record(operation)

    def _begin_operations(self, operations: list[Operation]) -> None:
        for operation in operations:
            operation.node, operation.connection = self.node, self.name
            operation.is_readonly = self.is_readonly
            operation.invoke_time, operation.reply = time.monotonic(), {"error": NO_REPLY}


class Client:
    def __init__(self, name: str, endpoints: Endpoints, writer: HistoryWriter) -> None:
        self.endpoints = endpoints
        self._name = name
        self._writer = writer
        self._connection_numbers = itertools.count()
        self._idle_sessions: dict[tuple[str, bool], list[Session]] = defaultdict(list)

    @asynccontextmanager
    async def borrow_session(self, node: str, timeout_seconds: float,
                             is_readonly: bool = False) -> AsyncIterator[Session]:
        """Raises one of CONNECTION_ERRORS on a failure or a timeout, and then closes the connection."""
        idle_sessions = self._idle_sessions[node, is_readonly]
        while idle_sessions and idle_sessions[0].connection.is_closed():
            idle_sessions.pop(0).connection.close()
        async with asyncio.timeout(timeout_seconds):
            session = idle_sessions.pop(0) if idle_sessions else await self._open_session(node, is_readonly)
            try:
                yield session
            except BaseException:
                session.connection.close()
                raise
        idle_sessions.append(session)

    async def execute_operations(self, node: str, operations: list[Operation], timeout_seconds: float,
                                 is_readonly: bool = False) -> None:
        """An operation that gets no reply, sent or not, ends with the error NO_REPLY."""
        for operation in operations:
            operation.reply = {"error": NO_REPLY}
        try:
            async with self.borrow_session(node, timeout_seconds, is_readonly) as session:
                await session.execute_pipeline(operations)
        except CONNECTION_ERRORS:
            pass

    async def discover_primary(self, monitor_address: str) -> str | None:
        """Returns None if the monitor does not name a primary within a second."""
        try:
            async with asyncio.timeout(1):
                connection = await open_connection(monitor_address, self.endpoints.security)
                try:
                    reply = await connection.execute_command(
                        ["SENTINEL", "GET-MASTER-ADDR-BY-NAME", "sitelog"])
                finally:
                    connection.close()
        except CONNECTION_ERRORS:
            return None
        nodes = {address: node for node, address in self.endpoints.node_addresses.items()}
        return nodes[":".join(reply)] if isinstance(reply, list) else None

    async def _open_session(self, node: str, is_readonly: bool) -> Session:
        connection = await open_connection(self.endpoints.get_address(node), self.endpoints.security)
        if is_readonly:
            await connection.execute_command(["READONLY"])
        name = f"{self._name}.{next(self._connection_numbers)}"
        return Session(connection, node, name, is_readonly, self._writer)
