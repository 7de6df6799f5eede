"""Damages the log or the store of a node, and observes the repair."""

import contextlib
import shutil

from .cluster import BINARY
from .polling import wait_until
from .storage import assert_payloads, find_segment, flip_bit, get_lsn, wait_until_flushed, write_transfers

BLOCK_BYTES = 4096
TWO_NODES = ("--sites", "main=1,dr=1", "--rule", "ANY 1 OF remote")
TWO_NODE_NAMES = ("main1", "dr1")
THREE_SITES = ("--sites", "a=1,b=1,c=1", "--rule", "ANY 1 OF remote")


def write_old_transfers(cluster):
    """Returns their positions, and an LSN in their middle, once every node has flushed them."""
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    last_position = max(positions.values(), key=get_lsn)
    wait_until_flushed(cluster, last_position)
    return positions, get_lsn(last_position) // 2


def get_end_lsn(positions):
    return max(map(get_lsn, positions.values()))


def flush_store(cluster, name):
    """A checkpoint waits until the store has applied the log."""
    cluster.run_admin_command("backup", "--to", cluster.directory / "backups" / name, "--node", name)


def flush_stores(cluster):
    """Call it before damaging every copy of a frame: no recovery can pass it if no store has applied it."""
    for name in cluster.list_running("node"):
        flush_store(cluster, name)


def remove_store_files(cluster, name):
    """Afterwards all the log of the stopped node `name` is unapplied."""
    for path in (cluster.directory / name / "store").iterdir():
        if path.is_file() and path.name != "owner":
            path.unlink()


def find_manifest(cluster, name):
    store_directory = cluster.directory / name / "store"
    return store_directory / (store_directory / "CURRENT").read_text().strip()


def damage_manifest(cluster, name):
    """The store of `name` does not open afterwards. Calling it again undoes the damage."""
    flip_bit(find_manifest(cluster, name), 20)


def clear_log_directory(cluster, name):
    log_directory = cluster.directory / name / "log"
    shutil.rmtree(log_directory)
    log_directory.mkdir()


@contextlib.contextmanager
def unmount_volumes(*paths):
    """Each of `paths` is an empty mount point in the block. Its node must be stopped at both ends."""
    for path in paths:
        path.rename(path.with_suffix(".volume"))
        path.mkdir()
    yield
    for path in paths:
        path.rename(path.with_suffix(".mount-point"))
        path.with_suffix(".volume").rename(path)


def make_sector_unreadable(cluster, name, lsn):
    """The sector stays unreadable after an overwrite, until the fault is cleared."""
    path, offset = find_segment(cluster, name, lsn)
    cluster.disks.set_fault("fail_read", name, path_prefix=f"log/{path.name}", offset=offset)


def start_in_background(cluster, start_program, *names):
    """Does not wait for the nodes, whose start may hang."""
    environment = cluster.disks.environment if cluster.disks else {}
    variables = [f"{key}={value}" for key, value in environment.items()]
    return start_program(cluster, "env", *variables, BINARY,
                         "cluster", "start", "--dir", cluster.directory, *names)


def get_log_health(cluster, name):
    """Returns an empty dict while the node is unreachable."""
    return cluster.get_node_status(name).get("log_health") or {}


def has_replaced_store(cluster, name):
    return "replaced the store by a verified copy" in cluster.read_log(name)


def list_nodes_with_replaced_store(cluster):
    return sorted(name for name, process in cluster.list_processes().items()
                  if process["kind"] == "node" and (cluster.directory / f"logs/{name}.log").exists()
                  and has_replaced_store(cluster, name))


def wait_for_flush(cluster, name, lsn):
    wait_until(lambda: (cluster.get_node_status(name).get("flushed_lsn") or 0) >= lsn,
               f"{name} has flushed LSN {lsn}", interval=0.1)


def confirm_write(cluster, key):
    def try_write():
        primary = cluster.wait_until_writable()["primary"]
        with contextlib.suppress(OSError):  # A deposed primary closes its connections.
            return cluster.open_connection(primary).run_command("SET", key, "value") == b"OK"

    wait_until(try_write, f"{key} is confirmed")


def assert_node_payloads(cluster, name, positions):
    def try_reads():
        with contextlib.suppress(OSError):  # A deposed primary, or a node that restarts, closes them.
            assert_payloads(cluster.open_connection(name), positions)
            return True

    wait_until(try_reads, f"{name} serves the transfers")


def count_data_losses(cluster, name):
    """Returns how often the node has found that it may have lost data, its first empty start included."""
    return cluster.read_log(name).count("may have lost data")
