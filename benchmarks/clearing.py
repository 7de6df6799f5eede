#!/usr/bin/python3
"""Measures reservations, history and expiry on fresh local clusters, and prints one row for each case.

The rows of `sitelog bench` have the columns of measure.py. A write of the workload `reserve` is one payment.
"""

import argparse
import random
import socket
import statistics
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

from measure import Runner, add_runner_options, format_report, parse_case

PAGE_ENTRY_COUNT = 1000
PAGE_COUNT = 200
PIPELINE_LENGTH = 2000
RESERVATIONS_PER_SECOND = 40_000  # A low estimate, from which the deadline is chosen.
LOAD_SECONDS_BEFORE_DEADLINE = 6
# Reads each payment back, so that the log time of every settlement is compared with its deadline.
LATE_SETTLEMENT_OPTIONS = "--workload reserve --deadline-ms 200 --sample-size 10000000"


class Connection:
    """Sends inline commands, and does not parse the replies, so that the client's time stays small."""

    def __init__(self, runner: Runner) -> None:
        host, port = runner.list_processes("node")["main1"]["client_address"].rsplit(":", 1)
        self._socket = socket.create_connection((host, int(port)))
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def run_commands(self, commands: Iterable[str]) -> bytes:
        self._socket.sendall("".join(f"{command}\r\n" for command in (*commands, "PING")).encode())
        replies = bytearray()
        while not replies.endswith(b"+PONG\r\n"):
            if not (data := self._socket.recv(1 << 20)):
                raise RuntimeError("the primary closed the connection")
            replies += data
        if replies.startswith(b"-") or b"\r\n-" in replies:
            raise RuntimeError(f"a command failed: {bytes(replies[replies.find(b'-'):][:100])!r}")
        return bytes(replies)

    def read_reserved_amount(self, account: str) -> int:
        return int(self.run_commands([f"ACCOUNT.GET {account}"]).split(b"reserved\r\n:")[1].split()[0])


def measure_costs(runner: Runner, rate: int) -> None:
    for load_name, options in (("peak", "--rate 0"), ("peak-empty", "--rate 0 --payload-bytes 0"),
                               (str(rate), f"--rate {rate}")):
        for workload in ("transfer", "history", "reserve"):
            case = parse_case(f"{workload}-{load_name};; --workload {workload} {options} "
                              f"--seconds {runner.arguments.seconds} --warmup-seconds 1")
            print(runner.measure_case(case, keeps_cluster=False).split(" generator_cores")[0], flush=True)


def time_pages(connection: Connection, make_options: Callable[[], str]) -> str:
    milliseconds = []
    for _ in range(PAGE_COUNT):
        start_time = time.perf_counter()
        page = connection.run_commands([f"ACCOUNT.HISTORY hot:0 {make_options()} COUNT {PAGE_ENTRY_COUNT}"])
        milliseconds.append(1000 * (time.perf_counter() - start_time))
        if (entry_count := page.count(b"\r\ncounterparty\r\n")) != PAGE_ENTRY_COUNT:
            raise RuntimeError(f"a page has {entry_count} entries, expected {PAGE_ENTRY_COUNT}")
    return f"p50={statistics.median(milliseconds):.1f} max={max(milliseconds):.1f}"


def measure_pages(runner: Runner, rate: int) -> None:
    """Each transfer credits the account whose pages are read. UNTIL spares a page the read barrier."""
    case = parse_case(f"pages;; --workload history --skew hot --account-prefix hot --rate {rate} "
                      f"--seconds {2 * runner.arguments.seconds + 10}")
    runner.prepare_cluster(case)
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(runner.run_load, case)
        while len(runner.progress_lines) < runner.arguments.seconds + 1 and not load.done():
            time.sleep(0.1)
        connection = Connection(runner)
        position = connection.run_commands(["POSITION"]).split(b"+PONG")[0].split()[-1].lstrip(b"+").decode()
        last_sequence = rate * runner.arguments.seconds - PAGE_ENTRY_COUNT
        old = time_pages(connection, lambda: f"UNTIL {position} FROM {random.randint(1, last_sequence)}")

        def select_recent_entries() -> str:
            """The entries of about a second ago, some of which the store has not applied yet."""
            return f"FROM {rate * (len(runner.progress_lines) - 1)}"

        recent = time_pages(connection, select_recent_entries)
        report = load.result()[0]
    print(f"pages {format_report(report)} old: {old} recent, with barrier: {recent}", flush=True)


def measure_expiries(runner: Runner, rate: int) -> None:
    count = runner.arguments.reservations
    case = parse_case(f"expiries;; --rate {rate} --seconds {LOAD_SECONDS_BEFORE_DEADLINE + 20} "
                      "--allow-real-accounts")
    runner.prepare_cluster(case)
    connection = Connection(runner)
    connection.run_commands([f"ACCOUNT.CREATE payer BALANCE {count}", "ACCOUNT.CREATE payee"])
    deadline = int(time.time()) + count // RESERVATIONS_PER_SECOND + LOAD_SECONDS_BEFORE_DEADLINE + 2
    for start in range(0, count, PIPELINE_LENGTH):
        connection.run_commands(
            f"TRANSFER.RESERVE {random.getrandbits(128):x} payer payee 1 DEADLINE {deadline * 1000}"
            for _ in range(start, min(count, start + PIPELINE_LENGTH)))
    if time.time() > deadline - LOAD_SECONDS_BEFORE_DEADLINE:
        raise RuntimeError(f"fewer than {RESERVATIONS_PER_SECOND} reservations were confirmed in a second")
    time.sleep(deadline - LOAD_SECONDS_BEFORE_DEADLINE - time.time())
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(runner.run_load, case)
        while connection.read_reserved_amount("payer") > 0:
            time.sleep(0.1)
        seconds = time.time() - deadline
        report = load.result()[0]
    expiry_count = LOAD_SECONDS_BEFORE_DEADLINE + int(seconds) + 1
    print(f"expiries {format_report(report)} {count} in {seconds:.1f} s", flush=True)
    for name, intervals in (("before", report["timeline"][1:LOAD_SECONDS_BEFORE_DEADLINE - 1]),
                            ("during", report["timeline"][LOAD_SECONDS_BEFORE_DEADLINE - 1:expiry_count])):
        print(f"  worst second {name}:", *(f"{key}={max(interval[key] for interval in intervals):.2f}"
                                           for key in ("p50_ms", "p99_ms", "max_ms")))


def measure_late_settlements(runner: Runner, rate: int) -> None:
    case = parse_case(f"silent-primary;; {LATE_SETTLEMENT_OPTIONS} --rate {rate} --seconds 10;"
                      "cluster pause --dir {dir} main1")
    runner.prepare_cluster(case)
    report, _ = runner.run_load(case)
    print(f"{case.name} {format_report(report)} settled={report['confirmed_count']} "
          f"read_back={report['read_back_count']} expired={report['expired_count']}", *report["problems"],
          flush=True)


MEASUREMENTS = {"costs": measure_costs, "pages": measure_pages, "expiries": measure_expiries,
                "late": measure_late_settlements}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_runner_options(parser, "/var/tmp/sitelog-clearing")
    parser.add_argument("--only", action="append", choices=MEASUREMENTS, help="Repeatable; by default all")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--reservations", type=int, default=1_000_000)
    parser.set_defaults(threads=False, host=False, timeline=False, verify=False)
    arguments = parser.parse_args()
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} already exists")
    has_failed = False
    for name in arguments.only or MEASUREMENTS:
        runner = Runner(arguments)
        try:
            MEASUREMENTS[name](runner, arguments.rate)
        except RuntimeError as error:
            print(f"{name} FAILED: {error}", flush=True)
            has_failed = True
        finally:
            if arguments.dir.exists():
                runner.remove_cluster()
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
