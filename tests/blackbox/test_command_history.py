"""One serial order explains every command's reply under switchovers, and the checker can reject a history."""

import shutil

# With absolute imports, `tests.blackbox.commands check` can load the saved history.
from tests.blackbox.commands.checker import check_history
from tests.blackbox.commands.history import Options, save_record
from tests.blackbox.commands.mutations import EXPECTED_CHECKS
from tests.blackbox.commands.recorder import record_history

SWITCHOVER_COUNT = 8


def test_one_serial_order_explains_pipelines_under_switchovers(tmp_path):
    options = Options(seed=1, seconds=0, fault_groups=[["switchover"]], min_fault_count=SWITCHOVER_COUNT,
                      max_gap_seconds=0.5, pause_factor=2)
    history = record_history(tmp_path, options)
    save_record(tmp_path / "history", history)
    verdict = check_history(history)
    assert not verdict.violations, f"{verdict.format_report()}\nhistory: {tmp_path / 'history'}"
    assert verdict.counts["epochs"] > SWITCHOVER_COUNT / 2
    assert min(verdict.counts["gateway answers"], verdict.counts["direct answers"]) >= 100

    for mutate_history, expected_check in EXPECTED_CHECKS.items():
        failed_checks = {violation.check for violation in check_history(mutate_history(history)).violations}
        assert expected_check in failed_checks, mutate_history.__name__
    shutil.rmtree(tmp_path)
