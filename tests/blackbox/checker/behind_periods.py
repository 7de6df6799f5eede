"""Derives from the sampled LSNs when a restarted node lacked confirmed log and had not caught up yet.

Being a voter proves neither: a node becomes one up to half of `window_bytes` before it has caught up.
"""

from collections.abc import Iterator
from itertools import accumulate

from ..history import ClusterCommand, History, MemberSample
from ..replies import parse_position

# `sitelog status` shows a node as reachable for this long after its last message.
MAXIMUM_STATUS_AGE_SECONDS = 1
# docs/catch-up.md: a node within this time of the commit LSN has caught up.
CAUGHT_UP_SECONDS = 0.5


def list_confirmed_lsns(history: History) -> list[int]:
    """Returns the highest confirmed LSN up to each sample. An epoch's start LSN can cover unconfirmed log."""
    start_lsns = {epoch.epoch: epoch.start_lsn for epoch in history.epochs}
    return list(accumulate((max((lsn for epoch, lsn in map(parse_position, sample.commit_positions)
                                 if lsn > start_lsns.get(epoch, 0)), default=0)
                            for sample in history.member_samples), max))


def estimate_recent_commit_lsn(previous_sample: MemberSample, sample: MemberSample) -> float:
    """Interpolates the commit LSN of CAUGHT_UP_SECONDS before `sample`, within one epoch."""
    (previous_epoch, previous_lsn), (epoch, lsn) = (
        max(map(parse_position, entry.commit_positions), default=(0, 0))
        for entry in (previous_sample, sample))
    if previous_epoch != epoch:
        return lsn
    return lsn - (lsn - previous_lsn) * CAUGHT_UP_SECONDS / max(sample.time - previous_sample.time,
                                                                CAUGHT_UP_SECONDS)


def find_behind_periods(history: History, node: str,
                        starts: list[ClusterCommand]) -> Iterator[tuple[float, float]]:
    """Yields the start and end time of each period. `starts` created the processes of `node`, in order.

    A period needs a sample in which the node lacks confirmed log. A sample in which it holds that log ends
    the period. Once it has also caught up with a primary that hears it, its process begins no other period.
    """
    pending_starts = list(starts)
    start_time, is_behind, process_start_time = None, False, 0.0
    samples = history.member_samples
    for previous_sample, sample, confirmed_lsn in zip(samples[:1] + samples, samples,
                                                      list_confirmed_lsns(history)):
        while pending_starts and pending_starts[0].end_time <= sample.start_time:
            start = pending_starts.pop(0)
            process_start_time = start.end_time
            start_time = start.start_time if start_time is None else start_time
        if start_time is None or node not in sample.received_lsns:
            continue
        received_lsn = sample.received_lsns[node]
        earliest_status_time = sample.start_time - MAXIMUM_STATUS_AGE_SECONDS
        has_caught_up = (node in sample.acknowledging_nodes and earliest_status_time > process_start_time
                         and received_lsn >= estimate_recent_commit_lsn(previous_sample, sample))
        if received_lsn < confirmed_lsn and not has_caught_up:
            is_behind = True
            continue
        if is_behind:
            yield start_time, sample.time
        start_time, is_behind = None if has_caught_up else earliest_status_time, False
    if start_time is not None and is_behind:
        yield start_time, float("inf")
