"""The checker rejects a recorded history after each edit in mutations.py, under the expected check."""

import pytest

from .checker.rule_checks import check_rule_changes
from .checker.verdict import check_history
from .mutations import EXPECTED_CHECKS, weaken_last_epoch
from .history import load_history


@pytest.fixture(scope="module")
def original_violations(history_directory):
    return set(check_history(load_history(history_directory)).violations)


@pytest.mark.parametrize("mutate_history", EXPECTED_CHECKS, ids=lambda mutation: mutation.__name__)
def test_checker_rejects_mutated_history(history_directory, original_violations, mutate_history):
    history = load_history(history_directory)
    mutate_history(history)
    new_violations = set(check_history(history).violations) - original_violations
    assert EXPECTED_CHECKS[mutate_history] in {violation.check for violation in new_violations}


@pytest.mark.parametrize("commands", [["kill dr"], ["pause dr1", "kill dr2"], ["link main dr --cut"]])
def test_checker_accepts_site_loss_rule_after_site_loss(history_directory, commands):
    history = load_history(history_directory)
    weaken_last_epoch(history, *((10, command) for command in commands))
    assert not list(check_rule_changes(history))


def test_checker_accepts_site_loss_rule_while_a_restarted_node_is_behind(history_directory):
    history = load_history(history_directory)
    weaken_last_epoch(history, (11, "kill dr"), (8, "start dr2"))
    for sample in history.member_samples:
        sample.received_lsns["dr2"] = 0
    assert not list(check_rule_changes(history))
