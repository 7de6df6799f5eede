"""A backup, a restore or a rebuild succeeds only with a copy that opens and is complete."""

import json
import pathlib

from ..support.damage import count_data_losses, has_replaced_store, list_nodes_with_replaced_store
from ..support.polling import wait_until
from ..support.rebuild import LAYOUT, LOG_PAYLOADS, RECEIVER, SOURCE, prepare_rebuild, write_beyond_retention
from ..support.storage import assert_payloads, find_segment, flip_bit, get_lsn, write_transfers


def run_backup(cluster, *options):
    return cluster.run_admin_command("backup", "--to", cluster.directory / "backups", "--json", *options,
                                     check=False)


def create_backup(cluster, *options):
    result = run_backup(cluster, *options)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def run_restore(cluster, *options):
    cluster.wipe_processes("main1")
    return cluster.run_admin_command("restore", "--from", cluster.directory / "backups", "--node", "main1",
                                     *options, check=False)


def damage_manifest(store_directory):
    flip_bit(max(store_directory.glob("MANIFEST-*")), 20)


def test_deleted_segment_of_a_rebuilt_node_is_repaired_and_not_inherited(make_cluster):
    cluster, positions = prepare_rebuild(make_cluster, LOG_PAYLOADS, 6, "100MiB")
    cluster.start_processes(RECEIVER)
    cluster.verify_replicas()
    cluster.kill_processes(RECEIVER)
    path, _ = find_segment(cluster, RECEIVER, get_lsn(positions["old-90"]))
    expected_bytes = path.read_bytes()
    path.unlink()
    cluster.start_processes(RECEIVER)
    cluster.wait_until_healthy()

    backup_path = pathlib.Path(create_backup(cluster, "--node", RECEIVER)["path"])
    assert (backup_path / "log" / path.name).read_bytes() == expected_bytes
    cluster.wipe_processes(SOURCE)
    cluster.start_processes(SOURCE)
    cluster.verify_replicas()
    for name in (RECEIVER, SOURCE):
        assert_payloads(cluster.open_connection(name), positions)
    assert not list_nodes_with_replaced_store(cluster)


def test_source_with_a_damaged_manifest_is_repaired_and_the_copy_moves(make_cluster):
    cluster, positions = prepare_rebuild(make_cluster, LOG_PAYLOADS, 2, "100MiB")
    damage_manifest(cluster.directory / SOURCE / "store")
    cluster.start_processes(RECEIVER)
    wait_until(lambda: has_replaced_store(cluster, SOURCE), f"{SOURCE} has replaced its store")
    cluster.verify_replicas()
    assert_payloads(cluster.open_connection(RECEIVER), positions)
    assert not has_replaced_store(cluster, RECEIVER)

    create_backup(cluster, "--node", "dr1")
    damage_manifest(cluster.directory / "dr1/store")
    report = create_backup(cluster)
    wait_until(lambda: has_replaced_store(cluster, "dr1"), "dr1 has replaced its store")
    cluster.verify_replicas()
    assert f"Restored position {report['position']}" in run_restore(cluster).stdout


def test_old_data_is_kept_if_the_committed_copy_does_not_open(make_cluster):
    cluster = make_cluster(*LAYOUT, settings=LOG_PAYLOADS, has_disk_faults=True)
    positions = write_transfers(cluster.connect_primary(), "first", mebibytes=1)
    cluster.verify_replicas()
    cluster.kill_processes(RECEIVER)
    positions |= write_beyond_retention(cluster, RECEIVER, mebibytes=1)
    cluster.disks.set_fault("crash_after_rename", RECEIVER, path_prefix="rebuild")
    while not (cluster.directory / RECEIVER / "rebuilt").exists():
        cluster.run_cluster_command("start", RECEIVER, check=False)
        wait_until(lambda: RECEIVER not in cluster.list_running("node"), f"{RECEIVER} has crashed")
    damage_manifest(cluster.directory / RECEIVER / "rebuilt/store")
    loss_count = count_data_losses(cluster, RECEIVER)
    cluster.disks.clear_fault(RECEIVER)
    cluster.start_processes(RECEIVER)
    cluster.verify_replicas()
    assert count_data_losses(cluster, RECEIVER) == loss_count
    assert not list_nodes_with_replaced_store(cluster)
    assert_payloads(cluster.open_connection(RECEIVER), positions)
    wait_until(lambda: not (cluster.directory / RECEIVER / "replaced").exists(), "the old data is removed")


def test_neither_backup_nor_restore_silently_omits_confirmed_writes(make_cluster):
    cluster = make_cluster(*LAYOUT)
    oldest, older = create_backup(cluster), create_backup(cluster)
    cluster.change_link("main1", "dr1", "--cut")
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    newest = create_backup(cluster, "--node", "main2")
    cluster.kill_processes("main1", "main2", "main3")
    result = run_backup(cluster)
    assert result.returncode != 0 and "--allow-stale" in result.stderr
    assert len(list(cluster.directory.glob("backups/backup-*"))) == 3

    flip_bit(pathlib.Path(oldest["path"], "manifest"), 100)
    assert f"Restored position {newest['position']}" in run_restore(cluster).stdout
    flip_bit(pathlib.Path(newest["path"], "manifest"), 100)
    result = run_restore(cluster)
    assert result.returncode != 0 and f"--position {older['position']}" in result.stderr
    assert run_restore(cluster, "--position", older["position"]).returncode == 0

    result = run_backup(cluster, "--allow-stale")
    report = json.loads(result.stdout)
    assert result.returncode == 1 and report["source"] == "dr1"
    assert sorted(report["damaged_files"]) == [f"{oldest['path']}/manifest", f"{newest['path']}/manifest"]
