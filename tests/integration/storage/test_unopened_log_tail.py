"""A power loss after which the old primary's data does not open, and no other node has the end of its log."""

import contextlib
import shutil

from ..support.cluster import BINARY
from ..support.polling import wait_until
from ..support.storage import MIB
from ..failover.test_unobserved_rollback import restore_files_in_place

THREE_SITES = ("--sites", "a=1,b=1,c=1", "--rule", "ANY 1 OF remote")
# The log of these values takes several messages.
VALUES = {f"key{index}": bytes([index]) * (MIB // 2) for index in range(5)}


def lose_log_tail_on_standbys(cluster):
    """Afterwards every process but etcd is down, and only a1 has the confirmed VALUES."""
    cluster.kill_processes("monitors")
    cluster.kill_processes("c1")
    cluster.pause_processes("b1")
    shutil.copytree(cluster.directory / "b1", cluster.directory / "snapshot")
    cluster.resume_processes("b1")
    connection = cluster.open_connection("a1")
    for key, value in VALUES.items():
        wait_until(lambda: connection.run_command("SET", key, value) == b"OK", f"{key} is confirmed")
    cluster.kill_processes("a1", "b1")
    restore_files_in_place(cluster.directory / "snapshot", cluster.directory / "b1")


def assert_confirmed_values(cluster):
    def read_values():
        primary = cluster.wait_until_writable()["primary"]
        with contextlib.suppress(ConnectionError):  # A deposed primary closes its connections.
            replies = cluster.open_connection(primary).run_pipeline([("GET", key) for key in VALUES])
            return all(reply is None or isinstance(reply, bytes) for reply in replies) and replies

    replies = wait_until(read_values, "the primary answers")
    assert [key for key, reply in zip(VALUES, replies) if reply != VALUES[key]] == []


def test_unopened_primary_supplies_the_end_of_its_log(make_cluster, start_program):
    cluster = make_cluster(*THREE_SITES)
    lose_log_tail_on_standbys(cluster)
    (cluster.directory / "a1/store/CURRENT").write_bytes(bytes(16))
    cluster.start_processes("monitors", "b1", "c1")
    start_program(cluster, BINARY, "cluster", "start", "--dir", cluster.directory, "a1")
    assert_confirmed_values(cluster)
    wait_until(lambda: list(cluster.directory.glob("a1/aside-*")), "a1 has reset")


def test_primary_without_its_log_volume_is_awaited(make_cluster, start_program):
    cluster = make_cluster(*THREE_SITES)
    lose_log_tail_on_standbys(cluster)
    log_directory = cluster.directory / "a1/log"
    log_directory.rename(cluster.directory / "volume")
    log_directory.mkdir()
    cluster.start_processes("monitors", "b1", "c1")
    launcher = start_program(cluster, BINARY, "cluster", "start", "--dir", cluster.directory, "a1")

    def is_waiting():
        assert not list(cluster.directory.glob("a1/aside-*")), "a1 has reset"
        assert cluster.get_status()["primary"] not in ("b1", "c1"), "a standby was promoted"
        return "restarted, and may lack confirmed writes" in cluster.read_log("a1")

    wait_until(is_waiting, "a1 keeps its data")
    launcher.close()  # It waits until a1 serves.
    cluster.kill_processes("a1")
    log_directory.rename(cluster.directory / "mount-point")
    (cluster.directory / "volume").rename(log_directory)
    cluster.start_processes("a1")
    assert_confirmed_values(cluster)
