"""Failovers that rest on one restarted node, whose disk may have been rolled back."""

import contextlib
import re
import shutil

from ..support.known_bugs import expect_known_bug
from ..support.polling import wait_until


def restore_files_in_place(snapshot_directory, directory):
    """Keeps the inode of each file that is in `snapshot_directory`, as a block-level rollback does."""
    for path in list(directory.rglob("*")):
        if path.is_file() and not (snapshot_directory / path.relative_to(directory)).exists():
            path.unlink()
    shutil.copytree(snapshot_directory, directory, dirs_exist_ok=True)


def test_rollback_during_a_monitor_outage_loses_no_write(cluster):
    cluster.kill_processes("dr2")
    cluster.wait_for_voter_removal("dr2")
    cluster.kill_processes("monitors")
    cluster.pause_processes("dr1")
    shutil.copytree(cluster.directory / "dr1", cluster.directory / "snapshot")
    cluster.resume_processes("dr1")
    connection = cluster.open_connection("main1")
    wait_until(lambda: connection.run_command("SET", "key", "confirmed") == b"OK", "a write is confirmed")
    cluster.kill_processes("main", "dr1")
    restore_files_in_place(cluster.directory / "snapshot", cluster.directory / "dr1")
    cluster.start_processes("dr1", "monitor2", "monitor3")

    status = cluster.wait_for_status(
        lambda status: status["primary"] == "dr1" or "dr1 restarted, and this monitor" in status["reason"],
        "the recovery waits, or dr1 is the primary")
    assert status["primary"] != "dr1", "dr1 was promoted without the confirmed write"

    cluster.start_processes("main", "dr2")

    def has_confirmed_write():
        primary = cluster.wait_until_writable()["primary"]
        with contextlib.suppress(ConnectionError):  # A deposed primary closes its connections.
            return cluster.open_connection(primary).run_command("GET", "key") == b"confirmed"

    wait_until(has_confirmed_write, "the new primary returns the confirmed write")


def test_writes_resume_after_a_power_loss_that_destroys_one_of_three_nodes(make_cluster):
    cluster = make_cluster("--sites", "a=1,b=1,c=1", "--rule", "ANY 1 OF remote")
    cluster.kill_processes("monitors")
    cluster.kill_processes("nodes")
    cluster.start_processes("monitors", "a1", "c1")
    expected_reason = r"unreachable: b1; (a1|c1) restarted, and this monitor"

    status = cluster.wait_for_status(
        lambda status: status["writable"] or re.search(expected_reason, status["reason"]),
        "writes resume, or the recovery waits for b1")
    cluster.start_processes("b1")
    cluster.wait_until_writable()
    with expect_known_bug("power-loss-with-one-lost-node-stops-writes"):
        assert status["writable"], status["reason"]
