"""Runs the processes of one host, and applies faults to them."""

import json
import shutil
import signal
import subprocess
import time
from typing import Any

from ..size import evict_files
from .layout import USER_NAME, Layout, get_site
from .suites import Case

POLL_SECONDS = 0.05
RESTART_DELAY_SECONDS = 1
WARMUP_SECONDS = 2
DRAIN_SECONDS = 7
REPORTED_KEYS = ("confirmed_count", "confirmed_per_second", "p50_ms", "p99_ms", "max_ms", "max_gap_ms",
                 "error_count", "retry_counts", "wrong_count", "verified")


class Host:
    def __init__(self, layout: Layout, name: str) -> None:
        self.layout = layout
        self.name = name
        self.store_directory = layout.directory / name / "store"
        self.binary = ""
        self.commands: dict[str, list[str]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def create_cluster(self, case: Case, binary: str) -> None:
        self.layout.directory.mkdir()
        self.open_cluster(case, binary)

    def open_cluster(self, case: Case, binary: str) -> None:
        """Starts the processes on whatever data the directory holds."""
        self.layout.write_config(case)
        self.binary = binary
        self.commands = self.layout.make_commands(self.name, binary, case)
        self.start_processes()

    def remove_cluster(self) -> None:
        self.kill_processes(list(self.processes))
        shutil.rmtree(self.layout.directory, ignore_errors=True)

    def start_processes(self) -> None:
        for kind in self.commands.keys() - self.processes.keys():
            with (self.layout.directory / f"{kind}.log").open("w") as log_file:
                self.processes[kind] = subprocess.Popen(self.commands[kind], stdout=log_file, stderr=log_file)

    def kill_processes(self, kinds: list[str]) -> None:
        for kind in kinds:
            self.processes[kind].kill()
        for kind in kinds:
            self.processes.pop(kind).wait()

    def run_command(self, deadline: float, *words: str) -> subprocess.CompletedProcess[str]:
        """Raises subprocess.TimeoutExpired at `deadline`, a Unix time."""
        return subprocess.run([self.binary, *words, "--config", self.layout.config_path], text=True,
                              capture_output=True, timeout=deadline - time.time())

    def retry_command(self, deadline: float, *words: str) -> None:
        while self.run_command(deadline, *words).returncode != 0:
            time.sleep(POLL_SECONDS)

    def run_bench(self, deadline: float, case: Case) -> dict[str, Any]:
        """Returns the main figures of the report."""
        options = (f"--warmup-seconds {WARMUP_SECONDS} --seconds {case.seconds} {case.bench_options}"
                   f" --drain-seconds {DRAIN_SECONDS} {f'--user {USER_NAME}' if case.has_tls else ''}")
        bench = self.run_command(deadline, "bench", "--json", "--quiet", *options.split())
        if not bench.stdout:
            raise RuntimeError(f"bench exited with status {bench.returncode}: {bench.stderr}")
        report = json.loads(bench.stdout)
        return {key: report[key] for key in REPORTED_KEYS} | {
            "p99_ms_by_second": [round(second["p99_ms"]) for second in report["timeline"]]}

    def fetch_status(self, deadline: float) -> Any:
        return json.loads(self.run_command(deadline, "status", "--json").stdout)

    def switch_over(self, deadline: float, node: str) -> None:
        if self.fetch_status(deadline)["primary"] != node:
            self.retry_command(deadline, "switchover", "--to", node)

    def wait_for_log(self, deadline: float, text: str) -> None:
        while text not in (self.layout.directory / "node.log").read_text():
            if time.time() > deadline:
                raise TimeoutError(f"node {self.name} did not log {text!r}")
            time.sleep(POLL_SECONDS)

    def start_with_cold_cache(self, action: str, deadline: float) -> dict[str, float]:
        if action == "scan":
            self.kill_processes(["node"])
            (self.store_directory / "filter-000000.part").unlink()
        evict_files(self.store_directory.iterdir())
        start_time = time.monotonic()
        self.start_processes()
        self.switch_over(deadline, self.name)
        primary_seconds = time.monotonic() - start_time
        self.wait_for_log(deadline, f"{'built' if action == 'scan' else 'loaded'} the transfer id filter")
        return {"primary_seconds": primary_seconds, "filter_seconds": time.monotonic() - start_time}

    def apply_fault(self, fault: str, deadline: float) -> dict[str, float]:
        """A site as the target includes its monitor and its etcd member. Returns any measured times.

        `promote` starts a killed node and makes it the primary. `scan` kills it, deletes its id filter, and
        then does the same.
        """
        action, *targets = fault.split()
        kinds = [kind for kind in self.commands
                 if get_site(self.name) in targets or (kind == "node" and self.name in targets)]
        if kinds and action in ("promote", "scan"):
            return self.start_with_cold_cache(action, deadline)
        if action == "pause":
            for kind in kinds:
                self.processes[kind].send_signal(signal.SIGSTOP)
        else:
            self.kill_processes(kinds)
        if action == "restart":
            time.sleep(RESTART_DELAY_SECONDS)
            self.start_processes()
        return {}
