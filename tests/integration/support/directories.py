"""Misplaces data directories, and prepares a write that a misplaced one could lose."""

import hashlib
import shutil

from .cluster import NODES

MONITORS = ("monitor1", "monitor2", "monitor3")


def swap_paths(first, second):
    temporary = first.rename(first.with_name("swapping"))
    second.rename(first)
    temporary.rename(second)


def remove_directory_in_use(directory):
    """Renames it first, because rmtree fails if a running process creates a file in it meanwhile."""
    shutil.rmtree(directory.rename(directory.with_name(f"{directory.name}.removed")))


def restore_files_in_place(snapshot_directory, directory):
    """Keeps the inode of each file that is in `snapshot_directory`, as a block-level rollback does."""
    for path in list(directory.rglob("*")):
        if path.is_file() and not (snapshot_directory / path.relative_to(directory)).exists():
            path.unlink()
    shutil.copytree(snapshot_directory, directory, dirs_exist_ok=True)


def hash_files(directory):
    return {path.relative_to(directory): hashlib.sha1(path.read_bytes()).hexdigest()
            for path in directory.rglob("*") if path.is_file()}


def confirm_unobserved_write(cluster):
    """Confirms `SET x confirmed` while main4, dr2 and the monitors are down, and then kills every node."""
    connection = cluster.open_connection("main1")
    cluster.kill_processes(*MONITORS)
    cluster.kill_processes("main4", "dr2")
    for key in ("x", "y"):  # The header of the second frame records that the first one is committed.
        assert connection.run_command("SET", key, "confirmed") == b"OK"
    cluster.kill_processes(*NODES)
