"""Each location stays restorable through a fill, a loss, a change of uploader and a clean stop."""

import os
import shutil
import threading

from ..storage.test_archive import get_archive_status, list_log_objects
from ..support.polling import wait_until
from ..support.storage import MIB, get_lsn, run_on_primary, write_transfers
from .test_archive_restore import (ARCHIVE_TIMEOUT, SETTINGS, list_checkpoint_lsns, list_objects,
                                   make_archive_options, restore_data, wait_for_checkpoints,
                                   wait_until_archived)

LAYOUT = ("--sites", "main=2,dr=2", "--no-gateway")


def get_entry(cluster, site):
    entries = get_archive_status(cluster).get("archives", [])
    return next((entry for entry in entries if entry["site"] == site), {})


def wait_until_trimmed(cluster, lsn):
    cluster.wait_for_status(lambda status: all(node["log_start_lsn"] > lsn for node in status["nodes"]),
                            f"every node has trimmed LSN {lsn}", ARCHIVE_TIMEOUT)


def wait_for_healthy_archive(cluster):
    wait_until(lambda: get_archive_status(cluster)["healthy"], "the archive has no problem", ARCHIVE_TIMEOUT)


def replace_location(cluster, site):
    old_id = get_entry(cluster, site)["location_id"]
    (cluster.directory / "archive" / site).rename(cluster.directory / "destroyed")
    (cluster.directory / "archive" / site).mkdir()
    wait_until(lambda: get_entry(cluster, site).get("location_id", old_id) != old_id,
               "the new location is logged", ARCHIVE_TIMEOUT)
    shutil.rmtree(cluster.directory / "destroyed")


def test_filled_location_restores_a_time_before_its_fill(make_cluster):
    cluster = make_cluster(*LAYOUT, settings=SETTINGS)
    assert set(cluster.connect_primary().run_pipeline([("SET", "filler", bytes(MIB // 2))] * 24)) == {b"OK"}
    wait_until_trimmed(cluster, 0)
    cluster.stop_cluster()
    cluster.run_cluster_command("up", "--archive")
    wait_for_checkpoints(cluster)
    kept_position, last_position = run_on_primary(cluster.connect_primary(),
                                                  [("ACCOUNT.CREATE", "kept"), ("ACCOUNT.CREATE", "last")])
    wait_until_archived(cluster, last_position)

    replace_location(cluster, "dr")
    wait_until_archived(cluster, last_position)
    wait_until(lambda: any(0 < lsn <= get_lsn(kept_position) for lsn in list_checkpoint_lsns(cluster, "dr")),
               "dr has a checkpoint from before its fill", ARCHIVE_TIMEOUT)
    wait_for_healthy_archive(cluster)
    cluster.wipe_processes("nodes", "monitors", "etcd")
    report = restore_data(cluster, *make_archive_options(cluster, ["dr"]),
                          "--position", kept_position.decode())
    assert report["position"] == kept_position.decode()


def test_operator_can_skip_an_object_that_is_lost_everywhere(make_cluster):
    cluster = make_cluster("--archive", *LAYOUT, settings=SETTINGS)
    positions = {}
    for prefix in ("old", "new"):
        positions |= write_transfers(cluster.connect_primary(), prefix, mebibytes=4)
        wait_until_archived(cluster, positions[f"{prefix}-127"])
    wait_until_trimmed(cluster, get_lsn(positions["new-0"]))
    cluster.stop_cluster()  # This empties the caches.
    cluster.run_cluster_command("up")
    wait_for_healthy_archive(cluster)
    lost_path = next(path for path in list_log_objects(cluster, "main")
                     if int(path.name) >= get_lsn(positions["old-0"]))
    lost_path.unlink()
    replace_location(cluster, "dr")

    wait_until(lambda: cluster.run_admin_command("archive", "skip", check=False).returncode == 0,
               "the lost object is skipped", ARCHIVE_TIMEOUT)
    [position] = run_on_primary(cluster.connect_primary(), [("ACCOUNT.CREATE", "after-the-skip")])
    wait_until_archived(cluster, position)
    wait_for_healthy_archive(cluster)
    [gap] = get_archive_status(cluster)["gaps"]
    assert gap["begin_lsn"] < get_lsn(positions["old-0"]) <= gap["end_lsn"] == int(lost_path.name)
    result = cluster.run_admin_command("verify", check=False)
    assert result.returncode == 1 and "no node and no archive location has" in result.stdout
    cluster.run_admin_command("verify", "--allow-damaged-log")
    assert "Lost payloads:" in cluster.run_admin_command("status", check=False).stdout
    cluster.wipe_processes("nodes", "monitors", "etcd")
    report = restore_data(cluster, *make_archive_options(cluster, ["dr"]))
    assert get_lsn(report["position"].encode()) >= get_lsn(position)
    assert "old-0" in report["lost_payload_ids"] and "new-127" not in report["lost_payload_ids"]


def test_checkpoint_continues_after_a_change_of_uploader(make_cluster):
    cluster = make_cluster("--archive", *LAYOUT,
                           settings=SETTINGS | {"storage.archive_checkpoint_interval": "3s"})
    wait_for_checkpoints(cluster)
    uploader = get_entry(cluster, "dr")["uploader"]
    # The next checkpoint cannot store a chunk while a file has the name of their directory.
    [chunk_directory] = list_objects(cluster, "dr", "checkpoint/*/chunk")
    (cluster.directory / "blocker").touch()
    chunk_directory.rename(cluster.directory / "chunks")
    (cluster.directory / "blocker").rename(chunk_directory)
    checkpoints = cluster.directory / uploader / "checkpoints"

    def list_uploads():
        return list(checkpoints.glob("archive-*"))

    wait_until(list_uploads, "an upload has begun", ARCHIVE_TIMEOUT)
    # The primary prefers a standby as the uploader.
    cluster.run_admin_command("switchover", "--to", uploader)
    wait_until(lambda: get_entry(cluster, "dr").get("uploader") not in (None, uploader),
               "the uploader has changed", ARCHIVE_TIMEOUT)
    upload_count = cluster.read_log(uploader).count("uploaded the checkpoint")
    chunk_directory.unlink()
    shutil.copytree(cluster.directory / "chunks", chunk_directory, dirs_exist_ok=True)
    wait_until(lambda: cluster.read_log(uploader).count("uploaded the checkpoint") > upload_count,
               "the former uploader has finished its checkpoint", ARCHIVE_TIMEOUT)


def test_clean_stop_archives_the_last_writes(make_cluster):
    cluster = make_cluster("--archive", *LAYOUT, settings=SETTINGS)
    connection = cluster.connect_primary()
    positions = run_on_primary(connection, [("ACCOUNT.CREATE", "first")])
    wait_until_archived(cluster, positions[0])
    wait_for_healthy_archive(cluster)

    def write_until_refused():
        try:
            while isinstance(reply := connection.run_command("ACCOUNT.CREATE", os.urandom(8).hex()), bytes):
                positions.append(reply)
        except OSError:
            pass

    writer = threading.Thread(target=write_until_refused)
    writer.start()
    wait_until(lambda: len(positions) > 10, "writes are confirmed")
    cluster.stop_cluster()
    writer.join()
    for site in ("main", "dr"):
        assert int(list_log_objects(cluster, site)[-1].name) >= get_lsn(positions[-1])
