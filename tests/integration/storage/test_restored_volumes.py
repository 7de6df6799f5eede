"""Only one of a node's volumes is restored from a snapshot, which has writes that a later epoch voided."""

import contextlib
import shutil

import pytest

from .test_faulty_log import promote_node
from ..support.damage import THREE_SITES, confirm_write, flush_store, write_old_transfers
from ..support.directories import restore_files_in_place
from ..support.polling import wait_until
from ..support.resp import get_error_code
from ..support.storage import find_segment, flip_bit, get_lsn, list_segments


def test_void_frame_behind_damage_in_a_restored_log_is_repaired_and_never_read(make_cluster):
    """The damage ends the scan at the start before it reaches the void frame."""
    cluster = make_cluster(*THREE_SITES)
    positions, middle_lsn = write_old_transfers(cluster)
    cluster.pause_processes("b1", "c1")
    cluster.open_connection("a1").send_command("SET", "void", "value")
    wait_until(lambda: b"void" in list_segments(cluster, "a1")[-1].read_bytes(), "a1 has logged the write",
               interval=0.01)
    cluster.kill_processes("a1", "b1", "c1")
    shutil.copytree(cluster.directory / "a1/log", cluster.directory / "snapshot")
    cluster.start_processes("b1", "c1")
    for key in ("kept", "last"):
        confirm_write(cluster, key)
    cluster.start_processes("a1")
    cluster.verify_replicas()
    flush_store(cluster, "a1")
    cluster.kill_processes("a1")
    restore_files_in_place(cluster.directory / "snapshot", cluster.directory / "a1/log")
    flip_bit(*find_segment(cluster, "a1", middle_lsn))
    cluster.start_processes("a1")

    def read_records(name):
        records = cluster.open_connection(name).run_command("LOG.READ", max(positions.values(), key=get_lsn))
        return not get_error_code(records) and records

    records = wait_until(lambda: read_records("a1"), "a1 serves its log")
    assert "b'kept'" in repr(records) and "b'void'" not in repr(records)
    cluster.verify_replicas()


@pytest.mark.parametrize("has_old_state", [False, True])
def test_restored_store_volume_does_not_revive_a_void_write(make_cluster, has_old_state):
    """The frames of both writes have the same size, so the old store could replay the new log."""
    cluster = make_cluster(*THREE_SITES)
    write_old_transfers(cluster)
    cluster.kill_processes("b1")
    confirm_write(cluster, "void")
    flush_store(cluster, "c1")
    cluster.kill_processes("a1", "c1")
    shutil.copytree(cluster.directory / "c1", cluster.directory / "snapshot")
    cluster.start_processes("b1")
    promote_node(cluster, "b1", "a1", "c1")
    cluster.start_processes("a1", "c1")
    cluster.wait_until_healthy()
    for key in ("kept", "last"):
        confirm_write(cluster, key)
    position = cluster.connect_primary().run_command("POSITION")
    cluster.verify_replicas()
    cluster.kill_processes("c1")
    restore_files_in_place(cluster.directory / "snapshot/store", cluster.directory / "c1/store")
    if has_old_state:
        shutil.copyfile(cluster.directory / "snapshot/state", cluster.directory / "c1/state")
    cluster.start_processes("c1")

    def read_values():
        with contextlib.suppress(OSError):  # The node restarts to exchange its stores.
            values = cluster.open_connection("c1").run_command("AFTER", position, "MGET", "void", "kept")
            return isinstance(values, list) and values

    assert wait_until(read_values, "c1 serves reads") == [None, b"value"]
    cluster.verify_replicas()
