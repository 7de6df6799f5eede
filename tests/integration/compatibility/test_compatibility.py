"""The current build opens the node directories, the etcd record and the backup that a release wrote."""

import contextlib
import json
import pathlib
import socket
import subprocess
import time

import pytest

from .write_fixture import BASE_PORT, read_contents
from ..support.cluster import DR_NODES, NODES
from ..support.directories import MONITORS, swap_paths
from ..support.polling import wait_until
from ..support.resp import get_error_code, is_position

ARCHIVE_DIRECTORY = pathlib.Path(__file__).parent


def try_reserve_ports():
    with contextlib.suppress(OSError):
        return socket.create_server(("127.0.0.1", BASE_PORT - 1))


@pytest.fixture
def released_cluster(stopped_cluster, release):
    """Returns the crashed cluster of the archive, as if its files had never moved, and what it held."""
    directory = stopped_cluster.directory
    archive_path = ARCHIVE_DIRECTORY / f"release-{release}.tar.xz"
    subprocess.run(["tar", "--extract", "--no-same-owner", "--file", archive_path, "--directory", directory],
                   check=True)
    expected = json.loads((directory / "expected.json").read_text())
    for path in (stopped_cluster.config_path, *directory.glob("run/*.json")):
        path.write_text(path.read_text().replace(expected["directory"], str(directory)))
    for name in NODES:
        path = directory / name / "identity"
        inode, birth_time = subprocess.check_output(["stat", "--format=%i %.9W", path], text=True).split()
        path.write_text(f"version=1 inode={inode} birth_time={birth_time}\n")
    with wait_until(try_reserve_ports, "no other test uses the ports of the archive", timeout=300):
        yield stopped_cluster, expected
        stopped_cluster.kill_processes("all")


def assert_contents(cluster, expected):
    cluster.verify_replicas()
    assert read_contents(cluster) == expected["contents"]
    connection = cluster.connect_primary()
    assert is_position(connection.run_command("TRANSFER", "new", "source", "target", 1))
    retry = ("TRANSFER", "transfer-0", "source", "target", 3)
    assert is_position(connection.run_command(*retry, "transfer-0" * 300))
    assert get_error_code(connection.run_command(*retry, "another payload")) == "CONFLICT"


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_upgrades_in_place_and_restores_the_backup(released_cluster):
    cluster, expected = released_cluster
    cluster.run_cluster_command("up")
    assert_contents(cluster, expected)
    assert cluster.connect_primary().run_command("GET", "x") == b"confirmed"
    epochs = [(entry["epoch"], entry["start_lsn"]) for entry in cluster.run_json_command("history")["epochs"]]
    assert {(entry["epoch"], entry["start_lsn"]) for entry in expected["history"]["epochs"]} < set(epochs)

    cluster.kill_processes("all")
    swap_paths(cluster.directory / "main4", cluster.directory / "dr1")
    assert "belongs to node main4" in cluster.run_admin_command("node", "--name", "dr1", check=False).stderr

    cluster.wipe_processes("all")
    cluster.run_admin_command("restore", "--from", cluster.directory / "backups", "--node", "main1")
    cluster.start_processes("all")
    wait_until(lambda: cluster.run_admin_command("store", "rebuild", check=False).returncode == 0,
               "etcd stores the record", interval=0.5)
    assert_contents(cluster, expected)


@pytest.mark.parametrize("release", ["0.1.0"])
def test_swap_before_the_first_open_loses_nothing(released_cluster):
    cluster, expected = released_cluster
    swap_paths(cluster.directory / "main4", cluster.directory / "dr1")
    cluster.start_processes("link", "etcd1", "etcd2", "etcd3", *MONITORS, *DR_NODES, "main3")
    wait_until(lambda: all("had no node name" in cluster.get_node_status(name)["suspect_reason"]
                           for name in (*DR_NODES, "main3")), "three nodes have registered")
    time.sleep(2)
    assert cluster.get_status()["primary"] is None

    # A commit set has three members, so only four directories are sure to include one with the write.
    cluster.start_processes("main4")
    cluster.wait_until_writable()
    assert cluster.connect_primary().run_command("GET", "x") == b"confirmed"
    cluster.start_processes("all")
    assert_contents(cluster, expected)
