"""`sitelog cluster` and `sitelog demo` themselves."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time

import psutil
import pytest

from ..support.cluster import BINARY, NODES, run_sitelog
from ..support.polling import wait_until
from ..support.ports import reserve_port_range
from ..support.resp import parse_position


def test_down_and_up_keep_data(cluster, load):
    cluster.pause_processes("dr1")
    cluster.stop_cluster()
    assert {process["state"] for process in cluster.list_processes().values()} == {"stopped"}
    cluster.run_cluster_command("up")
    load.finish_and_verify()


def test_up_starts_only_missing_processes(cluster):
    old_processes = cluster.list_processes()
    cluster.kill_processes("witness")
    cluster.start_cluster()
    assert {name for name, process in cluster.list_processes().items() if process != old_processes[name]} == {
        "etcd3", "monitor3"}
    result = cluster.run_cluster_command("up", "--rule", "ANY 1 OF remote", check=False)
    assert result.returncode == 1 and "--rule" in result.stderr


def test_commit_takes_at_least_one_round_trip(make_cluster):
    cluster = make_cluster("--rtt-ms", 50)
    client = cluster.connect_primary()
    for round_trip_ms in (50, 200):
        assert measure_write_seconds(client) >= round_trip_ms / 1000
        cluster.change_link("main", "dr", "--rtt-ms", 200)


def measure_write_seconds(client):
    start_time = time.monotonic()
    assert client.run_command("SET", "key", "value") == b"OK"
    return time.monotonic() - start_time


def assert_is_silent(cluster, name, connection):
    connection.sendall(b"PING\r\n")
    with pytest.raises(TimeoutError):
        connection.recv(1)
    with pytest.raises(TimeoutError):
        connect_socket(cluster, name)


def connect_socket(cluster, name):
    host, port = cluster.list_processes()[name]["client_address"].split(":")
    return socket.create_connection((host, int(port)), timeout=0.5)


def open_served_connection(cluster, name):
    connection = connect_socket(cluster, name)
    connection.settimeout(30)
    connection.sendall(b"PING\r\n")
    assert connection.recv(7) == b"+PONG\r\n"
    connection.settimeout(0.5)
    return connection


def test_isolation_and_silent_power_loss_send_no_reset(make_cluster):
    cluster = make_cluster("--intra-site-links")
    with open_served_connection(cluster, "main3") as connection:
        cluster.run_cluster_command("isolate", "main3", "etcd2")
        assert_is_silent(cluster, "main3", connection)
        cluster.run_cluster_command("isolate", "main3", "etcd2", "--heal")
        connection.settimeout(30)
        assert connection.recv(7) == b"+PONG\r\n"
    with open_served_connection(cluster, "main4") as connection:
        old_pid = cluster.list_processes()["main4"]["pid"]
        cluster.run_cluster_command("power-loss", "main4", "--silent")
        cluster.run_cluster_command("resume", "main4")
        assert cluster.list_processes()["main4"]["state"] == "off"
        assert_is_silent(cluster, "main4", connection)
    cluster.run_cluster_command("start", "main4")
    assert cluster.list_processes()["main4"]["pid"] != old_pid
    open_served_connection(cluster, "main4").close()


def test_slow_disks_and_scheduled_pauses(make_cluster):
    cluster = make_cluster("--slow-disks", "--intra-site-links", has_disk_faults=True)
    client = cluster.connect_primary()
    cluster.run_cluster_command("disk", "nodes", "--delay-ms", 200)
    assert measure_write_seconds(client) >= 0.2
    stall_end_time = time.monotonic() + 1
    cluster.run_cluster_command("disk", "nodes", "--stall-ms", 1000)
    measure_write_seconds(client)
    assert time.monotonic() >= stall_end_time
    traffic = json.loads(cluster.run_cluster_command("traffic", "--json").stdout)
    assert traffic["sent_bytes"]["main1"]["main2"] > 0

    cluster.run_cluster_command("disk", "main4", "--hang")
    assert client.run_command("SET", "key", "later") == b"OK"
    _, lsn = parse_position(client.run_command("POSITION"))
    wait_until(lambda: cluster.get_node_status("main4")["received_lsn"] >= lsn, "main4 has the write")
    time.sleep(0.3)
    assert cluster.get_node_status("main4")["flushed_lsn"] < lsn
    cluster.run_cluster_command("disk", "main4", "--heal")
    wait_until(lambda: cluster.get_node_status("main4")["flushed_lsn"] >= lsn, "main4 has flushed it")

    process = psutil.Process(cluster.list_processes()["main4"]["pid"])
    cluster.pause_processes("main4", "--for-ms", 200, "--every-ms", 400)
    for is_paused in (False, True, False, True):
        wait_until(lambda: (process.status() == psutil.STATUS_STOPPED) == is_paused, "main4 changes state")
    cluster.resume_processes("main4")
    for _ in range(10):
        time.sleep(0.05)
        assert process.status() != psutil.STATUS_STOPPED


def test_site_cut_isolates_its_etcd_member(cluster):
    def can_read(name):
        command = ["etcdctl", "--endpoints", cluster.get_address(name), "--command-timeout=2s", "get", "key"]
        return subprocess.run(command, capture_output=True).returncode == 0

    cluster.change_link("main", "all", "--cut")
    wait_until(lambda: can_read("etcd2"), "the other two members have a leader")
    assert not can_read("etcd1")
    cluster.change_link("main", "all", "--heal")
    wait_until(lambda: can_read("etcd1"), "etcd1 has rejoined")


def test_sixteen_nodes_in_four_sites_survive_site_loss(make_cluster, start_load):
    cluster = make_cluster("--sites", "a=4,b=4,c=4,d=4", "--rule", "ANY 2 SITES OF remote",
                           settings={"storage.memory_bytes": "64MiB"})
    load = start_load(cluster)
    cluster.destroy_site("a")
    load.wait_for_confirmations()
    cluster.replace_site("a")
    load.finish_and_verify()


def test_spare_node_is_no_member_until_added(make_cluster, start_load):
    cluster = make_cluster("--spare", "dr3=dr")
    load = start_load(cluster)
    members = [node["name"] for node in cluster.get_status()["nodes"]]
    assert cluster.list_running("node") == members == list(NODES)
    cluster.start_processes("dr3")
    cluster.run_admin_command("member", "add", "dr3")
    load.finish_and_verify()
    load.assert_readable("dr3")


@pytest.mark.parametrize("options, expected_text", [
    (("--rule", "ANY 9 OF standbys"), "ANY 9"),
    (("--ack", "dr9=flushed"), "dr9"),
    (("--ack", "dr1=synced"), "synced"),
    (("--set", "timeouts.unknown_key=1s"), "sitelog: timeouts.unknown_key: unknown key"),
    (("--set", "timeouts"), "section.key=value"),
    (("--sites", "main=4"), "2 sites"),
    (("--rtt-ms", "-1"), "--rtt-ms -1"),
])
def test_invalid_option_creates_nothing(stopped_cluster, options, expected_text):
    result = stopped_cluster.run_cluster_command("up", "--base-port", stopped_cluster.base_port, *options,
                                                 check=False)
    assert result.returncode != 0 and expected_text in result.stderr
    assert not list(stopped_cluster.directory.iterdir())


def test_occupied_port_is_named(stopped_cluster):
    port = stopped_cluster.base_port + 50
    with socket.create_server(("127.0.0.1", port)), pytest.raises(AssertionError, match=f"port {port}"):
        stopped_cluster.start_cluster()


def test_missing_etcd_names_its_package(stopped_cluster):
    result = run_sitelog("cluster", "up", "--dir", stopped_cluster.directory, "--base-port",
                         stopped_cluster.base_port, check=False, environment={"PATH": "/nonexistent"})
    assert result.returncode == 1 and "etcd-server" in result.stderr


def test_up_refuses_a_copied_directory(cluster, tmp_path_factory):
    copy_directory = tmp_path_factory.mktemp("copy")
    shutil.copytree(cluster.directory / "run", copy_directory / "run", ignore=shutil.ignore_patterns("etcd?"))
    shutil.copy(cluster.config_path, copy_directory)
    result = run_sitelog("cluster", "up", "--dir", copy_directory, check=False)
    assert result.returncode == 1 and "moved or copied" in result.stderr


def test_up_does_not_adopt_foreign_files(stopped_cluster):
    (stopped_cluster.directory / "dr1").write_text("not a data directory")
    with pytest.raises(AssertionError, match="belongs to no local cluster"):
        stopped_cluster.start_cluster()


def test_failed_start_shows_log_and_stops_everything(cluster):
    cluster.stop_cluster()
    cluster.wipe_processes("dr2")
    (cluster.directory / "dr2").write_text("not a directory")
    result = cluster.run_cluster_command("up", check=False)
    assert result.returncode == 1 and "dr2 exited" in result.stderr
    assert cluster.read_log("dr2").splitlines()[-1] in result.stderr
    assert {process["state"] for process in cluster.list_processes().values()} == {"stopped"}


def assert_demo_left_nothing(directory):
    assert not list(directory.iterdir())
    assert not [process.info for process in psutil.process_iter(["cmdline"])
                if str(directory) in " ".join(process.info["cmdline"] or [])]


def test_demo_fails_over_verifies_and_cleans_up(tmp_path):
    with reserve_port_range() as base_port:
        result = run_sitelog("demo", "--dir", tmp_path, "--base-port", base_port, "--rate", 1000)
    assert "No confirmed transfer was lost" in result.stdout
    assert_demo_left_nothing(tmp_path)


@pytest.mark.parametrize("trigger_text", ["Starting", "Running"])
def test_interrupted_demo_cleans_up(tmp_path, trigger_text):
    with reserve_port_range() as base_port:
        command = [BINARY, "demo", "--dir", tmp_path, "--base-port", str(base_port), "--rate", "1000"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as demo:
            assert any(trigger_text in line for line in demo.stdout)
            os.kill(demo.pid, signal.SIGINT)
            demo.communicate(timeout=60)
    assert demo.returncode == 128 + signal.SIGINT
    assert_demo_left_nothing(tmp_path)


def test_demo_checks_free_disk_first(tmp_path):
    result = run_sitelog("demo", "--dir", tmp_path, "--rate", 10**9, check=False)
    assert result.returncode == 1 and "free" in result.stderr
    assert_demo_left_nothing(tmp_path)
