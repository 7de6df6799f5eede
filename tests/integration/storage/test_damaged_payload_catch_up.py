"""A lagging standby needs a segment with payloads, and the only copy of it is damaged."""

import contextlib

import pytest

from ..support.cluster import MAIN_NODES
from ..support.polling import wait_until
from ..support.storage import (SMALL_SEGMENTS, assert_payloads, damage_payload, make_payload, read_transfer,
                               write_transfers)

# The standby first tries for 10 s to get an intact copy.
CATCH_UP_TIMEOUT = 60


@pytest.mark.parametrize("payload_storage", ["log", "blob"])
def test_standby_catches_up_across_a_damaged_payload(make_cluster, payload_storage):
    cluster = make_cluster("--rule", "ANY 1 OF standbys", settings=SMALL_SEGMENTS)
    cluster.kill_processes("dr2")
    cluster.wait_for_voter_removal("dr2")
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=6)
    cluster.run_admin_command("switchover", "--to", "dr1")
    # The backup flushes the store, so the restarted node neither caches nor replays the damaged frame.
    cluster.run_admin_command("backup", "--to", cluster.directory / "backups", "--node", "dr1")
    cluster.kill_processes(*MAIN_NODES, "dr1")
    damaged_id = "old-40"
    damaged_position = positions.pop(damaged_id)
    damage_payload(cluster, "dr1", damaged_id, damaged_position)
    config_text = cluster.config_path.read_text()
    cluster.config_path.write_text(
        config_text.replace("[storage]\n", f'[storage]\npayload_storage = "{payload_storage}"\n'))
    cluster.start_processes("dr1", "dr2")

    def set_key():
        with contextlib.suppress(OSError), contextlib.closing(cluster.open_connection("dr1")) as connection:
            return connection.run_command("SET", "key", "value") == b"OK"

    wait_until(set_key, "dr2 acknowledges a write", CATCH_UP_TIMEOUT, interval=0.5)
    assert "copying the damaged log" in cluster.read_log("dr2")
    connection = cluster.open_connection("dr2")
    assert_payloads(connection, positions)  # Some share the damaged frame.
    assert read_transfer(connection, damaged_id, damaged_position) is None

    # While dr1 is down, no read of the frame can remind dr2 of the damage.
    cluster.kill_processes("dr1", "dr2")
    repair_count = cluster.read_log("dr2").count("cannot repair the log")
    cluster.start_processes("dr2")
    wait_until(lambda: cluster.read_log("dr2").count("cannot repair the log") > repair_count, "dr2 retries")

    cluster.start_processes(*MAIN_NODES, "dr1")
    for name in ("dr1", "dr2"):
        fields = wait_until(
            lambda: read_transfer(cluster.open_connection(name), damaged_id, damaged_position),
            f"{name} has repaired its log", interval=0.5)
        assert fields["payload"] == make_payload(damaged_id)
