"""A node process whose data is not open yet."""

import contextlib
import re
import socket
import time

from ..support.cluster import MAIN_NODES, RECOVERY_TIMEOUT
from ..support.known_bugs import expect_known_bug
from ..support.polling import wait_until
from ..support.storage import (MIB, SMALL_SEGMENTS, find_segment, flip_bit, get_lsn, list_segments,
                               write_transfers)
from .test_identity import TWO_NODES
from .test_necessary_waits import kill_together
from ..storage.test_open_unopened_bugs import (
    READ_RETRY_SECONDS, assert_node_payloads, confirm_write, make_sector_unreadable, start_unopened_node,
    write_old_transfers)
from ..admin.test_operation_checks import wait_for_success
from ..storage.test_unreadable_log_recovery import BLOCKER_TIMEOUT, remove_store_files

LINK_OUTAGE_SECONDS = 5


def make_sole_holder(make_cluster):
    """Returns a cluster in which only the stopped dr2 has the last transfers, and an LSN in their middle."""
    cluster = make_cluster(has_disk_faults=True)
    cluster.kill_processes("dr1")
    positions = write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    kill_together(cluster, *MAIN_NODES, "dr2")
    cluster.start_processes("dr1")
    wait_until(lambda: run_promotion(cluster).returncode == 0, "only a running dr2 prevents the promotion")
    return cluster, max(map(get_lsn, positions.values())) // 2


def run_promotion(cluster):
    return cluster.run_admin_command("promote", "--to", "dr1", "--accept-data-loss", "--dry-run", check=False)


def is_peer_port_open(cluster, name):
    host, port = cluster.get_address(name, "peer").rsplit(":", 1)
    with socket.socket() as connection:
        return connection.connect_ex((host, int(port))) == 0


def test_forced_promotion_waits_for_the_first_report_of_a_node_whose_state_file_hangs(make_cluster,
                                                                                      start_program):
    cluster, _ = make_sole_holder(make_cluster)
    cluster.disks.set_fault("stall_read", "dr2", path_prefix="state")

    def is_first_command_refused():  # A stall of dr2 can delay its report beyond the command's wait.
        launcher = start_unopened_node(cluster, start_program, "dr2")
        wait_until(lambda: "dr2" in cluster.list_running("node"), "dr2 runs", interval=0.01)
        if "node dr2 is running" in run_promotion(cluster).stderr:
            return True
        launcher.close()
        cluster.kill_processes("dr2")
        return False

    wait_until(is_first_command_refused, "the first command after the start of dr2 is refused")


def test_peer_port_stays_open_from_the_fetch_of_damaged_frames_to_the_cut(make_cluster, start_program):
    cluster, middle_lsn = make_sole_holder(make_cluster)
    remove_store_files(cluster, "dr2")
    flip_bit(*find_segment(cluster, "dr2", middle_lsn))
    cluster.disks.set_fault("stall", "dr2", path_prefix="log/quarantine-copy")
    start_unopened_node(cluster, start_program, "dr2")
    wait_until(lambda: is_peer_port_open(cluster, "dr2"), "dr2 has opened its port")

    def has_started_cut():
        is_cutting = (cluster.directory / "dr2/log/quarantine-copy").exists()
        assert is_peer_port_open(cluster, "dr2")
        return is_cutting

    wait_until(has_started_cut, "dr2 has started to cut its log")
    wait_until(lambda: "node dr2 is running" in run_promotion(cluster).stderr, "the promotion is refused")


def test_sole_remote_member_cuts_its_log_if_it_cannot_fetch(make_cluster, start_program):
    """Without its saved record, dr1 cannot identify the frames of its history."""
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    _, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes("dr1")
    remove_store_files(cluster, "dr1")
    flip_bit(cluster.directory / "dr1/state", 30)
    make_sector_unreadable(cluster, "dr1", middle_lsn)
    start_unopened_node(cluster, start_program, "dr1")
    wait_until(lambda: list(cluster.directory.glob("dr1/log/*.damaged-at-*")), "dr1 has cut its log",
               timeout=BLOCKER_TIMEOUT)
    cluster.disks.clear_fault("dr1")
    confirm_write(cluster, "later")


def damage_sole_remote_log(make_cluster):
    """Returns a cluster whose stopped dr1 has a flipped bit in unapplied log, and the last confirmed LSN."""
    cluster = make_cluster(*TWO_NODES)
    positions, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes("dr1")
    remove_store_files(cluster, "dr1")
    flip_bit(*find_segment(cluster, "dr1", middle_lsn))
    return cluster, max(map(get_lsn, positions.values()))


def wait_for_reopened_end_lsn(cluster, name):
    def find_later_starts():
        return re.findall(r"started with the log from lsn=\d+ to lsn=(\d+)", cluster.read_log(name))[1:]

    return int(wait_until(find_later_starts, f"{name} has opened", timeout=BLOCKER_TIMEOUT)[-1])


def test_node_with_a_damaged_write_marker_keeps_its_log_beyond_the_damage(make_cluster, start_program):
    cluster, confirmed_lsn = damage_sole_remote_log(make_cluster)
    path = list_segments(cluster, "dr1")[-1]
    flip_bit(path, len(path.read_bytes().rstrip(b"\0")) - 1)
    start_unopened_node(cluster, start_program, "dr1")
    assert wait_for_reopened_end_lsn(cluster, "dr1") >= confirmed_lsn


def test_node_that_starts_during_a_link_outage_opens_with_its_whole_log(make_cluster, start_program):
    cluster, confirmed_lsn = damage_sole_remote_log(make_cluster)
    cluster.change_link("main", "dr", "--cut")
    start_unopened_node(cluster, start_program, "dr1")
    time.sleep(LINK_OUTAGE_SECONDS)
    cluster.change_link("main", "dr", "--heal")
    end_lsn = wait_for_reopened_end_lsn(cluster, "dr1")
    with expect_known_bug("only-remote-node-cuts-without-fetch", is_strict=False):
        assert end_lsn >= confirmed_lsn


def wait_for_remote_flush(cluster, position, timeout=RECOVERY_TIMEOUT):
    cluster.wait_for_status(
        lambda status: any(node["name"] == "dr1" and node["reachable"]
                           and node["flushed_lsn"] >= get_lsn(position) for node in status["nodes"]),
        f"dr1 has flushed {position}", timeout=timeout)


def destroy_main_during_catch_up(cluster, start_program, positions):
    """dr1 cuts its log in the last "old" transfer during a link outage, and then fetches up to "new-0"."""
    damaged_lsn = max(get_lsn(position) for name, position in positions.items() if name.startswith("old")) - 1
    cluster.kill_processes("dr1")
    remove_store_files(cluster, "dr1")
    flip_bit(*find_segment(cluster, "dr1", damaged_lsn))
    cluster.change_link("main1", "dr1", "--cut")
    start_unopened_node(cluster, start_program, "dr1")
    assert wait_for_reopened_end_lsn(cluster, "dr1") <= damaged_lsn
    cluster.change_link("main1", "dr1", "--heal", "--bandwidth-mbit", 2)
    wait_for_remote_flush(cluster, positions["new-0"])
    cluster.destroy_site("main")


def test_node_that_starts_during_a_link_outage_keeps_its_log_beyond_the_damage(make_cluster, start_program):
    cluster = make_cluster(*TWO_NODES, settings=SMALL_SEGMENTS)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=8)
    destroy_main_during_catch_up(cluster, start_program, positions)
    wait_for_remote_flush(cluster, max(positions.values(), key=get_lsn))
    wait_for_success(cluster, "promote", "--to", "dr1", "--accept-data-loss")
    assert_node_payloads(cluster, "dr1", positions)


def test_node_that_starts_during_a_link_outage_keeps_a_later_epoch(make_cluster, start_program):
    cluster = make_cluster(*TWO_NODES)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    wait_for_success(cluster, "rule", "set", "ANY 1 OF site(dr)")  # This starts an epoch.

    def try_write():  # The frame takes 4 s on the slow link.
        with contextlib.suppress(OSError):
            return cluster.open_connection("main1").run_command("SET", "key", bytes(MIB)) == b"OK"

    wait_until(try_write, "the first write of the new epoch is confirmed")
    last_position = write_transfers(cluster.open_connection("main1"), "last", mebibytes=1)["last-0"]
    destroy_main_during_catch_up(cluster, start_program, positions)
    with expect_known_bug("only-remote-node-cuts-without-fetch", is_strict=False):
        wait_for_remote_flush(cluster, last_position, timeout=3)


def test_primary_whose_start_hangs_is_replaced_without_the_failure_timeout(make_cluster, start_program):
    cluster = make_cluster(has_disk_faults=True,
                           settings={"timeouts.failure_timeout": "60s", "timeouts.site_loss_timeout": "120s"})
    name = cluster.get_status()["primary"]
    cluster.kill_processes("monitors")
    cluster.kill_processes(name)
    cluster.disks.set_fault("stall_read", name, path_prefix="state")
    start_unopened_node(cluster, start_program, name)
    wait_until(lambda: is_peer_port_open(cluster, name), f"{name} has opened its port")
    cluster.start_processes("monitors")
    wait_until(lambda: cluster.get_status()["primary"] not in (None, name), "another node is the primary",
               timeout=10)


def test_node_fetches_its_damaged_frame_from_a_remote_peer_that_starts_later(make_cluster, start_program):
    cluster = make_cluster("--sites", "main=1,dr=2", "--rule", "ANY 1 OF remote")
    _, middle_lsn = write_old_transfers(cluster)
    cluster.kill_processes("dr2")
    positions = write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    cluster.kill_processes("dr1")
    cluster.destroy_site("main")
    remove_store_files(cluster, "dr1")
    flip_bit(*find_segment(cluster, "dr1", middle_lsn))
    start_unopened_node(cluster, start_program, "dr1")
    wait_for_reopened_end_lsn(cluster, "dr1")
    cluster.start_processes("dr2")
    wait_for_remote_flush(cluster, max(positions.values(), key=get_lsn))


def test_two_members_with_bad_sectors_at_different_lsns_repair_each_other(make_cluster, start_program):
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    _, middle_lsn = write_old_transfers(cluster)
    positions = write_transfers(cluster.connect_primary(), "new", mebibytes=4)
    cluster.kill_processes("dr1")
    remove_store_files(cluster, "dr1")
    make_sector_unreadable(cluster, "dr1", middle_lsn)
    make_sector_unreadable(cluster, "main1", max(map(get_lsn, positions.values())) // 2)
    start_unopened_node(cluster, start_program, "dr1")
    with expect_known_bug("two-bad-sectors-block-writes", is_strict=False):
        wait_until(lambda: cluster.read_log("dr1").count("started with the log") > 1, "dr1 has opened",
                   timeout=2 * READ_RETRY_SECONDS)
