"""The checker rejects a recorded history after each edit in doctoring.py, under the expected check."""

import pytest

from .checker.verdict import check_history
from .doctoring import EXPECTED_CHECKS
from .history import load_history


@pytest.fixture(scope="module")
def original_violations(history_directory):
    return set(check_history(load_history(history_directory)).violations)


@pytest.mark.parametrize("doctor_history", EXPECTED_CHECKS, ids=lambda doctoring: doctoring.__name__)
def test_checker_rejects_doctored_history(history_directory, original_violations, doctor_history):
    history = load_history(history_directory)
    doctor_history(history)
    new_violations = set(check_history(history).violations) - original_violations
    assert EXPECTED_CHECKS[doctor_history] in {violation.check for violation in new_violations}
