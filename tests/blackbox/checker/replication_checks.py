"""Checks of the replicas' logs, of the primaries, and of the periods in which faults were in force."""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate, pairwise

from ..history import EXPIRED_DIGEST, GATEWAY, History, Interval, Operation
from ..replies import RESERVATION_COMMANDS, get_error_code, is_result, parse_position
from .reference_log import ReferenceLog
from .replay import Replay, get_request_token, may_have_written
from .violation import Violation, describe_operation

MAXIMUM_GAP_SECONDS = 30


def is_same_entry(first: list[str], second: list[str]) -> bool:
    """Each is a position and a digest. Payloads are compared unless one side reported an expiry."""
    first_parts, second_parts = ([position, *digest.split("/")] for position, digest in (first, second))
    return first_parts == second_parts or (
        first_parts[:-1] == second_parts[:-1] and EXPIRED_DIGEST in (first_parts[-1], second_parts[-1]))


def check_prefix_logs(history: History, log: ReferenceLog) -> Iterator[Violation]:
    for earlier, later in pairwise(map(parse_position, log.positions)):
        if later[0] < earlier[0] or later[1] <= earlier[1]:
            yield Violation("prefix_logs", f"position {later} follows {earlier} in the reference log")
    entries = [[entry.position, entry.digest] for entry in history.log_entries]
    for read in history.log_reads:
        index = log.find_index(read.after_position)
        # A consumer can read past the end of the reference log, which is written after the last request.
        for entry, expected_entry in zip(read.entries, entries[index:index + len(read.entries)]):
            if entry != expected_entry and not is_same_entry(entry, expected_entry):
                yield Violation("prefix_logs", f"{read.node} returned {entry} after {read.after_position} "
                                               f"at {read.return_time:.4f}, expected {expected_entry}")
                break


def get_confirmations(replay: Replay) -> list[tuple[int, Operation]]:
    """Returns (entry index, operation) for each entry whose earliest request got its outcome."""
    return [(index, origin) for index, origin in replay.origins.items() if is_result(origin.reply)]


def check_deposed_primaries(history: History, log: ReferenceLog, replay: Replay) -> Iterator[Violation]:
    confirmations = get_confirmations(replay)
    sightings = sorted([(0.0, 0)] + [(sample.return_time, sample.epoch) for sample in history.status_samples]
                       + [(origin.return_time, log.get_epoch(index)) for index, origin in confirmations])
    sighting_times = [time for time, _ in sightings]
    known_epochs: list[int] = list(accumulate((epoch for _, epoch in sightings), max))
    primaries: dict[int, str] = {}
    for sample in history.status_samples:
        if primaries.setdefault(sample.epoch, sample.primary) != sample.primary:
            yield Violation("deposed_primary", f"{sample} contradicts primary {primaries[sample.epoch]}")
    for index, origin in confirmations:
        epoch = log.get_epoch(index)
        known_epoch = known_epochs[bisect_left(sighting_times, origin.invoke_time) - 1]
        if epoch < known_epoch:
            yield Violation("deposed_primary", f"{describe_operation(origin)} succeeded in epoch {epoch}, "
                                               f"but was sent after epoch {known_epoch} began")
        # With several attempts, a node may repeat the outcome that another node logged.
        is_logged_by_node = origin.node != GATEWAY and replay.is_only_attempt(origin)
        if is_logged_by_node and primaries.setdefault(epoch, origin.node) != origin.node:
            yield Violation("deposed_primary", f"{describe_operation(origin)} succeeded in epoch {epoch}, "
                                               f"whose primary is {primaries[epoch]}")


def check_rule_unmet(history: History) -> Iterator[Violation]:
    """Does not use the log, because a write that was confirmed too early may have vanished from it."""
    intervals = [interval for interval in history.intervals if interval.expectation == "rule_unmet"]
    writes = [operation for operation in history.operations
              if get_request_token(operation) is not None and may_have_written(operation)]
    first_invoke_times: dict[str, float] = {}
    first_settlement_times: dict[str, float] = {}
    for write in sorted(writes, key=lambda operation: operation.invoke_time):
        for name, subject, *_ in write.commands:
            if name in ("TRANSFER", "TRANSFER.BATCH", "TRANSFER.RESOLVE", *RESERVATION_COMMANDS):
                first_invoke_times.setdefault(subject, write.invoke_time)
        # A retry may return an outcome that was confirmed before the interval. So may the end of a
        # reservation that was declined or has expired, but not a successful settlement.
        name, subject, *_ = write.commands[-1]
        invoke_time = first_invoke_times.get(subject, write.invoke_time)
        if name == "TRANSFER.SETTLE":
            settlement_time = first_settlement_times.setdefault(subject, write.invoke_time)
            invoke_time = invoke_time if get_error_code(write.reply) else settlement_time
        for interval in intervals if is_result(write.reply) and write.reply != 0 else []:
            if interval.start_time < invoke_time and write.return_time < interval.end_time:
                yield Violation("rule_unmet", f"{describe_operation(write)} succeeded in {interval}")


def measure_gaps(history: History, replay: Replay) -> list[tuple[Interval, float]]:
    """Returns the longest time without a directly confirmed new write in each "available" interval."""
    times = sorted(origin.return_time for _, origin in get_confirmations(replay) if origin.node != GATEWAY)
    gaps = []
    for interval in history.intervals:
        if interval.expectation == "available":
            inner_times = times[bisect_left(times, interval.start_time):bisect_left(times, interval.end_time)]
            bounds = [interval.start_time, *inner_times, interval.end_time]
            gaps.append((interval, max(later - earlier for earlier, later in pairwise(bounds))))
    return gaps


def check_availability(history: History, replay: Replay) -> Iterator[Violation]:
    for interval, gap_seconds in measure_gaps(history, replay):
        if gap_seconds > MAXIMUM_GAP_SECONDS:
            yield Violation("availability", f"no write was confirmed for {gap_seconds:.1f} s in {interval}")
