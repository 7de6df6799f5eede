"""A run keeps every promise through rolled-back disks, a minimal takeover set and a wait for `attest`."""

import shutil

from .checker.verdict import check_history
from .command_line import get_default_binary
from .faults.local_cluster import Layout
from .history import load_history
from .local_run import record_local_run
from .recorder.background_load import Load

SEED = 1
SCENARIO_NAMES = ["roll_back_holders", "fail_all_but_takeover_set", "reboot_with_absent_node"]


def test_reboots_and_rollbacks_keep_every_promise(tmp_path):
    load = Load(client_count=2, client_rate=80)
    history_directory = record_local_run(get_default_binary(), tmp_path, SEED, Layout(), load, SCENARIO_NAMES)
    history = load_history(history_directory)
    verdict = check_history(history)
    assert not verdict.violations, f"{verdict.format_report()}\nhistory: {history_directory}"
    assert any("attest: exit code 0" in fault.description for fault in history.faults)
    shutil.rmtree(tmp_path / "cluster")
