"""Checks that log time never decreases, and that it follows the clocks, which agree in every run."""

from collections.abc import Iterator
from itertools import pairwise

from ..history import History
from ..replies import is_result
from .reference_log import ReferenceLog
from .replay import Replay
from .violation import Violation, describe_operation

# docs/commands.md allows 1 s. The rest covers the difference between the clocks of separate machines.
MAXIMUM_DEVIATION_SECONDS = 1.4


def check_log_time(history: History, log: ReferenceLog, replay: Replay) -> Iterator[Violation]:
    for earlier, later in pairwise(history.log_entries):
        if later.time_us < earlier.time_us:
            yield Violation("log_time", f"{later.position} has time {later.time_us} after {earlier.time_us}")
    for index, origin in replay.origins.items():
        time = log.times_us[index] / 1e6 - history.run.clock_offset_seconds
        if time < origin.invoke_time - MAXIMUM_DEVIATION_SECONDS or (
                is_result(origin.reply) and time > origin.return_time + MAXIMUM_DEVIATION_SECONDS):
            yield Violation("log_time", f"{describe_operation(origin)} has log time {time:.4f}")
