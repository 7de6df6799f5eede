"""Log time and deadlines while one host's clock is wrong."""

import time

import pytest

from ..support.clocks import ShiftedClock
from ..support.resp import get_error_code, parse_map

YEAR_SECONDS = 365 * 24 * 3600


@pytest.fixture
def clock(cluster, tmp_path):
    """The wall clock of main2, which is the primary."""
    clock = ShiftedClock(time.CLOCK_REALTIME, tmp_path / "offset")
    clock.restart_processes(cluster, "main2")
    cluster.run_admin_command("switchover", "--to", "main2")
    cluster.wait_until_healthy()
    return clock


def read_log_times(connection):
    return [parse_map(entry)["time"] for entry in connection.run_command("LOG.READ", "0-0")]


def test_wrong_clock_of_the_primary_expires_no_timely_write(cluster, clock):
    connection = cluster.open_connection("main2")
    clock.set_offset(YEAR_SECONDS)
    assert connection.run_command("BEFORE", int(time.time() + 60) * 1000, "SET", "key", 1) == b"OK"
    assert read_log_times(connection)[-1] <= (time.time() + 1) * 1e6


def test_expired_write_stays_expired_under_a_successor_with_a_slower_clock(cluster, clock):
    connection = cluster.open_connection("main2")
    epoch = cluster.get_status()["epoch"]
    clock.set_offset(YEAR_SECONDS)
    assert connection.run_command("SET", "key", "first") == b"OK"
    late_write = ("BEFORE", read_log_times(connection)[-1] // 1000, "SET", "key", "late")
    assert get_error_code(connection.run_command(*late_write)) == "EXPIRED"
    cluster.kill_processes("main2")
    cluster.wait_for_new_epoch(epoch)
    successor = cluster.open_connection(cluster.wait_until_writable()["primary"])
    assert get_error_code(successor.run_command(*late_write)) == "EXPIRED"
    assert successor.run_command("SET", "key", "second") == b"OK"
    log_times = read_log_times(successor)
    assert len(log_times) == 2 and log_times == sorted(log_times)


def test_log_time_follows_the_median_of_the_standbys(cluster, tmp_path):
    """The primary and two standbys are behind the other three, which counts as a median but no majority."""
    clock = ShiftedClock(time.CLOCK_REALTIME, tmp_path / "offset")
    clock.set_offset(3600)
    clock.restart_processes(cluster, "main4", "dr1", "dr2")
    assert cluster.get_status()["primary"] == "main1"
    late_write = ("BEFORE", int(time.time() + 1800) * 1000, "SET", "key", "late")
    assert get_error_code(cluster.open_connection("main1").run_command(*late_write)) == "EXPIRED"


def test_new_primary_does_not_trust_the_clocks_of_its_own_site(make_cluster, tmp_path):
    cluster = make_cluster("--rtt-ms", "60")
    clock = ShiftedClock(time.CLOCK_REALTIME, tmp_path / "offset")
    clock.set_offset(YEAR_SECONDS)
    clock.restart_processes(cluster, "dr1", "dr2")
    for name in ("dr1", "main1"):
        cluster.run_admin_command("switchover", "--to", name)
        assert cluster.open_connection("gateway").run_command("SET", "key", name) == b"OK"
    assert read_log_times(cluster.open_connection("main1"))[-1] <= (time.time() + 1) * 1e6
