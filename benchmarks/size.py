"""Measures a local cluster whose database is large. docs/capacity.md has the results.

accounts  Creates many accounts, then runs loads between them. A load can include a failover or a restart.
ids       Adds transfers, then alternates a load between that cluster and an empty one.
growth    Adds transfers in steps. After each step it kills the primary under load, and restarts it.

The page cache can hide the disk. --direct-reads bypasses it, and --evict removes the stores' files from it
four times a second. With --direct-reads, `accounts` also measures the disk, which needs fio.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from .cpu_times import compute_thread_cores, format_thread_cores, read_steal_seconds, read_thread_nanoseconds

EVICTION_INTERVAL_SECONDS = 0.25
RESTART_TIMEOUT_SECONDS = 120
KILL_AFTER_SECONDS = 4
WARMUP_SECONDS = 5
CLUSTER_PORT_COUNT = 200
RESTART_LOAD_SECONDS = 35
FIO_FILE_COUNT = 8
ACCOUNT_PREFIX = "0123456789"  # As long as the default.


def read_process_field(pid: int, file_name: str, field: str) -> int:
    lines = Path(f"/proc/{pid}/{file_name}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:"))


def read_cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def get_directory_bytes(directory: Path) -> int:
    return int(subprocess.run(["du", "-sb", directory], capture_output=True, check=False).stdout.split()[0])


def evict_files(paths: Iterable[Path]) -> None:
    for path in paths:
        with suppress(FileNotFoundError), path.open("rb") as file:  # A compaction may have removed it.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def print_row(**row: Any) -> Iterator[dict[str, Any]]:
    """Prints the row as JSON, with the load average and the CPU steal while it was measured."""
    start_seconds, steal_seconds = time.monotonic(), read_steal_seconds()
    yield row
    cpu_seconds = (time.monotonic() - start_seconds) * (os.cpu_count() or 1)
    row.update(load_average=os.getloadavg()[0],
               steal_percent=100 * (read_steal_seconds() - steal_seconds) / cpu_seconds)
    print(json.dumps({name: round(value, 2) if isinstance(value, float) else value
                      for name, value in row.items()}), flush=True)


class Cluster:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.binary: str = arguments.binary
        self.directory: Path = arguments.dir
        self.config = self.directory / "cluster.toml"
        self.should_evict: bool = arguments.evict
        self.up_options: list[str] = arguments.up.split()
        self._count_path = self.directory / "confirmed-count"

    @property
    def confirmed_count(self) -> int:
        """Of all benches on this directory, without their warm-ups."""
        return int(self._count_path.read_text()) if self._count_path.exists() else 0

    def run_command(self, verb: str, *words: str, cpus: str = "") -> str:
        command = [self.binary, "cluster", verb, "--dir", str(self.directory), *words]
        command += self.up_options if verb == "up" else []
        return subprocess.check_output(["taskset", "-c", cpus, *command] if cpus else command, text=True)

    def get_pid(self, node: str) -> int:
        processes = json.loads(self.run_command("ps", "--json"))["processes"]
        return next(int(entry["pid"]) for entry in processes if entry["name"] == node)

    def get_status(self) -> Any:
        return json.loads(subprocess.run([self.binary, "status", "--config", self.config, "--json"],
                                         stdout=subprocess.PIPE, check=False).stdout)

    def switch_over(self, node: str) -> None:
        subprocess.run([self.binary, "switchover", "--config", self.config, "--to", node],
                       stdout=subprocess.DEVNULL, check=True)

    def move_data_directory(self, node: str, parent_directory: Path) -> None:
        self.run_command("kill", node)
        (self.directory / node).symlink_to(shutil.move(self.directory / node, parent_directory))
        self.run_command("up")

    def run_bench(self, options: str, on_second: Callable[[], None] = lambda: None) -> Any:
        """Calls `on_second` after each second of load. Raises unless every check of the bench passed."""
        with tempfile.TemporaryFile() as report_file, subprocess.Popen(
                [self.binary, "bench", "--config", self.config, "--json", *options.split()],
                stdout=report_file, stderr=subprocess.PIPE, text=True) as bench:
            line = ""
            for line in bench.stderr or ():
                if " confirmed " in line:
                    on_second()
            if bench.wait() != 0:
                raise RuntimeError(f"bench {options} exited with status {bench.returncode}: {line}")
            report_file.seek(0)
            report = json.load(report_file)
        self._count_path.write_text(str(self.confirmed_count + report["confirmed_count"]))
        return report

    def evict_store_files(self, node_pattern: str = "*") -> None:
        evict_files(self.directory.glob(f"{node_pattern}/store/*.sst"))

    @contextmanager
    def exclude_page_cache(self) -> Iterator[None]:
        stop_event = threading.Event()

        def evict_until_stopped() -> None:
            while self.should_evict and not stop_event.wait(EVICTION_INTERVAL_SECONDS):
                self.evict_store_files()

        self.evict_store_files()
        thread = threading.Thread(target=evict_until_stopped)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()

    def wait_for_account_table(self, node: str) -> float | None:
        """Returns the seconds that the running process took to load it, or None if it loads none."""
        while "account_load" in read_thread_nanoseconds(self.get_pid(node)):
            time.sleep(0.2)
        log = (self.directory / "logs" / f"{node}.log").read_text()
        durations = re.findall(r"loaded the account table.* seconds=([0-9.]+)", log)
        return float(durations[-1]) if durations else None

    def restart_node(self, node: str) -> dict[str, float]:
        """Returns the time until the node listens, and until it has replayed all that was committed."""
        self.evict_store_files(node)
        commit_lsn = max(entry["commit_lsn"] for entry in self.get_status()["nodes"])
        start_seconds = time.monotonic()
        self.run_command("start", node)
        listen_seconds = time.monotonic() - start_seconds
        while time.monotonic() - start_seconds < RESTART_TIMEOUT_SECONDS:
            entry = next(entry for entry in self.get_status()["nodes"] if entry["name"] == node)
            if entry["reachable"] and not entry["suspect"] and entry["replayed_lsn"] >= commit_lsn:
                return {"listen_seconds": listen_seconds, "restart_seconds": time.monotonic() - start_seconds}
            time.sleep(0.05)
        raise RuntimeError(f"node={node} did not replay lsn={commit_lsn} within {RESTART_TIMEOUT_SECONDS} s")


@contextmanager
def run_cluster(arguments: argparse.Namespace) -> Iterator[Cluster]:
    cluster = Cluster(arguments)
    settings = ["storage.min_log_bytes=64MiB", f"storage.direct_reads={json.dumps(arguments.direct_reads)}",
                *arguments.set]
    standby_path = cluster.directory / "dr1"
    try:
        cluster.run_command("up", "--base-port", str(arguments.base_port), "--sites", arguments.sites,
                            "--rule", arguments.rule, *(f"--set={setting}" for setting in settings))
        if arguments.standby_dir and not standby_path.is_symlink():
            cluster.move_data_directory("dr1", Path(tempfile.mkdtemp(dir=arguments.standby_dir)).resolve())
        if cluster.get_status()["primary"] != "main1":
            cluster.switch_over("main1")
        yield cluster
    finally:
        cluster.run_command("down")
        if not arguments.keep:
            if standby_path.is_symlink():
                shutil.rmtree(standby_path.resolve().parent)
            shutil.rmtree(cluster.directory)


def summarize_report(report: Any) -> dict[str, Any]:
    row = {name: report[name] for name in ("confirmed_per_second", "p50_ms", "p99_ms", "error_count")}
    if report["read_count"] > 0:
        row |= {name: report[name] for name in ("reads_per_second", "read_p99_ms")}
    return row | {"p99_ms_by_second": " ".join(f"{second['p99_ms']:.0f}" for second in report["timeline"])}


def measure_load(cluster: Cluster, options: str, load_seconds: int) -> dict[str, Any]:
    """Returns the latency and the primary's resources under a steady load."""
    status = cluster.get_status()
    primary = status["primary"]
    pid = cluster.get_pid(primary)
    standby_pid = cluster.get_pid([node["name"] for node in status["nodes"] if node["name"] != primary][-1])
    samples: list[tuple[float, ...]] = []
    thread_samples: list[tuple[Counter[str], ...]] = []

    def add_sample() -> None:
        samples.append((time.monotonic(), read_process_field(pid, "io", "read_bytes") / 1e6,
                        read_cpu_seconds(pid), read_cpu_seconds(standby_pid)))
        thread_samples.append((read_thread_nanoseconds(pid), read_thread_nanoseconds(standby_pid)))

    options += f" --seconds {load_seconds} --warmup-seconds {WARMUP_SECONDS}"
    with cluster.exclude_page_cache():
        report = cluster.run_bench(options, add_sample)
    first_index, last_index = WARMUP_SECONDS - 1, min(WARMUP_SECONDS + load_seconds - 1, len(samples)) - 1
    seconds, *totals = (last - first for first, last in zip(samples[first_index], samples[last_index]))
    row = summarize_report(report)
    # By the time of the reply: under overload, the report's own rate omits the backlog of the warm-up.
    intervals = report["timeline"][WARMUP_SECONDS:WARMUP_SECONDS + load_seconds]
    row["confirmed_per_second"] = sum(interval["confirmed_count"] for interval in intervals) // load_seconds
    row.update(zip(("disk_read_mb_per_second", "primary_cores", "standby_cores"),
                   (total / seconds for total in totals)))
    for role, first, last in zip(("primary", "standby"), thread_samples[first_index],
                                 thread_samples[last_index]):
        row[f"{role}_threads"] = format_thread_cores(compute_thread_cores(first, last, seconds))
    row.update(store_mib=get_directory_bytes(cluster.directory / primary / "store") >> 20,
               segment_count=len(list((cluster.directory / primary / "log").glob("*.log"))),
               descriptor_count=len(os.listdir(f"/proc/{pid}/fd")),
               peak_resident_mib=read_process_field(pid, "status", "VmHWM") >> 10)
    return row


def measure_disk_reads(cluster: Cluster) -> float:
    """Returns the random reads per second that fio gets from the files of main1, while it is paused."""
    cluster.run_command("pause", "main1")
    try:
        paths = sorted(cluster.directory.glob("main1/store/*.sst"), key=lambda path: -path.stat().st_size)
        report = subprocess.check_output([
            "fio", "--name=reads", f"--filename={':'.join(map(str, paths[:FIO_FILE_COUNT]))}", "--readonly",
            "--rw=randread", "--direct=1", "--ioengine=io_uring", "--iodepth=256", "--runtime=2",
            "--time_based", "--output-format=json"])
    finally:
        cluster.run_command("resume", "main1")
    return float(json.loads(report)["jobs"][0]["read"]["iops"])


def measure_failover(cluster: Cluster, options: str) -> dict[str, Any]:
    """Kills the primary under load, and restarts it afterwards."""
    primary = cluster.get_status()["primary"]
    cluster.evict_store_files()
    killer = threading.Timer(KILL_AFTER_SECONDS, cluster.run_command, ("kill", primary))
    killer.start()
    report = cluster.run_bench(f"{options} --seconds {3 * KILL_AFTER_SECONDS}")
    killer.join()
    return {"failover_ms": report["max_gap_ms"], **summarize_report(report), **cluster.restart_node(primary)}


def measure_restart(cluster: Cluster, options: str) -> dict[str, Any]:
    """Kills every node, so that the next primary is a new process, and starts the load once it serves."""
    nodes = [node["name"] for node in cluster.get_status()["nodes"]]
    cluster.run_command("kill", *nodes)
    cluster.evict_store_files()
    start_seconds = time.monotonic()
    cluster.run_command("up")
    serve_seconds = time.monotonic() - start_seconds
    report = cluster.run_bench(f"{options} --seconds {RESTART_LOAD_SECONDS}")
    return {"serve_seconds": serve_seconds, **summarize_report(report),
            "table_load_seconds": cluster.wait_for_account_table(cluster.get_status()["primary"])}


def measure_account_loads(cluster: Cluster, arguments: argparse.Namespace) -> None:
    accounts = f"--accounts {arguments.accounts} --account-prefix {ACCOUNT_PREFIX}"
    if arguments.primary_cpus:
        cluster.run_command("kill", "main1")
        cluster.run_command("up", cpus=arguments.primary_cpus)
    if not arguments.skip_account_creation:
        cluster.run_bench(f"{accounts} --rate 1000 --seconds 1 --threads 4 --payload-bytes 0")
    for load in arguments.loads:
        for node in cluster.get_status()["nodes"]:
            cluster.wait_for_account_table(node["name"])
        if cluster.get_status()["primary"] != "main1":
            cluster.switch_over("main1")
        skew, rate, *event = load.split(":")
        options = f"{accounts} --skip-account-creation --skew {skew} --rate {rate} {arguments.bench}"
        with print_row(load=load) as row:
            if event:
                measure_event = {"failover": measure_failover, "restart": measure_restart}[event[0]]
                row.update(measure_event(cluster, options))
            else:
                row.update(measure_load(cluster, options, arguments.seconds))
            if arguments.direct_reads:
                row.update(fio_reads_per_second=measure_disk_reads(cluster))


def measure_backups(cluster: Cluster, parent_directory: Path) -> dict[str, float]:
    """Times a full backup, and then an incremental one, which also verifies the first."""
    row = {}
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        for name in ("backup_seconds", "repeated_backup_seconds"):
            start_seconds = time.monotonic()
            subprocess.run([cluster.binary, "backup", "--config", cluster.config, "--to", directory],
                           stdout=subprocess.DEVNULL, check=True)
            row[name] = time.monotonic() - start_seconds
    return row


def add_transfers(cluster: Cluster, target_count: int, options: str) -> None:
    fill_rate = 1e6  # An upper estimate keeps the first fill short.
    while cluster.confirmed_count < target_count:
        seconds = max(1, min(20, round((target_count - cluster.confirmed_count) / fill_rate)))
        fill_rate = max(1, cluster.run_bench(f"{options} --seconds {seconds}")["confirmed_per_second"])


def measure_stored_ids(cluster: Cluster, arguments: argparse.Namespace) -> None:
    add_transfers(cluster, arguments.transfers, "--payload-bytes 0 --rate 0")
    empty_arguments = vars(arguments) | {"dir": Path(f"{arguments.dir}-empty"), "keep": False,
                                         "base_port": arguments.base_port + CLUSTER_PORT_COUNT}
    with run_cluster(argparse.Namespace(**empty_arguments)) as empty_cluster:
        for measured_cluster in (empty_cluster, cluster) * arguments.repeats:
            with print_row(transfer_count=measured_cluster.confirmed_count) as row:
                row.update(measure_load(measured_cluster, arguments.bench, arguments.seconds))


def measure_growth(cluster: Cluster, arguments: argparse.Namespace) -> None:
    payload = f"--payload-bytes {arguments.payload_bytes}"
    load = f"{payload} --rate {arguments.rate} {arguments.bench}"
    for target_count in arguments.transfers:
        add_transfers(cluster, target_count, f"{payload} --rate {arguments.fill_rate}")
        with print_row(transfer_count=cluster.confirmed_count) as row:
            time.sleep(arguments.settle_seconds)
            row.update(measure_load(cluster, load, arguments.seconds))
            row.update(failover=measure_failover(cluster, load))
            if arguments.backup_dir:
                row.update(measure_backups(cluster, arguments.backup_dir))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", default="build/sitelog")
    parser.add_argument("--dir", type=Path, default="/var/tmp/sitelog-size", help="On the disk under test")
    parser.add_argument("--standby-dir", type=Path, help="Holds the data of dr1")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--keep", action="store_true", help="Accept an existing --dir, and do not remove it")
    parser.add_argument("--set", action="append", default=[], help="As in `sitelog cluster up`")
    parser.add_argument("--direct-reads", action="store_true", help="Sets storage.direct_reads")
    parser.add_argument("--seconds", type=int, default=15, help="Of each steady load")
    parser.add_argument("--evict", action="store_true", help="Keeps the stores out of the page cache")
    parser.add_argument("--sites", default="main=2,dr=1", help="As in `sitelog cluster up`")
    parser.add_argument("--rule", default="ANY 1 OF standbys", help="As in `sitelog cluster up`")
    parser.add_argument("--up", default="", help="More options of `sitelog cluster up`")
    parser.add_argument("--bench", default="", help="More options of `sitelog bench` for each load")
    commands = parser.add_subparsers(required=True)
    accounts = commands.add_parser("accounts")
    accounts.set_defaults(measure=measure_account_loads)
    accounts.add_argument("--accounts", type=int, default=100_000_000)
    accounts.add_argument("--skip-account-creation", action="store_true", help="After a run with --keep")
    accounts.add_argument("--primary-cpus", default="", help="Confines main1, as in `taskset -c`")
    accounts.add_argument("--loads", nargs="*", default=["zipf:40000", "uniform:40000"],
                          help="SKEW:RATE, SKEW:RATE:failover or SKEW:RATE:restart")
    ids = commands.add_parser("ids")
    ids.set_defaults(measure=measure_stored_ids)
    ids.add_argument("--transfers", type=int, default=500_000_000)
    ids.add_argument("--repeats", type=int, default=3)
    growth = commands.add_parser("growth")
    growth.set_defaults(measure=measure_growth)
    growth.add_argument("--transfers", type=int, nargs="+", default=[4_000_000, 13_000_000, 40_000_000])
    growth.add_argument("--fill-rate", type=int, default=0, help="0 is a closed loop")
    growth.add_argument("--rate", type=int, default=40000)
    growth.add_argument("--payload-bytes", type=int, default=0)
    growth.add_argument("--backup-dir", type=Path, help="Also times backups, under this directory")
    growth.add_argument("--settle-seconds", type=int, default=10, help="For the compactions after a fill")
    arguments = parser.parse_args()
    if arguments.dir.exists() and not arguments.keep:
        parser.error(f"--dir {arguments.dir} already exists")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    with run_cluster(arguments) as cluster:
        arguments.measure(cluster, arguments)


if __name__ == "__main__":
    main()
