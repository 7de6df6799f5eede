#!/usr/bin/python3
"""Shows where the time of a commit goes, on a fresh local cluster for each load.

A load is "NAME; OPTIONS OF cluster up; OPTIONS OF bench". For each it prints:

- the clients' rate and latency, and the primary's parts of the mean commit time;
- how long after its creation a frame was acknowledged by half of the nodes, and by all of them, and which
  node was last. The source is the acknowledged LSNs in later frames' headers, updated at each commit;
- for each busy kind of thread, its time in user code, in the kernel, and waiting for a core, in cores.
"""

import argparse
import bisect
import json
import os
import shutil
import statistics
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

from cpu_times import MIN_REPORTED_CORES, get_thread_kind, read_steal_seconds
from measure import Case, format_report, parse_case

WARMUP_SECONDS = 2
SAMPLE_SECONDS = 3
LOG_SAMPLE_BYTES = 200 << 20
SAMPLED_NODES = ("main1", "main2", "dr1")
THREAD_STATES = ("user", "kernel", "runnable")


def read_thread_milliseconds(pid: int) -> Counter[tuple[str, str]]:
    """Returns the time so far by thread kind and state."""
    milliseconds: Counter[tuple[str, str]] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # The thread may have ended.
            ticks = (task / "stat").read_text().rpartition(")")[2].split()[11:13]
            times = [int(count) * 1000 // os.sysconf("SC_CLK_TCK") for count in ticks]
            times.append(int((task / "schedstat").read_text().split()[1]) // 10**6)
            milliseconds.update({(get_thread_kind(pid, task), state): time_ms
                                 for state, time_ms in zip(THREAD_STATES, times)})
    return milliseconds


def format_threads(milliseconds: Counter[tuple[str, str]], seconds: float) -> str:
    cores = {kind: [milliseconds[kind, state] / 1000 / seconds for state in THREAD_STATES]
             for kind, _ in milliseconds}
    return " ".join(f"{kind}={'/'.join(f'{count:.2f}' for count in counts)}"
                    for kind, counts in cores.items() if sum(counts) >= MIN_REPORTED_CORES)


def format_percentiles(values: list[float]) -> str:
    percentiles = statistics.quantiles(values, n=100)
    return f"{percentiles[49]:.2f}/{percentiles[98]:.2f}"


def format_acknowledgements(frames: list[dict[str, Any]], node_names: list[str]) -> str:
    acked_lsns = [[frame["acked_lsns"][index] for frame in frames] for index in range(len(node_names))]
    half_times, last_times = [], []
    last_counts: Counter[str] = Counter()
    for frame in frames:
        indexes = [bisect.bisect_left(lsns, frame["end_lsn"]) for lsns in acked_lsns]
        if max(indexes) == len(frames):
            break
        delays = sorted((frames[index]["unix_time_us"] - frame["unix_time_us"]) / 1000 for index in indexes)
        half_times.append(delays[(len(delays) - 1) // 2])
        last_times.append(delays[-1])
        last_counts[node_names[indexes.index(max(indexes))]] += 1
    if len(last_times) < 2:
        return "a node acknowledged none of the sampled frames"
    shares = [f"{name}={100 * count // len(last_times)}%" for name, count in last_counts.most_common(3)]
    return (f"p50/p99 ms: half={format_percentiles(half_times)} all={format_percentiles(last_times)}"
            f" last: {' '.join(shares)}")


def measure_load(binary: str, directory: Path, load: Case) -> str:
    def run_sitelog(*words: str | Path) -> Any:
        return json.loads(subprocess.run([binary, *words, "--json"], stdout=subprocess.PIPE).stdout)

    config = directory / "cluster.toml"
    processes = run_sitelog("cluster", "ps", "--dir", directory)["processes"]
    pids = {entry["name"]: entry["pid"] for entry in processes}
    durations = ["--warmup-seconds", str(WARMUP_SECONDS), "--seconds", str(SAMPLE_SECONDS + 4)]
    with subprocess.Popen([binary, "bench", "--config", config, "--json", *durations, *load.bench_options],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
        assert bench.stderr is not None
        next(line for line in bench.stderr if " confirmed  p50 " in line)
        time.sleep(WARMUP_SECONDS)
        start_time, start_steal = time.monotonic(), read_steal_seconds()
        start_times = {name: read_thread_milliseconds(pids[name]) for name in SAMPLED_NODES}
        time.sleep(SAMPLE_SECONDS)
        times = {name: read_thread_milliseconds(pids[name]) - start_times[name] for name in SAMPLED_NODES}
        seconds, steal_seconds = time.monotonic() - start_time, read_steal_seconds() - start_steal
        status = run_sitelog("status", "--config", config)
        report = json.loads(bench.communicate()[0])
    end_lsn = status["nodes"][0]["commit_lsn"]
    entries = run_sitelog("log", "dump", directory / "main1/log", "--frames",
                          f"--from-lsn={max(0, end_lsn - LOG_SAMPLE_BYTES)}", f"--to-lsn={end_lsn}")
    parts = [f"{part['part']}={part['mean_ms']:.2f}" for part in status["commit_breakdown"]]
    frames = [entry for entry in entries if entry["type"] == "frame"]
    return "\n  ".join([
        f"{load.name} {format_report(report)} steal_cores={steal_seconds / seconds:.2f}",
        f"mean ms: {' '.join(parts)}",
        format_acknowledgements(frames, [node["name"] for node in status["nodes"]]),
        *(f"{name} {format_threads(times[name], seconds)}" for name in SAMPLED_NODES)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("loads", nargs="+", type=parse_case, metavar="LOAD")
    parser.add_argument("--binary", default="build/sitelog")
    parser.add_argument("--dir", type=Path, default="/dev/shm/sitelog-benchmark",
                        help="Created on the disk under test, and removed after each load")
    arguments = parser.parse_args()
    if arguments.dir.exists():
        parser.error(f"--dir {arguments.dir} already exists")
    print("load writes/s p50 p99 p99.9 gap errors/wrong; threads: user/kernel/runnable")
    for load in arguments.loads:
        try:
            subprocess.run([arguments.binary, "cluster", "up", "--dir", arguments.dir, *load.up_options],
                           check=True, stdout=subprocess.DEVNULL)
            print(measure_load(arguments.binary, arguments.dir, load), flush=True)
        finally:
            subprocess.run([arguments.binary, "cluster", "down", "--dir", arguments.dir],
                           stdout=subprocess.DEVNULL)
            shutil.rmtree(arguments.dir, ignore_errors=True)


if __name__ == "__main__":
    main()
