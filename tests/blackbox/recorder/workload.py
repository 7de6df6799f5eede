"""One client process: open-loop load on the primary and the gateway, and load on every node in any role."""

import asyncio
import itertools
import random
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Event

from ..history import GATEWAY, Command, Operation
from ..replies import (TRANSFER_COMMANDS, get_error_code, is_indeterminate, is_result, parse_map,
                       parse_position)
from .client import Client
from .connection import CONNECTION_ERRORS
from .generator import KeySpace, OperationGenerator
from .shared_position import SharedPosition

# Short timeouts abandon requests that may still land. The long one outlasts `commit_timeout`.
TIMEOUT_CHOICES_SECONDS = [0.3, 2, 15]
# Outlasts every pause, so that a deposed primary answers the requests that it received while paused.
ATTACHED_TIMEOUT_SECONDS = 45
ATTACHED_RATE_PER_NODE = 8
MAXIMUM_TASKS_PER_NODE = 120
FINAL_TIMEOUT_SECONDS = 40
FINAL_PIPELINE_LENGTH = 200
FINAL_RESERVATION_COUNT = 3  # Of each outcome that checker/coverage.py requires.
READ_RUN_LENGTHS = (60, 80)
OLD_RETRIES_PER_SECOND = 5
OLD_RETRIES_PER_EPOCH = 100
# When a reservation is ended, from its deadline: at once, in a race with log time, or with the expiry job.
ENDING_OFFSETS_SECONDS = [-3, -3, -0.02, -0.005, -0.001, 0, 0.1, 0.2]
ENDING_COMMANDS = [[], ["SETTLE"], ["SETTLE"], ["SETTLE"], ["SETTLE", "SETTLE"], ["SETTLE", "RELEASE"],
                   ["RELEASE"]]

Action = Callable[[str, float], Awaitable[None]]


@dataclass
class SharedState:
    stop_event: Event
    # The latest invoke time of a transfer that was confirmed on its first attempt.
    confirmed_time: "Synchronized[float]"
    # The position of a recent such transfer.
    confirmed_position: SharedPosition
    # As `confirmed_time`, for the transfers that were sent to the gateway instead of a node.
    gateway_confirmed_time: "Synchronized[float]"


class Workload:
    def __init__(self, client: Client, key_space: KeySpace, operations: OperationGenerator,
                 generator: random.Random, shared_state: SharedState) -> None:
        self._client = client
        self._key_space = key_space
        self._operations = operations
        self._generator = generator
        self._shared_state = shared_state
        self._nodes = list(client.endpoints.node_addresses)
        self._primary = self._nodes[0]
        self._newest_position = "0-0"
        self._tasks: set[asyncio.Task[None]] = set()
        self._task_counts: Counter[tuple[str, bool]] = Counter()
        self._transfer_ids: set[str] = set()
        self._indeterminate_ids: set[str] = set()
        self._unresolved_transfers: dict[str, list[str]] = {}
        self._reservations: list[tuple[str, int]] = []  # Id and deadline.

    async def run_workload(self, rate: float, gateway_rate: float) -> None:
        async with asyncio.TaskGroup() as group:
            discovery = group.create_task(self._follow_primary())
            loads = [self._generate_load(group, ATTACHED_RATE_PER_NODE, node) for node in self._nodes]
            loads += [self._generate_load(group, gateway_rate, GATEWAY)] if gateway_rate else []
            await asyncio.gather(self._generate_load(group, rate, None), self._retry_old_transfers(), *loads)
            for task in self._tasks:
                task.cancel()
            # A timeout ends the process with an error, which fails the "recorder" probe.
            async with asyncio.timeout(FINAL_TIMEOUT_SECONDS + len(self._transfer_ids) / 500):
                await self._read_final_state()
            discovery.cancel()

    async def _follow_primary(self) -> None:
        while True:
            monitor_address = self._generator.choice(self._client.endpoints.monitor_addresses)
            self._primary = await self._client.discover_primary(monitor_address) or self._primary
            await asyncio.sleep(0.2)

    async def _generate_load(self, group: asyncio.TaskGroup, rate: float, attached_node: str | None) -> None:
        actions: list[Action] = [self._write_then_read, self._send_new_transfer, self._read,
                                 self._send_pipeline, self._compare_and_set, self._retry_unresolved,
                                 self._read_after, self._read_stale, self._scan, self._send_read_run,
                                 self._access_large_value, self._write_conditionally, self._race_settlement]
        weights = ([15, 15, 25, 3, 2, 5, 15, 15, 5, 0.2, 1.5, 2, 2] if attached_node
                   else [40, 10, 20, 5, 5, 5, 0, 0, 1, 0.3, 0.5, 5, 8])
        if attached_node == GATEWAY:
            weights = [25, 15, 15, 20, 5, 5, 5, 5, 1, 0.3, 0.5, 5, 8]
        while not self._shared_state.stop_event.is_set():
            await asyncio.sleep(self._generator.expovariate(rate))
            node, is_attached = attached_node or self._primary, attached_node is not None
            timeout = ATTACHED_TIMEOUT_SECONDS if is_attached else self._generator.choice(
                TIMEOUT_CHOICES_SECONDS)
            if node == GATEWAY:  # Some clients close with requests in flight; others outlast a hold.
                timeout = self._generator.choice([*TIMEOUT_CHOICES_SECONDS, ATTACHED_TIMEOUT_SECONDS])
            if self._task_counts[node, is_attached] < MAXIMUM_TASKS_PER_NODE:
                action = self._generator.choices(actions, weights)[0]
                task = group.create_task(self._run_action(action, node, timeout, is_attached))
                self._tasks.add(task)
                task.add_done_callback(self._tasks.remove)

    async def _retry_old_transfers(self) -> None:
        """A node that was restarted or rebuilt must still know every id when it becomes the primary."""
        retried_epoch = 0
        while not self._shared_state.stop_event.is_set():
            await asyncio.sleep(1 / OLD_RETRIES_PER_SECOND)
            epoch = parse_position(self._newest_position)[0]
            count = OLD_RETRIES_PER_EPOCH if epoch > retried_epoch > 0 else 1
            await self._execute(self._primary, [self._operations.create_old_retry() for _ in range(count)], 2)
            retried_epoch = epoch

    async def _run_action(self, action: Action, node: str, timeout: float, is_attached: bool) -> None:
        self._task_counts[node, is_attached] += 1
        try:
            await action(node, timeout)
        except CONNECTION_ERRORS:
            pass
        finally:
            self._task_counts[node, is_attached] -= 1

    async def _execute(self, node: str, operations: list[Operation], timeout: float,
                       is_readonly: bool = False) -> None:
        try:
            await self._client.execute_operations(node, operations, timeout, is_readonly)
        finally:
            for operation in operations:
                self._observe_operation(operation)

    def _observe_operation(self, operation: Operation) -> None:
        if operation.session_position is not None:
            self._newest_position = max(self._newest_position, operation.session_position, key=parse_position)
        for command in operation.commands:
            if command[0] in TRANSFER_COMMANDS:
                self._transfer_ids.add(command[1])
                if is_indeterminate(operation.reply):
                    self._indeterminate_ids.add(command[1])
                    self._unresolved_transfers[command[1]] = command
                elif is_result(operation.reply) and not operation.is_transaction:
                    self._unresolved_transfers.pop(command[1], None)

    async def _send_new_transfer(self, node: str, timeout: float) -> None:
        operation = Operation([self._operations.create_transfer()])
        await self._execute(node, [operation], timeout)
        if get_error_code(operation.reply) is None:
            state = self._shared_state
            confirmed_time = state.gateway_confirmed_time if node == GATEWAY else state.confirmed_time
            with confirmed_time.get_lock():
                confirmed_time.value = max(confirmed_time.value, operation.invoke_time)
            self._shared_state.confirmed_position.set_position(operation.reply)

    async def _write_then_read(self, node: str, timeout: float) -> None:
        write = self._operations.create_write()
        await self._execute(node, [write], timeout)
        if is_result(write.reply) and write.session_position is not None and self._generator.random() < 0.3:
            read = self._operations.create_read_of(write)
            read.after_position = write.session_position
            await self._execute(self._generator.choice(self._nodes), [read], 2)

    async def _read(self, node: str, timeout: float) -> None:
        await self._execute(node, [self._operations.create_read_or_snapshot()], timeout)

    async def _read_after(self, node: str, timeout: float) -> None:
        read = self._operations.create_read()
        read.after_position = self._newest_position
        await self._execute(node, [read], timeout)

    async def _read_stale(self, node: str, timeout: float) -> None:
        await self._execute(node, [self._operations.create_read_or_snapshot()], timeout, is_readonly=True)

    async def _send_pipeline(self, node: str, timeout: float) -> None:
        writes = [self._operations.create_write() for _ in range(self._generator.randint(1, 4))]
        await self._execute(node, [operation for write in writes
                                   for operation in (write, self._operations.create_read_of(write))], timeout)

    async def _send_read_run(self, node: str, timeout: float) -> None:
        """docs/clients.md: after 64 reads a connection moves to other threads, and a write moves it back."""
        write = self._operations.create_write()
        reads = [self._operations.create_read() for _ in range(self._generator.randint(*READ_RUN_LENGTHS))]
        operations = [*reads, write, self._operations.create_read_of(write)]
        split_index = self._generator.choice([0, len(reads), self._generator.randrange(len(reads))])
        try:
            async with self._client.borrow_session(node, timeout) as session:
                await session.execute_pipeline(operations[:split_index])
                await session.execute_pipeline(operations[split_index:])
        finally:
            for operation in operations if write.invoke_time else []:
                self._observe_operation(operation)

    async def _access_large_value(self, node: str, timeout: float) -> None:
        key = self._generator.choice(self._key_space.large_keys)
        operations = ([self._operations.create_large_write(key), Operation([["GET", key]])]
                      if node in (self._primary, GATEWAY)
                      else [Operation([["GET", key]], after_position=self._newest_position)])
        # A linearizable read of an older value, which a standby or a deposed primary must refuse.
        operations.append(Operation([["GET", self._generator.choice(self._key_space.large_keys)]]))
        await self._execute(node, operations, timeout)

    async def _retry_unresolved(self, node: str, timeout: float) -> None:
        if self._unresolved_transfers:
            command = self._generator.choice(list(self._unresolved_transfers.values()))
            command = self._generator.choice(
                [command, command, ["TRANSFER.GET", command[1]], ["TRANSFER.RESOLVE", command[1]]])
            await self._execute(node, [Operation([command])], timeout)

    async def _compare_and_set(self, node: str, timeout: float) -> None:
        key = self._operations.choose_key()
        async with self._client.borrow_session(node, timeout) as session:
            watch_reply = await session.connection.execute_command(["WATCH", key])
            read = Operation([["GET", key]])
            await session.execute_pipeline([read])
            if watch_reply != "OK" or not is_result(read.reply):
                await session.connection.execute_command(["UNWATCH"])
                return
            await asyncio.sleep(self._generator.choice([0, 0.05]))
            transaction = self._operations.create_transaction()
            transaction.watched_values = {key: read.reply}
            try:
                await session.execute_pipeline([transaction])
            finally:
                self._observe_operation(transaction)

    async def _write_conditionally(self, node: str, timeout: float) -> None:
        """Two writes have the same condition, so at most one of them may take effect."""
        key_read = ["GET", self._operations.choose_key()]
        account_read = ["ACCOUNT.GET", self._generator.choice(self._key_space.accounts)]
        read = Operation([self._generator.choice([key_read, key_read, account_read])])
        await self._execute(node, [read], timeout)
        if is_result(read.reply):
            await asyncio.gather(*(
                self._execute(node, [self._operations.create_conditional_write(read)], timeout)
                for _ in range(2)))

    async def _race_settlement(self, node: str, timeout: float) -> None:
        """Each command is retried once, on what is then the primary, whether or not it got an answer."""
        async def execute_twice(command: Command) -> bool:
            operations = [Operation([command]), Operation([command])]
            await self._execute(node, operations[:1], timeout)
            await self._execute(node if node == GATEWAY else self._primary, operations[1:], timeout)
            return any(is_result(operation.reply) for operation in operations)

        reservation, deadline_ms = self._operations.create_reservation()
        transfer_id = reservation[1]
        self._reservations.append((transfer_id, deadline_ms))
        is_decided = await execute_twice(reservation)
        await asyncio.sleep(deadline_ms / 1000 + self._generator.choice(ENDING_OFFSETS_SECONDS) - time.time())
        names = self._generator.choice(ENDING_COMMANDS) if is_decided else ["RELEASE"]
        await asyncio.gather(*(execute_twice([f"TRANSFER.{name}", transfer_id]) for name in names))
        await self._execute(node, [Operation([["RESERVATION.GET", transfer_id]])], timeout)

    async def _end_reservation(self, is_late: bool) -> None:
        """Repeats until one reservation has been settled, or with `is_late` has declined a settlement.

        The coverage minimums then do not depend on the outcomes of the races.
        """
        for timeout_ms in itertools.count(100 if is_late else 60_000, 100):
            reservation, deadline_ms = self._operations.create_reservation(timeout_ms, amount=1)
            reserve = await self._execute_until_result(reservation)
            if get_error_code(reserve.reply):
                continue
            await asyncio.sleep(deadline_ms / 1000 + 0.1 - time.time() if is_late else 0)
            settle = await self._execute_until_result(["TRANSFER.SETTLE", reservation[1]])
            if settle.reply == {"error": "DECLINED expired"} if is_late else not get_error_code(settle.reply):
                return

    async def _execute_until_result(self, command: Command) -> Operation:
        while True:
            operation = Operation([command])
            await self._execute(self._primary, [operation], 15)
            if is_result(operation.reply):
                return operation
            await asyncio.sleep(0.2)

    async def _wait_for_expiries(self) -> None:
        """No write ends these reservations, so the primary has to expire those that are open."""
        last_deadline_ms = max((deadline_ms for _, deadline_ms in self._reservations), default=0)
        await asyncio.sleep(last_deadline_ms / 1000 - time.time())
        open_ids = [transfer_id for transfer_id, _ in self._reservations]
        while open_ids:
            reads = [Operation([["RESERVATION.GET", transfer_id]])
                     for transfer_id in open_ids[:FINAL_PIPELINE_LENGTH]]
            await self._execute(self._primary, reads, 15)
            pending_ids = [read.commands[0][1] for read in reads if not is_result(read.reply) or (
                read.reply is not None and parse_map(read.reply)["state"] == "open")]
            open_ids = pending_ids + open_ids[FINAL_PIPELINE_LENGTH:]
            await asyncio.sleep(0.2 if pending_ids else 0)

    async def _scan(self, node: str, timeout: float) -> None:
        position = self._generator.choice([None, self._newest_position])
        operation = Operation([["ACCOUNT.SCAN"]], after_position=position)
        async with self._client.borrow_session(node, timeout) as session:
            await session.scan_accounts(operation, self._key_space.prefix)

    async def _execute_until_answered(self, node: str | None, commands: list[Command],
                                      after_position: str | None) -> None:
        """`node` None means the primary."""
        while commands:
            operations = [Operation([command], after_position=after_position)
                          for command in commands[:FINAL_PIPELINE_LENGTH]]
            await self._execute(node or self._primary, operations, 15)
            failed = [operation.commands[0] for operation in operations if not is_result(operation.reply)]
            commands = failed + commands[FINAL_PIPELINE_LENGTH:]
            await asyncio.sleep(0.2 if failed else 0)

    async def _read_final_state(self) -> None:
        """Resolves each unknown outcome and reads it on every node, and every other id on one node."""
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await asyncio.gather(*map(self._end_reservation, [False, True] * FINAL_RESERVATION_COUNT))
        await self._wait_for_expiries()
        indeterminate_ids = list(self._indeterminate_ids)
        resolves = [["TRANSFER.RESOLVE", transfer_id] for transfer_id in indeterminate_ids]
        large_reads = [["GET", key] for key in self._key_space.large_keys]
        await self._execute_until_answered(
            None, [*resolves, *large_reads, self._operations.create_transfer()], None)
        transfer_ids = list(self._transfer_ids)
        for node_index, node in enumerate(self._nodes):
            commands = [["TRANSFER.GET", transfer_id]
                        for transfer_id in indeterminate_ids + transfer_ids[node_index::len(self._nodes)]]
            commands += [["ACCOUNT.GET", account] for account in self._key_space.accounts]
            commands += large_reads
            commands.append(["MGET", *self._key_space.keys, *self._key_space.counters])
            await self._execute_until_answered(node, commands, self._newest_position)
