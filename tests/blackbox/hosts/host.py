"""Runs one machine's node and monitor, applies its part of a schedule, and records the node's log."""

import asyncio
import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from threading import Thread

from ..command_line import CommandLine, Status, is_healthy
from ..faults.volume import Volume
from ..history import ClockOffset, ClusterCommand, Fault, HistoryWriter, HostProcesses, Probe
from ..recorder.client import Client, Endpoints
from ..recorder.connection import Security
from ..recorder.generator import PREFIX_STEM
from ..recorder.log_consumer import LogConsumer, LogRange
from .reachability import record_silences
from .schedule import PRIMARY, WITNESS, ScheduledFault

# `sitelog status` waits a second for a silent monitor.
STATUS_LEAD_SECONDS = 1.5
POLL_SECONDS = 0.1
SIGNAL_VERBS = {signal.SIGKILL: "kill", signal.SIGSTOP: "pause", signal.SIGCONT: "resume"}


class Host:
    """A machine without a node is the schedule's WITNESS. Without a `volume`, no fault changes its data."""

    def __init__(self, command_line: CommandLine, node: str | None, monitor: str | None,
                 volume: Volume | None, history_directory: Path) -> None:
        self._command_line = command_line
        self._name = node or WITNESS
        self._process_names = {kind: name for kind, name in (("node", node), ("monitor", monitor)) if name}
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._volume = volume
        self._runtime_directory = Path(f"/dev/shm/sitelog-blackbox-{self._name}")
        self._history_directory = history_directory
        self._writer = HistoryWriter(history_directory, f"host-{self._name}")
        self._writer.append_record(ClockOffset())
        self._writer.append_record(HostProcesses(self._name, list(self._process_names.values())))

    def start_processes(self, security: Security, heartbeat_port: int) -> None:
        """After a restart of this program, the node has no boot page and the volume no unsynced writes."""
        self._delete_boot_page()
        self._record_command("kill", time.monotonic(), *self._process_names.values())
        multiprocessing.Process(target=record_silences, daemon=True, args=(
            self._name, self._get_host_addresses(), heartbeat_port, self._history_directory)).start()
        if "node" in self._process_names:
            multiprocessing.Process(target=self._follow_node, args=(security,), daemon=True).start()
        if self._volume is not None:
            self._volume.open_volume()
        self._start_stopped_processes()

    def run_schedule(self, schedule: list[ScheduledFault]) -> None:
        """Skips the faults of the past. Afterwards it keeps the processes running, and never returns."""
        for fault in schedule:
            if fault.time > time.time() and {self._name, PRIMARY}.intersection(fault.targets):
                self._supervise_until(fault.time - STATUS_LEAD_SECONDS)
                status = self._command_line.get_status()
                self._supervise_until(fault.time)
                if self._is_applicable(fault, status):
                    self._apply_fault(fault)
        self._supervise_until(float("inf"))

    def _get_host_addresses(self) -> dict[str, str]:
        config = self._command_line.load_config()
        nodes, monitors = ({process["name"]: process["peer_address"].rpartition(":")[0]
                            for process in config[kind]} for kind in ("node", "monitor"))
        return nodes | {WITNESS: address for address in monitors.values() if address not in nodes.values()}

    def _record_command(self, verb: str, start_time: float, *names: str) -> None:
        for name in names:
            self._writer.append_record(ClusterCommand(start_time, time.monotonic(), [verb, name]))

    def _is_applicable(self, fault: ScheduledFault, status: Status | None) -> bool:
        if self._name not in fault.targets and (status is None or status["primary"] != self._name):
            return False
        if fault.action == "wipe":
            return status is not None and is_healthy(status) and not status["site_loss_rule_active"]
        return not fault.needs_writes or (status is not None and status["writable"])

    def _apply_fault(self, fault: ScheduledFault) -> None:
        description = f"{fault.action} {self._name} of {fault.targets} for {fault.hold_seconds:.1f} s"
        print(f"{time.strftime('%T')} {description}", flush=True)
        self._writer.append_record(Fault(time.monotonic(), description))
        end_time = fault.time + fault.hold_seconds
        match fault.action:
            case "switchover":
                self._command_line.run_with_config("switchover", "--to", self._name)
            case "fill_disk" if self._volume is not None:
                while time.time() < end_time:
                    self._volume.fill_space(0)
                    time.sleep(POLL_SECONDS)
                self._volume.release_space()
            case "pause" | "hang":
                self._send_signal(signal.SIGSTOP)
                self._supervise_until(end_time)
                if fault.action == "hang":
                    self._crash_processes("power_loss", end_time)
                self._send_signal(signal.SIGCONT)
            case _:
                self._crash_processes(fault.action, end_time)

    def _crash_processes(self, action: str, end_time: float) -> None:
        self._send_signal(signal.SIGKILL)
        while self._processes:
            self._processes.popitem()[1].wait()
        if action in ("power_loss", "wipe"):
            self._delete_boot_page()
        if self._volume is not None and action == "power_loss":
            self._volume.cut_power()
        if self._volume is not None and action == "wipe":
            start_time = time.monotonic()
            self._volume.wipe_data()
            self._record_command("wipe", start_time, self._name)
        time.sleep(max(0, end_time - time.time()))
        self._start_stopped_processes()

    def _delete_boot_page(self) -> None:
        if any("runtime_directory" in node for node in self._command_line.load_config()["node"]):
            raise ValueError("the configuration sets runtime_directory, expected the default")
        shutil.rmtree(self._runtime_directory, ignore_errors=True)
        self._runtime_directory.mkdir(mode=0o700)

    def _send_signal(self, signal_number: signal.Signals) -> None:
        start_time = time.monotonic()
        for process in self._processes.values():
            process.send_signal(signal_number)
        self._record_command(SIGNAL_VERBS[signal_number], start_time, *self._process_names.values())

    def _supervise_until(self, end_time: float) -> None:
        while time.time() < end_time:
            time.sleep(max(0, min(POLL_SECONDS, end_time - time.time())))
            for kind, process in list(self._processes.items()):
                if process.poll() is not None:
                    detail = f"{time.strftime('%T')} {process.args!r} exited with {process.returncode}"
                    self._writer.append_record(Probe("process_exit", False, detail))
                    del self._processes[kind]
                    time.sleep(1)
            self._start_stopped_processes()

    def _start_stopped_processes(self) -> None:
        for kind, name in self._process_names.items():
            if kind not in self._processes:
                Thread(target=self._record_start, args=(kind, name, time.monotonic()), daemon=True).start()
                with (self._history_directory / f"{name}.log").open("ab") as log_file:
                    self._processes[kind] = subprocess.Popen(
                        [self._command_line.binary, kind, "--config", self._command_line.config_file,
                         "--name", name], stdout=log_file, stderr=log_file,
                        env=os.environ | {"RUNTIME_DIRECTORY": str(self._runtime_directory)})

    def _record_start(self, kind: str, name: str, start_time: float) -> None:
        """Like `cluster start`, the command ends when the process listens."""
        host, _, port = next(process["peer_address"] for process in self._command_line.load_config()[kind]
                             if process["name"] == name).rpartition(":")
        while True:
            with suppress(OSError), socket.create_connection((host, port), timeout=1):
                break
            time.sleep(POLL_SECONDS)
        self._record_command("start", start_time, name)

    def _follow_node(self, security: Security) -> None:
        nodes = self._command_line.load_config()["node"]
        addresses = {node["name"]: node["client_address"] for node in nodes}
        writer = HistoryWriter(self._history_directory, f"log-{self._name}")
        writer.append_record(ClockOffset())
        client = Client(f"log-{self._name}", Endpoints(addresses, [], security), writer)
        consumer = LogConsumer(client, writer, LogRange(), PREFIX_STEM)
        asyncio.run(consumer.follow_node(self._name, self._command_line))
