"""`sitelog verify` covers the files that its digests do not read from the disk."""

import random
import time

from ..support.cluster import BINARY
from ..support.polling import wait_until
from ..support.storage import (MIB, SHORT_LOG, TRIM_TIMEOUT, damage_payload, find_segment, flip_bit,
                               get_lsn, write_transfers)


def test_verify_fails_for_a_damaged_or_missing_payload_segment(make_cluster):
    cluster = make_cluster(settings=SHORT_LOG | {"storage.scrub_rate": "0B"})
    connection = cluster.connect_primary()
    positions = write_transfers(connection, "old", mebibytes=4)
    for _ in range(4):  # Log without payloads, which is trimmed.
        connection.run_command("SET", "filler", bytes(MIB))
    end_lsn = get_lsn(positions["old-127"])
    cluster.wait_for_status(lambda status: all(node["log_start_lsn"] > end_lsn for node in status["nodes"]),
                            "the log is trimmed after the payloads", TRIM_TIMEOUT)

    damage_payload(cluster, "dr1", "old-40", positions["old-40"])
    assert cluster.run_json_command("verify", check=False)["unverified_nodes"] == ["dr1"]
    wait_until(lambda: cluster.run_json_command("verify", check=False)["ok"], "dr1 has repaired the segment")
    assert {node["payload_count"] for node in cluster.run_json_command("verify")["nodes"]} == {len(positions)}

    find_segment(cluster, "dr2", get_lsn(positions["old-40"]) - 1)[0].unlink()
    assert cluster.run_json_command("verify", check=False)["unverified_nodes"] == ["dr2"]


def test_verify_fails_for_store_files_that_are_cached_or_open(make_cluster):
    cluster = make_cluster(settings={"storage.scrub_rate": "0B"})
    value = random.Random(1).randbytes(8192)
    connection = cluster.connect_primary()
    assert connection.run_command("SET", "key", value) == b"OK"
    position = connection.run_command("POSITION")
    names = ["main2", "main3", "dr1"]
    for name in names:  # A checkpoint flushes the store.
        cluster.run_admin_command("backup", "--to", cluster.directory / f"backup-{name}", "--node", name)
    cluster.stop_cluster()
    cluster.run_cluster_command("up")
    cluster.verify_replicas()
    for name in names:
        assert cluster.open_connection(name).run_command("AFTER", position, "GET", "key") == value

    [blob_path] = (cluster.directory / "main2/store").glob("*.blob")
    flip_bit(blob_path, len(value) // 2)
    for path in [*cluster.directory.glob("main3/store/*.blob"), *cluster.directory.glob("dr1/store/*.sst")]:
        path.unlink()
    assert sorted(cluster.run_json_command("verify", check=False)["unverified_nodes"]) == sorted(names)


def test_verify_waits_for_a_standby_that_lags_by_one_write(cluster, start_program):
    cluster.run_admin_command("replay", "pause", "--node", "dr2")
    assert cluster.connect_primary().run_command("SET", "key", "value") == b"OK"
    verification = start_program(cluster, BINARY, "verify", "--config", cluster.config_path)
    time.sleep(4)  # Longer than a node's hold.
    cluster.run_admin_command("replay", "resume", "--node", "dr2")
    assert "replicas are equal" in verification.finish()[-1]


def test_verify_compares_the_other_nodes_while_one_disk_hangs(make_cluster):
    cluster = make_cluster(has_disk_faults=True,
                           settings={"storage.payload_storage": "blob", "storage.max_replay_bytes": "1MiB"})
    cluster.disks.set_fault("stall", "main4", path_prefix="store")
    write_transfers(cluster.connect_primary(), "transfer", mebibytes=24)  # The applier blocks in the store.

    def is_only_main4_unverified():
        """A healthy node that stalls for 1 s during a hold is rightly unverified too."""
        report = cluster.run_json_command("verify", "--timeout", "20s", check=False)
        assert not report["different_nodes"]
        return set(report["unverified_nodes"]) == {"main4"}

    wait_until(is_only_main4_unverified, "verify compares the other nodes", timeout=60)
