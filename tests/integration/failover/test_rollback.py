"""Nodes return from a crash, a reboot or a rollback of their disks, which only a boot page tells apart."""

import contextlib
import re
import shutil
import tempfile
import time

import pytest

from ..support.cluster import DR_NODES, MAIN_NODES, NODES
from ..support.directories import restore_files_in_place
from ..support.known_bugs import expect_known_bug
from ..support.polling import wait_until

# Longer than failure_timeout, so a recovery that needs no further report has finished.
OBSERVATION_SECONDS = 8
THREE_SITES = ("--sites", "a=1,b=1,c=1", "--rule", "ANY 1 OF remote")
KEYS = [f"key{index}" for index in range(100)]

each_stop = pytest.mark.parametrize("has_rebooted", [False, True], ids=["crash", "reboot"])


def remove_voters(cluster, *names):
    for name in names:
        cluster.kill_processes(name)
        cluster.wait_for_voter_removal(name)


def take_snapshots(cluster, *names):
    for name in names:
        cluster.pause_processes(name)
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.snapshot")
        cluster.resume_processes(name)


def roll_back(cluster, has_rebooted, *names):
    (cluster.cut_power if has_rebooted else cluster.kill_processes)(*names)
    for name in names:
        restore_files_in_place(cluster.directory / f"{name}.snapshot", cluster.directory / name)


def confirm_writes(connection):
    commands = [("SET", key, "confirmed") for key in KEYS]
    wait_until(lambda: connection.run_pipeline(commands) == [b"OK"] * len(KEYS), "the writes are confirmed")


def wait_for_confirmed_values(cluster):
    def read_values():
        primary = cluster.wait_until_writable()["primary"]
        with contextlib.suppress(ConnectionError):  # A deposed primary closes its connections.
            values = cluster.open_connection(primary).run_command("MGET", *KEYS)
            return values if isinstance(values, list) else None

    assert wait_until(read_values, "a primary answers") == [b"confirmed"] * len(KEYS)


def assert_recovery_waits(cluster, old_epoch, *reporters):
    """Returns the status after the active monitor has heard `reporters` for OBSERVATION_SECONDS."""
    cluster.wait_for_status(
        lambda status: status["recovery_wait"] and any(monitor["active"] for monitor in status["monitors"])
        and all(node["reachable"] for node in status["nodes"] if node["name"] in reporters)
        or status["epoch"] > old_epoch, "the recovery waits or ends")
    time.sleep(OBSERVATION_SECONDS)
    status = cluster.get_status()
    assert status["epoch"] == old_epoch and not status["writable"], status["reason"]
    return status


def read_identities(cluster, name):
    """Returns the token and the directory id of each start of the node."""
    return re.findall(r"token=(\w+) and directory_id=(\w+)", cluster.read_log(name))


@each_stop
def test_rollback_during_a_monitor_outage_loses_no_write(cluster, has_rebooted):
    remove_voters(cluster, "dr2")
    epoch = cluster.get_status()["epoch"]
    cluster.kill_processes("monitors")
    take_snapshots(cluster, "dr1")
    confirm_writes(cluster.open_connection("main1"))
    cluster.kill_processes("main")
    roll_back(cluster, has_rebooted, "dr1")
    cluster.start_processes("dr1", "monitor2", "monitor3")
    assert_recovery_waits(cluster, epoch, "dr1")

    cluster.start_processes("main", "dr2")
    wait_for_confirmed_values(cluster)
    cluster.verify_replicas()


@each_stop
def test_rollback_of_two_disks_loses_no_write(cluster, has_rebooted):
    remove_voters(cluster, "main3", "main4", "dr2")
    epoch = cluster.get_status()["epoch"]
    cluster.kill_processes("monitors")
    take_snapshots(cluster, "main2", "dr1")
    confirm_writes(cluster.open_connection("main1"))
    cluster.cut_power("main1")
    roll_back(cluster, has_rebooted, "main2", "dr1")
    cluster.start_processes("monitors", *NODES[1:])
    assert_recovery_waits(cluster, epoch, *NODES[1:])

    cluster.start_processes("main1")
    wait_for_confirmed_values(cluster)
    cluster.verify_replicas()


@each_stop
def test_rollback_behind_a_short_cut_loses_no_write(cluster, has_rebooted):
    """The monitors miss only the last moment of the primary's commits."""
    remove_voters(cluster, "dr2")
    cluster.kill_processes("monitor1", "monitor2")
    cluster.wait_for_status(lambda status: status["monitors"][2]["active"], "monitor3 is active")
    epoch = cluster.get_status()["epoch"]
    connection = cluster.open_connection("main1")
    cluster.change_link("monitor3", "dr1", "--cut")
    take_snapshots(cluster, "dr1")
    cluster.change_link("monitor3", "nodes", "--cut")
    confirm_writes(connection)
    cluster.cut_power(*MAIN_NODES)
    roll_back(cluster, has_rebooted, "dr1")
    cluster.change_link("monitor3", "nodes", "--heal")
    cluster.start_processes("dr1")
    assert_recovery_waits(cluster, epoch, "dr1")

    cluster.start_processes("all")
    wait_for_confirmed_values(cluster)
    cluster.verify_replicas()


def test_attestation_does_not_outweigh_a_rollback_that_the_boot_page_reveals(cluster):
    remove_voters(cluster, "dr2")
    epoch = cluster.get_status()["epoch"]
    cluster.kill_processes("monitors")
    take_snapshots(cluster, "dr1")
    confirm_writes(cluster.open_connection("main1"))
    cluster.kill_processes(*MAIN_NODES)
    roll_back(cluster, False, "dr1")
    cluster.start_processes("dr1")
    # If the snapshot's pause caused a new view, dr1 names that as its first evidence.
    loss_pattern = "its log ends at LSN|its disk has view"
    wait_until(lambda: re.search(loss_pattern.encode(), (cluster.directory / "dr1/state").read_bytes()),
               "dr1 has saved its loss")
    cluster.cut_power("dr1")
    cluster.start_processes("dr1", "monitors")
    wait_until(lambda: cluster.run_admin_command("attest", check=False).returncode == 0, "dr1 is attested")
    status = assert_recovery_waits(cluster, epoch, "dr1")
    assert "attest" not in status["next_command"]
    assert re.search(loss_pattern, cluster.get_node_status("dr1")["suspect_reason"])


def test_writes_resume_after_every_process_crashes_and_one_of_three_nodes_stays_down(make_cluster):
    cluster = make_cluster(*THREE_SITES)
    confirm_writes(cluster.connect_primary())
    cluster.kill_processes("monitors")
    cluster.kill_processes("nodes")
    cluster.start_processes("monitors", "a1", "c1")
    wait_for_confirmed_values(cluster)


def test_power_loss_that_destroys_one_of_three_nodes_waits_for_an_attestation(make_cluster):
    cluster = make_cluster(*THREE_SITES)
    confirm_writes(cluster.connect_primary())
    epoch = cluster.get_status()["epoch"]
    cluster.cut_power("all")
    cluster.start_processes("link", "etcd", "monitors", "a1", "c1")
    assert "attest" in assert_recovery_waits(cluster, epoch, "a1", "c1")["next_command"]
    cluster.run_admin_command("attest")
    wait_for_confirmed_values(cluster)


def test_assume_no_rollback_replaces_the_attestation(make_cluster):
    cluster = make_cluster(*THREE_SITES, settings={"storage.assume_no_rollback": "true"})
    confirm_writes(cluster.connect_primary())
    cluster.cut_power("all")
    cluster.start_processes("link", "etcd", "monitors", "a1", "c1")
    wait_for_confirmed_values(cluster)


def test_clean_shutdown_of_every_host_needs_no_attestation(cluster):
    confirm_writes(cluster.connect_primary())
    cluster.stop_cluster()
    cluster.start_processes("link", "etcd", "monitors", "main1", "main2", "dr1")
    wait_for_confirmed_values(cluster)


def test_crash_keeps_the_token_and_a_power_loss_only_the_directory_id(cluster, load):
    for stop_node in (cluster.kill_processes, cluster.cut_power, cluster.wipe_processes):
        stop_node("dr1")
        cluster.start_processes("dr1")
        load.wait_for_confirmations()
        cluster.wait_until_healthy()
    first, crashed, rebooted, wiped = read_identities(cluster, "dr1")
    assert crashed == first
    assert rebooted[0] != first[0] and rebooted[1] == first[1]
    assert wiped[0] != rebooted[0] and wiped[1] != first[1]
    load.finish_and_verify()


def test_standbys_crash_repeatedly_under_load_without_monitors_and_keep_their_tokens(cluster, load):
    cluster.kill_processes("monitors", "etcd")
    for _ in range(5):
        cluster.kill_processes(*DR_NODES, "main2")
        cluster.start_processes(*DR_NODES, "main2")
        load.wait_for_confirmations()
    for name in (*DR_NODES, "main2"):
        assert len(set(read_identities(cluster, name))) == 1
    cluster.start_processes("etcd", "monitors")
    load.finish_and_verify()


def test_runtime_directory_outside_tmpfs_gives_a_new_token_at_each_start(cluster):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as runtime_directory:
        data_line = f'data_directory = "{cluster.directory / "dr1"}"\n'
        cluster.cut_power("dr1")
        cluster.config_path.write_text(cluster.config_path.read_text().replace(
            data_line, f'{data_line}runtime_directory = "{runtime_directory}"\n'))
        for _ in range(2):
            cluster.kill_processes("dr1")
            cluster.start_processes("dr1")
            cluster.wait_until_healthy()
        assert f"{runtime_directory} is not in tmpfs" in cluster.read_log("dr1")
        tokens, directory_ids = zip(*read_identities(cluster, "dr1"))
        assert len(set(tokens)) == 3 and len(set(directory_ids)) == 1


def test_status_names_the_committed_log_that_rebooted_nodes_lack(make_cluster):
    cluster = make_cluster(*THREE_SITES, "--no-gateway")
    take_snapshots(cluster, "b1", "c1")
    confirm_writes(cluster.open_connection("a1"))
    # It saves the commit LSN in etcd, as the start of the next epoch.
    cluster.run_admin_command("switchover", "--to", "a1")
    cluster.wait_until_healthy()
    cluster.cut_power("a1", "b1", "c1")
    for name in ("b1", "c1"):
        restore_files_in_place(cluster.directory / f"{name}.snapshot", cluster.directory / name)
    cluster.start_processes("b1", "c1")

    def is_awaiting_only_a1(status):
        wait = status["recovery_wait"]
        return wait and (wait["awaited_nodes"], wait["remedy"]) == (["a1"], "forced_promotion")

    status = cluster.wait_for_status(is_awaiting_only_a1, "only a1 or a forced promotion can end the wait")
    with expect_known_bug("status-omits-missing-committed-log"):
        assert "is committed" in status["reason"], status["reason"]
