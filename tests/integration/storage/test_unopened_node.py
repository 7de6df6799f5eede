"""A node whose data does not open waits for the other members before it resets."""

import shutil

import pytest

from ..support.cluster import BINARY, DR_NODES
from ..support.polling import wait_until
from ..support.storage import assert_payloads, flip_bit, write_transfers
from ..failover.test_identity import TWO_NODES
from .test_manifest_damage import find_manifest
from .test_shared_damage import list_reset_nodes

TWO_NODE_NAMES = ("main1", "dr1")


def flush_store(cluster, name):
    """A checkpoint waits until the store has applied the log."""
    cluster.run_admin_command("backup", "--to", cluster.directory / "backups" / name, "--node", name)


def start_with_damaged_manifests(cluster, start_program, *names):
    """Does not wait for the nodes, which open no client port before their reset."""
    for name in names:
        flip_bit(find_manifest(cluster, name), 20)
    return start_program(cluster, BINARY, "cluster", "start", "--dir", cluster.directory, *names)


def test_stale_one_of_two_unopened_remote_nodes_resets_first(make_cluster, start_program):
    cluster = make_cluster()
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    for name in DR_NODES:
        flush_store(cluster, name)
    cluster.kill_processes("dr2")
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cluster.kill_processes("dr1")
    start_with_damaged_manifests(cluster, start_program, *DR_NODES)
    wait_until(lambda: list_reset_nodes(cluster), "a remote node has reset")
    first_path = min(cluster.directory.glob("*/aside-*"), key=lambda path: path.name)  # Named by its time.
    assert first_path.parent.name == "dr2", "dr1 gave up the only remote copy of the new transfers"


def test_remote_node_without_a_log_resets_before_one_with_the_whole_log(make_cluster, start_program):
    cluster = make_cluster()
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    flush_store(cluster, "dr1")
    cluster.kill_processes("dr1")
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    flush_store(cluster, "dr2")
    cluster.kill_processes("dr2")
    shutil.rmtree(cluster.directory / "dr2/log")
    flip_bit(find_manifest(cluster, "dr1"), 20)
    launcher = start_program(cluster, BINARY, "cluster", "start", "--dir", cluster.directory, *DR_NODES)
    # This is the guard's last condition. The store of dr2 is ahead, so its volume may only be unmounted.
    blocker = "no intact member outside site main"
    wait_until(
        lambda: list_reset_nodes(cluster) or all(blocker in cluster.read_log(name) for name in DR_NODES),
        "both nodes wait")
    assert not list_reset_nodes(cluster)
    launcher.close()
    cluster.kill_processes("dr2")
    shutil.rmtree(cluster.directory / "dr2/store")
    start_program(cluster, BINARY, "cluster", "start", "--dir", cluster.directory, "dr2")
    wait_until(lambda: list_reset_nodes(cluster), "a remote node has reset")
    first_path = min(cluster.directory.glob("*/aside-*"), key=lambda path: path.name)
    assert first_path.parent.name == "dr2", "dr1 gave up the only remote copy of the old payloads"


def test_unopened_node_resets_once_an_added_member_holds_the_log(make_cluster, start_program):
    cluster = make_cluster("--spare", "dr3=dr")
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    flush_store(cluster, "dr1")
    cluster.kill_processes(*DR_NODES)
    start_with_damaged_manifests(cluster, start_program, "dr1")
    wait_until(lambda: "cannot open its data" in cluster.read_log("dr1"), "dr1 waits")
    cluster.start_processes("dr3")
    cluster.run_admin_command("member", "add", "dr3")
    cluster.wait_until_writable()
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)  # Only dr3 can supply the remote copy.
    wait_until(lambda: list_reset_nodes(cluster), "dr1 has reset")


@pytest.mark.parametrize("volume_names", [["log"], ["log", "store"]], ids="+".join)
def test_cluster_recovers_after_a_start_without_its_volumes(make_cluster, start_program, volume_names):
    check_start_without_volumes(make_cluster, start_program, volume_names, has_unfinished_flush=False)


def test_start_without_the_log_volume_after_an_unfinished_flush_marks_no_store(make_cluster, start_program):
    check_start_without_volumes(make_cluster, start_program, ["log"], has_unfinished_flush=True)


def check_start_without_volumes(make_cluster, start_program, volume_names, has_unfinished_flush):
    cluster = make_cluster(*TWO_NODES)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    for name in TWO_NODE_NAMES:
        flush_store(cluster, name)
    cluster.kill_processes(*TWO_NODE_NAMES)
    if has_unfinished_flush:
        for name in TWO_NODE_NAMES:
            (cluster.directory / name / "store/000999.sst").touch()  # MANIFEST does not list it.
    paths = [cluster.directory / name / volume for name in TWO_NODE_NAMES for volume in volume_names]
    for path in paths:
        path.rename(path.with_suffix(".volume"))
        path.mkdir()
    launcher = start_program(cluster, BINARY, "cluster", "start", "--dir", cluster.directory, *TWO_NODE_NAMES)
    wait_until(lambda: all("cannot open its data" in cluster.read_log(name) for name in TWO_NODE_NAMES),
               "both nodes wait")
    launcher.close()  # It waits until the nodes serve.
    cluster.kill_processes(*TWO_NODE_NAMES)
    assert not list(cluster.directory.glob("*/store-corrupt"))
    for path in paths:
        path.rename(path.with_suffix(".mount-point"))
        path.with_suffix(".volume").rename(path)
    cluster.start_processes(*TWO_NODE_NAMES)
    cluster.wait_until_writable()
    cluster.verify_replicas()
    assert_payloads(cluster.open_connection("dr1"), positions)
    assert not list_reset_nodes(cluster)


def test_node_with_a_damaged_owner_file_is_not_suspect(make_cluster):
    cluster = make_cluster(*TWO_NODES)
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    cluster.kill_processes(*TWO_NODE_NAMES)
    for name in TWO_NODE_NAMES:
        flip_bit(cluster.directory / name / "log/owner", 20)
    cluster.start_processes(*TWO_NODE_NAMES)
    cluster.wait_until_writable()  # Two suspect nodes would be no recovery quorum.
    cluster.verify_replicas()


def test_node_starts_although_an_owner_file_is_unreadable(make_cluster):
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    cluster.kill_processes("dr1")
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    cluster.disks.set_fault("fail_read", "dr1", path_prefix="log/owner")
    cluster.start_processes("dr1")
    cluster.wait_until_writable()
    assert not list_reset_nodes(cluster)
