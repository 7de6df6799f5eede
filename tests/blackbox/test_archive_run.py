"""A run keeps every promise through faults of the archive, and then restores from the archive alone."""

import shutil

from .checker.verdict import check_history
from .command_line import get_default_binary
from .faults.local_cluster import Layout
from .history import load_history
from .local_run import record_local_run
from .recorder.background_load import Load

SEED = 1
SCENARIO_NAMES = ["damage_archived_object", "crash_between_upload_and_trim"]


def test_archive_faults_keep_every_promise(tmp_path):
    load = Load(client_count=2, client_rate=80)
    history_directory = record_local_run(get_default_binary(), tmp_path, SEED, Layout(has_archive=True), load,
                                         ["restart_primary", *SCENARIO_NAMES])
    verdict = check_history(load_history(history_directory))
    assert not verdict.violations, f"{verdict.format_report()}\nhistory: {history_directory}"
    assert verdict.counts["reads of old payloads"] >= 100
    assert verdict.counts["restored reads"] >= 100
    shutil.rmtree(tmp_path / "cluster")
    shutil.rmtree(tmp_path / "archive")
