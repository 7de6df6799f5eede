"""When `rule_weakened` accepts `site_loss_rule` for a site whose only node, b1, has restarted."""

import pytest

from .checker.rule_checks import check_rule_changes
from .history import ClusterCommand, Deployment, Epoch, HistoryWriter, MemberSample, Run, load_history

RESTART = {10: "kill b1", 13: "start b1"}
WIPE = {10: "kill b1", 11: "wipe b1", 13: "start b1"}
CONFIRMED_LSN = 1000


@pytest.fixture
def history(tmp_path):
    writer = HistoryWriter(tmp_path, "run")
    for record in (Run([], "1-1", "1-2", 0, 0), Deployment({"a1": "a", "b1": "b"}, {"monitor": "a"}, 10),
                   Epoch(1, "a1", 0, 0.0, "", "ANY 1 OF remote", False)):
        writer.append_record(record)
    return load_history(tmp_path)


def add_samples(history, times, received_lsn, is_voter=True, commit_position=f"1-{CONFIRMED_LSN}"):
    """b1 is unreachable if `received_lsn` is None."""
    nodes = ["a1", "b1"] if is_voter else ["a1"]
    received_lsns = {} if received_lsn is None else {"b1": received_lsn}
    history.member_samples += [
        MemberSample(time, nodes, True, 0, 0, time, received_lsns, [commit_position], nodes)
        for time in times]


def is_accepted(history, commands, epoch_time):
    history.cluster_commands = [ClusterCommand(time, time, text.split()) for time, text in commands.items()]
    history.epochs.append(Epoch(9, "a1", 9000, epoch_time, "", "ANY 1 OF standbys", True))
    checks = [violation.check for violation in check_rule_changes(history)]
    history.epochs.pop()
    assert checks in ([], ["rule_weakened"])
    return not checks


@pytest.mark.parametrize("commands", [RESTART, WIPE])
@pytest.mark.parametrize("is_voter", [False, True])
def test_node_that_is_behind_is_lost_after_the_timeout_even_as_a_voter(history, commands, is_voter):
    add_samples(history, range(14, 40), CONFIRMED_LSN - 1, is_voter)
    assert not is_accepted(history, commands, 18)
    assert is_accepted(history, commands, 20)
    assert is_accepted(history, commands, 35)


@pytest.mark.parametrize("is_voter", [False, True])
def test_node_with_the_confirmed_log_is_not_lost_although_no_client_reads_it(history, is_voter):
    add_samples(history, range(14, 40), CONFIRMED_LSN, is_voter)
    assert not any(is_accepted(history, RESTART, time) for time in range(10, 45))


def test_node_is_not_lost_without_a_sample_that_shows_it_behind(history):
    add_samples(history, range(14, 40), None, is_voter=False)
    assert not is_accepted(history, RESTART, 25)


@pytest.mark.parametrize("commands", [{}, {13: "start b1"}, {10: "pause b1", 13: "resume b1"},
                                      {10: "link a b --cut", 13: "link a b --heal"}])
def test_node_that_is_behind_without_a_restart_is_not_lost(history, commands):
    add_samples(history, range(14, 40), 1, is_voter=False)
    assert not is_accepted(history, commands, 30)


def test_loss_ends_when_the_node_has_caught_up_and_does_not_resume_when_it_lags(history):
    add_samples(history, range(14, 22), 1, is_voter=False)
    add_samples(history, [22], CONFIRMED_LSN)
    add_samples(history, range(23, 60), CONFIRMED_LSN, is_voter=False, commit_position="1-5000")
    assert is_accepted(history, RESTART, 21)
    assert not any(is_accepted(history, RESTART, time) for time in range(28, 60))


@pytest.mark.parametrize("lag_bytes, is_lost", [(400, False), (600, True)])
def test_node_catches_up_under_load_within_half_a_second_of_the_commit_lsn(history, lag_bytes, is_lost):
    for time in range(14, 40):
        add_samples(history, [time], 1000 * time - lag_bytes, commit_position=f"1-{1000 * time}")
    assert is_accepted(history, RESTART, 30) == is_lost


def test_timeout_restarts_when_a_node_that_no_primary_hears_last_held_the_confirmed_log(history):
    add_samples(history, range(14, 21), CONFIRMED_LSN, is_voter=False)
    add_samples(history, range(21, 40), CONFIRMED_LSN, is_voter=False, commit_position="1-5000")
    assert not is_accepted(history, RESTART, 27)
    assert is_accepted(history, RESTART, 30)


@pytest.mark.parametrize("received_lsn, is_lost", [(CONFIRMED_LSN, False), (CONFIRMED_LSN - 1, True)])
def test_unconfirmed_log_that_an_epoch_adopted_does_not_count(history, received_lsn, is_lost):
    history.epochs.append(Epoch(2, "a1", 5000, 12.0, "", "ANY 1 OF remote", False))
    add_samples(history, [9], received_lsn)
    add_samples(history, range(14, 40), received_lsn, commit_position="2-5000")
    assert is_accepted(history, RESTART, 30) == is_lost


def test_last_status_of_the_killed_process_does_not_show_that_the_next_has_caught_up(history):
    add_samples(history, [10.5], CONFIRMED_LSN)
    add_samples(history, range(12, 40), CONFIRMED_LSN, is_voter=False, commit_position="1-5000")
    assert is_accepted(history, {10: "kill b1", 10.2: "start b1"}, 20)


@pytest.mark.parametrize("received_lsn, is_lost", [(1, True), (CONFIRMED_LSN, False)])
def test_second_restart_continues_the_loss_only_if_the_node_was_still_behind(history, received_lsn, is_lost):
    add_samples(history, range(14, 17), received_lsn)
    add_samples(history, range(19, 40), received_lsn, is_voter=False, commit_position="1-5000")
    commands = RESTART | {17: "kill b1", 18: "start b1"}
    assert is_accepted(history, commands, 21) == is_lost
    assert is_accepted(history, commands, 27)
