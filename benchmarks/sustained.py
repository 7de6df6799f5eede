#!/usr/bin/python3
"""Runs one long load on a new local cluster with many accounts, and prints one row for each period.

A row has the period's confirmed writes per second; the median and the worst p99 of its seconds, and the count
of seconds whose p99 exceeds the target; the longest gap; the median p99 of the reads; the cores of the
primary and of the busiest standby; the largest resident memory; and the CPU steal.
Run this program under `taskset` to keep the generator and the link emulator off the nodes' cores.
"""

import argparse
import json
import re
import shlex
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from typing import Any

from host_load import format_host_load
from measure import (GENERATOR, Case, Runner, Sample, add_runner_options, compute_cores,
                     compute_steal_percent, format_details, format_report, format_resources)

WARMUP_SECONDS = 5
TARGET_P99_MS = 10
START_TIMEOUT_SECONDS = 600
LOADED_TABLE_PATTERN = r"loaded the account table.* seconds=([0-9.]+)"


def format_period(intervals: list[Any], samples: list[Sample]) -> str:
    p99s = [interval["p99_ms"] for interval in intervals]
    cores = {node: sum(threads.values()) for node, threads in compute_cores(samples[0], samples[-1]).items()}
    cores.pop(GENERATOR, None)
    return (f"{statistics.mean(interval['confirmed_count'] for interval in intervals):.0f}"
            f" {statistics.median(p99s):.1f}/{max(p99s):.0f}/{sum(p99 > TARGET_P99_MS for p99 in p99s)}"
            f" {max(interval['max_gap_ms'] for interval in intervals):.0f}"
            f" {statistics.median(interval['read_p99_ms'] for interval in intervals):.1f}"
            f" {cores.pop('main1'):.1f}/{max(cores.values()):.1f}"
            f" {max(sample.resident_bytes for sample in samples) >> 20} {compute_steal_percent(samples):.1f}")


class SustainedRunner(Runner):
    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__(arguments)
        self.node_cpus = dict(text.split("=") for text in arguments.cpus)
        self.account_options = f"--accounts {arguments.accounts} --account-prefix a"

    def start_nodes(self) -> None:
        for node in self.list_processes("node"):
            prefix = ["taskset", "-c", self.node_cpus[node]] if node in self.node_cpus else []
            subprocess.run([*prefix, self.arguments.binary, "cluster", "start", "--dir", self.directory,
                            node], check=True, stdout=subprocess.DEVNULL)

    def wait_until_writable(self) -> Any:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            status = json.loads(subprocess.run([self.arguments.binary, "status", "--json", "--config",
                                                self.config], stdout=subprocess.PIPE).stdout)
            if status["writable"] and all(node["healthy_voter"] or node["role"] == "primary"
                                          for node in status["nodes"]):
                return status
            time.sleep(0.05)
        raise RuntimeError(f"the cluster is not writable after {START_TIMEOUT_SECONDS} s")

    def place_nodes(self, stack: ExitStack) -> None:
        self.run_sitelog("cluster", "terminate", "--dir", self.directory, "nodes")
        for node, parent_directory in (text.split("=") for text in self.arguments.store_parent):
            store = self.directory / node / "store"
            store.symlink_to(shutil.move(store, stack.enter_context(
                tempfile.TemporaryDirectory(dir=parent_directory))))
        self.start_nodes()
        if self.wait_until_writable()["primary"] != "main1":
            self.run_sitelog("switchover", "--config", self.config, "--to", "main1")

    def create_accounts(self) -> None:
        start_seconds = time.monotonic()
        self.run_sitelog("bench", "--config", self.config, "--quiet", *shlex.split(
            f"{self.account_options} --rate 1000 --seconds 1 --threads 8 --payload-bytes 0"))
        print(f"creation_seconds={time.monotonic() - start_seconds:.0f}", flush=True)

    def measure_load(self, options: str, seconds: int, warmup_seconds: int) -> None:
        self.host_samples = []
        report, samples = self.run_load(Case("", [], shlex.split(
            f"{self.account_options} --skip-account-creation --warmup-seconds {warmup_seconds}"
            f" --seconds {seconds} {options}"), "", []))
        period_seconds = self.arguments.period_seconds
        for start in range(warmup_seconds, warmup_seconds + seconds, period_seconds):
            print(format_period(report["timeline"][start:start + period_seconds],
                                samples[max(start - 1, 0):start + period_seconds]))
        print(f"all {format_report(report)} {format_resources(samples, has_threads=True)}"
              f"{format_details(report, has_fault=False, has_timeline=False)}")
        print(format_host_load(self.host_samples[:len(samples)], samples[-1].seconds - samples[0].seconds),
              flush=True)

    def measure_restart(self, options: str) -> None:
        """Kills every node, and starts the load once the cluster serves again."""
        self.run_sitelog("cluster", "kill", "--dir", self.directory, "nodes")
        start_seconds = time.monotonic()
        self.start_nodes()
        primary = self.wait_until_writable()["primary"]
        print(f"restart_seconds={time.monotonic() - start_seconds:.1f} primary={primary}", flush=True)
        self.measure_load(options, self.arguments.restart_seconds, warmup_seconds=0)
        log = (self.directory / "logs" / f"{primary}.log").read_text()
        print("table_load_seconds", *re.findall(LOADED_TABLE_PATTERN, log))

    def measure_loads(self) -> None:
        with ExitStack() as store_stack, ExitStack() as cluster_stack:
            cluster_stack.callback(self.remove_cluster)
            self.prepare_cluster(Case("", shlex.split(self.arguments.up_options), [], "", []))
            self.place_nodes(store_stack)
            self.create_accounts()
            print("writes/s p99:median/worst/misses gap read_p99 cores:primary/standby MiB steal%")
            for options in self.arguments.loads:
                self.measure_load(options, self.arguments.seconds, WARMUP_SECONDS)
            if self.arguments.restart_seconds:
                self.measure_restart(self.arguments.loads[0])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("loads", nargs="+", metavar="LOAD", help="For `bench`; one argument for each load")
    add_runner_options(parser, "/dev/shm/sitelog-benchmark")
    parser.add_argument("--accounts", type=int, default=100_000_000)
    parser.add_argument("--seconds", type=int, default=600, help="Of each load")
    parser.add_argument("--period-seconds", type=int, default=60, help="Of each row")
    parser.add_argument("--restart-seconds", type=int, default=0,
                        help="Afterwards, kill and start all nodes, and repeat the first load for this long")
    parser.add_argument("--cpus", action="append", default=[], metavar="NODE=LIST", help="As in `taskset -c`")
    parser.add_argument("--store-parent", action="append", default=[], metavar="NODE=DIRECTORY",
                        help="Moves that node's store, but not its log, to another file system")
    parser.add_argument("--up-options", default="", help="For `cluster up`, such as --up-options=--tls")
    arguments = parser.parse_args()
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} already exists")
    SustainedRunner(arguments).measure_loads()
    return 0


if __name__ == "__main__":
    sys.exit(main())
