"""A short run of real processes under faults keeps every promise."""

from .checker.verdict import check_history
from .history import load_history


def test_recorded_history_keeps_every_promise(history_directory):
    verdict = check_history(load_history(history_directory))
    assert not verdict.violations, f"{verdict.format_report()}\nhistory: {history_directory}"
    assert verdict.counts["rule_unmet intervals"] >= 1
    assert verdict.counts["epochs"] >= 3
