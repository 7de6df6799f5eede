"""Starts and stops the recording processes. Needs only a cluster's configuration file."""

import asyncio
import itertools
import multiprocessing
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ..command_line import CommandLine
from ..history import Deployment, HistoryWriter, Operation, Probe, Run
from ..replies import get_error_code, parse_position
from .background_load import BackgroundLoad, Load
from .client import Client, Endpoints
from .connection import CONNECTION_ERRORS, Security
from .generator import PREFIX_STEM, KeySpace, OperationGenerator, create_large_write
from .log_consumer import LogConsumer, LogRange
from .log_cursor import END_MARKER_VALUE, MARKER_KEY
from .member_sampler import record_member_samples
from .operator_reports import record_audits, record_epochs
from .reference_consumer import ReferenceConsumer
from .shared_position import SharedPosition
from .workload import SharedState, Workload

WRITE_TIMEOUT_SECONDS = 35
DEFAULT_SITE_LOSS_TIMEOUT_SECONDS = 10
ENTRIES_NAME = "entries"


def discover_endpoints(command_line: CommandLine, security: Security, gateway_address: str = "") -> Endpoints:
    status = command_line.get_status()
    if status is None:
        raise RuntimeError(f"`sitelog status` printed no report for {command_line.config_file}")
    return Endpoints({node["name"]: node["client_address"] for node in status["nodes"]},
                     [monitor["client_address"] for monitor in status["monitors"]], security, gateway_address)


class Recorder:
    def __init__(self, command_line: CommandLine, security: Security, history_directory: Path, seed: int,
                 load: Load, follows_nodes: bool = True, gateway_address: str = "") -> None:
        """Without `follows_nodes`, each node's own machine must record its log."""
        self.entries_file = history_directory / f"{ENTRIES_NAME}.jsonl"
        self.writer = HistoryWriter(history_directory, "run")
        self._command_line = command_line
        self._endpoints = discover_endpoints(command_line, security, gateway_address)
        self._history_directory = history_directory
        self._seed = seed
        self.load = load
        self._key_space = KeySpace(f"{PREFIX_STEM}{int(time.time())}:")
        confirmed_time: Any = multiprocessing.Value("d", 0.0)
        gateway_confirmed_time: Any = multiprocessing.Value("d", 0.0)
        self._shared_state = SharedState(multiprocessing.Event(), confirmed_time, SharedPosition(),
                                         gateway_confirmed_time)
        self._log_range = LogRange()
        self._clients = [self._create_process(self._run_client, index) for index in range(load.client_count)]
        self._consumers = [self._create_process(self._run_consumer, node)
                           for node in [None, *(self._endpoints.node_addresses if follows_nodes else [])]]
        self._bench_stop_event = threading.Event()
        self._bench = threading.Thread(target=self._run_bench, daemon=True)
        self._member_sampler = self._create_process(self._run_member_sampler)

    def get_confirmed_time(self) -> float:
        return self._shared_state.confirmed_time.value

    def get_gateway_confirmed_time(self) -> float:
        """Infinite if no load uses the gateway, so that nobody waits for it."""
        return self._shared_state.gateway_confirmed_time.value if self.load.gateway_rate else float("inf")

    def get_confirmed_position(self) -> str:
        return self._shared_state.confirmed_position.get_position() or self._log_range.start

    def record_deployment(self) -> None:
        config = self._command_line.load_config()
        node_sites, monitor_sites = ({process["name"]: process["site"] for process in config[kind]}
                                     for kind in ("node", "monitor"))
        timeout_seconds = self._command_line.get_duration_seconds("timeouts", "site_loss_timeout")
        self.writer.append_record(
            Deployment(node_sites, monitor_sites, timeout_seconds or DEFAULT_SITE_LOSS_TIMEOUT_SECONDS,
                       has_site_loss_rule=bool(config.get("site_loss_rule"))))

    def start_recording(self) -> None:
        start_position = asyncio.run(self._write_marker("start"))
        if start_position is None:
            raise RuntimeError(f"no node accepted a write within {WRITE_TIMEOUT_SECONDS} s")
        self._log_range.start = start_position
        asyncio.run(self._create_initial_data())
        for process in self._get_processes():
            process.start()
        self._bench.start()

    def stop_recording(self, minimum_fault_count: int, minimum_epoch_count: int) -> None:
        """Expects that all faults were reverted."""
        # The clients outlast the background load, because their positions measure the reference log's lag.
        self._bench_stop_event.set()
        self._bench.join()
        self._shared_state.stop_event.set()
        for process in [*self._clients, self._member_sampler]:
            process.join()
        end_position = asyncio.run(self._write_marker(END_MARKER_VALUE))
        self.writer.append_record(Probe("final_write", end_position is not None, f"position {end_position}"))
        end_position = end_position or self._log_range.reference.get_position() or self._log_range.start
        self._log_range.end.set_position(end_position)
        for process in self._consumers:
            process.join()
        exit_codes = [process.exitcode for process in self._get_processes()]
        self.writer.append_record(Probe("recorder", not any(exit_codes), f"exit codes {exit_codes}"))
        result = self._command_line.run_with_config("verify")
        self.writer.append_record(Probe("verify", result.returncode == 0, result.stdout + result.stderr))
        record_epochs(self._command_line, self.writer)
        record_audits(self._command_line, self.writer, self.entries_file)
        retention_seconds = self._command_line.get_duration_seconds("storage", "payload_retention")
        self.writer.append_record(Run(list(self._endpoints.node_addresses), self._log_range.start,
                                      end_position, minimum_fault_count, minimum_epoch_count,
                                      retention_seconds))

    @staticmethod
    def _create_process(target: Callable[..., None], *arguments: object) -> multiprocessing.Process:
        return multiprocessing.Process(target=target, args=arguments, daemon=True)

    def _get_processes(self) -> list[multiprocessing.Process]:
        return [*self._clients, *self._consumers, self._member_sampler]

    def _create_client(self, name: str) -> Client:
        return Client(name, self._endpoints, HistoryWriter(self._history_directory, name))

    async def _write_marker(self, value: str) -> str | None:
        """Writes a key outside the checked key space and returns its position."""
        client = self._create_client("setup")
        deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            for node in self._endpoints.node_addresses:
                try:
                    async with client.borrow_session(node, 3) as session:
                        if await session.connection.execute_command(["SET", MARKER_KEY, value]) == "OK":
                            return str(await session.connection.execute_command(["POSITION"]))
                except CONNECTION_ERRORS:
                    pass
            await asyncio.sleep(0.2)
        return None

    async def _create_initial_data(self) -> None:
        client, generator = self._create_client("setup"), random.Random(f"{self._seed}/setup")
        deadline = time.monotonic() + WRITE_TIMEOUT_SECONDS
        operations = [Operation([["ACCOUNT.CREATE", account, "BALANCE", str(balance)]])
                      for account, balance in self._key_space.initial_balances.items()]
        operations += [create_large_write(key, key, generator) for key in self._key_space.large_keys]
        for node in itertools.cycle(self._endpoints.node_addresses):
            await client.execute_operations(node, operations, WRITE_TIMEOUT_SECONDS)
            operations = [Operation(operation.commands) for operation in operations
                          if get_error_code(operation.reply)]
            if not operations:
                return
            if time.monotonic() > deadline:
                raise RuntimeError(f"no node accepted the initial data within {WRITE_TIMEOUT_SECONDS} s")
            await asyncio.sleep(0.1)

    def _run_client(self, client_index: int) -> None:
        generator = random.Random(f"{self._seed}/{client_index}")
        operations = OperationGenerator(self._key_space, generator, client_index, self.load.client_count)
        workload = Workload(self._create_client(f"client{client_index}"), self._key_space, operations,
                            generator, self._shared_state)
        asyncio.run(workload.run_workload(self.load.client_rate, self.load.gateway_rate))

    def _run_consumer(self, node: str | None) -> None:
        """`node` None records the reference log."""
        name = f"log-{node or 'reference'}"
        arguments = (self._create_client(name), HistoryWriter(self._history_directory, name),
                     self._log_range, self._key_space.prefix)
        if node is None:
            entry_writer = HistoryWriter(self._history_directory, ENTRIES_NAME)
            consumer = ReferenceConsumer(*arguments)
            asyncio.run(consumer.record_reference_log(entry_writer, self.get_confirmed_position))
        else:
            asyncio.run(LogConsumer(*arguments).follow_node(node, self._command_line))

    def _run_member_sampler(self) -> None:
        record_member_samples(self._command_line, HistoryWriter(self._history_directory, "members"),
                              self._shared_state.stop_event)

    def _get_reference_lag_bytes(self) -> int:
        reference_position = self._log_range.reference.get_position() or self._log_range.start
        return parse_position(self.get_confirmed_position())[1] - parse_position(reference_position)[1]

    def _run_bench(self) -> None:
        background_load = BackgroundLoad(self._command_line, HistoryWriter(self._history_directory, "bench"),
                                         self.load, self._get_reference_lag_bytes)
        background_load.run_rounds(random.Random(f"{self._seed}/bench"), self._bench_stop_event)
