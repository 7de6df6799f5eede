"""Rejects a run that exercised too little for its other checks to mean anything."""

from collections import Counter
from collections.abc import Iterator

from ..history import GATEWAY, History, Operation
from ..replies import RESERVATION_COMMANDS, TRANSFER_COMMANDS, get_error_code, is_result, parse_position
from .reference_log import ReferenceLog
from .rejoin_check import measure_undisturbed_seconds
from .replay import Replay, may_have_written
from .storage_checks import get_expired_transfers
from .violation import Violation

CONDITIONS = ("BEFORE", "IFEQ", "IFVERSION", "CHECK")
MINIMUM_COUNTS = {
    "committed transfers": 200, "declined transfers": 20, "retries": 10, "conflicts": 1, "resolves": 5,
    "transactions": 10, "key writes": 20, "linearizable reads": 100, "scans": 3, "audits": 3,
    "large key writes": 20, "large linearizable reads": 20, "member samples": 3,
    "settled reservations": 3, "expired reservations": 3, "late settlements": 1,
    **{f"{condition} {outcome}": 1 for condition in CONDITIONS for outcome in ("met", "unmet")},
}
MINIMUM_NODE_COUNTS = {"AFTER reads": 10, "READONLY reads": 3, "log reads": 1, "large AFTER reads": 20}
MINIMUM_RESTORED_READ_COUNT = 20
EXPIRY_MARGIN_SECONDS = 60
# docs/store-format.md: values of this size are stored in blob files.
LARGE_VALUE_BYTES = 1024
LONG_RUN_SECONDS = 600
# More than the first writes and the final reads of three clients supply.
MINIMUM_LONG_RUN_COUNTS = {"large key writes": 500, "large linearizable reads": 500}
# `rejoin_under_faults` counts only undisturbed time, so a long run must have some.
MINIMUM_UNDISTURBED_SHARE = 0.2


def classify_operation(operation: Operation, replay: Replay) -> str:
    name, error_code = operation.commands[0][0], get_error_code(operation.reply)
    if not is_result(operation.reply):
        return f"{error_code} errors"
    if name == "ACCOUNT.SCAN":
        return "scans"
    if operation.after_position is not None or operation.is_readonly:
        return f"{'READONLY' if operation.is_readonly else 'AFTER'} reads on {operation.node}"
    if operation.is_transaction:
        return "aborted transactions" if operation.reply is None else "transactions"
    if error_code == "EXPIRED" or (error_code == "CONFLICT" and name == "ACCOUNT.UPDATE"):
        return "refused conditional writes"
    if error_code == "CONFLICT":
        return "conflicts"
    if name in TRANSFER_COMMANDS and replay.get_entry_index(operation) is None:
        return "retries"
    if name in TRANSFER_COMMANDS:
        return "declined transfers" if error_code else "committed transfers"
    if name in RESERVATION_COMMANDS:
        is_late = name == "TRANSFER.SETTLE" and operation.reply == {"error": "DECLINED expired"}
        return "late settlements" if is_late else "reservation writes"
    if name in ("SET", "DEL", "INCRBY"):
        return "key writes"
    return {"TRANSFER.RESOLVE": "resolves", "ACCOUNT.CREATE": "account writes",
            "ACCOUNT.UPDATE": "account writes"}.get(name, "linearizable reads")


def get_condition(operation: Operation) -> str | None:
    """Returns which of CONDITIONS `operation` has."""
    if operation.deadline_ms is not None:
        return "BEFORE"
    return next((word for command in operation.commands for word in (command[0], *command[-2:-1])
                 if word in CONDITIONS), None)


def count_conditions(history: History) -> Counter[str]:
    return Counter(f"{condition} {'met' if may_have_written(operation) else 'unmet'}"
                   for operation in history.operations
                   if is_result(operation.reply) and (condition := get_condition(operation)))


def has_large_value(operation: Operation) -> bool:
    name, *arguments = operation.commands[0]
    value = arguments[1] if name == "SET" else operation.reply
    return isinstance(value, str) and len(value) >= LARGE_VALUE_BYTES and is_result(operation.reply)


def count_events(history: History, log: ReferenceLog, replay: Replay) -> Counter[str]:
    counts = Counter(classify_operation(operation, replay) for operation in history.operations)
    counts.update(f"log reads on {read.node}" for read in history.log_reads if read.entries)
    counts.update(f"{interval.expectation} intervals" for interval in history.intervals)
    counts.update(f"large {classify_operation(operation, replay)}"
                  for operation in filter(has_large_value, history.operations))
    counts.update(count_conditions(history))
    counts.update(f"{value.state} reservations" for changes in log.changes
                  for (space, _), value in changes.items() if space == "reservation")
    counts["member samples"] = len(history.member_samples)
    counts["undisturbed seconds"] = int(measure_undisturbed_seconds(history.member_samples))
    counts["operations"] = len(history.operations)
    counts["operations through the gateway"] = sum(
        operation.node == GATEWAY and is_result(operation.reply) for operation in history.operations)
    counts["audits"] = len(history.audits)
    counts["backups"], counts["restored reads"] = len(history.backups), len(history.restored_reads)
    counts["reads of expired payloads"] = sum(map(bool, map(get_expired_transfers, history.operations)))
    counts["log passes"] = sum(probe.name == "readable_log" for probe in history.probes)
    counts["reads of old payloads"] = sum(probe.name == "archived_payload" for probe in history.probes)
    counts["weakened epochs"] = sum(epoch.is_weakened for epoch in history.epochs)
    counts["silences"] = len(history.silences)
    counts["faults"] = len(history.faults)
    counts["log entries"] = log.last_index + sum(entry.skipped_count for entry in history.log_entries)
    counts["epochs"] = len({log.get_epoch(index) for index in replay.origins})
    counts["unknown outcomes that landed"] = sum(
        not is_result(origin.reply) for origin in replay.origins.values())
    return counts


def has_complete_log(history: History, log: ReferenceLog) -> bool:
    return parse_position(log.positions[-1]) >= parse_position(history.run.end_position)


def check_coverage(history: History, log: ReferenceLog, counts: Counter[str]) -> Iterator[Violation]:
    run = history.run
    minimums = {**MINIMUM_COUNTS, "faults": run.minimum_fault_count, "epochs": run.minimum_epoch_count}
    minimums["log passes"] = 2 * len(run.nodes)
    minimums["restored reads"] = MINIMUM_RESTORED_READ_COUNT if history.backups else 0
    invoke_times = [operation.invoke_time for operation in history.operations] or [0.0]
    run_seconds, retention_seconds = max(invoke_times) - min(invoke_times), run.payload_retention_seconds
    if retention_seconds is not None and run_seconds > 3 * retention_seconds + EXPIRY_MARGIN_SECONDS:
        minimums["reads of expired payloads"] = 1
    if run_seconds > LONG_RUN_SECONDS:
        minimums.update(MINIMUM_LONG_RUN_COUNTS)
        minimums["undisturbed seconds"] = int(run_seconds * MINIMUM_UNDISTURBED_SHARE)
    for node in run.nodes:
        minimums.update({f"{name} on {node}": count for name, count in MINIMUM_NODE_COUNTS.items()})
    for name, minimum in minimums.items():
        if counts[name] < minimum:
            yield Violation("coverage", f"the run has {counts[name]} {name}, expected at least {minimum}")
    probe_names = {probe.name for probe in history.probes}
    for name in {"verify", "final_write", "recorder"} - probe_names:
        yield Violation("coverage", f"the run has no {name} probe")
    if not has_complete_log(history, log):
        yield Violation("coverage", f"the reference log ends at {log.positions[-1]}, expected "
                                    f"{run.end_position}, so replies were not compared with it")
    last_write_index = max((index for index, changes in enumerate(log.changes) if changes), default=0)
    for node in run.nodes:
        end_position = max((read.entries[-1][0] for read in history.log_reads
                            if read.node == node and read.entries), key=parse_position, default="0-0")
        if log.find_index(end_position) < last_write_index:
            yield Violation("coverage", f"the log of {node} was read only to {end_position}, "
                                        f"expected {log.positions[last_write_index]}")
