#!/usr/bin/python3
"""Runs `sitelog bench` on a fresh local cluster for each case, and prints one row for each.

A case is "NAME; OPTIONS OF cluster up; OPTIONS OF bench; FAULT; LINK". Trailing fields may be omitted. FAULT
is a sitelog command line in which {dir} and {config} are replaced; it runs during the measurement. Several,
and "sleep SECONDS", may be joined with &&. LINK is the arguments of a `cluster link` before the load.
Consecutive cases with "+" as their second field reuse the cluster.
docs/performance.md explains the columns.
"""

import argparse
import json
import os
import shlex
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cpu_times import compute_thread_cores, format_thread_cores, read_steal_seconds, read_thread_nanoseconds
from host_load import HostSample, format_host_load, take_host_sample

HEADER = "case writes/s p50 p99 p99.9 gap errors/wrong cores:primary/standby/all MiB flushes/s steal%"
FAULT_AFTER_SECONDS = 2
REUSE_CLUSTER = ["+"]
GENERATOR = "generator"  # Sampled like a node.


@dataclass
class Case:
    name: str
    up_options: list[str]
    bench_options: list[str]
    fault: str
    link: list[str]
    lines_per_sample: int = 1  # Progress lines of the bench.


@dataclass
class Sample:
    """Cumulative counters at one time."""

    seconds: float
    cpu_nanoseconds: dict[str, Counter[str]]  # By node, then by thread name.
    resident_bytes: int  # Of the largest node.
    disk_flush_count: int
    steal_seconds: float


def parse_case(text: str) -> Case:
    name, up_options, bench_options, fault, link = (text.split(";") + [""] * 4)[:5]
    return Case(name.strip(), shlex.split(up_options), shlex.split(bench_options), fault.strip(),
                shlex.split(link))


def take_sample(node_pids: dict[str, int], directory: Path) -> Sample:
    cpu_times = {}
    resident_bytes = 0
    for name, pid in node_pids.items():
        try:
            cpu_times[name] = read_thread_nanoseconds(pid)
            page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        except OSError:  # The fault killed the node.
            continue
        resident_bytes = max(resident_bytes, page_count * os.sysconf("SC_PAGE_SIZE"))
    device = directory.stat().st_dev
    disk_statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    flush_count = int(disk_statistics.read_text().split()[15]) if disk_statistics.exists() else 0
    return Sample(time.monotonic(), cpu_times, resident_bytes, flush_count, read_steal_seconds())


def compute_cores(first: Sample, last: Sample) -> dict[str, dict[str, float]]:
    """Returns the cores that each node used between the samples, by thread name."""
    return {node: compute_thread_cores(first.cpu_nanoseconds[node], times, last.seconds - first.seconds)
            for node, times in last.cpu_nanoseconds.items() if node in first.cpu_nanoseconds}


def compute_steal_percent(samples: list[Sample]) -> float:
    first, last = samples[0], samples[-1]
    steal_cores = (last.steal_seconds - first.steal_seconds) / (last.seconds - first.seconds)
    return 100 * steal_cores / (os.cpu_count() or 1)


def format_resources(samples: list[Sample], has_threads: bool) -> str:
    first, last = samples[0], samples[-1]
    seconds = last.seconds - first.seconds
    cores = compute_cores(first, last)
    totals = {node: sum(threads.values()) for node, threads in cores.items()}
    primary_cores = totals.pop("main1", 0.0)
    generator_cores = totals.pop(GENERATOR, 0.0)
    standby = max(totals, key=lambda node: totals[node])
    text = (f"{primary_cores:.2f}/{totals[standby]:.2f}/{primary_cores + sum(totals.values()):.2f}"
            f" {max(sample.resident_bytes for sample in samples) >> 20}"
            f" {(last.disk_flush_count - first.disk_flush_count) / seconds:.0f}"
            f" {compute_steal_percent(samples):.1f}"
            f" generator_cores={generator_cores:.2f}")
    if has_threads:
        for node in ("main1", standby):
            text += f"\n  {node} {format_thread_cores(cores.get(node, {}))}"
    return text


def format_report(report: dict[str, Any]) -> str:
    return (f"{report['confirmed_per_second']:.0f} {report['p50_ms']:.2f} {report['p99_ms']:.2f}"
            f" {report['p999_ms']:.1f} {report['max_gap_ms']:.0f}"
            f" {report['error_count']}/{report['wrong_count']}{'' if report['verified'] else '/UNVERIFIED'}")


def compute_reconnect_seconds(report: dict[str, Any]) -> float:
    """Returns the time from the end of the longest gap to the last interval that lacked a connection."""
    full_count = report["timeline"][0]["connection_count"]
    return max([0.0] + [float(interval["end_seconds"] - report["max_gap_end_seconds"])
                        for interval in report["timeline"] if interval["connection_count"] < full_count])


def format_details(report: dict[str, Any], has_fault: bool, has_timeline: bool) -> str:
    text = f" send_lag_p99={report['send_lag_p99_ms']:.2f}"
    if report["read_count"]:
        text += (f" reads/s={report['reads_per_second']:.0f}"
                 f" p50={report['read_p50_ms']:.2f} p99={report['read_p99_ms']:.2f}")
    text += "".join(f" {code}={count}" for code, count in report["retry_counts"].items())
    if has_fault and "recovery_seconds" in report:  # Older generators do not report it.
        text += (f" recovery_seconds={report['recovery_seconds']}"
                 f" reconnect_seconds={compute_reconnect_seconds(report):.1f}")
    for client in report.get("disturbances", []):
        text += (f" | {client['kind']}: connections={client['accepted_count']}"
                 f" replies={client['success_count']} p50={client['p50_ms']:.0f}"
                 f" {client['error_counts'] or ''}")
    if has_timeline:
        text += "\n  thousands/second " + " ".join(
            str(second["confirmed_count"] // 1000) for second in report["timeline"])
        text += "\n  p99/second " + " ".join(f"{second['p99_ms']:.1f}" for second in report["timeline"])
    return text


class Runner:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.dir
        self.config = self.directory / "cluster.toml"
        self.fault_executor = ThreadPoolExecutor(max_workers=1)
        self.progress_lines: list[str] = []  # Of the current load, one for each interval of its timeline.
        self.host_samples: list[HostSample] | None = None  # If not None, one for each Sample of the load.

    def run_sitelog(self, *words: str | Path) -> str:
        return subprocess.run([self.arguments.binary, *words], check=True, stdout=subprocess.PIPE,
                              text=True).stdout

    def list_processes(self, kind: str) -> dict[str, Any]:
        """Returns the entries of `cluster ps` by name."""
        listing = json.loads(self.run_sitelog("cluster", "ps", "--dir", self.directory, "--json"))
        return {entry["name"]: entry for entry in listing["processes"] if entry["kind"] == kind}

    def run_fault_step(self, words: list[str]) -> None:
        if words[0] == "sleep":
            time.sleep(float(words[1]))
        else:
            self.run_sitelog(*(word.format(dir=self.directory, config=self.config) for word in words))

    def inject_fault(self, fault: str) -> None:
        for step in fault.split("&&"):
            self.run_fault_step(shlex.split(step))

    def run_load(self, case: Case) -> tuple[dict[str, Any], list[Sample]]:
        """Returns the report, and the samples from the first to the last progress line of the bench."""
        node_pids = {name: entry["pid"] for name, entry in self.list_processes("node").items()}
        other_pids = {name: entry["pid"] for kind in ("link", "gateway")
                      for name, entry in self.list_processes(kind).items()}
        self.progress_lines = []
        last_message = ""
        samples: list[Sample] = []
        fault = None
        report_path = self.directory / "report.json"
        with report_path.open("w") as report_file, subprocess.Popen(
                [self.arguments.generator or self.arguments.binary, "bench", "--config", self.config,
                 "--json", *case.bench_options],
                stdout=report_file, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stderr is not None
            pids = node_pids | {GENERATOR: bench.pid}
            for line in bench.stderr:
                if " confirmed  p50 " not in line:
                    last_message = line.strip()
                    continue
                self.progress_lines.append(line)
                if len(self.progress_lines) % case.lines_per_sample != 0:
                    continue
                samples.append(take_sample(pids, self.directory))
                if self.host_samples is not None:
                    self.host_samples.append(take_host_sample(pids | other_pids))
                if case.fault and len(samples) == FAULT_AFTER_SECONDS:
                    fault = self.fault_executor.submit(self.inject_fault, case.fault)
        if fault:
            fault.result()
        if report_path.stat().st_size == 0:
            raise RuntimeError(f"bench exited with status {bench.returncode}: {last_message}")
        # The last progress line may cover only the drain.
        return json.loads(report_path.read_text()), samples[:max(2, len(samples) - 1)]

    def prepare_cluster(self, case: Case) -> None:
        if case.up_options != REUSE_CLUSTER:
            self.run_sitelog("cluster", "up", "--dir", self.directory, "--base-port",
                             self.arguments.base_port, *case.up_options)
        if case.link:
            self.run_sitelog("cluster", "link", "--dir", self.directory, *case.link)

    def remove_cluster(self) -> None:
        self.run_sitelog("cluster", "kill", "--dir", self.directory, "all")
        self.run_sitelog("cluster", "down", "--dir", self.directory)
        shutil.rmtree(self.directory)
        subprocess.run(["sync", "--file-system", self.directory.parent], check=True)

    def measure_case(self, case: Case, keeps_cluster: bool) -> str:
        is_kept = False
        try:
            self.prepare_cluster(case)
            self.host_samples = [] if self.arguments.host else None
            report, samples = self.run_load(case)
            row = f"{case.name} {format_report(report)} {format_resources(samples, self.arguments.threads)}"
            row += format_details(report, bool(case.fault), self.arguments.timeline)
            if self.host_samples:
                row += "\n  " + format_host_load(self.host_samples[:len(samples)],
                                                 samples[-1].seconds - samples[0].seconds)
            if self.arguments.verify:
                self.run_sitelog("verify", "--config", self.config)
                row += " replicas-equal"
            is_kept = keeps_cluster
            return row
        finally:
            if not is_kept:
                self.remove_cluster()


def add_runner_options(parser: argparse.ArgumentParser, default_directory: str) -> None:
    parser.add_argument("--binary", default="build/sitelog")
    parser.add_argument("--generator", help="The build that sends the load; by default --binary")
    parser.add_argument("--dir", type=Path, default=default_directory,
                        help="Created on the disk under test, and removed after each case")
    parser.add_argument("--base-port", default="7400")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", type=parse_case, metavar="CASE")
    add_runner_options(parser, "/var/tmp/sitelog-benchmark")
    parser.add_argument("--verify", action="store_true", help="Compare the replicas after each case")
    parser.add_argument("--threads", action="store_true", help="Print the cores that each thread used")
    parser.add_argument("--host", action="store_true",
                        help="Print the host's cores, memory and disk, and its busiest single threads")
    parser.add_argument("--timeline", action="store_true", help="Print the p99 of each second")
    parser.add_argument("--no-header", action="store_true")
    arguments = parser.parse_args()
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} already exists")
    if not arguments.no_header:
        print(HEADER)
    has_failed = False
    for case, next_case in zip(arguments.cases, [*arguments.cases[1:], None]):
        keeps_cluster = next_case is not None and next_case.up_options == REUSE_CLUSTER
        try:
            print(Runner(arguments).measure_case(case, keeps_cluster), flush=True)
        except (subprocess.CalledProcessError, RuntimeError, json.JSONDecodeError) as error:
            print(f"{case.name} FAILED: {error}", flush=True)
            has_failed = True
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
