"""Degrades the primary under load, and reports the gap, the time to recover and every new epoch.

Usage: python3 -m benchmarks.slow_primary --help
"""

import argparse
import contextlib
import datetime
import json
import os
import pathlib
import shutil
import statistics
import subprocess
import tempfile
import time
from typing import Any, NamedTuple


class Case(NamedTuple):
    commands: str  # `sitelog cluster` commands, `switchover`, `sleep` or `starve`, separated by ";".
    seconds: float  # Of load after the first command.
    up_options: str = ""
    bench_options: str = ""


CASES = {
    "no-fault": Case("", 10),
    "disk-20ms": Case("disk main1 --delay-ms 20", 6),
    "disk-200ms": Case("disk main1 --delay-ms 200", 7),
    "pauses-300ms": Case("pause main1 --for-ms 300 --every-ms 1000", 7),
    "pauses-4s": Case("pause main1 --for-ms 4000 --every-ms 5000", 12),
    "stalls-2s": Case("disk main1 --stall-ms 2000 --every-ms 10000", 14),
    "stalls-6s": Case("disk main1 --stall-ms 6000 --every-ms 6500", 10),
    "rare-stalls": Case("disk main1 --stall-ms 100 --every-ms 4000", 6),
    "starved-cpu": Case("starve main1", 7),
    "slow-candidate": Case("disk main2 --delay-ms 20; sleep 3; kill main1", 6),
    "hung-handover": Case("disk main1 --hang; switchover --to main2", 3),
    "one-pause": Case("pause main1 --for-ms 3000", 9),
    "overload": Case("", 6, bench_options="--rate 400000 --drain-seconds 2"),
    "slow-link": Case("link main dr --rtt-ms 60 --jitter-ms 20", 6),
    "slow-remote-disks": Case("disk dr --delay-ms 20", 6),
    "all-disks-20ms": Case("disk all --delay-ms 20", 6),
    "all-disks-200ms": Case("disk all --delay-ms 200; sleep 6; disk all --heal", 7),
    "hung-disk": Case("disk main1 --hang", 6),
    "outbound-cut": Case("link main1 dr --cut --one-way", 6),
    "inbound-cut": Case("link all main1 --cut --one-way", 6),
    "lost-main": Case("pause main", 11, "--site-loss-rule=ANY 1 OF standbys"),
    "lost-dr": Case("pause dr", 11, "--site-loss-rule=ANY 1 OF standbys"),
    "isolated-monitor": Case("kill monitor1 monitor2; sleep 0.5; start monitor1 monitor2; sleep 1; "
                             "link monitor3 all --cut; kill main1", 6),
    "unheard-monitor": Case("kill monitor1 monitor2; sleep 0.5; start monitor1 monitor2; sleep 1; "
                            "link monitor3 nodes --one-way; kill main1", 6),
    "silent": Case("pause main1", 3),
}
FAULT_AFTER_SECONDS = 2
INTERVALS_PER_SECOND = 10
TARGET_P99_MS = 10
BUSY_LOOP = ["sh", "-c", "while :; do :; done"]
STARVED_CORE_COUNT = 2
BUSY_LOOPS_PER_CORE = 2
REPORT_KEYS = ("confirmed_per_second", "max_gap_ms", "p99_ms", "p999_ms", "error_count", "wrong_count")


def find_settling_seconds(timeline: list[dict[str, Any]], start_seconds: float) -> float | None:
    """Returns the start of the first second from `start_seconds` on whose intervals all meet the target."""
    for index in range(int(start_seconds * INTERVALS_PER_SECOND), len(timeline) - INTERVALS_PER_SECOND):
        p99s = [interval["p99_ms"] for interval in timeline[index:index + INTERVALS_PER_SECOND]]
        if p99s[0] > 0 and max(p99s) <= TARGET_P99_MS:
            return round(index / INTERVALS_PER_SECOND - FAULT_AFTER_SECONDS, 1)
    return None


def start_busy_loop(cleanup: contextlib.ExitStack) -> int:
    """Returns the id of a process that uses a whole core until `cleanup` ends."""
    # Linux can divide a core among sessions first.
    process = cleanup.enter_context(subprocess.Popen(BUSY_LOOP, start_new_session=True))
    cleanup.callback(process.kill)
    return process.pid


def starve_process(process_id: int, cleanup: contextlib.ExitStack) -> None:
    """Confines the process to a few cores, which it shares with busy loops."""
    cores = sorted(os.sched_getaffinity(0))[-STARVED_CORE_COUNT:]
    for core in cores * BUSY_LOOPS_PER_CORE:
        os.sched_setaffinity(start_busy_loop(cleanup), [core])
    for thread_id in map(int, os.listdir(f"/proc/{process_id}/task")):
        os.sched_setaffinity(thread_id, cores)


def measure_case(options: argparse.Namespace, case: Case, directory: pathlib.Path) -> dict[str, Any]:
    config = f"--config={directory}/cluster.toml"

    def run_command(name: str, *words: str) -> str:
        is_administrative = name in ("switchover", "history")
        prefix = [name, config] if is_administrative else ["cluster", name, f"--dir={directory}"]
        return subprocess.check_output([options.binary, *prefix, *words], text=True)

    seconds = options.seconds or case.seconds
    bench_options = case.bench_options or f"--rate {options.rate} {options.bench_options}"
    cleanup = contextlib.ExitStack()
    try:
        run_command("up", f"--base-port={options.base_port}", "--slow-disks", *options.up_option,
                    *filter(None, [case.up_options]))
        for _ in range(options.busy_loops):
            start_busy_loop(cleanup)
        with (directory / "report.json").open("w") as report_file, subprocess.Popen(
                [options.binary, "bench", config, "--json", f"--seconds={FAULT_AFTER_SECONDS + seconds}",
                 f"--interval-ms={1000 // INTERVALS_PER_SECOND}", *bench_options.split()],
                stdout=report_file, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stderr is not None
            progress_lines = (line for line in bench.stderr if " confirmed " in line)
            next(line for line in progress_lines if float(line.split()[0]) >= FAULT_AFTER_SECONDS)
            fault_time = time.time()
            for name, *words in (command.split() for command in case.commands.split(";") if command):
                if name == "sleep":
                    time.sleep(float(words[0]))
                elif name == "starve":
                    processes = json.loads(run_command("ps", "--json"))["processes"]
                    starve_process(next(entry["pid"] for entry in processes if entry["name"] == words[0]),
                                   cleanup)
                else:
                    run_command(name, *words)
            bench.stderr.read()
        run_command("resume", "all")
        epochs = json.loads(run_command("history", "--json"))["epochs"][1:]
    finally:
        cleanup.close()
        run_command("kill", "all")
        run_command("down")
        if options.log_dir:
            shutil.copytree(directory / "logs", options.log_dir / directory.name)
    report = json.loads((directory / "report.json").read_text())
    times = [datetime.datetime.fromisoformat(epoch["time"]).timestamp() - fault_time for epoch in epochs]
    last_second = report["timeline"][:int((FAULT_AFTER_SECONDS + seconds) * INTERVALS_PER_SECOND)][-10:]
    last_change_seconds = FAULT_AFTER_SECONDS + max([0, *times])
    return {"cluster": directory.name,
            "settled_after_s": find_settling_seconds(report["timeline"], last_change_seconds),
            "final_p99_ms": round(statistics.median(interval["p99_ms"] for interval in last_second), 1),
            **{key: round(report[key], 1) for key in REPORT_KEYS},
            "epochs": [f"{start:.2f} s, {epoch['primary']}: {epoch['cause']}"
                       for start, epoch in zip(times, epochs)]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES, metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--binary", default="build/sitelog")
    parser.add_argument("--dir", default="/var/tmp", help="The parent of the cluster's directory")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--rate", type=int, default=40000)
    parser.add_argument("--seconds", type=float, help="Of load after the fault; each case has a default")
    parser.add_argument("--up-option", action="append", default=[], help="An option of `cluster up`")
    parser.add_argument("--bench-options", default="")
    parser.add_argument("--repeat", type=int, default=1, help="Runs of each case, each on a new cluster")
    parser.add_argument("--busy-loops", type=int, default=0, help="Processes that compete for the CPUs")
    parser.add_argument("--log-dir", type=pathlib.Path, help="Keeps the logs of each cluster here")
    options = parser.parse_args()
    for name in options.cases * options.repeat:
        with tempfile.TemporaryDirectory(prefix="sitelog-slow-primary-", dir=options.dir) as directory:
            result = measure_case(options, CASES[name], pathlib.Path(directory))
        print(json.dumps({"case": name, **result}), flush=True)


if __name__ == "__main__":
    main()
