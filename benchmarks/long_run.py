#!/usr/bin/python3
"""Passes --gigabytes of log through three nodes with two archives, and then restores from the archives alone.

At 10% and at 100% it measures latency, memory, local disk, a failover, a rebuild, an archive outage and
reads of old transfers. Each finished phase is saved in OUTPUT/results.json, and a repeated command resumes
after it. docs/capacity.md has the results.
"""

import argparse
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import psutil
import redis
from cpu_times import read_steal_seconds

Json = dict[str, Any]

GB = 10**9
PAYLOAD_BYTES = 64_000  # A request above 64 KiB would leave the write threads for a low-priority thread.
ACCOUNT_PREFIX = "long"
ACCOUNT_COUNT = 1000
PROBE_ACCOUNTS = ("probe:debit", "probe:credit")
NODES = ("main1", "main2", "dr1")
SITES = ("main", "dr")
# The closed loop waits for both standbys, because it would leave one behind. A fault leaves only one.
LOAD_RULE = "ANY 2 OF standbys AND ANY 1 OF remote"
FAULT_RULE = "ANY 1 OF remote"
LOAD_SECONDS = 120  # The longest run of the generator, which checks all balances at its end.
MAX_ARCHIVE_LAG_BYTES = 4 * GB  # Commits never wait for an archive, so the script pauses the generator.
OUTAGE_SECONDS = 8
SAMPLE_COUNT = 1000
SETTINGS = ("storage.memory_bytes=2GiB", "storage.local_log_bytes=256MiB", "storage.max_log_bytes=4GiB",
            "timeouts.silence_timeout=5s", "clients.io_thread_count=3", "clients.frame_interval=2ms")


class LimitError(Exception):
    """The run has reached --max-memory-gigabytes or --max-archive-gigabytes. It can be resumed."""


def make_payload(transfer_id: bytes) -> bytes:
    """Returns the payload that `sitelog bench --payload repeated-id` sends."""
    return (transfer_id * (PAYLOAD_BYTES // len(transfer_id) + 1))[:PAYLOAD_BYTES]


def parse_map(reply: list[Any]) -> Json:
    return {key.decode(): value for key, value in zip(reply[::2], reply[1::2])}


def measure_directory_bytes(directory: Path) -> int:
    # du fails if a file is deleted meanwhile, but still prints the total.
    output = subprocess.run(["du", "-sB1", directory], check=False, capture_output=True, text=True).stdout
    return int(output.split()[0]) if output else 0


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float = 600) -> float:
    """Returns the seconds until `condition` held."""
    start = time.monotonic()
    while not condition():
        if time.monotonic() - start > timeout_seconds:
            raise TimeoutError(f"expected {description} within {timeout_seconds} s")
        time.sleep(0.2)
    return round(time.monotonic() - start, 1)


def summarize_report(report: Json) -> Json:
    return {key: report[key] for key in (
        "confirmed_count", "confirmed_per_second", "p50_ms", "p99_ms", "max_gap_ms", "failover_count",
        "error_count", "wrong_count", "verified", "retry_counts")}


class Cluster:
    """A local cluster with its data in `directory` and its archives in `archive_directory`."""

    def __init__(self, binary: Path, directory: Path, archive_directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.archive_directory = archive_directory
        self.config = directory / "cluster.toml"

    def run_command(self, *words: str | Path, check: bool = True) -> str:
        return subprocess.run([self.binary, *words, "--config", self.config], check=check,
                              stdout=subprocess.PIPE, text=True).stdout

    def control_processes(self, verb: str, *words: str) -> str:
        return subprocess.run([self.binary, "cluster", verb, "--dir", self.directory, *words], check=True,
                              stdout=subprocess.PIPE, text=True).stdout

    def create(self, has_link: bool) -> None:
        self.control_processes("up", "--sites", "main=2,dr=1", "--rule", FAULT_RULE, "--no-gateway",
                               *(word for setting in SETTINGS for word in ("--set", setting)))
        self.control_processes("down")
        text = self.config.read_text()
        if not has_link:
            text = re.sub(r"^routes = .*\n", "", text, flags=re.MULTILINE)
        for site in SITES:
            (self.archive_directory / site).mkdir(parents=True)
            text += f'\n[[archive]]\nsite = "{site}"\nurl = "{self.get_archive_url(site)}"\n'
        self.config.write_text(text)
        self.control_processes("up")

    def get_archive_url(self, site: str) -> str:
        return f"file://{self.archive_directory / site}"

    def get_status(self) -> Json:
        status: Json = json.loads(self.run_command("status", "--json", check=False))
        return status

    def get_archive_status(self) -> Json:
        """The result lacks most fields while there is no primary."""
        return self.get_status().get("archive") or {}

    def get_archive_lag_bytes(self) -> int:
        return int(self.get_archive_status().get("lag_bytes") or 0)

    def get_commit_lsn(self) -> int:
        return max(int(node.get("commit_lsn") or 0) for node in self.get_status()["nodes"])

    def is_healthy(self) -> bool:
        status = self.get_status()
        return bool(status["writable"]) and all(
            node["role"] == "primary" or (node["healthy_voter"] and not node["backfill"])
            for node in status["nodes"])

    def wait_for_archives(self) -> float:
        commit_lsn = self.get_commit_lsn() - PAYLOAD_BYTES  # The last trim record is never archived.
        return wait_until(lambda: self.get_archive_status().get("archived_lsn", 0) >= commit_lsn,
                          f"two archives with LSN {commit_lsn}")

    def list_nodes(self) -> dict[str, Json]:
        processes = json.loads(self.control_processes("ps", "--json"))["processes"]
        return {entry["name"]: entry for entry in processes
                if entry["kind"] == "node" and entry["state"] == "running"}

    def open_connection(self, node: str | None = None) -> redis.Redis:
        """Connects to `node`, by default to the primary."""
        host, port = self.list_nodes()[node or self.get_status()["primary"]]["client_address"].split(":")
        return redis.Redis(host, int(port), socket_timeout=60)

    def measure_nodes(self) -> dict[str, Json]:
        usage = {}
        for name, entry in self.list_nodes().items():
            process = psutil.Process(entry["pid"])
            usage[name] = {
                "resident_bytes": process.memory_info().rss, "descriptor_count": process.num_fds(),
                "cpu_seconds": round(sum(process.cpu_times()[:2])),
                "log_bytes": measure_directory_bytes(self.directory / name / "log"),
                "store_bytes": measure_directory_bytes(self.directory / name / "store"),
                "store_file_count": sum(1 for _ in (self.directory / name).glob("store/*"))}
        return usage

    def read_balances(self) -> dict[str, int]:
        names = [*(f"{ACCOUNT_PREFIX}:{index}" for index in range(ACCOUNT_COUNT)), *PROBE_ACCOUNTS]
        with self.open_connection() as connection:
            return {name: parse_map(connection.execute_command("ACCOUNT.GET", name))["balance"]
                    for name in names}


class LongRun:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.output: Path = arguments.output.resolve()
        self.cluster = Cluster(arguments.binary.resolve(), arguments.dir, self.output / "archive")
        self.results_path = self.output / "results.json"
        self.results: Json = json.loads(self.results_path.read_text()) if self.results_path.exists() else {}
        self.random = random.Random(len(self.results))

    def append_record(self, file_name: str, record: Json) -> None:
        with (self.output / file_name).open("a") as file:
            print(json.dumps(record), file=file)

    @contextmanager
    def run_generator(self, rate: int, seconds: float, report: Json) -> Iterator[subprocess.Popen[bytes]]:
        """Fills `report` when the generator has ended. Raises RuntimeError if one of its checks failed."""
        report_path = self.output / "report.json"
        options = (f"--json --quiet --rate {rate} --seconds {seconds} --payload repeated-id --ids uuid7"
                   f" --payload-bytes {PAYLOAD_BYTES} --connections 400 --max-in-flight 1 --threads 2"
                   f" --accounts {ACCOUNT_COUNT} --account-prefix {ACCOUNT_PREFIX} --allow-real-accounts"
                   f" --sample-size 256 {'--skip-account-creation' if 'start' in self.results else ''}")
        with report_path.open("w") as report_file, subprocess.Popen(
                [self.arguments.generator or self.cluster.binary, "bench", "--config", self.cluster.config,
                 *options.split()], stdout=report_file) as generator:
            try:
                yield generator
            except BaseException:
                generator.kill()
                raise
        report.update(summarize_report(json.loads(report_path.read_text())))
        self.append_record("loads.jsonl", {"time": round(time.time()), "rate": rate, **report})
        if generator.returncode != 0:
            raise RuntimeError(f"bench exited with status {generator.returncode}; see {report_path}")

    def send_probe(self, connection: redis.Redis) -> None:
        """Sends a transfer and records its confirmation, for check_sample."""
        transfer_id, amount = f"probe-{time.time_ns()}", self.random.randint(1, 1000)
        position = connection.execute_command("TRANSFER", transfer_id, *PROBE_ACCOUNTS, amount,
                                              make_payload(transfer_id.encode()))
        self.append_record("probes.jsonl",
                           {"id": transfer_id, "amount": amount, "position": position.decode()})

    def check_limits(self) -> None:
        nodes = self.cluster.measure_nodes()
        memory_bytes = (measure_directory_bytes(self.cluster.directory)
                        + sum(node["resident_bytes"] for node in nodes.values()))
        # The log objects are too many to list often, and both locations have the same.
        archive_bytes = len(SITES) * measure_directory_bytes(self.cluster.archive_directory / SITES[0])
        self.append_record("timeline.jsonl", {
            "time": round(time.time()), "commit_lsn": self.cluster.get_commit_lsn(), "nodes": nodes,
            "memory_bytes": memory_bytes, "archive_bytes": archive_bytes,
            "steal_seconds": round(read_steal_seconds())})
        if memory_bytes > self.arguments.max_memory_gigabytes * GB:
            raise LimitError(f"the nodes' memory and data take {memory_bytes} bytes")
        # The last checkpoint and that of the restored cluster each add a store to each location.
        archive_bytes += 2 * len(SITES) * max(node["store_bytes"] for node in nodes.values())
        if archive_bytes > self.arguments.max_archive_gigabytes * GB:
            raise LimitError(f"the archives would take {archive_bytes} bytes with their checkpoints")

    def supervise_generator(self, generator: subprocess.Popen[bytes]) -> float:
        """Sends probes, checks the limits, and returns the seconds for which it paused the generator."""
        paused_seconds = 0.0
        check_time = 0.0
        with self.cluster.open_connection() as connection:
            while generator.poll() is None:
                if time.monotonic() > check_time:
                    self.check_limits()
                    check_time = time.monotonic() + 20
                if self.cluster.get_archive_lag_bytes() > MAX_ARCHIVE_LAG_BYTES:
                    generator.send_signal(signal.SIGSTOP)
                    paused_seconds += wait_until(
                        lambda: self.cluster.get_archive_lag_bytes() < MAX_ARCHIVE_LAG_BYTES * 0.7,
                        "a lower archive lag")
                    generator.send_signal(signal.SIGCONT)
                with suppress(redis.RedisError):  # A probe without a confirmation is not recorded.
                    self.send_probe(connection)
                time.sleep(1)
        return paused_seconds

    def start_cluster(self) -> Json:
        self.cluster.create(self.arguments.link)
        with self.run_generator(10, 1, {}), self.cluster.open_connection() as connection:
            for name in PROBE_ACCOUNTS:
                connection.execute_command("ACCOUNT.CREATE", name, "BALANCE", 10**15)
        return {"start_time": time.time()}

    def load_until(self, share: float) -> Json:
        """Sends a closed loop until the log has that share of --gigabytes, or the file `stop` exists."""
        wait_until(self.cluster.is_healthy, "two healthy voters")
        self.cluster.run_command("rule", "set", LOAD_RULE)
        start, start_lsn = time.monotonic(), self.cluster.get_commit_lsn()
        result: Json = {"paused_seconds": 0.0}
        bytes_per_second = 2.0 * GB
        while (remaining_bytes := share * self.arguments.gigabytes * GB - self.cluster.get_commit_lsn()) > 0:
            if (self.output / "stop").exists():
                break
            report: Json = {}
            seconds = min(LOAD_SECONDS, 1 + remaining_bytes / bytes_per_second)
            with self.run_generator(0, seconds, report) as generator:
                result["paused_seconds"] += self.supervise_generator(generator)
            bytes_per_second = max(1, report["confirmed_per_second"]) * PAYLOAD_BYTES
        self.cluster.run_command("rule", "set", FAULT_RULE)
        return result | {"log_bytes": self.cluster.get_commit_lsn() - start_lsn,
                         "load_seconds": round(time.monotonic() - start)}

    def measure_under_load(self, seconds: int, inject_fault: Callable[[], Json] = dict) -> Json:
        wait_until(self.cluster.is_healthy, "two healthy voters")
        self.cluster.wait_for_archives()
        report: Json = {}
        with self.run_generator(self.arguments.rate, seconds, report):
            time.sleep(2)
            result = inject_fault()
        return report | result

    def measure_steady_state(self) -> Json:
        return self.measure_under_load(20) | {
            "commit_lsn": self.cluster.get_commit_lsn(), "nodes": self.cluster.measure_nodes(),
            "archive_bytes": measure_directory_bytes(self.cluster.archive_directory),
            "archive_file_count": sum(1 for _ in self.cluster.archive_directory.rglob("*"))}

    def kill_primary(self) -> Json:
        primary = self.cluster.get_status()["primary"]
        self.cluster.control_processes("kill", primary)
        wait_until(lambda: self.cluster.get_status()["primary"] not in (None, "", primary), "a new primary")
        start = time.monotonic()
        self.cluster.control_processes("start", primary)
        wait_until(self.cluster.is_healthy, f"{primary} as a voter")
        return {"node": primary, "rejoin_seconds": round(time.monotonic() - start, 1)}

    def rebuild_standby(self) -> Json:
        primary = self.cluster.get_status()["primary"]
        standby = next(node for node in NODES if node != primary)
        self.cluster.control_processes("wipe", standby)
        wait_until(lambda: not self.cluster.is_healthy(), f"a status without {standby}")
        start = time.monotonic()
        self.cluster.control_processes("start", standby)
        wait_until(self.cluster.is_healthy, f"{standby} as a voter")
        return {"node": standby, "rebuild_seconds": round(time.monotonic() - start, 1)}

    def interrupt_archive(self) -> Json:
        location = self.cluster.archive_directory / "dr"
        moved_location = location.rename(location.with_name("dr-unavailable"))
        try:
            time.sleep(OUTAGE_SECONDS)
            status = self.cluster.get_status()
        finally:
            moved_location.rename(location)
        if any(node["log_start_lsn"] > status["archive"]["archived_lsn"] for node in status["nodes"]):
            raise RuntimeError(f"a node trimmed log that only one archive holds: {status}")
        return {"lag_bytes": status["archive"]["lag_bytes"], "problems": status["archive"]["problems"],
                "catch_up_seconds": self.cluster.wait_for_archives()}

    def draw_logged_transfer(self, connection: redis.Redis, time_range_us: tuple[int, int]) -> Json:
        """Returns the first transfer in the log after a random time."""
        position = connection.execute_command("LOG.POSITION", self.random.randint(*time_range_us))
        while True:
            transaction = parse_map(connection.execute_command("LOG.READ", position, "COUNT", 1)[0])
            position = transaction["position"].decode()
            for change in map(parse_map, transaction["changes"]):
                if change["type"] == b"transfer":
                    return {"id": change["id"].decode(), "amount": change["amount"], "position": position}

    def check_sample(self) -> Json:
        """Reads probes and other transfers back from all nodes, and compares every payload byte."""
        wait_until(self.cluster.is_healthy, "two healthy voters")
        probes = [json.loads(line) for line in (self.output / "probes.jsonl").read_text().splitlines()]
        first_time_us, last_time_us = (int(probes[index]["id"].split("-")[1]) // 1000 for index in (0, -1))
        connections = [self.cluster.open_connection(node) for node in NODES]
        start = time.monotonic()
        with ThreadPoolExecutor(len(NODES)) as executor:
            logged_transfers = list(executor.map(
                lambda _: self.draw_logged_transfer(self.random.choice(connections),
                                                    (first_time_us, last_time_us)), range(SAMPLE_COUNT)))
        search_ms = 1000 * (time.monotonic() - start) * len(NODES) / SAMPLE_COUNT
        sample = self.random.sample(probes, min(SAMPLE_COUNT, len(probes))) + logged_transfers
        latencies_ms = []
        for expected in sample:
            start = time.monotonic()
            reply = self.random.choice(connections).execute_command("TRANSFER.GET", expected["id"])
            latencies_ms.append(round(1000 * (time.monotonic() - start), 2))
            actual = parse_map(reply)
            if (actual["status"] != b"committed" or actual["amount"] != expected["amount"]
                    or actual["position"].decode() != expected["position"]
                    or actual["payload"] != make_payload(expected["id"].encode())):
                raise RuntimeError(f"TRANSFER.GET differs from {expected}")
        latencies_ms.sort()
        return {"checked_count": len(sample), "p50_ms": latencies_ms[len(sample) // 2],
                "p99_ms": latencies_ms[len(sample) * 99 // 100], "mean_search_ms": round(search_ms, 1)}

    def upload_checkpoints(self) -> Json:
        """Restarts with an archive_checkpoint_interval that the first checkpoint has exceeded."""
        start_time = time.time()
        interval_seconds = int(start_time - self.results["start"]["start_time"]) - 10
        self.cluster.control_processes("down")
        self.cluster.control_processes("up", "--set",
                                       f"storage.archive_checkpoint_interval={interval_seconds}s")
        restart_seconds = round(time.time() - start_time, 1)
        upload_seconds = wait_until(
            lambda: sum((location["checkpoint_time_ms"] or 0) > 1000 * start_time
                        for location in self.cluster.get_archive_status().get("archives", [])) == len(SITES),
            "new checkpoints")
        return {"restart_seconds": restart_seconds, "upload_seconds": upload_seconds}

    def record_final_state(self) -> Json:
        self.measure_under_load(15)  # The restore replays this log after its checkpoint.
        self.cluster.wait_for_archives()
        start = time.monotonic()
        verification = json.loads(self.cluster.run_command("verify", "--json"))
        (self.output / "balances.json").write_text(json.dumps(self.cluster.read_balances()))
        return {"verify_seconds": round(time.monotonic() - start, 1),
                "verification": verification["nodes"][0], "archive": self.cluster.get_archive_status()}

    def restore_cluster(self) -> Json:
        self.cluster.control_processes("wipe", "nodes", "monitors", "etcd")
        start = time.monotonic()
        result: Json = json.loads(self.cluster.run_command(
            "restore", "--node", NODES[0], "--json",
            "--branch", self.results["final state"]["archive"]["branch"],
            *(word for site in SITES for word in ("--archive", self.cluster.get_archive_url(site)))))
        result["restore_seconds"] = round(time.monotonic() - start, 1)
        self.cluster.control_processes("start", "etcd", "monitors", "nodes")
        self.cluster.run_command("store", "rebuild")
        wait_until(lambda: self.cluster.get_status()["writable"], "a writable cluster")
        result["writable_seconds"] = round(time.monotonic() - start, 1)
        if self.cluster.read_balances() != json.loads((self.output / "balances.json").read_text()):
            raise RuntimeError("the restored balances differ from balances.json")
        return result

    def list_stage_phases(self, share: float) -> dict[str, Callable[[], Json]]:
        return {f"{share:.0%} {name}": phase for name, phase in (
            ("load", lambda: self.load_until(share)),
            ("steady state", self.measure_steady_state),
            ("sample", self.check_sample),
            ("failover", lambda: self.measure_under_load(10, self.kill_primary)),
            ("archive outage", lambda: self.measure_under_load(15, self.interrupt_archive)),
            ("rebuild", lambda: self.measure_under_load(20 + int(share * self.arguments.gigabytes / 100),
                                                        self.rebuild_standby)))}

    def run_phases(self) -> None:
        phases: dict[str, Callable[[], Json]] = {
            "start": self.start_cluster, **self.list_stage_phases(0.1), **self.list_stage_phases(1.0),
            "checkpoint": self.upload_checkpoints, "final state": self.record_final_state,
            "restore": self.restore_cluster, "restored sample": self.check_sample,
            "restored load": lambda: self.measure_under_load(5)}
        for name, run_phase in phases.items():
            if name in self.results:
                continue
            start = time.monotonic()
            self.results[name] = run_phase() | {"phase_seconds": round(time.monotonic() - start)}
            self.results_path.write_text(json.dumps(self.results, indent=1))
            print(time.strftime("%H:%M:%S"), name, json.dumps(self.results[name]), flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--gigabytes", type=float, default=3000, help="The size of the log")
    parser.add_argument("--binary", type=Path, default="build/sitelog")
    parser.add_argument("--generator", help="The build that sends the load; by default --binary")
    parser.add_argument("--dir", type=Path, default="/dev/shm/sitelog-long-run", help="For the nodes' data")
    parser.add_argument("--output", type=Path, required=True,
                        help="For the archives and the results. A file `stop` in it ends the load early")
    parser.add_argument("--rate", type=int, default=4000, help="Transfers per second during the measurements")
    parser.add_argument("--link", action="store_true", help="Emulate a round trip of 4 ms between the sites")
    parser.add_argument("--max-memory-gigabytes", type=float, default=40,
                        help="Exit when the nodes' resident memory and --dir exceed this")
    parser.add_argument("--max-archive-gigabytes", type=float, default=40,
                        help="Exit before the archives exceed this")
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    run = LongRun(arguments)
    if run.results and "final state" not in run.results:
        run.cluster.control_processes("up")
    run.run_phases()  # After an exception, the cluster keeps running for an investigation.
    run.cluster.control_processes("down")
    shutil.copytree(arguments.dir / "logs", arguments.output / "logs")
    shutil.rmtree(arguments.dir)
    return 0


if __name__ == "__main__":
    sys.exit(main())
