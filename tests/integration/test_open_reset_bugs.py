"""Open bugs of the reset of a node whose store does not open. The journal describes each."""

from .support.cluster import BINARY, DR_NODES
from .support.known_bugs import expect_known_bug
from .support.polling import wait_until
from .support.storage import flip_bit, write_transfers
from .test_manifest_damage import find_manifest
from .test_shared_damage import list_reset_nodes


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
    with expect_known_bug("reset-keeps-stale-remote-copy"):
        assert first_path.parent.name == "dr2", "dr1 gave up the only remote copy of the new transfers"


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
    with expect_known_bug("unopened-node-ignores-new-member"):
        wait_until(lambda: list_reset_nodes(cluster), "dr1 has reset", timeout=10)
