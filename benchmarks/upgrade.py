#!/usr/bin/python3
"""Upgrades a new local cluster from --binary to --new-binary under load, and prints what clients saw.

`rolling` follows docs/upgrades.md with the load on a gateway, and `rollback` first rolls forward and back
once more. `full-stop` is the upgrade from release 0.3.0, with clients that connect directly.
Each step is printed with the longest wait, in ms, of a transfer that was confirmed during it.
The exit status is 1 if the run fails or has a wrong answer, and 2 if it misses the target.
"""

import argparse
import json
import shlex
import subprocess
import sys
import time
from typing import Any

from measure import Case, Runner, add_runner_options, compute_steal_percent

INTERVAL_MS = 50
MAX_ROLLING_WAIT_MS = 300
STEP_TIMEOUT_SECONDS = 60
# The waits that a step causes can end after the step itself.
SETTLING_SECONDS = 0.3
DEFAULT_SECONDS = {"rolling": 30, "rollback": 70, "full-stop": 12}


class UpgradeRunner(Runner):
    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__(arguments)
        self.seconds: int = arguments.seconds or DEFAULT_SECONDS[arguments.procedure]
        self.step_end_indexes: list[tuple[str, int]] = []  # Into the timeline.

    def run_binary(self, binary: str, *words: str) -> str:
        location = f"--dir={self.directory}" if words[0] == "cluster" else f"--config={self.config}"
        return subprocess.run([binary, *words, location], check=words[0] != "status", stdout=subprocess.PIPE,
                              text=True).stdout

    def finish_step(self, name: str) -> None:
        time.sleep(SETTLING_SECONDS)
        end_index = len(self.progress_lines)
        print(f"{name} ended after {end_index * INTERVAL_MS / 1000:.1f} s", file=sys.stderr)
        if end_index >= self.seconds * 1000 // INTERVAL_MS - 1:
            raise RuntimeError(f"the load ended before the step {name}; raise --seconds")
        self.step_end_indexes.append((name, end_index))

    def wait_until_healthy(self) -> Any:
        deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            status = json.loads(self.run_binary(self.arguments.new_binary, "status", "--json"))
            if status["writable"] and all(monitor["reachable"] for monitor in status["monitors"]) and all(
                    node["healthy_voter"] or node["role"] == "primary" for node in status["nodes"]):
                return status
            time.sleep(0.05)
        raise RuntimeError(f"the cluster is not healthy after {STEP_TIMEOUT_SECONDS} s")

    def replace_processes(self, binary: str) -> None:
        status = self.wait_until_healthy()
        for process in (*sorted(status["monitors"], key=lambda monitor: bool(monitor["active"])),
                        *sorted(status["nodes"], key=lambda node: bool(node["role"] == "primary"))):
            self.run_binary(binary, "cluster", "terminate", process["name"])
            self.run_binary(binary, "cluster", "start", process["name"])
            self.wait_until_healthy()
            self.finish_step(process["name"] + ("(primary)" if process.get("role") == "primary" else ""))

    def inject_fault(self, fault: str) -> None:
        new_binary = self.arguments.new_binary
        self.finish_step("before")
        if fault == "full-stop":
            self.run_binary(new_binary, "cluster", "terminate", "monitors")
            self.run_binary(new_binary, "cluster", "terminate", "nodes")
            self.run_binary(new_binary, "cluster", "start", "monitors", "nodes")
            self.wait_until_healthy()
            return self.finish_step("restart")
        if fault == "rollback":
            self.replace_processes(new_binary)
            self.replace_processes(self.arguments.binary)
        self.replace_processes(new_binary)
        self.run_binary(new_binary, "upgrade", "finalize")
        self.finish_step("finalize")

    def format_steps(self, timeline: list[Any]) -> str:
        words, start_index = [], 0
        for name, end_index in [*self.step_end_indexes, ("after", len(timeline))]:
            wait_ms = max((interval["max_ms"] for interval in timeline[start_index:end_index]), default=0)
            words.append(f"{name}={wait_ms:.0f}")
            start_index = end_index
        return " ".join(words)

    def measure_upgrade(self) -> int:
        """Returns the exit status."""
        arguments = self.arguments
        is_rolling = arguments.procedure != "full-stop"
        bench_options = (f"--rate {arguments.rate} --warmup-seconds 1 --interval-ms {INTERVAL_MS}"
                         f" --seconds {self.seconds} {arguments.bench_options}")
        case = Case(arguments.procedure, shlex.split(arguments.up_options), shlex.split(bench_options),
                    arguments.procedure, [], 1000 // INTERVAL_MS)
        try:
            self.prepare_cluster(case)
            if is_rolling:
                gateway = self.list_processes("gateway")["gateway"]
                case.bench_options += ["--gateway", gateway["client_address"]]
            report, samples = self.run_load(case)
            if arguments.verify:
                self.run_binary(arguments.new_binary, "verify")
        finally:
            if self.config.exists():
                arguments.binary = arguments.new_binary  # It also removes the new release's boot pages.
                self.remove_cluster()
        print(self.format_steps(report["timeline"]))
        print(f"{case.name} rate={arguments.rate} gap={report['max_gap_ms']:.0f} wait={report['max_ms']:.0f}"
              f" errors={report['error_count']} retries={report['retry_counts']}"
              f" wrong={report['wrong_count']} steal={compute_steal_percent(samples):.0f}%")
        if report["wrong_count"] or not report["verified"]:
            return 1
        is_miss = is_rolling and (report["max_ms"] > MAX_ROLLING_WAIT_MS or report["retry_counts"])
        return 2 if is_miss or report["error_count"] else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("procedure", choices=list(DEFAULT_SECONDS))
    add_runner_options(parser, "/dev/shm/sitelog-benchmark")
    parser.add_argument("--new-binary", default="build/tests/next_release/sitelog_next")
    parser.add_argument("--rate", type=int, default=40_000, help="Transfers per second")
    parser.add_argument("--seconds", type=int, help="Of load; it must outlast the procedure")
    parser.add_argument("--verify", action="store_true", help="Compare the replicas afterwards")
    parser.add_argument("--up-options", default="", help="For `cluster up`, such as --up-options=--tls")
    parser.add_argument("--bench-options", default="", help="For `bench`")
    arguments = parser.parse_args()
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} already exists")
    return UpgradeRunner(arguments).measure_upgrade()


if __name__ == "__main__":
    sys.exit(main())
