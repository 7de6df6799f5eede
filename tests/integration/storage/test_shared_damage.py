"""A node keeps damaged data until intact members hold it, so the same damage everywhere loses nothing."""

import contextlib
import shutil

import pytest

from ..support.cluster import BINARY, NODES, STANDBYS
from ..support.polling import wait_until
from ..support.storage import SMALL_SEGMENTS, assert_payloads, flip_bit, write_transfers


def prepare_stopped_cluster(make_cluster, mebibytes=1):
    """Returns a stopped cluster whose stores have applied its transfers, and their positions."""
    cluster = make_cluster(settings=SMALL_SEGMENTS | {"storage.scrub_rate": "0B"})
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes)
    cluster.verify_replicas()
    for name in NODES:  # A checkpoint waits until the store has applied the log.
        cluster.run_admin_command("backup", "--to", cluster.directory / "backups" / name, "--node", name)
    cluster.stop_cluster()
    return cluster, positions


def flip_table_bit(cluster, name):
    paths = (cluster.directory / name / "store").glob("*.sst")
    flip_bit(next(path for path in paths if b"old-0" in path.read_bytes()), 30)


def list_reset_nodes(cluster):
    return sorted(path.parent.name for path in cluster.directory.glob("*/aside-*"))


@pytest.mark.parametrize("trigger", ["backup", "read"])
def test_nodes_keep_stores_with_the_same_damage_until_one_is_intact(make_cluster, start_program, trigger):
    cluster, positions = prepare_stopped_cluster(make_cluster)
    cluster.run_cluster_command("up")
    cluster.wait_until_healthy()
    for name in NODES:
        flip_table_bit(cluster, name)
    if trigger == "backup":
        start_program(cluster, BINARY, "backup", "--config", cluster.config_path,
                      "--to", cluster.directory / "last-backup")
    else:
        with contextlib.suppress(OSError):
            cluster.open_connection("dr1").run_command("AFTER", positions["old-0"], "TRANSFER.GET", "old-0")

    def is_kept_everywhere(status):
        assert not list_reset_nodes(cluster)
        return all(node["log_health"].get("reset_blocker") == "no reachable member is intact and current"
                   for node in status["nodes"])

    cluster.wait_for_status(is_kept_everywhere, "every node has found the damage")
    assert cluster.run_admin_command("status", check=False).stdout.count("STORE CORRUPT") == len(NODES)
    cluster.wait_until_writable()
    assert cluster.connect_primary().run_command("SET", "key", "value") == b"OK"
    assert not list_reset_nodes(cluster)

    cluster.kill_processes("main2")
    flip_table_bit(cluster, "main2")
    (cluster.directory / "main2/store-corrupt").unlink()
    cluster.start_processes("main2")

    def switch_primary():
        cluster.run_admin_command("switchover", "--to", "main2", check=False)
        return cluster.get_status()["primary"] == "main2"

    wait_until(switch_primary, "main2 is the primary", interval=0.2)
    wait_until(lambda: list_reset_nodes(cluster) == sorted(set(NODES) - {"main2"}), "the others have reset")
    cluster.verify_replicas()
    assert_payloads(cluster.connect_primary(), positions)
    assert cluster.connect_primary().run_command("GET", "key") == b"value"


def test_documented_repair_of_running_nodes_whose_stores_are_all_damaged(make_cluster):
    """Follows the row "Every store is damaged" of docs/storage.md."""
    cluster, positions = prepare_stopped_cluster(make_cluster)
    cluster.run_cluster_command("up")
    cluster.wait_until_healthy()
    for name in NODES:
        flip_table_bit(cluster, name)
    with contextlib.suppress(OSError):
        cluster.open_connection("dr1").run_command("AFTER", positions["old-0"], "TRANSFER.GET", "old-0")
    primary = cluster.wait_for_status(
        lambda status: status["primary"] and all(node["log_health"].get("store_corruption")
                                                 for node in status["nodes"]),
        "every node has found the damage")["primary"]

    cluster.kill_processes(primary)
    cluster.wait_for_status(lambda status: status["primary"] not in (None, primary), "the failover ends")
    shutil.rmtree(cluster.directory / primary / "store")  # Its log starts at LSN 0.
    (cluster.directory / primary / "store-corrupt").unlink()
    cluster.start_processes(primary)

    def follow_advice():
        next_command = cluster.get_status()["next_command"]
        if next_command.startswith("sitelog switchover"):
            cluster.run_admin_command("switchover", "--to", next_command.split()[-1], check=False)
        return list_reset_nodes(cluster) == sorted(set(NODES) - {primary})

    wait_until(follow_advice, "the others have reset", interval=0.2)
    cluster.verify_replicas()
    assert_payloads(cluster.connect_primary(), positions)


def test_nodes_keep_their_logs_if_no_store_opens(make_cluster, start_program):
    cluster, positions = prepare_stopped_cluster(make_cluster)
    for name in NODES:
        flip_bit(next((cluster.directory / name / "store").glob("MANIFEST-*")), 20)
    launcher = start_program(cluster, BINARY, "cluster", "start", "--dir", cluster.directory, "all")

    def are_all_waiting():
        assert not list_reset_nodes(cluster)
        return all("keeps it because no reachable member" in cluster.read_log(name) for name in NODES)

    wait_until(are_all_waiting, "every node waits for an intact member")
    wait_until(lambda: len(cluster.list_running("monitor") + cluster.list_running("etcd")) == 6,
               "the monitors and etcd run")
    launcher.close()  # It waits until the nodes serve.
    cluster.kill_processes("main1")
    shutil.rmtree(cluster.directory / "main1/store")  # Its log starts at LSN 0.
    (cluster.directory / "main1/store-corrupt").unlink()
    cluster.start_processes("main1")
    wait_until(lambda: list_reset_nodes(cluster) == sorted(STANDBYS), "the others have reset")
    cluster.verify_replicas()
    assert_payloads(cluster.connect_primary(), positions)
