#!/usr/bin/python3
"""Sends load through several gateways to a new local cluster, and prints its latency and its CPU cost.

Each gateway has its own `sitelog bench` process, so no process needs more than its share of the connections
as open files. The latencies are the worst of any gateway. `accepted` counts the connections that the gateways
accepted after the load had started, so 0 means that no client repeated its handshake. `spread` is the time
between the first and the last generator's start, which the warm-up must exceed.
"""

import argparse
import json
import re
import shlex
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from cpu_times import format_thread_cores
from measure import (Case, Runner, Sample, add_runner_options, compute_cores, compute_steal_percent,
                     take_sample)

FIRST_GATEWAY_PORT_OFFSET = 200
START_TIMEOUT_SECONDS = 120
REPORT_TIMEOUT_SECONDS = 60


class Generator:
    """One `sitelog bench` process."""

    def __init__(self, process: subprocess.Popen[str], report_path: Path) -> None:
        self.process = process
        self._report_path = report_path
        self._last_message = ""
        self.start_time = 0.0  # The end of its first interval, by which it has opened its connections.
        threading.Thread(target=self._read_progress, daemon=True).start()

    def _read_progress(self) -> None:
        assert self.process.stderr is not None
        for line in self.process.stderr:
            if not self.start_time and " confirmed  p50 " in line:
                self.start_time = time.monotonic()
            self._last_message = line.strip()

    def wait_for_report(self, timeout_seconds: float, may_fail_checks: bool) -> Any:
        if self.process.wait(timeout_seconds) not in ((0, 2, 3) if may_fail_checks else (0,)):
            raise RuntimeError(f"bench exited with status {self.process.returncode}: {self._last_message}")
        return json.loads(self._report_path.read_text())


class GatewayRunner(Runner):
    def __init__(self, arguments: argparse.Namespace, stack: ExitStack) -> None:
        super().__init__(arguments)
        self._stack = stack
        first_port = int(arguments.base_port) + FIRST_GATEWAY_PORT_OFFSET
        self._ports = range(first_port, first_port + 2 * arguments.gateways, 2)  # HTTP uses the next port.

    def start_process(self, words: list[str], **streams: Any) -> subprocess.Popen[str]:
        process = self._stack.enter_context(subprocess.Popen(words, text=True, **streams))
        self._stack.callback(process.kill)
        return process

    def start_gateway(self, port: int) -> subprocess.Popen[str]:
        if self.arguments.echo_server:
            return self.start_process([self.arguments.echo_server, str(port)])
        with (self.directory / "logs" / f"gateway-{port}.log").open("w") as log_file:
            return self.start_process([self.arguments.binary, "gateway", "--listen", f"127.0.0.1:{port}",
                                       "--http", f"127.0.0.1:{port + 1}", "--config", str(self.config)],
                                      stderr=log_file)

    def start_generator(self, port: int) -> Generator:
        arguments = self.arguments
        options = (f"--json --gateway 127.0.0.1:{port} --rate {arguments.rate / arguments.gateways}"
                   f" --connections {arguments.connections // arguments.gateways}"
                   f" --warmup-seconds {arguments.warmup_seconds} --seconds {arguments.seconds}"
                   f" {arguments.bench_options}")
        if arguments.echo_server:  # It can only answer with "+OK".
            options += " --workload set --allow-real-accounts"
        report_path = self.directory / f"report-{port}.json"
        with report_path.open("w") as report_file:
            return Generator(self.start_process([arguments.generator or arguments.binary, "bench",
                                                 "--config", str(self.config), *shlex.split(options)],
                                                stdout=report_file, stderr=subprocess.PIPE), report_path)

    def sum_metrics(self) -> Counter[str]:
        """Returns the gateways' metrics without their prefix. A gateway that does not answer adds nothing."""
        ca_path = self.directory / "tls/ca.crt"
        context = ssl.create_default_context(cafile=ca_path) if ca_path.exists() else None
        totals: Counter[str] = Counter()
        for port in self._ports:
            url = f"{'https' if context else 'http'}://127.0.0.1:{port + 1}/metrics"
            with suppress(OSError), urllib.request.urlopen(url, context=context) as response:
                samples = re.findall(r"^sitelog_gateway_(\S+) (\S+)$", response.read().decode(), re.MULTILINE)
                totals.update({name: int(float(value)) for name, value in samples})
        return totals

    def measure_load(self) -> str:
        arguments = self.arguments
        self._stack.callback(self.remove_cluster)
        self.prepare_cluster(Case("", shlex.split(f"--shared-session {arguments.up_options}"), [], "", []))
        pids = {"primary": self.list_processes("node")["main1"]["pid"]}
        pids |= {f"gateway-{port}": self.start_gateway(port).pid for port in self._ports}
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        gateway_count = 0 if arguments.echo_server else arguments.gateways
        while self.sum_metrics()["writable"] < gateway_count and time.monotonic() < deadline:
            time.sleep(0.1)
        generators = [self.start_generator(port) for port in self._ports]
        pids |= {f"generator-{index}": generator.process.pid for index, generator in enumerate(generators)}
        while time.monotonic() < deadline and not all(
                generator.start_time or generator.process.poll() is not None for generator in generators):
            time.sleep(0.1)
        time.sleep(1)
        first_metrics, first_sample = self.sum_metrics(), take_sample(pids, self.directory)
        time.sleep(arguments.seconds / 3)
        last_sample = take_sample(pids, self.directory)
        gateway_pids = {name: pid for name, pid in pids.items() if name.startswith("gateway")}
        resident_bytes = take_sample(gateway_pids, self.directory).resident_bytes
        if arguments.fault:
            self.inject_fault(arguments.fault)
        timeout_seconds = arguments.warmup_seconds + arguments.seconds + REPORT_TIMEOUT_SECONDS
        reports = [generator.wait_for_report(timeout_seconds, may_fail_checks=bool(arguments.echo_server))
                   for generator in generators]
        added_metrics = self.sum_metrics() - first_metrics
        start_times = [generator.start_time for generator in generators]
        return (f"connections={first_metrics['connections']} {format_reports(reports)}"
                f" spread={max(start_times) - min(start_times):.1f}s"
                f" accepted={added_metrics['connections_accepted_total']}"
                f" resends={added_metrics['resends_total']} largest_MiB={resident_bytes >> 20}"
                f" {format_cost(first_sample, last_sample, reports)}")


def format_reports(reports: list[Any]) -> str:
    retry_counts = sum((Counter(report["retry_counts"]) for report in reports), Counter[str]())
    return " ".join([
        f"writes/s={sum(report['confirmed_per_second'] for report in reports):.0f}",
        *(f"{name}={max(report[f'{name}_ms'] for report in reports):.1f}"
          for name in ("p50", "p99", "p999", "max", "max_gap")),
        f"errors={sum(report['error_count'] for report in reports)}",
        *(f"{code}={count}" for code, count in retry_counts.items())])


def format_cost(first: Sample, last: Sample, reports: list[Any]) -> str:
    """Returns the cores of each kind of process, and the writes per second for each core of a gateway."""
    cores: dict[str, Counter[str]] = {}
    for name, thread_cores in compute_cores(first, last).items():
        cores.setdefault(name.split("-")[0], Counter()).update(thread_cores)
    totals = {kind: float(sum(thread_cores.values())) for kind, thread_cores in cores.items()}
    per_core_rate = sum(report["confirmed_per_second"] for report in reports) / totals["gateway"]
    return (f"per_core={per_core_rate:.0f} {format_thread_cores(totals)}"
            f" steal={compute_steal_percent([first, last]):.1f}%")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add_runner_options(parser, "/dev/shm/sitelog-benchmark")
    parser.add_argument("--echo-server", help="Replaces each gateway; see echo_server.cpp. Without TLS")
    parser.add_argument("--gateways", type=int, default=8)
    parser.add_argument("--connections", type=int, default=100_000, help="In total")
    parser.add_argument("--rate", type=int, default=150_000, help="Transfers per second; 0 is a closed loop")
    parser.add_argument("--warmup-seconds", type=float, default=5, help="Must cover the generators' starts")
    parser.add_argument("--seconds", type=float, default=12)
    parser.add_argument("--fault", default="", help="As in measure.py; it runs after a third of the time")
    parser.add_argument("--up-options", default="", help="For `cluster up`, such as --up-options=--tls")
    parser.add_argument("--bench-options", default="", help="For each `bench`")
    arguments = parser.parse_args()
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} already exists")
    if arguments.gateways < 1:
        parser.error(f"--gateways must be at least 1, got {arguments.gateways}")
    try:
        with ExitStack() as stack:
            print(GatewayRunner(arguments, stack).measure_load(), flush=True)
    except (subprocess.SubprocessError, RuntimeError, OSError) as error:
        print(f"FAILED: {error}")
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
