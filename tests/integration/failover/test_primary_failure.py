"""The primary fails under load. Every test ends by checking all confirmed transfers and all replicas."""

import concurrent.futures
import time

import pytest

from ..support.cluster import FAST_FAILOVER_SETTINGS, SLOW_PRIMARY_SETTINGS, STANDBYS
from ..support.load import read_available_reply
from ..support.http import fetch_metrics
from ..support.polling import wait_until
from ..support.resp import get_error_code, is_position


def wait_for_failover(cluster, load):
    """Waits until a node other than main1 confirms transfers."""
    cluster.wait_for_status(lambda status: status["writable"] and status["primary"] != "main1",
                            "another node is a writable primary")
    load.wait_for_confirmations()


def test_killed_primary_is_replaced_and_rejoins(cluster, load):
    cluster.kill_processes("main1")
    wait_for_failover(cluster, load)
    assert cluster.get_status()["primary"] == "main2"
    cluster.start_processes("main1")
    load.finish_and_verify()
    load.assert_readable("main1")


def test_bench_loses_nothing_when_primary_is_killed(cluster):
    start_lsn = cluster.get_node_status("main1")["commit_lsn"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        bench = executor.submit(cluster.run_json_command, "bench", "--rate", 2000, "--seconds", 8)
        wait_until(lambda: bench.done() or cluster.get_node_status("main1")["commit_lsn"] > start_lsn + 4e6,
                   "the bench has written 4 MB")
        cluster.kill_processes("main1")
    report = bench.result()
    assert (report["error_count"], report["wrong_count"], report["failover_count"]) == (0, 0, 1)
    cluster.start_processes("main1")
    cluster.verify_replicas()


def test_short_pause_causes_no_failover(make_cluster, start_load):
    cluster = make_cluster(settings=SLOW_PRIMARY_SETTINGS)
    load = start_load(cluster)
    old_status = cluster.get_status()
    cluster.pause_processes("main1")
    time.sleep(3)
    cluster.resume_processes("main1")
    load.assert_writes_flow(seconds=7)
    assert cluster.get_status()["epoch"] == old_status["epoch"]
    load.finish_and_verify()


def test_short_pause_causes_one_failover_with_the_default_timeout(make_cluster, start_load):
    cluster = make_cluster(settings=FAST_FAILOVER_SETTINGS)
    load = start_load(cluster)
    old_status = cluster.get_status()
    cluster.pause_processes(old_status["primary"])
    time.sleep(3)
    cluster.resume_processes(old_status["primary"])
    load.assert_writes_flow(seconds=3)
    status = cluster.wait_until_healthy()
    assert status["epoch"] == old_status["epoch"] + 1
    assert status["primary"] != old_status["primary"]
    load.finish_and_verify()


def test_primary_that_resumes_after_long_pause_confirms_and_reads_nothing(cluster, load):
    writer, reader = cluster.open_connection("main1"), cluster.open_connection("main1")
    assert writer.run_command("SET", "key", "old") == b"OK"
    assert reader.run_command("GET", "key") == b"old"
    cluster.pause_processes("main1")
    resume_time = time.monotonic() + 60
    wait_for_failover(cluster, load)
    assert cluster.connect_primary().run_command("SET", "key", "new") == b"OK"
    writer.send_command("SET", "key", "deposed")
    reader.send_command("GET", "key")
    load.assert_writes_flow(seconds=resume_time - time.monotonic())
    epoch = cluster.get_status()["epoch"]

    cluster.resume_processes("main1")
    write_reply, read_reply = (read_available_reply(connection, 30) for connection in (writer, reader))
    assert write_reply is None or get_error_code(write_reply) in ("UNKNOWN", "READONLY", "NOQUORUM")
    assert read_reply in (None, b"new") or get_error_code(read_reply)
    load.finish_and_verify()
    assert cluster.get_status()["epoch"] == epoch
    assert cluster.connect_primary().run_command("GET", "key") == b"new"


@pytest.mark.parametrize("source, target", [("main1", "all"), ("all", "main1")], ids=["outbound", "inbound"])
def test_primary_cut_off_one_way_is_replaced(cluster, load, source, target):
    cluster.change_link(source, target, "--cut", "--one-way")
    wait_for_failover(cluster, load)
    cluster.change_link(source, target, "--heal")
    load.finish_and_verify()


def test_restarted_primary_does_not_resume_its_epoch(cluster, load):
    old_epoch = cluster.get_status()["epoch"]
    cluster.pause_processes("monitors")  # No monitor sees the crash, only the new incarnation.
    cluster.kill_processes("main1")
    cluster.start_processes("main1")
    load.assert_writes_blocked(seconds=1)
    cluster.resume_processes("monitors")
    cluster.wait_for_new_epoch(old_epoch)
    load.finish_and_verify()


@pytest.mark.parametrize("fault", ["stall", "full", "fail_write"])
def test_primary_with_faulty_disk_is_replaced(make_cluster, start_load, fault):
    cluster = make_cluster(has_disk_faults=True)
    load = start_load(cluster)
    cluster.disks.set_fault(fault, "main1")
    wait_for_failover(cluster, load)
    cluster.disks.clear_all_faults()
    if fault == "fail_write":
        cluster.start_processes("main1")  # An I/O error may end the process.
    load.finish_and_verify()


def test_failed_fdatasync_ends_primary(make_cluster, start_load):
    cluster = make_cluster(has_power_loss=True)
    load = start_load(cluster)
    cluster.disks.set_fault("fail_sync", "main1")
    wait_until(lambda: "main1" not in cluster.list_running("node"), "main1 has exited")
    wait_for_failover(cluster, load)
    assert cluster.disks.drop_unsynced_writes("main1") > 0
    cluster.disks.clear_all_faults()
    cluster.start_processes("main1")
    load.finish_and_verify()


def test_former_primary_drops_only_its_void_tail(cluster, load):
    connection = cluster.open_connection("main1")
    cluster.kill_processes(*STANDBYS[:3])
    cluster.change_link("main1", "dr", "--cut")
    connection.send_command("TRANSFER", "void", "load0", "load1", 1)
    assert not is_position(read_available_reply(connection, timeout=1))
    metrics = fetch_metrics(cluster, "main1")  # A monitor in dr has only the heartbeat from before the cut.
    assert metrics['node_lsn_bytes{stage="flushed"}'] > metrics['node_lsn_bytes{stage="commit"}']
    cluster.kill_processes("main1", "link")  # The emulator must not deliver the tail after the cut.
    cluster.change_link("main1", "dr", "--heal")
    cluster.start_processes("link", *STANDBYS[:3])
    wait_for_failover(cluster, load)
    cluster.start_processes("main1")
    load.finish_and_verify()
    position = load.confirmed_transfers[-1].position
    assert cluster.open_connection("main1").run_command("AFTER", position, "TRANSFER.GET", "void") is None


def test_consecutive_failovers_with_node_that_misses_them(cluster, load):
    cluster.kill_processes("dr2")
    for _ in range(5):
        status = cluster.wait_until_writable()
        cluster.kill_processes(status["primary"])
        cluster.wait_for_new_epoch(status["epoch"])
        cluster.start_processes(status["primary"])
        load.wait_for_confirmations(count=1)
    cluster.start_processes("dr2")
    load.finish_and_verify()
    load.assert_readable("dr2")
