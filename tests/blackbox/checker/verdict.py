"""Runs all checks on a history."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import islice

from ..history import History
from .coverage import check_coverage, count_events, has_complete_log
from .epoch_checks import check_epoch_expectations
from .gateway_checks import check_gateway_errors, check_gateway_order
from .host_intervals import derive_host_intervals
from .ledger_checks import check_conservation, check_error_codes, check_single_outcome
from .load_summary import summarize_load
from .log_time_check import check_log_time
from .operator_checks import check_audits, check_epoch_history
from .reference_log import ReferenceLog
from .rejoin_check import check_rejoin_under_faults
from .replay import Replay
from .replication_checks import (check_availability, check_deposed_primaries, check_prefix_logs,
                                 check_rule_unmet, measure_gaps)
from .rule_checks import check_rule_changes
from .serializability import SerializabilityCheck
from .storage_checks import check_backups, check_expiry_in_log_reads, check_payload_expiry
from .violation import Violation

# Classifying a mismatch searches the whole log, so each group of checks stops early.
MAXIMUM_VIOLATIONS_PER_GROUP = 200
PRINTED_VIOLATIONS_PER_CHECK = 4


@dataclass
class Verdict:
    violations: list[Violation]
    counts: Counter[str]
    longest_gap_seconds: dict[str, float]
    load_summary: str

    def format_report(self) -> str:
        gaps = ", ".join(f"{name} {gap:.2f}" for name, gap in sorted(self.longest_gap_seconds.items()))
        lines = [", ".join(f"{count} {name}" for name, count in sorted(self.counts.items())),
                 f"longest gap in seconds while writes were promised: {gaps}", self.load_summary]
        for check, count in Counter(violation.check for violation in self.violations).items():
            details = (violation.detail for violation in self.violations if violation.check == check)
            lines.append(f"VIOLATION {check} ({count}):")
            lines.extend(f"  {detail}" for detail in islice(details, PRINTED_VIOLATIONS_PER_CHECK))
        return "\n".join([*lines, "FAILED" if self.violations else "PASSED"])


def check_probes(history: History) -> Iterator[Violation]:
    return (Violation(probe.name, probe.detail) for probe in history.probes if not probe.has_passed)


def check_history(history: History) -> Verdict:
    history = replace(history, intervals=[*history.intervals, *derive_host_intervals(history)])
    log = ReferenceLog(history)
    replay = Replay(log, history.operations)
    counts = count_events(history, log, replay)
    comparable = history.operations if has_complete_log(history, log) else []
    groups = [
        iter(replay.violations), SerializabilityCheck(log, replay).check_operations(comparable),
        check_conservation(history, log), check_single_outcome(history), check_error_codes(history),
        check_prefix_logs(history, log), check_deposed_primaries(history, log, replay),
        check_rule_unmet(history), check_availability(history, replay), check_probes(history),
        check_epoch_history(history, log, replay), check_audits(history, log),
        check_payload_expiry(history, log, replay), check_backups(history, log),
        check_rule_changes(history), check_epoch_expectations(history), check_expiry_in_log_reads(history),
        check_log_time(history, log, replay), check_rejoin_under_faults(history),
        check_gateway_errors(history), check_gateway_order(history, replay),
        check_coverage(history, log, counts)]
    violations = [violation for group in groups for violation in islice(group, MAXIMUM_VIOLATIONS_PER_GROUP)]
    gaps = sorted(measure_gaps(history, replay), key=lambda item: item[1])
    return Verdict(violations, counts, {interval.scenario: gap_seconds for interval, gap_seconds in gaps},
                   summarize_load(history, replay))
