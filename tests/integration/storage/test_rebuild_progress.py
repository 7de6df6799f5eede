"""A rebuild keeps what it has copied when nodes fail, and needs no log retention for its duration."""

import os
import re
import time

import pytest

from ..support.cluster import BINARY
from ..support.polling import wait_until
from ..support.rebuild import (BLOB_PAYLOADS, LARGE_BLOB_FILES, LAYOUT, LOG_PAYLOADS, MAX_REPEATED_BYTES,
                               RECEIVER, RESUME_STEP_BYTES, SOURCE, finish_rebuild, list_checkpoint_sources,
                               prepare_rebuild, wait_for_blob_progress, wait_for_copy, wait_for_trimmed_log,
                               write_beyond_retention)
from ..support.storage import (MIB, TRIM_TIMEOUT, assert_payloads, get_lsn, list_segments, measure_files,
                               write_transfers)

# Up to this much old log is copied before the node starts on its copy.
LOG_WITH_CHECKPOINT = {"replication.window_bytes": "64MiB"}


def link_copied_files(cluster, pattern):
    """Returns hard links to the receiver's files, so that no second copy can get their inode numbers."""
    link_directory = cluster.directory / "links"
    link_directory.mkdir()
    for path in (cluster.directory / RECEIVER / "rebuild").glob(pattern):
        os.link(path, link_directory / path.name.removesuffix(".partial"))
    return list(link_directory.iterdir())


def cut_power(cluster, *names):
    cluster.cut_power(*names)
    for name in names:
        cluster.disks.drop_unsynced_writes(name)
    cluster.start_processes(*names)


def fill_source_disk(cluster):
    cluster.disks.set_fault("full", SOURCE)
    wait_until(lambda: cluster.get_node_status(SOURCE)["disk_fault"], f"the disk of {SOURCE} is full")
    time.sleep(2)  # The source checks its checkpoints once a second.
    cluster.disks.clear_fault(SOURCE)


def fail_over(cluster):
    status = cluster.get_status()
    cluster.kill_processes(status["primary"])
    cluster.wait_for_new_epoch(status["epoch"])
    cluster.start_processes(status["primary"])


FAULTS = {"source": lambda cluster: cut_power(cluster, SOURCE),
          "receiver": lambda cluster: cut_power(cluster, RECEIVER),
          "all": lambda cluster: cut_power(cluster, "main1", "main2", "main3", "dr1"),
          "failover": fail_over,
          "full-source": fill_source_disk}


@pytest.mark.parametrize("fault", FAULTS)
def test_store_files_are_copied_once(make_cluster, start_load, fault):
    settings = LARGE_BLOB_FILES | {"storage.max_log_bytes": "16MiB"}
    cluster, positions = prepare_rebuild(make_cluster, settings, 48, "8MiB", has_power_loss=True)
    load = start_load(cluster)
    cluster.start_processes(RECEIVER)
    wait_for_blob_progress(cluster)
    cluster.pause_processes(RECEIVER)
    links = [path for path in link_copied_files(cluster, "store/*.blob*")
             if path.stat().st_size > MAX_REPEATED_BYTES]
    assert links and "bytes of the checkpoint" not in cluster.read_log(RECEIVER)
    FAULTS[fault](cluster)
    cluster.resume_processes(RECEIVER)

    def is_copied_without_truncation():
        assert all(path.stat().st_size > RESUME_STEP_BYTES for path in links)
        return "bytes of the checkpoint" in cluster.read_log(RECEIVER)

    wait_until(is_copied_without_truncation, "the checkpoint is copied", TRIM_TIMEOUT)
    finish_rebuild(cluster, load, RECEIVER, positions)
    assert list_checkpoint_sources(cluster) == [SOURCE]
    assert all(path.samefile(cluster.directory / RECEIVER / "store" / path.name) for path in links)


def test_log_is_copied_once_if_the_source_is_lost(make_cluster, start_load):
    cluster, positions = prepare_rebuild(make_cluster, LOG_PAYLOADS | LOG_WITH_CHECKPOINT, 32, "4MiB")
    load = start_load(cluster)
    cluster.start_processes(RECEIVER)
    wait_until(lambda: measure_files(cluster.directory / RECEIVER, "rebuild/log/*.log") > 6 * MIB,
               "some segments are copied")
    cluster.wipe_processes(SOURCE)
    assert list_checkpoint_sources(cluster) == [SOURCE]
    links = [path for path in link_copied_files(cluster, "log/*.log")
             if int(path.name[:20]) < get_lsn(positions["old-900"])]
    wait_for_copy(cluster, RECEIVER)
    cluster.start_processes(SOURCE)
    finish_rebuild(cluster, load, RECEIVER, positions)
    assert list_checkpoint_sources(cluster)[-1] == "main1"
    assert links and all(path.samefile(cluster.directory / RECEIVER / "log" / path.name) for path in links)
    cluster.verify_log_files(RECEIVER)


def test_old_payloads_are_copied_once_if_the_source_is_lost(make_cluster, start_load):
    cluster, positions = prepare_rebuild(make_cluster, LOG_PAYLOADS, 112, "14MiB")
    load = start_load(cluster)
    cluster.start_processes(RECEIVER)

    def list_old_segments():
        return [path for path in list_segments(cluster, RECEIVER)
                if 0 < int(path.name[:20]) < get_lsn(positions["old-3500"])]

    wait_until(lambda: len(list_old_segments()) > 6, "some segments are copied")
    versions = {path: path.stat().st_mtime_ns for path in list_old_segments()}
    cluster.wipe_processes(SOURCE)
    assert cluster.get_node_status(RECEIVER)["backfill"], "the copy ended before the fault"
    cluster.start_processes(SOURCE)
    finish_rebuild(cluster, load, RECEIVER, positions)
    assert len(list_checkpoint_sources(cluster)) == 1
    assert {path: path.stat().st_mtime_ns for path in versions} == versions
    # The newest segments come first, so that the copy does not follow the expiring end of the log.
    oldest_path, *_, newest_path = list_old_segments()
    assert newest_path.stat().st_mtime_ns < oldest_path.stat().st_mtime_ns
    cluster.verify_log_files(RECEIVER)


def test_source_that_returns_empty_is_not_asked_again(make_cluster):
    cluster, positions = prepare_rebuild(make_cluster, LARGE_BLOB_FILES, 48, "8MiB")
    cluster.start_processes(RECEIVER)
    wait_for_blob_progress(cluster)
    cluster.pause_processes(RECEIVER)
    cluster.wipe_processes(SOURCE)
    cluster.start_processes(SOURCE)
    wait_until(lambda: cluster.get_node_status(SOURCE)["catch_up"], f"{SOURCE} has registered")
    cluster.resume_processes(RECEIVER)
    cluster.verify_replicas()
    assert_payloads(cluster.open_connection(RECEIVER), positions)
    assert list_checkpoint_sources(cluster) == [SOURCE, "main1"]


def stall_rebuild_beyond_retention(make_cluster, start_load):
    """Returns the cluster, its load and the positions, while the receiver cannot write one store file."""
    cluster, positions = prepare_rebuild(make_cluster, BLOB_PAYLOADS, 24, "8MiB", has_disk_faults=True)
    blob_name = min(cluster.directory.glob(f"{SOURCE}/store/*.blob")).name
    cluster.disks.set_fault("stall", RECEIVER, path_prefix=f"rebuild/store/{blob_name}")
    load = start_load(cluster)
    cluster.start_processes(RECEIVER)
    wait_until(lambda: {path.name for path in cluster.directory.glob(f"{SOURCE}/checkpoints/*/*")}
               == {blob_name, "checkpoint-manifest"}, "the source holds only the incomplete file")

    new_positions = write_transfers(cluster.connect_primary(), "new", mebibytes=24)
    wait_for_trimmed_log(cluster, RECEIVER, get_lsn(list(new_positions.values())[-1]))
    return cluster, load, positions | new_positions


def test_rebuild_outlasts_the_log_retention(make_cluster, start_load):
    cluster, load, positions = stall_rebuild_beyond_retention(make_cluster, start_load)
    cluster.disks.clear_fault(RECEIVER)
    finish_rebuild(cluster, load, RECEIVER, positions)
    assert list_checkpoint_sources(cluster) == [SOURCE]


def test_full_receiver_replaces_its_log_with_a_newer_checkpoint(make_cluster, start_load):
    cluster, load, positions = stall_rebuild_beyond_retention(make_cluster, start_load)
    assert measure_files(cluster.directory / RECEIVER, "rebuild/log/*") > 24 * MIB
    cluster.disks.set_fault("full", RECEIVER)
    oldest_path = min(cluster.directory.glob(f"{RECEIVER}/rebuild/log/*.log"))
    wait_until(lambda: not oldest_path.exists(), "the receiver has removed the log of its first checkpoint")
    cluster.disks.clear_fault(RECEIVER)
    finish_rebuild(cluster, load, RECEIVER, positions)
    assert set(list_checkpoint_sources(cluster)) == {SOURCE}


def test_source_retains_the_log_for_an_absent_receiver(make_cluster):
    cluster, positions = prepare_rebuild(make_cluster, LARGE_BLOB_FILES, 48, "8MiB")
    cluster.start_processes(RECEIVER)
    wait_for_blob_progress(cluster)
    cluster.kill_processes(RECEIVER)
    new_positions = write_transfers(cluster.connect_primary(), "new", mebibytes=24)
    wait_until(lambda: cluster.get_node_status("main1")["log_start_lsn"] > get_lsn(new_positions["new-400"]),
               "the primary has trimmed the log that follows the checkpoint", TRIM_TIMEOUT, interval=0.1)
    cluster.run_admin_command("switchover", "--to", SOURCE)  # The receiver is then assigned to main1.
    cluster.start_processes(RECEIVER)
    cluster.verify_replicas()
    assert_payloads(cluster.open_connection(RECEIVER), positions | new_positions)
    assert list_checkpoint_sources(cluster) == [SOURCE]


def test_log_that_is_retained_only_for_the_receiver_is_not_copied(make_cluster):
    settings = BLOB_PAYLOADS | {"storage.min_log_bytes": "4MiB", "storage.max_log_bytes": "128MiB"}
    cluster = make_cluster(*LAYOUT, settings=settings)
    cluster.wipe_processes(RECEIVER)
    cluster.connect_primary().run_pipeline([("SET", "filler", bytes(MIB // 4))] * 640, batch_size=1)
    wait_for_trimmed_log(cluster, RECEIVER, lsn=0)
    cluster.start_processes(RECEIVER)
    cluster.verify_replicas()
    start_lsn, end_lsn = re.findall(r"started with the log from lsn=(\d+) to lsn=(\d+)",
                                    cluster.read_log(RECEIVER))[-1]
    assert 4 * MIB <= int(end_lsn) - int(start_lsn) < 8 * MIB
    assert "bytes of log from" not in cluster.read_log(RECEIVER)


def test_copy_does_not_follow_the_expiring_end_of_the_log(make_cluster, start_program):
    """The oldest segments expire before they arrive."""
    settings = {"storage.payload_retention": "30s", "storage.memory_bytes": "64MiB",
                "replication.catch_up_rate": "6MiB"}
    cluster = make_cluster(*LAYOUT, settings=LOG_PAYLOADS | settings)
    cluster.wipe_processes(RECEIVER)
    start_program(cluster, BINARY, "bench", "--config", cluster.config_path, "--quiet", "--rate", 2000,
                  "--seconds", 4 * TRIM_TIMEOUT)
    wait_for_trimmed_log(cluster, RECEIVER, lsn=0)
    cluster.start_processes(RECEIVER)

    wait_until(lambda: cluster.get_node_status(RECEIVER)["backfill"], "the receiver has started on its copy")
    wait_until(lambda: not cluster.get_node_status(RECEIVER)["backfill"],
               "the missing payloads have arrived or expired", TRIM_TIMEOUT, interval=0.1)
    assert len(list_checkpoint_sources(cluster)) == 1
    assert "the log is damaged" not in cluster.read_log(RECEIVER)


def test_forced_promotion_discards_the_copied_log(make_cluster):
    settings = LOG_PAYLOADS | LOG_WITH_CHECKPOINT | {"replication.catch_up_rate": "8MiB"}
    cluster = make_cluster(*LAYOUT, settings=settings)
    positions = write_beyond_retention(cluster, absent_name=None, mebibytes=2)
    cluster.verify_replicas()
    cluster.kill_processes("dr1")
    cluster.wipe_processes(RECEIVER)
    void_positions = write_transfers(cluster.connect_primary(), "void", mebibytes=48)
    cluster.start_processes(RECEIVER)
    wait_until(lambda: any(int(path.name[:20]) > get_lsn(void_positions["void-0"])
                           for path in cluster.directory.glob(f"{RECEIVER}/rebuild/log/*.log")),
               "log that dr1 lacks is copied")
    cluster.kill_processes(RECEIVER)
    assert (cluster.directory / RECEIVER / "rebuild").exists()

    cluster.wipe_processes("main1", SOURCE)
    cluster.start_processes("dr1")
    cluster.wait_for_status(lambda status: "promote" in status["next_command"]
                            and status["nodes"][3]["role"] == "standby", "status suggests a promotion")
    cluster.run_admin_command("promote", "--to", "dr1", "--accept-data-loss",
                              "--destroyed", f"main1,{SOURCE},{RECEIVER}")
    cluster.start_processes("main1", SOURCE)
    cluster.wait_until_writable()
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=16)
    cluster.start_processes(RECEIVER)
    cluster.verify_replicas()
    assert_payloads(cluster.open_connection(RECEIVER), positions)
    assert not re.search("damaged|invalid", cluster.read_log(RECEIVER))
