"""Reads the CPU time of threads and the CPU steal from /proc."""

import os
from collections import Counter
from contextlib import suppress
from pathlib import Path

MIN_REPORTED_CORES = 0.03


def get_thread_kind(pid: int, task: Path) -> str:
    """Returns the thread's name without its number. The main one is "core"."""
    return "core" if task.name == str(pid) else (task / "comm").read_text().rstrip("0123456789_-\n")


def read_thread_nanoseconds(pid: int) -> Counter[str]:
    """Returns the CPU time of the live threads by their kind."""
    nanoseconds: Counter[str] = Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # The thread may have ended.
            nanoseconds[get_thread_kind(pid, task)] += int((task / "schedstat").read_text().split()[0])
    return nanoseconds


def compute_thread_cores(first: Counter[str], last: Counter[str], seconds: float) -> dict[str, float]:
    """Returns the cores used between two results of read_thread_nanoseconds that are `seconds` apart."""
    return {name: nanoseconds / 1e9 / seconds for name, nanoseconds in (last - first).items()}


def format_thread_cores(cores: dict[str, float]) -> str:
    return " ".join(f"{name}={count:.2f}" for name, count in cores.items() if count >= MIN_REPORTED_CORES)


def read_steal_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")
