"""An unreadable block in the log of the only available remote node."""

import contextlib
import re

import pytest

from ..support.cluster import BINARY, DR_NODES
from ..support.known_bugs import expect_known_bug
from ..support.polling import wait_until
from ..support.storage import (MIB, assert_payloads, find_segment, flip_bit, get_lsn, list_segments,
                               wait_until_flushed, write_transfers)
from ..failover.test_identity import TWO_NODES
from .test_manifest_damage import find_manifest
from .test_open_unopened_bugs import (assert_node_payloads, confirm_write, make_sector_unreadable,
                                      start_unopened_node, write_old_transfers)
from .test_shared_damage import list_reset_nodes
from .test_unopened_log_tail import THREE_SITES, assert_confirmed_values, lose_log_tail_on_standbys
from .test_unopened_node import flush_store, start_with_damaged_manifests

BLOCK_BYTES = 4096
# A node retries a failed read for 10 s, and logs its blocker only every 10 s.
BLOCKER_TIMEOUT = 60


def wait_until_reopened(cluster, name):
    cluster.wait_for_status(
        lambda status: any(node["name"] == name and node["reachable"] for node in status["nodes"])
        and "cannot open its data" in cluster.read_log(name), f"{name} has opened", timeout=BLOCKER_TIMEOUT)


def remove_store_files(cluster, name):
    """Afterwards all the log of the stopped node `name` is unapplied."""
    for path in (cluster.directory / name / "store").iterdir():
        if path.is_file() and path.name != "owner":
            path.unlink()


def stop_node_with_pending_write(cluster, name):
    """Kills `name`, the last remote node that runs, once the primary has logged a write that it lacks."""
    primary = cluster.wait_until_writable()["primary"]
    cluster.disks.set_fault("stall", name, path_prefix="log/0")

    def try_write():  # A stall of any process can make the primary refuse one attempt.
        with contextlib.suppress(OSError):
            cluster.open_connection(primary).send_command("SET", "key", "unconfirmed")
        return any(b"unconfirmed" in path.read_bytes() for path in list_segments(cluster, primary))

    wait_until(try_write, f"{primary} has logged the write", interval=0.2)
    cluster.kill_processes(name)
    cluster.disks.clear_fault(name)


@pytest.mark.parametrize("shorter_name", DR_NODES)
def test_unopened_log_resets_for_one_that_can_read_all_of_it(make_cluster, start_program, shorter_name):
    """dr1 has a bad sector, and the primary has log that neither remote node has."""
    [longer_name] = set(DR_NODES) - {shorter_name}
    cluster = make_cluster(has_disk_faults=True)
    positions, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes(shorter_name)
    new_positions = write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    stop_node_with_pending_write(cluster, longer_name)
    end_lsn = max(map(get_lsn, new_positions.values()))
    make_sector_unreadable(cluster, "dr1", middle_lsn if shorter_name == "dr1" else end_lsn - middle_lsn)
    flip_bit(find_manifest(cluster, "dr2"), 20)
    for name in DR_NODES:
        start_unopened_node(cluster, start_program, name)
    cluster.wait_for_status(lambda status: status["writable"], "writes resume", timeout=BLOCKER_TIMEOUT)
    confirm_write(cluster, "later")
    assert_node_payloads(cluster, "main2", positions | new_positions)


def test_shorter_unopened_log_resets_for_a_longer_unreadable_one(make_cluster, start_program):
    """Every read of the segments of dr1 fails."""
    cluster = make_cluster(has_disk_faults=True)
    positions, _ = write_old_transfers(cluster)
    cluster.kill_processes("dr2")
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cluster.kill_processes("dr1")
    flip_bit(find_manifest(cluster, "dr2"), 20)
    cluster.disks.set_fault("fail_read", "dr1", path_prefix="log/0")
    for name in DR_NODES:
        start_unopened_node(cluster, start_program, name)
    wait_until(lambda: list_reset_nodes(cluster), "a remote node has reset", timeout=BLOCKER_TIMEOUT)
    confirm_write(cluster, "later")
    assert_node_payloads(cluster, "main2", positions)


@pytest.mark.parametrize("dr2_fault", ["manifest", "sector"])
def test_writes_resume_although_each_unopened_remote_node_has_log_that_the_other_lacks(
        make_cluster, start_program, dr2_fault):
    cluster = make_cluster(has_disk_faults=True)
    positions, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes("dr2")
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cluster.kill_processes("dr1")
    make_sector_unreadable(cluster, "dr1", middle_lsn)
    if dr2_fault == "manifest":
        flip_bit(find_manifest(cluster, "dr2"), 20)
    else:
        make_sector_unreadable(cluster, "dr2", middle_lsn + middle_lsn // 2)
    for name in DR_NODES:
        start_unopened_node(cluster, start_program, name)
    wait_until_reopened(cluster, "dr1")
    confirm_write(cluster, "later")
    assert_node_payloads(cluster, "main2", positions)


@pytest.mark.parametrize("block", ["spare", "unused"])
def test_only_remote_node_rejoins_if_the_cut_keeps_its_confirmed_log(make_cluster, start_program, block):
    cluster = make_cluster(has_disk_faults=True)
    positions, _ = write_old_transfers(cluster)
    cluster.kill_processes("dr2")
    if block == "spare":
        cluster.kill_processes("dr1")
        (cluster.directory / "dr1/log/spare-999").write_bytes(bytes(BLOCK_BYTES))
        cluster.disks.set_fault("fail_read", "dr1", path_prefix="log/spare-999")
    else:
        stop_node_with_pending_write(cluster, "dr1")
        make_sector_unreadable(cluster, "dr1", max(map(get_lsn, positions.values())) + 100 * BLOCK_BYTES)
    start_unopened_node(cluster, start_program, "dr1")
    wait_until_reopened(cluster, "dr1")
    confirm_write(cluster, "later")
    assert list_reset_nodes(cluster) == []
    assert_node_payloads(cluster, "dr1", positions)


@pytest.mark.parametrize("block", ["spare", "unapplied"])
def test_only_remote_node_fetches_the_log_that_its_cut_may_remove(make_cluster, start_program, block):
    cluster = make_cluster(has_disk_faults=True)
    positions, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes("dr2")
    stop_node_with_pending_write(cluster, "dr1")
    if block == "spare":
        (cluster.directory / "dr1/log/spare-999").write_bytes(bytes(BLOCK_BYTES))
        cluster.disks.set_fault("fail_read", "dr1", path_prefix="log/spare-999")
    else:
        make_sector_unreadable(cluster, "dr1", middle_lsn)
    start_unopened_node(cluster, start_program, "dr1")
    wait_until_reopened(cluster, "dr1")
    cluster.disks.clear_fault("dr1")
    confirm_write(cluster, "later")
    assert list_reset_nodes(cluster) == []
    assert_node_payloads(cluster, "dr1", positions)


@pytest.mark.parametrize("fault", ["sector", "bit"])
def test_sole_remote_member_keeps_its_log_beyond_the_damage(make_cluster, start_program, fault):
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    positions, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes("dr1")
    remove_store_files(cluster, "dr1")
    if fault == "sector":
        make_sector_unreadable(cluster, "dr1", middle_lsn)
    else:
        flip_bit(*find_segment(cluster, "dr1", middle_lsn))
    start_unopened_node(cluster, start_program, "dr1")

    def find_later_start():
        end_lsns = re.findall(r"started with the log from lsn=\d+ to lsn=(\d+)", cluster.read_log("dr1"))
        return end_lsns[-1] if len(end_lsns) > 1 else None

    end_lsn = int(wait_until(find_later_start, "dr1 has opened", timeout=BLOCKER_TIMEOUT))
    assert end_lsn >= max(map(get_lsn, positions.values()))


def test_approval_of_a_cut_does_not_cover_a_sector_that_fails_during_the_wait(make_cluster, start_program):
    cluster = make_cluster(has_disk_faults=True)
    write_old_transfers(cluster)
    cluster.kill_processes("dr2")
    cluster.kill_processes("dr1")
    remove_store_files(cluster, "dr1")
    # A fault has one path prefix, which the link lets the spare share with the segments.
    (cluster.directory / "dr1/log/0-spare").write_bytes(bytes(BLOCK_BYTES))
    (cluster.directory / "dr1/log/spare-999").symlink_to("0-spare")
    cluster.disks.set_fault("fail_read", "dr1", path_prefix="log/0-spare")
    start_unopened_node(cluster, start_program, "dr1")
    wait_until(lambda: "cannot open its data" in cluster.read_log("dr1"), "dr1 has met the spare")
    cluster.disks.set_fault("fail_read", "dr1", path_prefix="log/0", offset=0)
    wait_until(lambda: list(cluster.directory.glob("dr1/log/0*.damaged-at-0")), "dr1 has cut its log",
               timeout=BLOCKER_TIMEOUT)
    byte_counts = re.findall(r"keeping (\d+) bytes of fetched log", cluster.read_log("dr1"))
    assert max(map(int, byte_counts), default=0) > MIB


def test_unopened_node_keeps_running_while_a_read_of_its_log_tail_blocks(make_cluster, start_program):
    cluster = make_cluster(*THREE_SITES, has_disk_faults=True)
    lose_log_tail_on_standbys(cluster)
    flip_bit(find_manifest(cluster, "a1"), 20)
    start_unopened_node(cluster, start_program, "a1")

    def count_messages():  # The thread that logs them also sends the reports.
        return cluster.read_log("a1").count("cannot open its data")

    wait_until(count_messages, "a1 waits")
    cluster.disks.set_fault("stall_read", "a1", path_prefix="log/0")
    cluster.start_processes("monitors", "b1", "c1")
    wait_until(lambda: cluster.disks.has_stalled_read("a1"), "a1 reads its log for a member")
    message_count = count_messages()
    wait_until(lambda: count_messages() > message_count, "a1 logs again", timeout=BLOCKER_TIMEOUT)
    cluster.disks.clear_fault("a1")
    assert_confirmed_values(cluster)


def test_one_of_two_corrupt_remote_nodes_resets_although_the_longer_log_is_damaged(
        make_cluster, start_program):
    cluster = make_cluster()
    _, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes("dr1")
    write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cluster.kill_processes("dr2")
    flip_bit(*find_segment(cluster, "dr2", middle_lsn))
    start_with_damaged_manifests(cluster, start_program, *DR_NODES)
    wait_until(lambda: list_reset_nodes(cluster)
               or all("no intact member outside site main" in cluster.read_log(name) for name in DR_NODES),
               "one node has reset, or both wait", timeout=BLOCKER_TIMEOUT)
    with expect_known_bug("unreadable-sector-deadlocks-remote-resets"):
        wait_until(lambda: list_reset_nodes(cluster), "one node has reset", timeout=20)


def test_last_holder_opens_after_the_documented_step_for_an_unreadable_sector(make_cluster, start_program):
    cluster = make_cluster(*TWO_NODES)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    *_, last_position = write_transfers(cluster.connect_primary(), "new", mebibytes=1).values()
    wait_until_flushed(cluster, last_position)
    flush_store(cluster, "dr1")
    cluster.kill_processes("main1", "dr1")
    segment_path, offset = find_segment(cluster, "dr1", get_lsn(last_position) - 1)
    # As `dd` leaves it, with zeros instead of the last frame's end and the write marker.
    original_bytes = segment_path.read_bytes()
    copy_bytes = original_bytes[:offset - offset % BLOCK_BYTES].ljust(len(original_bytes), b"\0")

    def install_copy():
        segment_path.write_bytes(copy_bytes)
        segment_path.with_name("data-loss").write_bytes(b"")

    install_copy()
    launcher = start_program(cluster, BINARY, "cluster", "start", "--dir", cluster.directory, "dr1")
    match = wait_until(lambda: re.search(r"its log did not cover LSN (\d+)", cluster.read_log("dr1")),
                       "dr1 names the LSN that its store has applied")
    launcher.close()
    cluster.kill_processes("dr1")
    install_copy()
    segment_path.with_name(f"{int(match[1]):020}.log").touch()
    cluster.start_processes("dr1")
    cluster.wait_for_status(
        lambda status: any(node["name"] == "dr1" and node["reachable"] and node["suspect"]
                           for node in status["nodes"]), "dr1 is open and suspect")
    promote_arguments = ("promote", "--to", "dr1", "--accept-data-loss")
    # The command refuses until the active monitor reaches dr1, and main1 counts as failed.
    wait_until(lambda: cluster.run_admin_command(*promote_arguments, check=False).returncode == 0,
               "dr1 is promoted")
    assert_payloads(cluster.open_connection("dr1"), positions)
