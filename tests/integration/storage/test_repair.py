"""Damage in a node's old log is found and repaired from a peer. A corrupt store is replaced."""

import contextlib
import itertools
import time

import pytest

from ..support.cluster import NODES
from ..support.damage import (assert_node_payloads, count_data_losses, flush_stores, has_replaced_store,
                              list_nodes_with_replaced_store)
from ..support.polling import wait_until
from ..support.resp import get_error_code, parse_map
from ..support.storage import (SMALL_SEGMENTS, assert_payloads, damage_payload, find_segment, flip_bit,
                               get_lsn, list_segments, make_payload, read_transfer, wait_until_flushed,
                               write_transfers)

LOG_PAYLOADS = SMALL_SEGMENTS | {"storage.payload_storage": "log"}
NO_SCRUBBER = LOG_PAYLOADS | {"storage.scrub_rate": "0B"}
FAST_SCRUBBER = LOG_PAYLOADS | {"storage.scrub_interval": "1s"}
OLD_ID = "old-40"  # In the second segment or later, and not in the last.


def fill_cluster(cluster, mebibytes=6):
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes)
    wait_until_flushed(cluster, list(positions.values())[-1])
    return positions


def stop_with_applied_log(cluster):
    """The restarted nodes have no cached frames, and read no old segment when they start."""
    cluster.run_admin_command("verify")
    time.sleep(2.5)  # A batch that is not full is applied within a second.
    cluster.stop_cluster()


def restart_cluster(cluster):
    cluster.run_cluster_command("up")
    return cluster.wait_until_healthy()


def get_health(cluster, name):
    return cluster.get_node_status(name)["log_health"]


def wait_for_repair(cluster, name, segment_count=1):
    def is_repaired():
        health = get_health(cluster, name)
        return health["repaired_segment_count"] >= segment_count and health["damaged_segment_count"] == 0

    wait_until(is_repaired, f"{name} has repaired its log", interval=0.1)
    assert "the log is damaged at lsn=" in cluster.read_log(name)
    assert "replaced the" not in cluster.read_log(name)


def read_payload(cluster, name, positions):
    assert read_transfer(cluster.open_connection(name), OLD_ID, positions[OLD_ID]) is None


def read_log_page(cluster, name, positions):
    reply = cluster.open_connection(name).run_command("LOG.READ", positions["old-39"], "COUNT", 1)
    assert get_error_code(reply) == ("TRYAGAIN" if name == cluster.get_status()["primary"] else "REDIRECT")


def compute_digest(cluster, name, positions):
    assert cluster.run_json_command("verify", check=False)["unverified_nodes"] == [name]


@pytest.mark.parametrize("name", ["main1", "dr1"])
@pytest.mark.parametrize("read_damaged_log", [read_payload, read_log_page, compute_digest])
def test_failed_read_starts_a_repair(make_cluster, name, read_damaged_log):
    cluster = make_cluster(settings=NO_SCRUBBER)
    positions = fill_cluster(cluster)
    stop_with_applied_log(cluster)
    damage_payload(cluster, name, OLD_ID, positions[OLD_ID])
    epoch = restart_cluster(cluster)["epoch"]
    assert get_health(cluster, name)["repaired_segment_count"] == 0

    read_damaged_log(cluster, name, positions)
    wait_for_repair(cluster, name)
    assert_payloads(cluster.open_connection(name), positions)
    page = cluster.open_connection(name).run_command("LOG.READ", positions["old-39"], "COUNT", 1)
    assert parse_map(page[0])["position"] == positions[OLD_ID]
    cluster.verify_replicas()
    assert cluster.get_status()["epoch"] == epoch


def stop_and_damage_sources_of_dr2(cluster):
    """Each possible source loses an early and a late frame. Returns the positions by transfer id."""
    positions = fill_cluster(cluster, mebibytes=10)
    stop_with_applied_log(cluster)
    for name, first_index in itertools.product(set(NODES) - {"dr2"}, (20, 120)):
        transfer_id = f"old-{first_index + 20 * NODES.index(name)}"
        damage_payload(cluster, name, transfer_id, positions[transfer_id])
    return positions


def test_empty_node_catches_up_although_its_source_is_damaged(make_cluster):
    cluster = make_cluster(settings=NO_SCRUBBER)
    positions = stop_and_damage_sources_of_dr2(cluster)
    restart_cluster(cluster)  # First, because a new epoch can change dr2's source just before its damage.
    assert not any(get_health(cluster, name)["repaired_segment_count"] for name in NODES)
    cluster.wipe_processes("dr2")
    cluster.start_processes("dr2")
    cluster.wait_until_healthy()
    assert_payloads(cluster.open_connection("dr2"), positions)
    wait_until(lambda: any(get_health(cluster, name)["repaired_segment_count"] for name in NODES),
               "a source has repaired its log")


def test_empty_node_catches_up_from_damaged_sources_while_the_cluster_starts(make_cluster):
    """The new epoch changes dr2's source, so a few runs meet no damage and need no repair."""
    cluster = make_cluster(settings=NO_SCRUBBER)
    positions = stop_and_damage_sources_of_dr2(cluster)
    cluster.wipe_processes("dr2")
    restart_cluster(cluster)
    assert_payloads(cluster.open_connection("dr2"), positions)


def test_replay_continues_after_a_repair(make_cluster):
    cluster = make_cluster(settings=NO_SCRUBBER)
    cluster.run_admin_command("replay", "pause", "--node", "dr1")
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=72)  # More than the frame cache.
    wait_until_flushed(cluster, list(positions.values())[-1])
    damage_payload(cluster, "dr1", OLD_ID, positions[OLD_ID])
    cluster.run_admin_command("replay", "resume", "--node", "dr1")
    wait_for_repair(cluster, "dr1")
    cluster.verify_replicas()


def zero_blocks(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset // 4096 * 4096)
        file.write(bytes(100 * 4096))


def truncate_file(path, offset):
    with open(path, "r+b") as file:
        file.truncate(offset)


@pytest.mark.parametrize("damage_file", [flip_bit, zero_blocks, truncate_file])
def test_scrubber_repairs_primary_and_standby_under_load(make_cluster, start_load, damage_file):
    cluster = make_cluster(settings=FAST_SCRUBBER)
    positions = fill_cluster(cluster)
    load = start_load(cluster)
    epoch = cluster.get_status()["epoch"]
    for name in ("main1", "dr1"):
        damage_file(*find_segment(cluster, name, get_lsn(positions[OLD_ID]) - 1000))
    for name in ("main1", "dr1"):
        wait_for_repair(cluster, name)
        assert get_health(cluster, name)["scrub_time"]
    load.finish_and_verify()
    assert cluster.get_status()["epoch"] == epoch
    cluster.stop_cluster()
    for name in ("main1", "dr1"):
        cluster.verify_log_files(name)


def test_missing_segment_is_restored_over_tls(make_cluster):
    cluster = make_cluster("--tls", settings=FAST_SCRUBBER)
    positions = fill_cluster(cluster)
    stop_with_applied_log(cluster)
    list_segments(cluster, "dr1")[2].unlink()
    restart_cluster(cluster)
    wait_for_repair(cluster, "dr1")
    assert_payloads(cluster.open_connection("dr1"), positions)
    cluster.verify_replicas()


def test_missing_first_payload_segment_is_copied_with_a_new_store(make_cluster):
    cluster = make_cluster(settings=NO_SCRUBBER)
    positions = fill_cluster(cluster)
    stop_with_applied_log(cluster)
    find_segment(cluster, "dr1", get_lsn(positions["old-0"]) - 1)[0].unlink()
    restart_cluster(cluster)
    assert_node_payloads(cluster, "dr1", positions)


def test_damage_is_reported_until_a_peer_has_an_intact_copy(make_cluster):
    cluster = make_cluster(settings=FAST_SCRUBBER)
    positions = fill_cluster(cluster)
    flush_stores(cluster)
    stop_with_applied_log(cluster)
    for name in NODES:
        damage_payload(cluster, name, OLD_ID, positions[OLD_ID])
    restart_cluster(cluster)
    cluster.wait_for_status(
        lambda status: all(node["log_health"]["repair_error"] for node in status["nodes"]),
        "every node reports that it cannot repair its log")
    assert "LOG DAMAGED: at LSN" in cluster.run_admin_command("status").stdout
    assert cluster.connect_primary().run_command("TRANSFER.GET", OLD_ID).code == "TRYAGAIN"
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)

    damage_payload(cluster, "dr2", OLD_ID, positions[OLD_ID])
    for name in NODES:
        wait_for_repair(cluster, name)
    fields = parse_map(cluster.connect_primary().run_command("TRANSFER.GET", OLD_ID))
    assert fields["payload"] == make_payload(OLD_ID)
    cluster.verify_replicas()


@pytest.mark.parametrize("transfer_id", ["old-0", "old-31"])
def test_applied_damage_in_the_last_segment_keeps_the_node(make_cluster, transfer_id):
    cluster = make_cluster(settings=NO_SCRUBBER | {"storage.segment_bytes": "8MiB"})
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    stop_with_applied_log(cluster)
    damage_payload(cluster, "main1", transfer_id, positions[transfer_id])
    loss_count = count_data_losses(cluster, "main1")
    restart_cluster(cluster)
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    wait_for_repair(cluster, "main1")
    assert count_data_losses(cluster, "main1") == loss_count
    assert_payloads(cluster.open_connection("main1"), positions)
    cluster.stop_cluster()
    cluster.verify_log_files("main1")


def assert_store_is_replaced(cluster, name, positions):
    wait_until(lambda: has_replaced_store(cluster, name), f"{name} has replaced its store")
    cluster.verify_replicas()
    assert "the store is corrupt" in cluster.read_log(name)
    assert_payloads(cluster.open_connection(name), positions)
    assert cluster.read_log(name).count("replaced the") == 1
    assert count_data_losses(cluster, name) == 1


def test_store_that_is_corrupt_at_start_is_replaced(make_cluster):
    cluster = make_cluster(settings=SMALL_SEGMENTS)
    positions = fill_cluster(cluster)
    stop_with_applied_log(cluster)
    flip_bit(next((cluster.directory / "main1/store").glob("MANIFEST-*")), 20)
    restart_cluster(cluster)
    assert_store_is_replaced(cluster, "main1", positions)


def damage_table(cluster, name, content):
    """Flips a bit in the first data block of the table file that holds `content`."""
    flip_bit(find_store_file(cluster, name, "*.sst", content), 30)


@pytest.mark.parametrize("name", ["main1", "dr1"])
def test_store_that_is_corrupt_at_a_read_is_replaced(make_cluster, start_load, name):
    cluster = make_cluster(settings=SMALL_SEGMENTS)
    positions = fill_cluster(cluster)
    stop_with_applied_log(cluster)
    damage_table(cluster, name, b"old-0")  # No background job reads a single file of transfers.
    restart_cluster(cluster)
    load = start_load(cluster)
    assert "corrupt" not in cluster.read_log(name)

    command = ("AFTER", positions["old-0"], "TRANSFER.GET", "old-0")
    assert get_error_code(cluster.open_connection(name).run_command(*command)) in ("TRYAGAIN", "REDIRECT")
    assert_store_is_replaced(cluster, name, positions)
    load.finish_and_verify()
    assert parse_map(cluster.open_connection(name).run_command(*command))["payload"] == make_payload("old-0")


@pytest.mark.parametrize("name", ["main1", "dr1"])
def test_store_that_is_corrupt_when_its_accounts_are_loaded_is_replaced(make_cluster, name):
    cluster = make_cluster(settings=SMALL_SEGMENTS)
    positions = fill_cluster(cluster, mebibytes=1)
    position = cluster.connect_primary().run_command("ACCOUNT.CREATE", "dormant", "BALANCE", 7)
    stop_with_applied_log(cluster)
    damage_table(cluster, name, b"dormant")
    restart_cluster(cluster)
    assert_store_is_replaced(cluster, name, positions)
    reply = cluster.open_connection(name).run_command("AFTER", position, "ACCOUNT.GET", "dormant")
    assert parse_map(reply)["balance"] == 7


@pytest.mark.parametrize("content, operation", [(b"stored value", "background job"),
                                                (b"old-0", "scan of the transfer ids")])
def test_store_that_is_corrupt_in_a_background_job_is_replaced(make_cluster, content, operation):
    cluster = make_cluster(settings=SMALL_SEGMENTS)
    positions = fill_cluster(cluster)
    value = b"stored value " * 10
    assert cluster.connect_primary().run_command("SET", "key", value) == b"OK"
    stop_with_applied_log(cluster)
    damage_table(cluster, "dr1", content)  # After a restart, one file is compacted and the other is scanned.
    (cluster.directory / "dr1/store/filter-000000.part").unlink()  # The ids are scanned only without it.
    restart_cluster(cluster)
    position = write_transfers(cluster.connect_primary(), "new", mebibytes=1)["new-0"]
    assert_store_is_replaced(cluster, "dr1", positions)
    assert f"the store is corrupt: RocksDB {operation} failed" in cluster.read_log("dr1")
    assert cluster.open_connection("dr1").run_command("AFTER", position, "GET", "key") == value


def find_store_file(cluster, name, pattern, content):
    return next(path for path in (cluster.directory / name / "store").glob(pattern)
                if content in path.read_bytes())


@pytest.mark.parametrize("pattern, content", [("*.blob", make_payload(OLD_ID)), ("*.sst", b"old-0")],
                         ids=["blob", "table"])
def test_scrubber_finds_damage_in_a_store_file_that_nothing_reads(make_cluster, pattern, content):
    cluster = make_cluster(settings=FAST_SCRUBBER | {"storage.payload_storage": "blob"})
    positions = fill_cluster(cluster)
    stop_with_applied_log(cluster)
    path = find_store_file(cluster, "dr1", pattern, content)
    flip_bit(path, path.read_bytes().index(content))
    restart_cluster(cluster)
    assert_store_is_replaced(cluster, "dr1", positions)
    assert "the store is corrupt: RocksDB verification failed" in cluster.read_log("dr1")
    assert list_nodes_with_replaced_store(cluster) == ["dr1"]


def test_scrubber_skips_a_store_file_that_it_cannot_open_and_finds_a_missing_one(make_cluster):
    cluster = make_cluster(settings=FAST_SCRUBBER | {"storage.payload_storage": "blob"})
    positions = fill_cluster(cluster)
    stop_with_applied_log(cluster)
    blob_path = find_store_file(cluster, "dr1", "*.blob", make_payload(OLD_ID))
    restart_cluster(cluster)
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    stop_with_applied_log(cluster)
    table_path = find_store_file(cluster, "dr1", "*.sst", b"new-0")
    assert int(blob_path.stem) < int(table_path.stem)
    restart_cluster(cluster)

    link_path = blob_path.with_name("link")
    link_path.symlink_to(blob_path.name)
    link_path.replace(blob_path)  # A link to itself gives ELOOP; permissions would not stop root.
    wait_until(lambda: f"the scrubber skips {blob_path}" in cluster.read_log("dr1"), "dr1 has skipped it")
    assert "corrupt" not in cluster.read_log("dr1")

    table_path.unlink()  # RocksDB keeps it open, and so does not notice.
    assert_store_is_replaced(cluster, "dr1", positions)
    assert "the store is corrupt: RocksDB verification failed" in cluster.read_log("dr1")
    assert f"{table_path}: No such file" in cluster.read_log("dr1")


@pytest.mark.parametrize("settings", [FAST_SCRUBBER, NO_SCRUBBER], ids=["scrubber", "client"])
def test_store_is_replaced_for_an_unreadable_file_but_not_for_an_unreadable_disk(make_cluster, settings):
    cluster = make_cluster(settings=settings, has_disk_faults=True)
    positions = fill_cluster(cluster)
    stop_with_applied_log(cluster)
    restart_cluster(cluster)
    path = find_store_file(cluster, "dr1", "*.sst", b"old-0")
    cluster.disks.set_fault("fail_read", "dr2", path_prefix="store")
    cluster.disks.set_fault("fail_read", "dr1", path_prefix=f"store/{path.name}")

    def has_found_corruption():
        if settings is NO_SCRUBBER:
            for name in ("dr2", "dr1"):
                with contextlib.suppress(OSError):
                    read_transfer(cluster.open_connection(name), "old-0", positions["old-0"])
        return "remain unreadable" in cluster.read_log("dr1")

    wait_until(has_found_corruption, "dr1 has found its store corrupt", interval=0.2)
    cluster.disks.clear_fault("dr1")
    time.sleep(2)  # Both faults began together, so dr2 would have followed by now.
    has_found_corruption()
    cluster.disks.clear_fault("dr2")
    assert_store_is_replaced(cluster, "dr1", positions)
    assert "corrupt" not in cluster.read_log("dr2")
    assert_payloads(cluster.open_connection("dr2"), positions)
