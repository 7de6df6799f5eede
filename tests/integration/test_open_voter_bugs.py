"""Open bugs in what the primary and the monitors know about the standbys. Each has a file in journal/."""

import shutil
import time

from .support.cluster import DR_NODES
from .support.known_bugs import expect_known_bug
from .support.load import read_available_reply
from .support.polling import wait_until

# A crash is noticed at once, and a restarted standby asks for admission after 1 s.
OBSERVATION_SECONDS = 4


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

    def is_recovery_decided(status):
        return status["primary"] == "dr1" or any(
            node["name"] == "dr1" and node["reachable"] and node["suspect"] for node in status["nodes"])

    status = cluster.wait_for_status(is_recovery_decided, "dr1 is suspect or the primary")
    with expect_known_bug("rollback-during-monitor-outage-loses-writes"):
        assert status["primary"] != "dr1", "dr1 was promoted without the confirmed write"


def test_restarted_witnesses_end_a_freeze_without_a_monitor(cluster, load):
    cluster.kill_processes("monitors")
    log_length = len(cluster.read_log("main1"))
    cluster.pause_processes(*DR_NODES)
    wait_until(lambda: "witnesses=main2,main3,main4" in cluster.read_log("main1")[log_length:],
               "the primary has frozen with every standby of main as a witness")
    for name in ("main3", "main4"):
        cluster.kill_processes(name)
        cluster.start_processes(name)
    cluster.resume_processes(*DR_NODES)

    def is_freeze_resolved_or_stalled():
        with cluster.open_connection("main1") as connection:
            connection.send_command("SET", "probe", 1)
            reply = read_available_reply(connection, timeout=1)
        return reply == b"OK" or "only a new epoch or main3, main4" in str(reply)

    wait_until(is_freeze_resolved_or_stalled, "a write is confirmed, or the refusal names main3 and main4")
    start_time = time.monotonic()
    time.sleep(OBSERVATION_SECONDS)
    confirmation_count = load.count_confirmations(start_time)
    with expect_known_bug("restarted-witnesses-cannot-end-freeze"):
        assert confirmation_count > 0
