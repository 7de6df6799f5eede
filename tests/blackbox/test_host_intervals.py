"""What the checker derives from the heartbeats and faults of separate machines."""

import pytest

from .checker.host_intervals import derive_host_intervals
from .checker.rule_checks import check_rule_changes
from .history import (Deployment, Epoch, Fault, HistoryWriter, HostProcesses, MemberSample, Run, Silence,
                      load_history)

WEAKENED_EPOCH = Epoch(2, "a1", 9, 20.0, "", "ANY 1 OF standbys", True)


@pytest.fixture
def history(tmp_path):
    writer = HistoryWriter(tmp_path, "run")
    for record in (Run([], "1-1", "1-2", 0, 0), Deployment({"a1": "a", "b1": "b"}, {"monitor": "a"}, 10),
                   HostProcesses("a1", ["a1", "monitor"]), HostProcesses("b1", ["b1"]),
                   Epoch(1, "a1", 0, 0.0, "", "ANY 1 OF remote", False),
                   *(MemberSample(time, nodes, True, 0, 0) for time, nodes in (
                       (0, ["a1", "b1"]), (60, ["a1"]), (70, ["a1", "b1"]), (100, ["a1", "b1"])))):
        writer.append_record(record)
    return load_history(tmp_path)


def get_periods(history, expectation):
    return [(round(interval.start_time), round(interval.end_time))
            for interval in derive_host_intervals(history) if interval.expectation == expectation]


def test_cut_leaves_the_rule_unmet_until_it_is_weakened(history):
    history.silences.append(Silence("b1", "a1", 10, 25))
    assert get_periods(history, "rule_unmet") == [(10, 25)]
    history.epochs.append(WEAKENED_EPOCH)
    assert get_periods(history, "rule_unmet") == [(10, 20)]
    assert get_periods(history, "available") == [(0, 100)]
    assert not list(check_rule_changes(history))


def test_short_cut_does_not_justify_site_loss_rule(history):
    history.silences.append(Silence("b1", "a1", 14, 25))
    history.epochs.append(WEAKENED_EPOCH)
    assert [violation.check for violation in check_rule_changes(history)] == ["rule_weakened"]


def test_writes_are_not_promised_while_a_whole_site_is_empty(history):
    history.faults.append(Fault(50, "wipe b1 of ['b1']"))
    assert get_periods(history, "available") == [(0, 50), (70, 100)]
