"""No crash, failover or damage during a rebuild makes the node count, answer or hold what it should not."""

import re

import pytest

from ..support.damage import has_replaced_store
from ..support.polling import wait_until
from ..support.rebuild import (BLOB_PAYLOADS, LARGE_BLOB_FILES, LAYOUT, LOG_PAYLOADS, RECEIVER, SOURCE,
                               finish_rebuild, list_checkpoint_sources, prepare_rebuild,
                               wait_for_blob_progress, wait_for_copy, write_beyond_retention)
from ..support.resp import get_error_code
from ..support.storage import MIB, assert_payloads, flip_bit, make_payload, write_transfers

FAST_RATE = "100MiB"
MAX_CRASH_COUNT = 100
# Longer than failure_timeout, after which a silent primary would be replaced.
OBSERVATION_SECONDS = 7


def start_without_store_files(cluster):
    """Lets the receiver open a checkpoint and copy the log, but complete no store file until clear_fault."""
    cluster.disks.set_fault("fail_write", RECEIVER, path_prefix="rebuild/store/0")
    cluster.start_processes(RECEIVER)
    wait_until(lambda: "copy of the store will be retried" in cluster.read_log(RECEIVER),
               "the receiver cannot write the store files")


def wait_for_crash_or_voter(cluster, name):
    """Returns whether the node has crashed."""
    wait_until(lambda: name not in cluster.list_running("node") or cluster.get_node_status(name)["voter"],
               f"{name} has crashed or is a voter")
    return name not in cluster.list_running("node")


@pytest.mark.parametrize("settings", [BLOB_PAYLOADS, LOG_PAYLOADS], ids=["blob", "log"])
def test_receiver_loses_power_after_every_step(make_cluster, settings):
    """Each step of the copy and of the installation ends with a rename."""
    cluster = make_cluster(*LAYOUT, settings=settings, has_power_loss=True)
    positions = write_transfers(cluster.connect_primary(), "first", mebibytes=2)
    cluster.verify_replicas()
    cluster.kill_processes(RECEIVER)
    positions |= write_beyond_retention(cluster, RECEIVER, mebibytes=4)
    cluster.wait_for_voter_removal(RECEIVER)

    cluster.disks.set_fault("crash_after_rename", RECEIVER, path_prefix="rebuil")
    committed_directory = cluster.directory / RECEIVER / "rebuilt"
    uninstalled_names = []
    for _ in range(MAX_CRASH_COUNT):
        cluster.run_cluster_command("start", RECEIVER, check=False)
        if not wait_for_crash_or_voter(cluster, RECEIVER):
            break
        cluster.disks.drop_unsynced_writes(RECEIVER)
        if committed_directory.exists():
            uninstalled_names.append({path.name for path in committed_directory.iterdir() if path.is_dir()})

    assert uninstalled_names == [{"store", "log"}, {"log"}, set()]
    cluster.verify_replicas()
    assert_payloads(cluster.open_connection(RECEIVER), positions)
    cluster.verify_log_files(RECEIVER)
    assert not has_replaced_store(cluster, RECEIVER)


def test_source_crashes_while_it_creates_the_checkpoint(make_cluster, start_load):
    cluster, positions = prepare_rebuild(make_cluster, LOG_PAYLOADS, 4, FAST_RATE, has_power_loss=True)
    load = start_load(cluster)
    cluster.disks.set_fault("crash_after_rename", SOURCE, path_prefix="checkpoints/")
    cluster.start_processes(RECEIVER)
    wait_until(lambda: SOURCE not in cluster.list_running("node"), f"{SOURCE} has crashed")
    [incomplete_directory] = cluster.directory.glob(f"{SOURCE}/checkpoints/*")
    cluster.disks.clear_fault(SOURCE)
    cluster.disks.drop_unsynced_writes(SOURCE)
    cluster.start_processes(SOURCE)
    finish_rebuild(cluster, load, RECEIVER, positions)
    assert not incomplete_directory.exists()


def test_incomplete_copy_neither_answers_nor_counts(make_cluster, start_load):
    cluster, positions = prepare_rebuild(make_cluster, LOG_PAYLOADS, 4, FAST_RATE, has_disk_faults=True)
    load = start_load(cluster)
    cluster.kill_processes("dr1")
    cluster.wait_for_voter_removal("dr1")
    load.wait_for_confirmations()
    start_without_store_files(cluster)
    wait_until(lambda: list(cluster.directory.glob(f"{RECEIVER}/rebuild/log/*.log")), "log is copied")

    connection = cluster.open_connection(RECEIVER)
    assert connection.run_command("READONLY") == b"OK"
    for prefix in ((), ("AFTER", positions["old-0"])):
        reply = connection.run_command(*prefix, "TRANSFER.GET", "old-0")
        assert get_error_code(reply) in ("REDIRECT", "TRYAGAIN"), reply

    old_epoch = cluster.get_status()["epoch"]
    cluster.kill_processes(SOURCE)
    load.assert_writes_blocked(2)
    cluster.kill_processes("main1")
    cluster.start_processes("dr1")
    load.assert_writes_blocked(OBSERVATION_SECONDS)
    status = cluster.get_node_status(RECEIVER)
    assert status["suspect"] and not status["voter"] and status["flushed_lsn"] == 0
    assert cluster.get_status()["epoch"] == old_epoch

    cluster.disks.clear_fault(RECEIVER)
    cluster.start_processes("main1", SOURCE)
    finish_rebuild(cluster, load, RECEIVER, positions)


def test_copy_omits_log_that_a_failover_then_voids(make_cluster):
    cluster = make_cluster("--sites", "main=2,dr=1", "--rule", "ANY 1 OF remote", settings=LOG_PAYLOADS)
    cluster.wipe_processes("main2")
    positions = write_beyond_retention(cluster, "main2", mebibytes=4)
    cluster.pause_processes("dr1")
    void_lsn = cluster.get_node_status("main1")["received_lsn"] + MIB // 8
    cluster.connect_primary().send_command("SET", "void", bytes(MIB // 4))
    wait_until(lambda: cluster.get_node_status("main1")["flushed_lsn"] > void_lsn, "the write is in the log")
    cluster.kill_processes("dr1")

    cluster.start_processes("main2")
    wait_for_copy(cluster, "main2")
    assert int(re.search(r"the log up to lsn=(\d+)", cluster.read_log("main2"))[1]) < void_lsn
    old_epoch = cluster.get_status()["epoch"]
    cluster.kill_processes("main1", "main2")
    cluster.start_processes("dr1")
    cluster.wait_for_new_epoch(old_epoch)
    cluster.start_processes("main1", "main2")
    cluster.wait_until_healthy()
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cluster.verify_replicas()
    connection = cluster.open_connection("main2")
    assert_payloads(connection, positions)
    assert connection.run_command("AFTER", positions["new-0"], "GET", "void") is None


def test_partial_file_that_is_damaged_on_the_receiver_is_copied_again(make_cluster):
    cluster, positions = prepare_rebuild(make_cluster, LARGE_BLOB_FILES, 48, "16MiB")
    cluster.start_processes(RECEIVER)
    wait_for_blob_progress(cluster)
    cluster.kill_processes(RECEIVER)
    paths = cluster.directory.glob(f"{RECEIVER}/rebuild/store/*.blob.partial")
    flip_bit(max(paths, key=lambda path: path.stat().st_size), MIB)
    cluster.start_processes(RECEIVER)
    cluster.verify_replicas()
    assert_payloads(cluster.open_connection(RECEIVER), positions)
    assert ".blob is damaged" in cluster.read_log(RECEIVER)
    assert not list(cluster.directory.glob("*/aside-*"))


def test_segment_that_is_damaged_after_its_arrival_is_repaired(make_cluster):
    cluster, positions = prepare_rebuild(make_cluster, LOG_PAYLOADS, 4, FAST_RATE, has_disk_faults=True)
    start_without_store_files(cluster)
    payload = make_payload("old-40")
    [path] = wait_until(lambda: [path for path in cluster.directory.glob(f"{RECEIVER}/rebuild/log/*.log")
                                 if payload in path.read_bytes()], "the segment is copied")
    flip_bit(path, path.read_bytes().index(payload))
    cluster.disks.clear_fault(RECEIVER)
    cluster.wait_until_healthy()
    assert_payloads(cluster.open_connection(RECEIVER), positions)
    wait_until(lambda: "repaired the log" in cluster.read_log(RECEIVER), "the segment is repaired")
    cluster.verify_replicas()


def test_damaged_progress_file_restarts_the_copy(make_cluster, start_load):
    cluster, positions = prepare_rebuild(make_cluster, LOG_PAYLOADS, 4, FAST_RATE, has_disk_faults=True)
    load = start_load(cluster)
    start_without_store_files(cluster)
    cluster.kill_processes(RECEIVER)
    path = cluster.directory / RECEIVER / "rebuild/progress"
    flip_bit(path, path.stat().st_size // 2)
    cluster.disks.clear_fault(RECEIVER)
    cluster.start_processes(RECEIVER)
    finish_rebuild(cluster, load, RECEIVER, positions)
    assert len(list_checkpoint_sources(cluster)) == 2


def test_full_source_removes_a_checkpoint_that_occupies_space(make_cluster, start_load):
    settings = LOG_PAYLOADS | {"storage.min_free_bytes": "1KiB"}  # Less than the copy of MANIFEST.
    cluster, positions = prepare_rebuild(make_cluster, settings, 4, FAST_RATE, has_disk_faults=True)
    load = start_load(cluster)
    start_without_store_files(cluster)
    [checkpoint_directory] = cluster.directory.glob(f"{SOURCE}/checkpoints/*")
    cluster.disks.set_fault("full", SOURCE)
    wait_until(lambda: not checkpoint_directory.exists(), f"{SOURCE} has removed the checkpoint")
    cluster.disks.clear_fault(RECEIVER)
    wait_for_copy(cluster, RECEIVER)
    cluster.disks.clear_fault(SOURCE)
    finish_rebuild(cluster, load, RECEIVER, positions)
    assert list_checkpoint_sources(cluster) == [SOURCE, "main1"]
