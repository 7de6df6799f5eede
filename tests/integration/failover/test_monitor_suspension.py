"""Monitors whose host was suspended, which advances CLOCK_BOOTTIME against CLOCK_MONOTONIC."""

import time

import pytest

from ..support.clocks import ShiftedClock

SUSPENSION_SECONDS = 60


@pytest.fixture
def clock(tmp_path):
    return ShiftedClock(time.CLOCK_BOOTTIME, tmp_path / "suspension")


def test_monitors_fail_over_after_an_earlier_suspension(make_cluster, clock):
    cluster = make_cluster("--sites", "main=1,dr=2", "--rule", "ANY 1 OF standbys")
    clock.add_offset(SUSPENSION_SECONDS)
    status = clock.restart_processes(cluster, "monitors")
    cluster.kill_processes(status["primary"])
    cluster.wait_for_new_epoch(status["epoch"])
    assert cluster.wait_until_writable()["primary"] != status["primary"]


def test_rebooted_standby_is_not_promoted_after_a_suspension(make_cluster, clock):
    cluster = make_cluster("--sites", "main=1,dr=1", "--rule", "ANY 1 OF remote")
    primary = clock.restart_processes(cluster, "monitors")["primary"]
    standby = "dr1" if primary == "main1" else "main1"
    cluster.pause_processes(primary)  # First, because its freeze would be a proof.
    cluster.cut_power(standby)
    clock.add_offset(SUSPENSION_SECONDS)  # Both nodes could have run and committed during it.
    cluster.start_processes(standby)

    status = cluster.wait_for_status(
        lambda status: status["primary"] == standby or f"{standby} rebooted" in status["reason"],
        f"the recovery waits, or {standby} is the primary")
    assert status["primary"] != standby, "the monitors trusted a node without its token"
