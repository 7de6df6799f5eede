"""A node whose log/ and store/ are volumes stays on them through a rebuild and a reset.

Symbolic links stand for mount points, which need privileges.
"""

from ..support.damage import has_replaced_store
from ..support.polling import wait_until
from ..support.rebuild import LAYOUT, LOG_PAYLOADS, RECEIVER, write_beyond_retention
from ..support.storage import assert_payloads

VOLUME_NAMES = ("log", "store")


def list_subdirectories(path):
    return {entry.name for entry in path.iterdir() if entry.is_dir()}


def test_rebuild_backup_and_store_replacement_use_the_volumes(make_cluster):
    cluster = make_cluster(*LAYOUT, settings=LOG_PAYLOADS)
    cluster.kill_processes(RECEIVER)
    directory = cluster.directory / RECEIVER
    for name in VOLUME_NAMES:
        (directory / name).symlink_to((directory / name).rename(cluster.directory / f"{name}-volume"))
    positions = write_beyond_retention(cluster, RECEIVER, mebibytes=1)

    def verify_node():
        cluster.verify_replicas()
        assert_payloads(cluster.open_connection(RECEIVER), positions)
        assert all((directory / name).is_symlink() for name in VOLUME_NAMES)

    cluster.start_processes(RECEIVER)
    verify_node()
    assert "bytes of the checkpoint" in cluster.read_log(RECEIVER)
    wait_until(lambda: not (directory / "replaced").exists(), "the old data is removed")
    assert [list_subdirectories(directory / name) for name in VOLUME_NAMES] == [set(), {"checkpoints"}]
    cluster.run_admin_command("backup", "--to", cluster.directory / "backups", "--node", RECEIVER)

    cluster.kill_processes(RECEIVER)
    (directory / "store/CURRENT").write_text("damaged")
    cluster.start_processes(RECEIVER)
    wait_until(lambda: has_replaced_store(cluster, RECEIVER), "the store is replaced")
    verify_node()
    wait_until(lambda: [list_subdirectories(directory / name) for name in VOLUME_NAMES]
               == [set(), {"checkpoints"}], "the old store and the copy's directories are removed")


def test_free_space_of_each_volume_counts(make_cluster):
    cluster = make_cluster(*LAYOUT, has_disk_faults=True)
    for name in VOLUME_NAMES:
        cluster.disks.set_fault("full", RECEIVER, path_prefix=name)
        wait_until(lambda: cluster.get_node_status(RECEIVER)["disk_fault"], f"{name}/ is full")
        cluster.disks.clear_fault(RECEIVER)
        wait_until(lambda: not cluster.get_node_status(RECEIVER)["disk_fault"], f"{name}/ has space")
