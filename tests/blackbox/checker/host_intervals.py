"""Derives what the promises imply on separate machines, from the hosts' own faults and heartbeats.

A period is a set of ticks, so that periods combine with the set operators.
"""

import math
from collections.abc import Iterator
from itertools import combinations, groupby, pairwise

from ..history import History, Interval

TICK_SECONDS = 0.1
# Covers the difference of the clocks, the heartbeat interval, and packets that were in flight.
MARGIN_SECONDS = 0.4
# A shorter separation of the sites does not restart the 30 s of promise 5.
LONG_SEPARATION_SECONDS = 20


def get_ticks(start_time: float, end_time: float) -> set[int]:
    return set(range(math.ceil(start_time / TICK_SECONDS), math.floor(end_time / TICK_SECONDS)))


def split_periods(ticks: set[int]) -> Iterator[tuple[float, float]]:
    """Yields the start time and the end time of each run of consecutive ticks."""
    for _, group in groupby(enumerate(sorted(ticks)), lambda item: item[1] - item[0]):
        run = [tick for _, tick in group]
        yield run[0] * TICK_SECONDS, (run[-1] + 1) * TICK_SECONDS


def find_stopped_ticks(history: History, node: str) -> set[int]:
    commands = sorted((command for command in history.cluster_commands
                       if command.arguments[1] == node and command.arguments[0] != "wipe"),
                      key=lambda command: command.start_time)
    return {tick for earlier, later in pairwise(commands) if earlier.arguments[0] in ("kill", "pause")
            for tick in get_ticks(earlier.end_time + MARGIN_SECONDS, later.start_time - MARGIN_SECONDS)}


def find_separated_ticks(history: History, *nodes: str) -> set[int]:
    """Returns when the two `nodes` certainly could not exchange a message and its acknowledgement."""
    ticks = {tick for silence in history.silences if {silence.source, silence.destination} == set(nodes)
             for tick in get_ticks(silence.start_time + MARGIN_SECONDS, silence.end_time - MARGIN_SECONDS)}
    return ticks.union(*(find_stopped_ticks(history, node) for node in nodes))


def find_local_rule_ticks(history: History, end_time: float) -> set[int]:
    """Returns when the rule in force may not have needed a remote standby. `rule_weakened` judges why."""
    end_times = [*(epoch.time for epoch in history.epochs[1:]), end_time]
    return {tick for epoch, epoch_end_time in zip(history.epochs, end_times)
            if "OF remote" not in epoch.rule or " OR " in epoch.rule
            for tick in get_ticks(epoch.time - MARGIN_SECONDS, epoch_end_time + MARGIN_SECONDS)}


def find_empty_ticks(history: History, node: str, end_time: float) -> set[int]:
    """Returns the time from each wipe of `node` until it had rejoined, which `rejoin_under_faults` limits."""
    ticks: set[int] = set()
    for fault in history.faults:
        if fault.description.startswith(f"wipe {node} "):
            rejoin_times = (later.time for earlier, later in pairwise(history.member_samples)
                            if earlier.time > fault.time and node not in earlier.joined_nodes
                            and node in later.joined_nodes)
            ticks |= get_ticks(fault.time, next(rejoin_times, end_time))
    return ticks


def derive_host_intervals(history: History) -> Iterator[Interval]:
    if not history.hosts or not history.deployments or not history.member_samples:
        return
    sites = history.deployments[0].node_sites
    end_time = history.member_samples[-1].time
    available_ticks = get_ticks(history.member_samples[0].time, end_time)
    separated_ticks = available_ticks.intersection(*(
        find_separated_ticks(history, first, second) for first, second in combinations(sites, 2)
        if sites[first] != sites[second]))
    for period in split_periods(separated_ticks - find_local_rule_ticks(history, end_time)):
        yield Interval("rule_unmet", *period, "separated sites")
        if period[1] - period[0] > LONG_SEPARATION_SECONDS:
            available_ticks -= get_ticks(*period)
    if not history.deployments[0].has_site_loss_rule:
        for site in set(sites.values()):
            available_ticks -= set.intersection(*(
                find_empty_ticks(history, node, end_time) for node in sites if sites[node] == site))
    for period in split_periods(available_ticks):
        yield Interval("available", *period, "separate machines")
