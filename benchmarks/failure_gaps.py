#!/usr/bin/python3
"""Injects each fault into a new local cluster under load, and compares the interruption with its target.

Each row is measured with clients that connect directly, and then through the gateway. A result is
GAP/WAIT/ERRORS/EPOCHS: the longest time without a confirmation in ms, the longest wait of a transfer from its
scheduled time in ms, the transfers without a final answer, and the new epochs, which are the failovers.
"!" marks a missed target. The exit status is 1 if a run fails or has a wrong answer, and 2 after a miss.
"""

import argparse
import fnmatch
import json
import math
import shlex
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from etcd_faults import find_etcd_leader
from failure_rows import ROWS, WAIT_FOR_FAILOVER, Row
from measure import FAULT_AFTER_SECONDS, Case, Runner, add_runner_options, compute_steal_percent

PATHS = ("direct", "gateway")
WARMUP_SECONDS = 1
INTERVAL_MS = 10
MIN_FAILOVER_INTERVAL_COUNT = 10  # Intervals without a confirmation.
FAILOVER_TIMEOUT_SECONDS = 15
MAX_GATEWAY_DELAY_MS = 50
MAX_UNREPORTED_STEAL_PERCENT = 1


def has_command(binary: str, words: list[str]) -> bool:
    """Returns whether `binary` knows the subcommand `words[:2]`, and the options among the other words."""
    usage = subprocess.run([binary, *words[:2], "--help"], capture_output=True, text=True).stdout
    return f"sitelog {' '.join(words[:2])}" in usage and all(
        word in usage for word in words[2:] if word.startswith("--"))


def find_progress_word(line: str, label: str, offset: int) -> str:
    """Returns the word at `offset` words from `label` in a progress line of the bench."""
    words = line.split()
    return words[words.index(label) + offset]


class FaultRunner(Runner):
    """Measures one row on one path."""

    def __init__(self, arguments: argparse.Namespace, row: Row, path: str) -> None:
        super().__init__(arguments)
        self.row = row
        self.path = path
        self.node_names: dict[str, str] = {}  # By client address.
        self.resumption_index = 0  # Of the interval in which WAIT_FOR_FAILOVER saw confirmations again.
        self.backlog_count = 0  # Just after the fault's last step.
        can_cut_power = has_command(arguments.binary, ["cluster", "power-loss", "--silent"])
        self.fault = row.fault.replace("{silence}", "power-loss --silent" if can_cut_power else "pause")

    def is_supported(self) -> bool:
        steps = [shlex.split(step) for step in self.fault.split("&&") if step.strip().startswith("cluster")]
        if self.path == "gateway":
            steps.append(["cluster", "up", "--no-gateway"])
        return all(has_command(self.arguments.binary, words) for words in steps)

    def fetch_status(self) -> Any:
        # The exit status is 1 while writes are stopped.
        return json.loads(subprocess.run([self.arguments.binary, "status", "--json", "--config", self.config],
                                         stdout=subprocess.PIPE, text=True).stdout)

    def expand_placeholder(self, word: str) -> str:
        if word == "{primary}":
            return self.node_names[find_progress_word(self.progress_lines[-1], "primary", 1)]
        if word == "{standby}":
            return "main3" if self.expand_placeholder("{primary}") == "main2" else "main2"
        if word == "{monitor}":
            return "".join(entry["name"] for entry in self.fetch_status()["monitors"] if entry["active"])
        if word == "{leader}":
            return find_etcd_leader({name: entry["client_address"]
                                     for name, entry in self.list_processes("etcd").items()})
        return word

    def wait_for_failover(self) -> None:
        deadline = time.monotonic() + FAILOVER_TIMEOUT_SECONDS
        index, empty_count = FAULT_AFTER_SECONDS * 1000 // INTERVAL_MS, 0
        while time.monotonic() < deadline:
            if index == len(self.progress_lines):
                time.sleep(0.001)
                continue
            is_empty = find_progress_word(self.progress_lines[index], "confirmed", -1) == "0"
            if not is_empty and empty_count >= MIN_FAILOVER_INTERVAL_COUNT:
                self.resumption_index = index
                return
            index, empty_count = index + 1, empty_count + 1 if is_empty else 0
        raise RuntimeError(f"confirmations did not stop and resume within {FAILOVER_TIMEOUT_SECONDS} s")

    def run_fault_step(self, words: list[str]) -> None:
        if words == [WAIT_FOR_FAILOVER]:
            return self.wait_for_failover()
        location = ["--dir", "{dir}"] if words[0] == "cluster" else ["--config", "{config}"]
        super().run_fault_step([*map(self.expand_placeholder, words), *location])
        self.backlog_count = int(find_progress_word(self.progress_lines[-1], "backlog", 1))

    def measure_row(self) -> dict[str, Any]:
        """Returns the report of the bench, with `epoch_count` and `steal_percent`."""
        row, arguments = self.row, self.arguments
        seconds = FAULT_AFTER_SECONDS - WARMUP_SECONDS + row.seconds
        seconds += arguments.extra_seconds * row.epoch_count
        bench_options = (f"--rate {min(arguments.rate, row.max_rate)} --warmup-seconds {WARMUP_SECONDS}"
                         f" --seconds {seconds} --drain-seconds {FAILOVER_TIMEOUT_SECONDS}"
                         f" --interval-ms {INTERVAL_MS} {arguments.bench_options}")
        case = Case(row.name, shlex.split(f"--shared-session {row.up_options} {arguments.up_options}"),
                    shlex.split(bench_options), self.fault, shlex.split(row.link), 1000 // INTERVAL_MS)
        try:
            self.prepare_cluster(case)
            if self.path == "gateway":
                gateway = self.list_processes("gateway")["gateway"]
                case.bench_options += ["--gateway", gateway["client_address"]]
            self.node_names = {entry["client_address"]: name
                               for name, entry in self.list_processes("node").items()}
            first_epoch = self.fetch_status()["epoch"]
            report, samples = self.run_load(case)
            if row.is_during_backlog:
                report["max_gap_ms"] = max(interval["max_gap_ms"]
                                           for interval in report["timeline"][self.resumption_index + 1:])
            return report | {"epoch_count": self.fetch_status()["epoch"] - first_epoch,
                             "steal_percent": compute_steal_percent(samples)}
        finally:
            if self.config.exists():  # `cluster up` may have rejected its options.
                if arguments.output_directory:
                    self.save_logs(arguments.output_directory / f"{row.name}-{self.path}")
                self.remove_cluster()

    def save_logs(self, output_directory: Path) -> None:
        shutil.copytree(self.directory / "logs", output_directory, dirs_exist_ok=True)
        (output_directory / "bench.log").write_text("".join(self.progress_lines))
        if (self.directory / "report.json").exists():
            shutil.copy(self.directory / "report.json", output_directory)

    def format_result(self, report: dict[str, Any], direct_gap_ms: float) -> str:
        def mark_miss(is_miss: bool) -> str:
            return "!" if is_miss else ""

        row = self.row
        has_gateway_target = row.has_gateway_target and self.path == "gateway"
        max_wait_ms = row.max_wait_ms
        if has_gateway_target:
            max_wait_ms = min(max_wait_ms, direct_gap_ms + MAX_GATEWAY_DELAY_MS)
        text = (f"{report['max_gap_ms']:.0f}{mark_miss(report['max_gap_ms'] > row.max_gap_ms)}"
                f"/{report['max_ms']:.0f}{mark_miss(report['max_ms'] > max_wait_ms)}"
                f"/{report['error_count']}{mark_miss(report['error_count'] > 0)}"
                f"/{report['epoch_count']}{mark_miss(report['epoch_count'] != row.epoch_count)}")
        if row.max_p99_ms < math.inf or not row.fault:
            text += f" p99={report['p99_ms']:.1f}{mark_miss(report['p99_ms'] > row.max_p99_ms)}"
        if row.is_during_backlog:
            text += f" backlog={self.backlog_count}"
        if self.path == "gateway":  # Each retry follows an error or a disconnect that the client saw.
            text += "".join(f" {code}={count}{mark_miss(has_gateway_target)}"
                            for code, count in report["retry_counts"].items())
        if report["steal_percent"] > MAX_UNREPORTED_STEAL_PERCENT:
            text += f" steal={report['steal_percent']:.0f}%"
        return text


def print_row(arguments: argparse.Namespace, row: Row) -> int:
    """Returns the exit status for this row."""
    results, direct_gap_ms, has_failed = [], math.inf, False
    for path in arguments.path or PATHS:
        runner = FaultRunner(arguments, row, path)
        if not runner.is_supported():
            results.append("-")
            continue
        try:
            report = runner.measure_row()
            text = runner.format_result(report, direct_gap_ms)
            if report["wrong_count"] or not report["verified"]:
                raise RuntimeError(f"{text} wrong_count={report['wrong_count']} {report['problems'][:1]}")
            direct_gap_ms = report["max_gap_ms"] if path == "direct" else direct_gap_ms
        except (subprocess.CalledProcessError, RuntimeError, OSError) as error:
            text, has_failed = f"FAILED: {error}", True
        results.append(text)
    print(row.name, " | ".join(results), flush=True)
    return 1 if has_failed else 2 if "!" in "".join(results) else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("patterns", nargs="*", default=["*"], metavar="ROW",
                        help=f"Shell patterns, by default all, of: {' '.join(row.name for row in ROWS)}")
    add_runner_options(parser, "/dev/shm/sitelog-benchmark")
    parser.add_argument("--rate", type=int, default=150_000, help="Transfers per second")
    parser.add_argument("--path", action="append", choices=PATHS, help="Repeatable; both by default")
    parser.add_argument("--extra-seconds", type=float, default=0,
                        help="More load for each expected failover; 5 suits release 0.3.0")
    parser.add_argument("--up-options", default="", help="For `cluster up`, such as --up-options=--tls")
    parser.add_argument("--bench-options", default="", help="For `bench`")
    parser.add_argument("--output-directory", type=Path, help="Receives the logs and the report of each run")
    arguments = parser.parse_args()
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} already exists")
    rows: list[Row] = []
    for pattern in arguments.patterns:
        matching_rows = [row for row in ROWS if fnmatch.fnmatchcase(row.name, pattern)]
        if not matching_rows:
            parser.error(f"no row matches {pattern!r}")
        rows += matching_rows
    print("row gap/wait/errors/epochs:", " | ".join(arguments.path or PATHS))
    return min({print_row(arguments, row) for row in rows} - {0}, default=0)


if __name__ == "__main__":
    sys.exit(main())
