"""Run the same command on every host, each with its own --name. The hosts exchange no commands: each derives
the same schedule from --start-time, so their clocks must agree. Each prints a JSON row for each case: the
witness has the load generator's report, and the others their node's resource usage before any fault.
Each removes its --dir afterwards.

First run it once without --name, which creates --tls-dir, and copy that directory to every host.
"""

import argparse
import secrets
import subprocess
import tempfile
import time
from dataclasses import replace
from pathlib import Path
from typing import Any

from ..size import get_directory_bytes, print_row, read_cpu_seconds, read_process_field
from .host import DRAIN_SECONDS, WARMUP_SECONDS, Host
from .layout import WITNESS, Layout, add_layout_options, make_layout
from .suites import SUITES, Case

START_SECONDS = 7
FAULT_SECONDS = WARMUP_SECONDS + 3  # After the start of the load.
CHECK_SECONDS = 6
REMOVAL_SECONDS = 1


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def create_credentials(layout: Layout, binary: str) -> None:
    layout.tls_directory.mkdir(mode=0o700)
    (layout.tls_directory / "password").touch(mode=0o600)
    (layout.tls_directory / "password").write_text(secrets.token_hex())
    with tempfile.TemporaryDirectory() as directory:
        layout = replace(layout, directory=Path(directory))
        layout.write_config(Case("certificates", has_tls=True))
        subprocess.run([binary, "certificates", "--config", layout.config_path], check=True)


def run_load(host: Host, case: Case, load_time: float, deadline: float, row: dict[str, Any]) -> None:
    if not case.reuses_cluster:
        host.retry_command(load_time, "init")
        host.retry_command(load_time, "status")
    if case.primary:
        host.switch_over(deadline, case.primary)
    sleep_until(load_time)
    row.update(host.run_bench(deadline, case))
    if case.compares_replicas and not (case.fault or case.is_baseline):  # The baseline has no `verify`.
        row["replicas_equal"] = host.run_command(deadline, "verify").returncode == 0


def read_sent_bytes() -> int:
    """Returns the count of the busiest interface, because a tunnel's bytes appear on two."""
    return max(int(path.read_text()) for path in Path("/sys/class/net").glob("*/statistics/tx_bytes"))


def observe_node(host: Host, case: Case, load_time: float, deadline: float, row: dict[str, Any]) -> None:
    end_time = load_time + (FAULT_SECONDS if case.fault else WARMUP_SECONDS + case.seconds)
    sleep_until(load_time + WARMUP_SECONDS)
    if node := host.processes.get("node"):
        start_time, cpu_seconds, sent_bytes = time.time(), read_cpu_seconds(node.pid), read_sent_bytes()
        sleep_until(end_time)
        if node.poll() is not None:
            raise RuntimeError(f"node {host.name} exited with status {node.returncode}")
        seconds = time.time() - start_time
        row.update(cores=(read_cpu_seconds(node.pid) - cpu_seconds) / seconds,
                   sent_mb_per_second=(read_sent_bytes() - sent_bytes) / seconds / 1e6,
                   resident_mib=read_process_field(node.pid, "status", "VmRSS") >> 10,
                   peak_resident_mib=read_process_field(node.pid, "status", "VmHWM") >> 10,
                   store_mb=get_directory_bytes(host.store_directory) // 10**6)
    if case.fault:
        sleep_until(end_time)
        row.update(host.apply_fault(case.fault, deadline))


def run_cases(host: Host, cases: list[Case], arguments: argparse.Namespace) -> None:
    start_time = arguments.start_time
    for case in cases:
        sleep_until(start_time)
        if not case.reuses_cluster:
            host.remove_cluster()
            sleep_until(start_time + REMOVAL_SECONDS)  # No process of the old cluster may meet a new one.
            host.create_cluster(case, arguments.baseline if case.is_baseline else arguments.binary)
            start_time += REMOVAL_SECONDS + START_SECONDS
        deadline = start_time + WARMUP_SECONDS + case.seconds + DRAIN_SECONDS + CHECK_SECONDS
        with print_row(case=case.name, is_baseline=case.is_baseline, host=host.name) as row:
            try:
                (run_load if host.name == WITNESS else observe_node)(host, case, start_time, deadline, row)
            except (RuntimeError, TimeoutError, subprocess.TimeoutExpired) as error:
                row["error"] = str(error)
        start_time = deadline
    sleep_until(start_time)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.machines", description=__doc__)
    parser.add_argument("suites", nargs="+", choices=SUITES)
    add_layout_options(parser)
    parser.add_argument("--name", help="This host's name in --hosts")
    parser.add_argument("--start-time", type=float, default=0, help="A Unix time in the future")
    parser.add_argument("--baseline", help="An older binary, which alternates with --binary in some cases")
    arguments = parser.parse_args()
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} already exists")
    if arguments.name and arguments.start_time < time.time():
        parser.error(f"--start-time {arguments.start_time} is in the past")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    layout = make_layout(arguments)
    if not arguments.name:
        create_credentials(layout, arguments.binary)
        return
    host = Host(layout, arguments.name)
    try:
        run_cases(host, [replace(case, bench_options=f"{case.bench_options} {arguments.bench_options}")
                         for suite in arguments.suites for case in SUITES[suite]()
                         if arguments.baseline or not case.is_baseline], arguments)
    finally:
        host.remove_cluster()


if __name__ == "__main__":
    main()
