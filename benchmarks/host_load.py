"""Samples the whole host and each single thread, to find the resource that limits a run."""

import os
import re
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from cpu_times import get_thread_kind

REPORTED_THREAD_COUNT = 6
SECTOR_BYTES = 512


@dataclass
class HostSample:
    """Cumulative counters at one time, except for `available_bytes`."""

    busy_seconds: float  # Of all cores, without steal.
    available_bytes: int
    disk_written_bytes: int
    disk_read_bytes: int
    disk_busy_seconds: float
    # By "process/thread kind" and thread id: the seconds on a core, and those in a run queue.
    thread_seconds: dict[tuple[str, str], tuple[float, float]]


def read_thread_seconds(pids: dict[str, int]) -> dict[tuple[str, str], tuple[float, float]]:
    thread_seconds = {}
    for name, pid in pids.items():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            with suppress(OSError):  # The thread may have ended.
                run_nanoseconds, queue_nanoseconds, _ = map(int, (task / "schedstat").read_text().split())
                thread_seconds[f"{name}/{get_thread_kind(pid, task)}", task.name] = (
                    run_nanoseconds / 1e9, queue_nanoseconds / 1e9)
    return thread_seconds


def take_host_sample(pids: dict[str, int]) -> HostSample:
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    available_kib = re.findall(r"MemAvailable: +(\d+)", Path("/proc/meminfo").read_text())[0]
    disks = [list(map(int, (device.parent / "stat").read_text().split()))
             for device in Path("/sys/block").glob("*/device")]
    return HostSample(busy_seconds=(user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK"),
                      available_bytes=int(available_kib) << 10,
                      disk_written_bytes=sum(disk[6] for disk in disks) * SECTOR_BYTES,
                      disk_read_bytes=sum(disk[2] for disk in disks) * SECTOR_BYTES,
                      disk_busy_seconds=sum(disk[9] for disk in disks) / 1000,
                      thread_seconds=read_thread_seconds(pids))


def format_host_load(samples: list[HostSample], seconds: float) -> str:
    """Lists the busiest thread of each kind as RUNNING+QUEUED, in percent of the sampled `seconds`."""
    first, last = samples[0], samples[-1]
    text = (f"host cores={(last.busy_seconds - first.busy_seconds) / seconds:.1f}"
            f" available_GiB={min(sample.available_bytes for sample in samples) >> 30}")
    disk_percent = 100 * (last.disk_busy_seconds - first.disk_busy_seconds) / seconds
    if disk_percent >= 5:
        text += (f" disk={disk_percent:.0f}%"
                 f" written_MB/s={(last.disk_written_bytes - first.disk_written_bytes) / seconds / 1e6:.0f}"
                 f" read_MB/s={(last.disk_read_bytes - first.disk_read_bytes) / seconds / 1e6:.0f}")
    busiest: dict[str, tuple[float, ...]] = {}
    for key, last_times in last.thread_seconds.items():
        percents = tuple(100 * (end - start) / seconds
                         for start, end in zip(first.thread_seconds.get(key, (0, 0)), last_times))
        busiest[key[0]] = max(busiest.get(key[0], percents), percents, key=sum)
    names = sorted(busiest, key=lambda name: -sum(busiest[name]))[:REPORTED_THREAD_COUNT]
    return text + "".join(f" {name}={busiest[name][0]:.0f}+{busiest[name][1]:.0f}" for name in names)
