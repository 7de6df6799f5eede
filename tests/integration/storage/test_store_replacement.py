"""A node keeps a corrupt store until it has a verified copy, keeps its log, and goes on acknowledging."""

import contextlib
import shutil

import pytest

from ..support.cluster import BINARY, DR_NODES, NODES, STANDBYS
from ..support.damage import (TWO_NODES, assert_node_payloads, confirm_write, damage_manifest, flush_store,
                              get_log_health, has_replaced_store, list_nodes_with_replaced_store,
                              write_old_transfers)
from ..support.polling import wait_until
from ..support.resp import get_error_code
from ..support.storage import (SMALL_SEGMENTS, assert_payloads, damage_payload, find_segment, flip_bit,
                               list_segments, make_payload, wait_until_flushed, write_transfers)


def prepare_stopped_cluster(make_cluster, mebibytes=1):
    """Returns a stopped cluster whose stores have applied its transfers, and their positions."""
    cluster = make_cluster(settings=SMALL_SEGMENTS | {"storage.scrub_rate": "0B"})
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes)
    cluster.verify_replicas()
    for name in NODES:
        flush_store(cluster, name)
    cluster.stop_cluster()
    return cluster, positions


def flip_table_bit(cluster, name):
    paths = (cluster.directory / name / "store").glob("*.sst")
    flip_bit(next(path for path in paths if b"old-0" in path.read_bytes()), 30)


def mark_store_corrupt(cluster, name):
    """The marker file has the same effect as a checksum mismatch that the node found before its restart."""
    (cluster.directory / name / "store-corrupt").touch()


def wait_for_replacements(cluster, names):
    wait_until(lambda: list_nodes_with_replaced_store(cluster) == sorted(names),
               f"{sorted(names)} have replaced their stores", timeout=90, interval=0.2)


def wait_until_no_store_is_intact(cluster):
    def is_kept_everywhere(status):
        return all("no member has supplied" in ((node.get("log_health") or {}).get("reset_blocker") or "")
                   for node in status["nodes"])

    status = cluster.wait_for_status(is_kept_everywhere, "every node has found the damage")
    assert not list_nodes_with_replaced_store(cluster)
    return status


def list_segment_inodes(cluster, name):
    return {path.stat().st_ino for path in list_segments(cluster, name)}


def test_only_remote_node_acknowledges_without_its_store_and_keeps_its_log(make_cluster):
    cluster = make_cluster(*TWO_NODES, settings=SMALL_SEGMENTS, has_disk_faults=True)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=3)
    flush_store(cluster, "dr1")
    cluster.kill_processes("dr1")
    old_inodes = list_segment_inodes(cluster, "dr1")
    old_tables = {path: path.read_bytes() for path in cluster.directory.glob("dr1/store/*.sst")}
    damage_manifest(cluster, "dr1")
    cluster.disks.set_fault("stall", "dr1", path_prefix="rebuild/store/0")
    cluster.start_processes("dr1")

    confirm_write(cluster, "key")
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=2)
    wait_until(lambda: "remain to be copied" in get_log_health(cluster, "dr1")["reset_blocker"],
               "dr1 copies a store")
    assert get_error_code(cluster.open_connection("dr1").run_command("TRANSFER.GET", "old-0")) == "REDIRECT"
    assert cluster.run_admin_command("switchover", "--to", "dr1", check=False).returncode != 0
    status_text = cluster.run_admin_command("status", check=False).stdout
    assert "STORE CORRUPT" in status_text and "AT RISK" in status_text
    assert "STORE CORRUPT" in cluster.run_admin_command("doctor", check=False).stdout
    assert old_tables and old_tables == {path: path.read_bytes() for path in old_tables}

    cluster.disks.clear_fault("dr1")
    wait_for_replacements(cluster, ["dr1"])
    cluster.verify_replicas()
    assert_node_payloads(cluster, "dr1", positions)
    assert old_inodes <= list_segment_inodes(cluster, "dr1")
    assert not (cluster.directory / "dr1/store-corrupt").exists()


def test_node_without_its_store_holds_the_writes_for_a_failover(make_cluster):
    """Only dr1 has the new transfers when `main` is destroyed, and it can never be the primary."""
    cluster = make_cluster("--sites", "main=1,dr=3", "--rule", "ANY 1 OF standbys", has_disk_faults=True)
    positions, _ = write_old_transfers(cluster)
    cluster.kill_processes("dr")
    damage_manifest(cluster, "dr1")
    cluster.disks.set_fault("stall", "dr1", path_prefix="rebuild/store/0")
    cluster.start_processes("monitors", "etcd", "dr1")
    confirm_write(cluster, "key")
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cluster.wipe_processes("main1")
    cluster.start_processes("dr2", "dr3")
    primary = cluster.wait_for_status(lambda status: status["writable"] and status["primary"] != "main1",
                                      "the failover ends")["primary"]
    assert primary != "dr1" and not has_replaced_store(cluster, "dr1")
    assert_node_payloads(cluster, primary, positions)


@pytest.mark.parametrize("log_fault", ["none", "bit", "directory"])
def test_both_remote_nodes_replace_their_stores_while_writes_continue(make_cluster, log_fault):
    """dr2 has the longer log, and `log_fault` damages it within the range of the shorter one."""
    cluster = make_cluster()
    positions, middle_lsn = write_old_transfers(cluster)
    flush_store(cluster, "dr1")
    cluster.kill_processes("dr1")
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cluster.kill_processes("dr2")
    if log_fault == "bit":
        flip_bit(*find_segment(cluster, "dr2", middle_lsn))
    elif log_fault == "directory":
        shutil.rmtree(cluster.directory / "dr2/log")
    for name in DR_NODES:
        damage_manifest(cluster, name)
    cluster.start_processes(*DR_NODES)
    confirm_write(cluster, "later")
    wait_for_replacements(cluster, DR_NODES)
    cluster.verify_replicas()
    for name in DR_NODES:
        assert_node_payloads(cluster, name, positions)


def test_member_is_added_while_the_only_remote_node_has_no_store(make_cluster):
    cluster = make_cluster("--spare", "dr3=dr", has_disk_faults=True)
    positions, _ = write_old_transfers(cluster)
    cluster.kill_processes(*DR_NODES)
    damage_manifest(cluster, "dr1")
    cluster.disks.set_fault("stall", "dr1", path_prefix="rebuild/store/0")
    cluster.start_processes("dr1", "dr3")
    cluster.wait_until_writable()
    cluster.run_admin_command("member", "add", "dr3")
    confirm_write(cluster, "later")
    assert_node_payloads(cluster, "dr3", positions)
    cluster.disks.clear_fault("dr1")
    wait_for_replacements(cluster, ["dr1"])
    assert_node_payloads(cluster, "dr1", positions)


def test_replacement_keeps_the_last_intact_copy_of_a_payload(make_cluster):
    cluster, positions = prepare_stopped_cluster(make_cluster, mebibytes=3)
    for name in set(NODES) - {"dr2"}:
        damage_payload(cluster, name, "old-1", positions["old-1"])
    mark_store_corrupt(cluster, "dr2")
    cluster.run_cluster_command("up")
    wait_for_replacements(cluster, ["dr2"])
    cluster.wait_until_writable()
    assert_payloads(cluster.connect_primary(), positions)


def test_replacement_keeps_the_last_intact_copy_of_log_that_others_have_not_replayed(make_cluster):
    cluster = make_cluster(settings=SMALL_SEGMENTS | {"storage.scrub_rate": "0B"})
    for name in set(STANDBYS) - {"dr2"}:
        cluster.run_admin_command("replay", "pause", "--node", name)
    positions = write_transfers(cluster.connect_primary(), "new", mebibytes=3)
    wait_until_flushed(cluster, list(positions.values())[-1])
    cluster.kill_processes("dr2")
    for name in set(NODES) - {"dr2"}:
        damage_payload(cluster, name, "new-1", positions["new-1"])
    mark_store_corrupt(cluster, "dr2")
    cluster.start_processes("dr2")
    wait_for_replacements(cluster, ["dr2"])
    assert any(make_payload("new-1") in path.read_bytes() for path in list_segments(cluster, "dr2"))
    assert_node_payloads(cluster, "dr2", positions)


def start_with_the_same_damage_everywhere(make_cluster, start_program, trigger):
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
    wait_until(lambda: all(get_log_health(cluster, name).get("store_corruption") for name in NODES),
               "every node has found the damage", timeout=90, interval=0.5)
    wait_until_no_store_is_intact(cluster)
    return cluster, positions


@pytest.mark.parametrize("trigger", ["backup", "read"])
def test_nodes_keep_stores_with_the_same_damage_until_one_is_intact(make_cluster, start_program, trigger):
    cluster, positions = start_with_the_same_damage_everywhere(make_cluster, start_program, trigger)
    assert cluster.run_admin_command("status", check=False).stdout.count("STORE CORRUPT") == len(NODES)
    confirm_write(cluster, "key")
    assert not list_nodes_with_replaced_store(cluster)

    cluster.kill_processes("main2")
    flip_table_bit(cluster, "main2")
    (cluster.directory / "main2/store-corrupt").unlink()
    cluster.start_processes("main2")
    wait_for_replacements(cluster, set(NODES) - {"main2"})
    cluster.verify_replicas()
    assert_payloads(cluster.connect_primary(), positions)
    assert cluster.connect_primary().run_command("GET", "key") == b"value"


def replay_whole_log(cluster, name):
    """Follows the row "Every store is damaged" of docs/storage.md. The log starts at LSN 0."""
    cluster.kill_processes(name)
    shutil.rmtree(cluster.directory / name / "store")
    (cluster.directory / name / "store-corrupt").unlink()
    cluster.start_processes(name)


def test_documented_repair_of_running_nodes_whose_stores_are_all_damaged(make_cluster, start_program):
    cluster, positions = start_with_the_same_damage_everywhere(make_cluster, start_program, "read")
    primary = cluster.wait_until_writable()["primary"]
    replay_whole_log(cluster, primary)
    wait_for_replacements(cluster, set(NODES) - {primary})
    cluster.verify_replicas()
    assert_payloads(cluster.connect_primary(), positions)


def test_nodes_keep_their_logs_if_no_store_opens(make_cluster):
    cluster, positions = prepare_stopped_cluster(make_cluster)
    for name in NODES:
        damage_manifest(cluster, name)
    cluster.start_processes("all")
    assert not wait_until_no_store_is_intact(cluster)["writable"]
    replay_whole_log(cluster, "main1")
    wait_for_replacements(cluster, STANDBYS)
    cluster.verify_replicas()
    assert_payloads(cluster.connect_primary(), positions)
