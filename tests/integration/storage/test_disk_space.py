"""Log retention, payload expiry and full disks."""

import time

import pytest

from ..support.cluster import NODES
from ..support.damage import assert_node_payloads, list_nodes_with_replaced_store
from ..support.http import fetch_metrics
from ..support.polling import wait_until
from ..support.resp import get_error_code, parse_map
from ..support.storage import (MIB, SHORT_LOG, SMALL_SEGMENTS, TRIM_TIMEOUT, assert_payloads, get_lsn,
                               make_payload, measure_files, read_transfer, write_transfers)


def wait_for_log_size(cluster, names, max_mebibytes):
    wait_until(lambda: all(measure_files(cluster.directory / name, "log/*.log") <= max_mebibytes * MIB
                           for name in names),
               f"each log is within {max_mebibytes} MiB", TRIM_TIMEOUT, interval=0.2)


def test_absent_standby_keeps_at_most_max_log_bytes(make_cluster):
    cluster = make_cluster(settings=SHORT_LOG | {"storage.payload_storage": "blob"})
    cluster.kill_processes("dr2")
    connection = cluster.connect_primary()
    positions = write_transfers(connection, "old", mebibytes=24)
    wait_for_log_size(cluster, set(NODES) - {"dr2"}, max_mebibytes=12)

    assert get_error_code(connection.run_command("LOG.READ", "0-0")) == "TRIMMED"
    assert get_error_code(connection.run_command("LOG.READ", positions["old-0"])) == "TRIMMED"
    page = connection.run_command("LOG.READ", positions["old-700"], "COUNT", 1)  # About 2 MiB before the end.
    assert parse_map(page[0])["position"] == positions["old-701"]
    assert_payloads(connection, positions)


def test_log_is_kept_for_an_absent_standby_until_it_returns(make_cluster):
    cluster = make_cluster(settings=SMALL_SEGMENTS | {"storage.payload_storage": "blob",
                                                      "storage.min_log_bytes": "0B"})
    old_positions = write_transfers(cluster.connect_primary(), "old", mebibytes=4)
    cluster.verify_replicas()
    cluster.kill_processes("dr2")
    positions = write_transfers(cluster.connect_primary(), "new", mebibytes=12)
    wait_until(lambda: cluster.get_node_status("main1")["log_start_lsn"] > get_lsn(old_positions["old-0"]),
               "the log that every member has is trimmed", TRIM_TIMEOUT, interval=0.2)
    assert cluster.get_node_status("main1")["log_start_lsn"] < get_lsn(positions["new-0"])

    cluster.start_processes("dr2")
    wait_for_log_size(cluster, NODES, max_mebibytes=4)
    assert_payloads(cluster.open_connection("dr2"), old_positions | positions)
    assert "rebuilding" not in cluster.read_log("dr2")


def test_idle_nodes_copy_old_payloads_to_blob_files_and_trim_their_logs(make_cluster):
    cluster = make_cluster(settings=SHORT_LOG | {"storage.payload_storage": "log"})
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=40)
    cluster.verify_replicas()
    time.sleep(2)  # Each store applies the rest of its log, so that only the copy changes it afterwards.
    cluster.stop_cluster()

    cluster.start_cluster(settings={"storage.payload_storage": "blob"})
    wait_for_log_size(cluster, NODES, max_mebibytes=12)
    cluster.kill_processes("dr2")
    cluster.start_processes("dr2")
    cluster.wait_until_healthy()
    assert_payloads(cluster.open_connection("dr2"), positions)
    assert "rebuilding" not in cluster.read_log("dr2")


def measure_data(directory):
    return measure_files(directory, "log/*.log") + measure_files(directory, "store/*.blob")


def assert_expired(connection, positions):
    for transfer_id, position in positions.items():
        fields = wait_until(lambda: read_transfer(connection, transfer_id, position),
                            f"{transfer_id} is readable")
        assert (fields["payload"], fields["payload_expired"], fields["amount"]) == (None, 1, 1)


@pytest.mark.parametrize("payload_storage", ["blob", "log"])
def test_payloads_expire_and_outcomes_stay(make_cluster, payload_storage):
    cluster = make_cluster(settings=SHORT_LOG | {"storage.payload_storage": payload_storage,
                                                 "storage.payload_retention": "20s"})
    connection = cluster.connect_primary()
    declined = ("TRANSFER", "declined", "target", "source", 10**6, b"payload")
    positions = write_transfers(connection, "old", mebibytes=24)
    decline = connection.run_command(*declined)
    assert get_error_code(decline) == "DECLINED"
    last_id = list(positions)[-1]
    assert_payloads(connection, {last_id: positions[last_id]})
    assert all(measure_files(cluster.directory / name) > 20 * MIB for name in ("main1", "dr1"))

    wait_until(lambda: read_transfer(connection, last_id, positions[last_id])["payload"] is None,
               "the payloads have expired", TRIM_TIMEOUT, interval=0.5)
    wait_until(lambda: all(measure_data(cluster.directory / name) <= 6 * MIB for name in NODES),
               "the space is free", TRIM_TIMEOUT)
    cluster.wipe_processes("dr2")
    cluster.kill_processes("main1")
    cluster.start_processes("main1", "dr2")
    cluster.verify_replicas()
    for name in NODES:
        assert_expired(cluster.open_connection(name), positions)

    connection = cluster.connect_primary()
    retry = ("TRANSFER", "old-0", "source", "target", 1)
    assert connection.run_command(*retry, make_payload("old-0")) == positions["old-0"]
    assert get_error_code(connection.run_command(*retry, b"other")) == "CONFLICT"
    assert connection.run_command(*declined) == decline
    assert parse_map(connection.run_command("ACCOUNT.GET", "target"))["balance"] == len(positions)
    assert_payloads(connection, write_transfers(connection, "new", mebibytes=1))


@pytest.mark.parametrize("names", [NODES, ("dr1", "dr2")], ids=["every_node", "remote_site"])
def test_full_disks_refuse_writes_until_space_returns(make_cluster, start_load, names):
    cluster = make_cluster(settings=SMALL_SEGMENTS, has_disk_faults=True)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=2)
    load = start_load(cluster)
    cluster.disks.set_fault("full", *names)
    status = cluster.wait_for_status(
        lambda status: not status["writable"] and all(
            node["disk_fault"] for node in status["nodes"] if node["name"] in names), "the disks are full")
    connection = cluster.open_connection(status["primary"])
    assert get_error_code(connection.run_command("SET", "refused", "1")) == "NOQUORUM"
    load.assert_writes_blocked(seconds=7)
    assert_payloads(connection, positions)
    assert set(cluster.list_running("node")) == set(NODES)

    cluster.disks.clear_all_faults()
    load.finish_and_verify()
    assert cluster.connect_primary().run_command("GET", "refused") is None
    assert not list_nodes_with_replaced_store(cluster)


def test_node_is_full_if_only_the_file_system_of_its_state_is(make_cluster):
    cluster = make_cluster(has_disk_faults=True)

    def is_full():
        return "full" in (cluster.get_node_status("dr2")["disk_fault"] or "")

    def run_can_stop():
        return cluster.run_admin_command("member", "can-stop", "dr1", check=False).returncode

    for fault in ("full", "report_no_inodes", "report_read_only"):
        cluster.disks.set_fault(fault, "dr2", path_prefix="./")
        wait_until(is_full, f"dr2 is full after {fault}")
        wait_until(lambda: run_can_stop() == 1, "dr1 cannot stop")
        cluster.disks.clear_all_faults()
        wait_until(lambda: not is_full() and run_can_stop() == 0, "dr1 can stop")


@pytest.mark.parametrize("name", ["main1", "dr1"])
@pytest.mark.parametrize("fault", ["full", "fail_write", "fail_sync"])
def test_store_resumes_after_a_failed_flush(make_cluster, start_load, fault, name):
    cluster = make_cluster(settings=SMALL_SEGMENTS, has_disk_faults=True)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=2)
    load = start_load(cluster)
    backup_command = ("backup", "--to", cluster.directory / "backups", "--node", name)  # It forces a flush.
    cluster.disks.set_fault(fault, name, path_prefix="store")
    assert cluster.run_admin_command(*backup_command, check=False).returncode != 0
    assert (name in cluster.list_running("node")) == (fault != "fail_sync")
    if fault != "fail_sync":
        try:
            assert_payloads(cluster.open_connection(name), positions)
        except ConnectionError:  # A primary that is replaced closes its connections, once.
            assert name == "main1" and cluster.wait_for_new_epoch(1)["primary"] != name
            assert_payloads(cluster.open_connection(name), positions)
        assert "reopen the store" not in cluster.read_log(name)
        wait_until(lambda: "full" in (cluster.get_node_status(name)["disk_fault"] or ""),
                   f"status shows the fault of {name}")

    cluster.disks.clear_all_faults()
    if fault == "fail_sync":
        cluster.start_processes(name)
    wait_until(lambda: cluster.run_admin_command(*backup_command, check=False).returncode == 0,
               f"{name} flushes its store", interval=0.5)
    load.finish_and_verify()
    assert not list_nodes_with_replaced_store(cluster)


def test_node_joins_without_its_store_until_it_has_space_to_open_it(make_cluster):
    cluster = make_cluster(settings=SMALL_SEGMENTS, has_disk_faults=True)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=2)
    cluster.kill_processes("dr1")
    cluster.disks.set_fault("full", "dr1")
    cluster.start_processes("dr1")
    wait_until(lambda: cluster.get_node_status("dr1").get("disk_fault"), "dr1 reports its full disk")
    metrics = fetch_metrics(cluster, "dr1")
    cluster.disks.clear_all_faults()
    assert metrics["node_healthy"] == metrics["node_store_corrupt"] == 0
    assert metrics['node_disk_size_bytes{directory="store"}'] > 0
    assert_node_payloads(cluster, "dr1", positions)
    cluster.verify_replicas()
    assert not list_nodes_with_replaced_store(cluster)


def test_node_survives_a_failure_to_measure_free_space(make_cluster):
    cluster = make_cluster(settings=SMALL_SEGMENTS, has_disk_faults=True)
    for _ in range(4):
        assert cluster.connect_primary().run_command("SET", "trimmable", bytes(MIB)) == b"OK"
    cluster.verify_replicas()
    cluster.disks.set_fault("fail_statvfs", "dr2")
    wait_until(lambda: cluster.read_log("dr2").count("cannot measure the free space") >= 4,
               "the failure has lasted as long as a node with little space takes to trim its log")
    assert cluster.get_node_status("dr2")["log_start_lsn"] == 0
    cluster.disks.clear_fault("dr2")
    positions = write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    assert_payloads(cluster.open_connection("dr2"), positions)
