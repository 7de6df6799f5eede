"""A disk hangs or fails while its node flushes no log to it."""

import concurrent.futures
import contextlib
import time

import pytest

from ..support.cluster import DR_NODES, MAIN_STANDBYS
from ..support.polling import wait_until


def start_idle_cluster(make_cluster):
    cluster = make_cluster(has_disk_faults=True)
    assert cluster.connect_primary().run_command("SET", "key", "value") == b"OK"
    cluster.verify_replicas()
    time.sleep(1)  # The empty frame that follows the last write is flushed too.
    return cluster


@pytest.mark.parametrize("fault", ["stall", "stall_sync", "fail_write"])
def test_can_stop_notices_the_faulty_disk_of_an_idle_spare(make_cluster, fault):
    cluster = start_idle_cluster(make_cluster)

    def run_can_stop():
        return cluster.run_admin_command("member", "can-stop", "dr1", check=False)

    cluster.disks.set_fault(fault, "dr2", path_prefix="log/")
    wait_until(lambda: cluster.get_node_status("dr2")["disk_fault"], "dr2 reports its disk")
    assert run_can_stop().returncode == 1
    cluster.disks.clear_fault("dr2")
    wait_until(lambda: run_can_stop().returncode == 0, "dr2 is a spare again")


def test_can_stop_notices_the_hung_state_volume_of_a_spare_under_load(make_cluster, start_load):
    cluster = make_cluster(has_disk_faults=True)
    start_load(cluster)

    def run_can_stop():
        return cluster.run_admin_command("member", "can-stop", "dr1", check=False)

    # No prefix selects all the files outside log/ and store/.
    cluster.disks.set_fault("stall_sync", "dr2", path_prefix="write-probe")
    wait_until(lambda: cluster.get_node_status("dr2")["disk_fault"], "dr2 reports its disk")
    assert run_can_stop().returncode == 1
    cluster.disks.clear_fault("dr2")
    wait_until(lambda: run_can_stop().returncode == 0, "dr2 is a spare again")


def test_commits_continue_while_state_volumes_hang(make_cluster):
    cluster = start_idle_cluster(make_cluster)
    names = [*DR_NODES, "main1"]
    cluster.disks.set_fault("stall_sync", *names, path_prefix="write-probe")
    wait_until(
        lambda: all(cluster.get_node_status(name)["disk_fault"] for name in names),
        "the nodes report their state volumes",
    )
    result = cluster.run_admin_command("switchover", "--to", "main2", check=False)
    assert result.returncode != 0

    def is_write_confirmed():
        with contextlib.suppress(OSError):
            return cluster.connect_primary().run_command("SET", "key", "new") == b"OK"

    wait_until(is_write_confirmed, "a write is confirmed")
    cluster.disks.clear_fault(*names)


def test_failover_after_the_disks_of_idle_dr_nodes_hang(make_cluster):
    cluster = start_idle_cluster(make_cluster)
    cluster.disks.set_fault("stall", *DR_NODES)

    def would_fail_over(status):
        faulty_names = {node["name"] for node in status["nodes"] if node["disk_fault"]}
        return faulty_names == set(DR_NODES) and not status["failover_blocker"]

    cluster.wait_for_status(would_fail_over, "the standbys have saved the freeze")
    cluster.kill_processes("main1")
    cluster.wait_for_status(lambda status: status["primary"] in MAIN_STANDBYS, "a standby is promoted")


def test_one_unwritable_probe_block_is_no_disk_fault(make_cluster):
    cluster = make_cluster(has_disk_faults=True)
    cluster.disks.set_fault("fail_write", "dr1", path_prefix="log")
    wait_until(lambda: cluster.get_node_status("dr1")["disk_fault"], "the failure of every write is a fault")
    cluster.disks.set_fault("fail_write", "dr1", path_prefix="log/write-probe")
    wait_until(lambda: not cluster.get_node_status("dr1")["disk_fault"], "the fault has ended")


def test_switchover_waits_for_the_saves_of_dr_nodes_that_stay_reachable(make_cluster):
    cluster = start_idle_cluster(make_cluster)
    cluster.disks.set_fault("stall_sync", *DR_NODES, path_prefix="state")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        try:
            switchover = executor.submit(cluster.run_admin_command, "switchover", "--to", "main2")
            wait_until(lambda: all("fence_epoch=2" in cluster.read_log(name) for name in DR_NODES),
                       "the dr nodes have received the fence")
            time.sleep(3)  # Longer than the timeouts of a silent node and of a stalled operation.
            assert all(cluster.get_node_status(name)["reachable"] for name in DR_NODES)
        finally:
            cluster.disks.clear_fault(*DR_NODES)
        switchover.result()
    assert cluster.wait_until_writable()["primary"] == "main2"


def test_old_primary_stays_reachable_while_its_truncation_hangs(make_cluster, start_load):
    cluster = make_cluster("--intra-site-links", has_disk_faults=True)
    load = start_load(cluster)
    writer = cluster.open_connection("main1")
    cluster.change_link("main1", "all", "--cut")
    cluster.disks.set_fault("stall", "main1", path_prefix="log/")
    writer.send_command("SET", "key", "void")
    cluster.wait_for_new_epoch(1)
    cluster.change_link("main1", "all", "--heal")
    wait_until(lambda: "dropping the void log" in cluster.read_log("main1"), "main1 truncates its log")
    time.sleep(2)  # Longer than the timeout of a silent node.
    assert cluster.get_node_status("main1")["reachable"]
    cluster.disks.clear_fault("main1")
    load.finish_and_verify()
