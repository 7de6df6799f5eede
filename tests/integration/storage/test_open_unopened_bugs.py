"""Who may proceed without a running node whose log is missing or unreadable."""

import contextlib
import shutil

import pytest

from ..support.cluster import BINARY, MAIN_NODES
from ..support.known_bugs import expect_known_bug
from ..support.polling import wait_until
from ..support.storage import (assert_payloads, find_segment, flip_bit, get_lsn, list_segments,
                               wait_until_flushed, write_transfers)
from ..failover.test_necessary_waits import kill_together
from ..admin.test_operation_checks import wait_for_success
from .test_unopened_log_tail import THREE_SITES, VALUES, assert_confirmed_values, lose_log_tail_on_standbys
from ..failover.test_unobserved_rollback import restore_files_in_place

OBSERVATION_SECONDS = 6
# A node retries a failed read for this long before it asks to reset.
READ_RETRY_SECONDS = 10


def confirm_write(cluster, key):
    def try_write():
        primary = cluster.wait_until_writable()["primary"]
        with contextlib.suppress(OSError):  # A deposed primary closes its connections.
            return cluster.open_connection(primary).run_command("SET", key, "value") == b"OK"

    wait_until(try_write, f"{key} is confirmed")


def assert_node_payloads(cluster, name, positions):
    def try_reads():
        with contextlib.suppress(OSError):  # A deposed primary closes its connections.
            assert_payloads(cluster.open_connection(name), positions)
            return True

    wait_until(try_reads, f"{name} serves the transfers")


def start_unopened_node(cluster, start_program, name):
    """Does not wait for node `name`, which opens no client port before its reset."""
    environment = cluster.disks.environment if cluster.disks else {}
    variables = [f"{key}={value}" for key, value in environment.items()]
    return start_program(cluster, "env", *variables, BINARY,
                         "cluster", "start", "--dir", cluster.directory, name)


def clear_log_directory(cluster, name):
    log_directory = cluster.directory / name / "log"
    shutil.rmtree(log_directory)
    log_directory.mkdir()


def make_sector_unreadable(cluster, name, lsn):
    path, offset = find_segment(cluster, name, lsn)
    cluster.disks.set_fault("fail_read", name, path_prefix=f"log/{path.name}", offset=offset)


def write_old_transfers(cluster):
    """Returns their positions, and an LSN in their middle, once every node has flushed them."""
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    last_position = max(positions.values(), key=get_lsn)
    wait_until_flushed(cluster, last_position)
    return positions, get_lsn(last_position) // 2


def simulate_power_loss(cluster):
    confirm_write(cluster, "key")
    cluster.kill_processes("monitors")
    kill_together(cluster, "a1", "b1", "c1")


@pytest.mark.parametrize("fault", ["volume", "segment", "sector", "full", "stall"])
def test_forced_promotion_is_refused_while_a_node_runs_without_its_log(make_cluster, start_program, fault):
    cluster = make_cluster(has_disk_faults=True)
    cluster.kill_processes("dr1")
    positions = write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    if fault == "volume":
        # With a flushed store, dr2 cannot take an empty log for a new data directory.
        wait_for_success(cluster, "backup", "--to", str(cluster.directory / "backup"), "--node", "dr2")
    kill_together(cluster, *MAIN_NODES, "dr2")
    if fault == "volume":
        clear_log_directory(cluster, "dr2")
    elif fault == "segment":
        cluster.disks.set_fault("fail_read", "dr2", path_prefix="log/0")
    elif fault == "stall":
        cluster.disks.set_fault("stall_read", "dr2", path_prefix="log/0")
    elif fault == "full":
        # With a damaged log, dr2 cannot supply dr1, which would make the promotion harmless.
        flip_bit(*find_segment(cluster, "dr2", max(map(get_lsn, positions.values())) // 2))
        cluster.disks.set_fault("full", "dr2")
    else:
        make_sector_unreadable(cluster, "dr2", max(map(get_lsn, positions.values())) // 2)
    start_unopened_node(cluster, start_program, "dr2")
    cluster.start_processes("dr1")

    # A dry run, because the monitors take a stalled dr2 for a stopped one.
    def is_refused():
        result = cluster.run_admin_command("promote", "--to", "dr1", "--accept-data-loss", "--dry-run",
                                           check=False)
        return result.returncode != 0 and "node dr2 is running" in result.stderr

    wait_until(is_refused, "the promotion is refused because of dr2", interval=0.5)


def test_writes_resume_after_a_power_loss_although_a_standby_has_a_bad_sector(make_cluster, start_program):
    cluster = make_cluster(*THREE_SITES, has_disk_faults=True)
    positions, middle_lsn = write_old_transfers(cluster)
    simulate_power_loss(cluster)
    make_sector_unreadable(cluster, "c1", middle_lsn)
    start_unopened_node(cluster, start_program, "c1")
    cluster.start_processes("monitors", "a1", "b1")
    wait_until(lambda: "cannot open its data" in cluster.read_log("c1"), "c1 has met the sector")
    confirm_write(cluster, "later")
    assert_node_payloads(cluster, "b1", positions)


@pytest.mark.parametrize("sector", ["middle", "first"])
def test_primary_with_a_bad_sector_supplies_the_log_beyond_it(make_cluster, start_program, sector):
    """No frame of the current epoch precedes the first sector."""
    cluster = make_cluster(*THREE_SITES, has_disk_faults=True)
    _, middle_lsn = write_old_transfers(cluster)
    lose_log_tail_on_standbys(cluster)
    make_sector_unreadable(cluster, "a1", middle_lsn if sector == "middle" else 0)
    start_unopened_node(cluster, start_program, "a1")
    cluster.start_processes("monitors", "b1", "c1")
    assert_confirmed_values(cluster)


@pytest.mark.parametrize("fault", ["volume", "segment"])
def test_standby_whose_hidden_log_has_the_only_copy_is_awaited(make_cluster, start_program, fault):
    """a1, b1 and the monitors cannot tell this from the two tests below, which expect writes to resume."""
    cluster = make_cluster(*THREE_SITES, has_disk_faults=True)
    write_old_transfers(cluster)
    cluster.kill_processes("monitors")
    cluster.pause_processes("a1")
    shutil.copytree(cluster.directory / "a1", cluster.directory / "snapshot")
    cluster.resume_processes("a1")
    cluster.kill_processes("b1")
    connection = cluster.open_connection("a1")
    for key, value in VALUES.items():
        wait_until(lambda: connection.run_command("SET", key, value) == b"OK", f"{key} is confirmed")
    kill_together(cluster, "a1", "c1")
    restore_files_in_place(cluster.directory / "snapshot", cluster.directory / "a1")
    log_directory = cluster.directory / "c1/log"
    if fault == "volume":
        log_directory.rename(cluster.directory / "volume")
        log_directory.mkdir()
    else:
        cluster.disks.set_fault("fail_read", "c1", path_prefix="log/0")
    launcher = start_unopened_node(cluster, start_program, "c1")
    cluster.start_processes("monitors", "a1", "b1")
    expected_texts = ("unreachable: c1;", "c1 runs, but cannot open its data")
    cluster.wait_for_status(lambda status: all(text in status["reason"] for text in expected_texts),
                            "the recovery waits only for c1")
    launcher.close()  # It waits until c1 serves.
    cluster.kill_processes("c1")
    cluster.disks.clear_fault("c1")
    if fault == "volume":
        log_directory.rename(cluster.directory / "mount-point")
        (cluster.directory / "volume").rename(log_directory)
    cluster.start_processes("c1")
    assert_confirmed_values(cluster)


def test_writes_resume_after_a_power_loss_although_a_standby_has_a_read_error(make_cluster, start_program):
    cluster = make_cluster(*THREE_SITES, has_disk_faults=True)
    simulate_power_loss(cluster)
    cluster.disks.set_fault("fail_read", "c1", path_prefix=f"log/{list_segments(cluster, 'c1')[-1].name}")
    start_unopened_node(cluster, start_program, "c1")
    cluster.start_processes("monitors", "a1", "b1")
    with expect_known_bug("bad-sector-on-standby-blocks-power-loss-recovery", is_strict=False):
        cluster.wait_for_status(lambda status: status["writable"], "writes resume",
                                timeout=READ_RETRY_SECONDS + OBSERVATION_SECONDS)


def test_writes_resume_after_a_power_loss_although_a_standby_has_no_log(make_cluster, start_program):
    cluster = make_cluster(*THREE_SITES)
    simulate_power_loss(cluster)
    clear_log_directory(cluster, "c1")
    start_unopened_node(cluster, start_program, "c1")
    cluster.start_processes("monitors", "a1", "b1")
    with expect_known_bug("standby-without-log-blocks-power-loss-recovery", is_strict=False):
        cluster.wait_for_status(lambda status: status["writable"], "writes resume",
                                timeout=OBSERVATION_SECONDS)
