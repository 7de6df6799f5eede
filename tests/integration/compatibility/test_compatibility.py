"""The current build opens the node directories, the etcd record and the backup that a release wrote."""

import contextlib
import json
import os
import pathlib
import socket
import subprocess
import time

import pytest

from .write_fixture import BASE_PORT, QUARANTINED_NODES, SHARED_VALUE, read_contents
from ..support.cluster import DR_NODES, NODES
from ..support.directories import MONITORS, hash_files, swap_paths
from ..support.polling import wait_until
from ..support.resp import get_error_code, is_position
from ..support.storage import get_lsn

ARCHIVE_DIRECTORY = pathlib.Path(__file__).parent
# The binary of release 0.3.0, which the repository does not have.
PREVIOUS_BINARY = os.environ.get("SITELOG_PREVIOUS_BINARY")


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
    for reply in expected["contents"]:
        if reply[0] == "balance" and "version" not in reply:
            reply += ["version", 0, "reserved", 0]  # No release before 0.4.0 has these fields.
    for path in (stopped_cluster.config_path, *directory.glob("run/*.json")):
        path.write_text(path.read_text().replace(expected["directory"], str(directory)))
    for name in NODES:
        path = directory / name / "identity"
        inode, birth_time = subprocess.check_output(["stat", "--format=%i %.9W", path], text=True).split()
        path.write_text(f"version=1 inode={inode} birth_time={birth_time}\n")
    with wait_until(try_reserve_ports, "no other test uses the ports of the archive", timeout=300):
        yield stopped_cluster, expected
        stopped_cluster.kill_processes("all")


def restore_backup(cluster, *options):
    cluster.run_admin_command("restore", "--from", cluster.directory / "backups", "--node", "main1", *options)
    cluster.start_processes("all")
    wait_until(lambda: cluster.run_admin_command("store", "rebuild", check=False).returncode == 0,
               "etcd stores the record", interval=0.5)
    cluster.wait_until_writable()


def assert_contents(cluster, expected):
    cluster.verify_replicas()
    assert read_contents(cluster) == expected["contents"]
    connection = cluster.connect_primary()
    assert is_position(connection.run_command("TRANSFER", "new", "source", "target", 1))
    retry = ("TRANSFER", "transfer-0", "source", "target", 3)
    assert is_position(connection.run_command(*retry, "transfer-0" * 300))
    assert get_error_code(connection.run_command(*retry, "another payload")) == "CONFLICT"


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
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
    restore_backup(cluster)
    assert_contents(cluster, expected)


@pytest.mark.parametrize("release", ["0.3.0-damaged"])
def test_upgrade_keeps_a_write_that_only_quarantined_segments_hold(released_cluster):
    cluster, expected = released_cluster
    holders = {path for name in NODES for path in (cluster.directory / name / "log").iterdir()
               if b"x\x09confirmed" in path.read_bytes()}
    assert len(holders) == len(QUARANTINED_NODES) and all(".damaged-at-" in path.name for path in holders)

    cluster.run_cluster_command("up")
    assert_contents(cluster, expected)
    values = cluster.connect_primary().run_command("MGET", "shared", "x", "y")
    assert values == [SHARED_VALUE, b"confirmed", b"confirmed"]
    cluster.stop_cluster()
    for name in NODES:
        cluster.verify_log_files(name)


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_backup_after_the_upgrade_continues_the_old_ones(released_cluster):
    cluster, expected = released_cluster
    cluster.run_cluster_command("up")
    cluster.wait_until_healthy()
    positions = cluster.connect_primary().run_pipeline(
        [("TRANSFER", name, "source", "target", 1, name * 300) for name in ("restored", "later")])
    assert get_lsn(positions[0]) < get_lsn(positions[1])
    cluster.run_admin_command("backup", "--to", cluster.directory / "backups")

    cluster.wipe_processes("all")
    restore_backup(cluster, "--position", positions[0].decode())
    connection = cluster.connect_primary()
    assert b"restored" * 300 in connection.run_command("TRANSFER.GET", "restored")
    assert connection.run_command("TRANSFER.GET", "later") is None
    assert read_contents(cluster)[0] == expected["contents"][0]


@pytest.mark.skipif(not PREVIOUS_BINARY, reason="set SITELOG_PREVIOUS_BINARY to the binary of release 0.3.0")
@pytest.mark.parametrize("release", ["0.3.0"])
def test_previous_release_refuses_upgraded_data_and_backups(released_cluster):
    cluster, _ = released_cluster
    old_config_path = cluster.directory / "old-cluster.toml"
    old_config_path.write_text(cluster.config_path.read_text())

    def assert_refusal(*arguments):
        result = subprocess.run([PREVIOUS_BINARY, *arguments, "--config", old_config_path], text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=60)
        assert result.returncode == 1 and "version" in result.stdout, result.stdout

    cluster.run_cluster_command("up")
    cluster.wait_until_healthy()
    cluster.connect_primary().run_command("SET", "upgraded", "yes")
    cluster.run_admin_command("backup", "--to", cluster.directory / "backups")
    cluster.kill_processes("all")
    for name in NODES:
        log_hashes = hash_files(cluster.directory / name / "log")
        assert_refusal("node", "--name", name)
        assert hash_files(cluster.directory / name / "log") == log_hashes
    cluster.start_processes("all")
    cluster.verify_replicas()
    assert cluster.connect_primary().run_command("GET", "upgraded") == b"yes"

    cluster.wipe_processes("all")
    assert_refusal("restore", "--from", cluster.directory / "backups", "--node", "main1")


@pytest.mark.parametrize("release", ["0.1.0"])
def test_swap_before_the_first_open_loses_nothing(released_cluster):
    cluster, expected = released_cluster
    swap_paths(cluster.directory / "main4", cluster.directory / "dr1")
    cluster.start_processes("link", "etcd1", "etcd2", "etcd3", *MONITORS, *DR_NODES, "main3")
    wait_until(lambda: all(cluster.get_node_status(name)["role"] == "standby"
                           for name in (*DR_NODES, "main3")), "three nodes answer")
    # These directories do not show whose they are, so only all of them together prove anything.
    cluster.run_admin_command("attest", check=False)
    time.sleep(2)
    assert cluster.get_status()["primary"] is None

    cluster.start_processes("all")
    assert_contents(cluster, expected)
    assert cluster.connect_primary().run_command("GET", "x") == b"confirmed"
