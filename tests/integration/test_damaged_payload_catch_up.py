"""A lagging standby needs a segment with payloads, and the only copy of it is damaged."""

import time

from .support.known_bugs import expect_known_bug
from .support.polling import wait_until
from .support.storage import SMALL_SEGMENTS, damage_payload, write_transfers

# Three failed repairs take 3 s, and a rebuild of this size about 2 s.
OBSERVATION_SECONDS = 8
DAMAGED_ID = "old-40"


def test_standby_catches_up_across_a_damaged_payload(make_cluster):
    cluster = make_cluster("--rule", "ANY 1 OF standbys",
                           settings=SMALL_SEGMENTS | {"storage.payload_storage": "log"})
    cluster.kill_processes("dr2")
    cluster.wait_for_voter_removal("dr2")
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=6)
    cluster.run_admin_command("switchover", "--to", "dr1")
    # The backup flushes the store, so the restarted node neither caches nor replays the damaged frame.
    cluster.run_admin_command("backup", "--to", cluster.directory / "backups", "--node", "dr1")
    cluster.kill_processes("main1", "main2", "main3", "main4", "dr1")
    damage_payload(cluster, "dr1", DAMAGED_ID, positions[DAMAGED_ID])
    cluster.start_processes("dr1", "dr2")
    wait_until(lambda: "cannot repair the log" in cluster.read_log("dr1"), "dr1 has found the damage")
    time.sleep(OBSERVATION_SECONDS)
    was_writable = cluster.get_status()["writable"]

    damage_payload(cluster, "dr1", DAMAGED_ID, positions[DAMAGED_ID])  # Restores the bit.
    cluster.wait_until_writable()
    with expect_known_bug("damaged-frame-blocks-writes"):
        assert was_writable
