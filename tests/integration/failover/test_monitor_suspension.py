"""Monitors whose host was suspended. support/suspension_clock.cpp changes their clock."""

import os

import pytest

from ..support.cluster import BINARY

SUSPENSION_SECONDS = 60


@pytest.fixture
def clock_path(tmp_path):
    path = tmp_path / "suspension"
    path.touch()
    return path


def add_suspension(clock_path):
    os.truncate(clock_path, clock_path.stat().st_size + SUSPENSION_SECONDS)


def restart_monitors_with_clock(cluster, clock_path):
    library_path = BINARY.parent / "tests/integration/libsuspension_clock.so"
    assert library_path.exists(), f"{library_path} is missing; build the target suspension_clock"
    cluster.kill_processes("monitors")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library_path))
        patch.setenv("SUSPENSION_CLOCK_PATH", str(clock_path))
        patch.setenv("ASAN_OPTIONS", os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0")
        cluster.start_processes("monitors")
    return cluster.wait_until_healthy()


def test_monitors_fail_over_after_an_earlier_suspension(make_cluster, clock_path):
    cluster = make_cluster("--sites", "main=1,dr=2", "--rule", "ANY 1 OF standbys")
    add_suspension(clock_path)
    status = restart_monitors_with_clock(cluster, clock_path)
    cluster.kill_processes(status["primary"])
    cluster.wait_for_new_epoch(status["epoch"])
    assert cluster.wait_until_writable()["primary"] != status["primary"]


def test_suspension_cancels_the_observation_of_commits(make_cluster, clock_path):
    cluster = make_cluster("--sites", "main=1,dr=1", "--rule", "ANY 1 OF remote")
    primary = restart_monitors_with_clock(cluster, clock_path)["primary"]
    standby = "dr1" if primary == "main1" else "main1"
    cluster.kill_processes(standby)
    cluster.pause_processes(primary)
    add_suspension(clock_path)  # Both nodes could have run and committed during it.
    cluster.start_processes(standby)

    status = cluster.wait_for_status(
        lambda status: status["primary"] == standby
        or f"{standby} restarted, and this monitor" in status["reason"],
        f"the recovery waits, or {standby} is the primary")
    assert status["primary"] != standby, "the monitors trusted an observation from before the suspension"
