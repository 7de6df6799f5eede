"""The machine's limits and how busy it was, to be read beside every figure."""

import json
import os
import pathlib
import subprocess

from .deployment import Json

STEAL_FIELD_INDEX = 7


def read_cpu_ticks() -> list[int]:
    return [int(word) for word in pathlib.Path("/proc/stat").read_text().split()[1:STEAL_FIELD_INDEX + 2]]


def measure_machine_load(start_ticks: list[int]) -> Json:
    """Returns the CPU steal since read_cpu_ticks() gave `start_ticks`, and the one-minute load average."""
    ticks = [end - start for start, end in zip(start_ticks, read_cpu_ticks())]
    return {"steal_percent": round(100 * ticks[STEAL_FIELD_INDEX] / sum(ticks)),
            "load_average": round(os.getloadavg()[0])}


def measure_disk_limit(directory: pathlib.Path) -> Json:
    """Returns the sequential bandwidth under `directory`, with eight direct requests of 2 MiB in flight.

    A copy reads and writes that much at once, as when a node and its source share the disk.
    """
    path = directory / "fio"
    limit = {}
    for name, mode, direction in (("write", "write", "write"), ("read", "read", "read"),
                                  ("copy", "rw", "write")):
        output = subprocess.check_output(
            ["fio", "--name=limit", f"--filename={path}", f"--rw={mode}", "--size=3G", "--bs=2M",
             "--direct=1", "--ioengine=libaio", "--iodepth=8", "--end_fsync=1", "--output-format=json"])
        limit[f"disk_{name}_mb_s"] = round(json.loads(output)["jobs"][0][direction]["bw_bytes"] / 1e6)
    path.unlink()
    return limit
