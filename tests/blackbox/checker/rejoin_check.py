"""Checks that an empty, suspect or lagging node becomes a voter again while faults and load continue.

Only undisturbed time counts: a primary exists, and every node is reachable and has no disk fault. That time
accumulates across faults, because a rebuild must resume after a crash of either side.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby, pairwise

from ..history import History, MemberSample
from .violation import Violation

# The limit for a database of any small size, as for a local cluster after its faults have ended.
REJOIN_TIMEOUT_SECONDS = 90
# The target of 400 MB/s for a rebuild, less the 80 MB/s of log that the peak load adds meanwhile.
NET_REBUILD_BYTES_PER_SECOND = 320_000_000
# docs/capacity.md: 115 bytes, which a merge during the rebuild may rewrite once.
COPIED_BYTES_PER_TRANSFER = 2 * 115
# `sitelog status` waits for silent processes, so a longer interval between two samples implies a fault.
MAXIMUM_SAMPLE_INTERVAL_SECONDS = 3


@dataclass(frozen=True)
class Absence:
    """A period in which `node` was suspect, or neither a voter nor the primary."""

    node: str
    start_seconds: float
    total_seconds: float
    undisturbed_seconds: float
    limit_seconds: float

    def format_description(self) -> str:
        return (f"{self.node} was out for {self.total_seconds:.0f} s from {self.start_seconds:.0f} s, "
                f"{self.undisturbed_seconds:.0f} s of them undisturbed (limit {self.limit_seconds:.0f} s)")


def measure_undisturbed_seconds(samples: list[MemberSample]) -> float:
    return sum(later.time - earlier.time for earlier, later in pairwise(samples)
               if earlier.is_undisturbed and later.is_undisturbed
               and later.time - earlier.time <= MAXIMUM_SAMPLE_INTERVAL_SECONDS)


def compute_limit_seconds(history: History, samples: list[MemberSample]) -> float:
    """Concurrent rebuilds share the rate. The log size is the first sample's, because a rebuild pins log."""
    transfer_count = sum(bench_round.confirmed_count for bench_round in history.bench_rounds
                         if bench_round.start_time < samples[-1].time)
    copied_bytes = transfer_count * COPIED_BYTES_PER_TRANSFER + samples[0].retained_log_bytes
    rebuild_count = max(1, *(sample.rebuild_count for sample in samples))
    return REJOIN_TIMEOUT_SECONDS + rebuild_count * copied_bytes / NET_REBUILD_BYTES_PER_SECOND


def find_absences(history: History) -> Iterator[Absence]:
    for node in history.run.nodes:
        for has_joined, group in groupby(history.member_samples, lambda sample: node in sample.joined_nodes):
            if not has_joined:
                samples = list(group)
                yield Absence(node, samples[0].time - history.member_samples[0].time,
                              samples[-1].time - samples[0].time, measure_undisturbed_seconds(samples),
                              compute_limit_seconds(history, samples))


def check_rejoin_under_faults(history: History) -> Iterator[Violation]:
    return (Violation("rejoin_under_faults", absence.format_description())
            for absence in find_absences(history) if absence.undisturbed_seconds > absence.limit_seconds)
