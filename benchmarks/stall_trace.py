#!/usr/bin/python3
"""Records the stalls of a host, and replays them against policies for `silence_timeout`.

A trace has one line for each stall: its start in seconds, and its length in ms. The replay assumes the worst:
each stall hits only the primary, also after a failover.
"""

import argparse
import os
import time
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

MIN_RECORDED_STALL_SECONDS = 0.03
PING_INTERVAL_MS = 40  # An idle primary's silence can begin this long before its stall.
BACKOFF_FACTORS = (1, 1, 4)
FAILURE_TIMEOUT_MS = 5000
WINDOW_SECONDS = 600
MAX_TIMEOUT_FOR_TARGET_MS = 340  # With a longer one, a failover takes over 0.4 s.


@dataclass(frozen=True)
class Policy:
    """The timeout is at least `stall_factor` times the longest stall in the last WINDOW_SECONDS."""

    min_timeout_ms: float
    stall_factor: float = 0


POLICIES = [Policy(300), Policy(300, 1.5), Policy(300, 2), Policy(300, 3), Policy(150), Policy(150, 2),
            Policy(150, 3)]


def record_stalls(seconds: float, synced_path: Path | None) -> None:
    descriptor = os.open(synced_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL) if synced_path else None
    start_time = last_time = time.monotonic()
    while last_time - start_time < seconds:
        time.sleep(0.01)
        if descriptor is not None:
            last_time = time.monotonic()
            os.pwrite(descriptor, os.urandom(4096), 0)
            os.fdatasync(descriptor)
        now = time.monotonic()
        if now - last_time > MIN_RECORDED_STALL_SECONDS:
            print(f"{last_time - start_time:.3f} {1000 * (now - last_time):.0f}")
        last_time = now


def replay_stalls(stalls: list[tuple[float, float]], policy: Policy, is_disk: bool) -> str:
    failover_count = backoff_index = 0
    last_silence_time = 0.0
    timeouts_ms: list[float] = []  # One for each second.
    recent_stalls: list[tuple[float, float]] = []

    def compute_timeout_ms(now: float) -> float:
        nonlocal backoff_index, recent_stalls
        if now - last_silence_time >= WINDOW_SECONDS:
            backoff_index = 0
        if backoff_index >= len(BACKOFF_FACTORS):
            return FAILURE_TIMEOUT_MS
        recent_stalls = [stall for stall in recent_stalls if now - stall[0] < WINDOW_SECONDS]
        longest_ms = max((length_ms for _, length_ms in recent_stalls), default=0)
        return min(FAILURE_TIMEOUT_MS, max(policy.min_timeout_ms * BACKOFF_FACTORS[backoff_index],
                                           policy.stall_factor * longest_ms))

    for start_time, length_ms in stalls:
        while len(timeouts_ms) <= start_time:
            timeouts_ms.append(compute_timeout_ms(len(timeouts_ms)))
        # A stalled flush first has to last for `silence_timeout`, and the timeout starts then.
        silence_ms = length_ms - policy.min_timeout_ms if is_disk else length_ms + PING_INTERVAL_MS
        if silence_ms >= compute_timeout_ms(start_time):
            failover_count += 1
            backoff_index += 1
        if silence_ms >= (0 if is_disk else policy.min_timeout_ms):
            last_silence_time = start_time
        recent_stalls.append((start_time, silence_ms))
    miss_share = fmean(timeout_ms > MAX_TIMEOUT_FOR_TARGET_MS for timeout_ms in timeouts_ms)
    return (f"{policy}: {failover_count} needless failovers, a mean timeout of {fmean(timeouts_ms):.0f} ms, "
            f"too long for 0.4 s for {miss_share:.0%} of the time")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="Print the stalls of a sleeping process")
    record.add_argument("--seconds", type=float, default=3600)
    record.add_argument("--sync", type=Path, metavar="NEW_FILE", help="Time the syncs of this file instead")
    replay = commands.add_parser("replay", help="Print the outcome of each policy")
    replay.add_argument("trace", type=Path)
    replay.add_argument("--disk", action="store_true", help="The trace was recorded with --sync")
    arguments = parser.parse_args()
    if arguments.command == "record":
        record_stalls(arguments.seconds, arguments.sync)
        return
    rows = [line.split() for line in arguments.trace.read_text().splitlines()]
    stalls = [(float(start_time), float(length_ms)) for start_time, length_ms in rows]
    if not stalls:
        parser.error(f"{arguments.trace} has no stall")
    for policy in POLICIES:
        print(replay_stalls(stalls, policy, arguments.disk))


if __name__ == "__main__":
    main()
