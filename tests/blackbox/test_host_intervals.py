"""What the checker derives from the heartbeats and faults of separate machines."""

import pytest

from .checker.host_intervals import derive_host_intervals
from .checker.rule_checks import check_rule_changes
from .history import (ClusterCommand, Deployment, Epoch, Fault, HistoryWriter, HostProcesses, MemberSample,
                      Operation, Run, Silence, load_history)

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


def test_site_loss_rule_promises_writes_while_a_whole_site_is_empty(history):
    history.deployments[0].has_site_loss_rule = True
    history.faults.append(Fault(50, "wipe b1 of ['b1']"))
    assert get_periods(history, "available") == [(0, 100)]


@pytest.mark.parametrize("commands, answer_time, is_justified", [
    ({9: "kill b1", 10: "wipe b1", 11: "start b1"}, 60, True),
    ({9: "link a b --cut", 13: "kill b1", 14: "wipe b1", 15: "link a b --heal", 16: "start b1"}, 60, True),
    ({9: "kill b1", 11: "start b1"}, 60, False),
    ({9: "kill b1", 10: "wipe b1", 11: "start b1"}, 17, False),
    ({12: "kill b1", 13: "wipe b1", 14: "start b1"}, 60, False),
    ({1: "kill b1", 2: "wipe b1", 3: "start b1", 12: "kill b1"}, 8, False)])
def test_wiped_site_is_lost_after_the_timeout_and_until_it_answers(history, commands, answer_time,
                                                                   is_justified):
    history.cluster_commands += [ClusterCommand(time, time, text.split()) for time, text in commands.items()]
    history.operations.append(
        Operation([["GET", "key"]], node="b1", invoke_time=answer_time, return_time=answer_time))
    history.epochs.append(WEAKENED_EPOCH)
    assert (not list(check_rule_changes(history))) == is_justified


def test_wiped_site_that_has_rejoined_is_not_lost_even_if_it_never_answers(history):
    history.cluster_commands += [ClusterCommand(55, 55, [verb, "b1"]) for verb in ("kill", "wipe", "start")]
    history.epochs.append(Epoch(2, "a1", 9, 68.0, "", "ANY 1 OF standbys", True))
    assert not list(check_rule_changes(history))
    history.epochs[-1].time = 80.0
    assert [violation.check for violation in check_rule_changes(history)] == ["rule_weakened"]
