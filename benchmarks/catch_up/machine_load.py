"""How busy the machine was, to be read beside every figure."""

import os
import pathlib

from .deployment import Json

STEAL_FIELD_INDEX = 7


def read_cpu_ticks() -> list[int]:
    return [int(word) for word in pathlib.Path("/proc/stat").read_text().split()[1:STEAL_FIELD_INDEX + 2]]


def measure_machine_load(start_ticks: list[int]) -> Json:
    """Returns the CPU steal since read_cpu_ticks() gave `start_ticks`, and the one-minute load average."""
    ticks = [end - start for start, end in zip(start_ticks, read_cpu_ticks())]
    return {"steal_percent": round(100 * ticks[STEAL_FIELD_INDEX] / sum(ticks)),
            "load_average": round(os.getloadavg()[0])}
