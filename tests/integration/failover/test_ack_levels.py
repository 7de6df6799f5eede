"""No success is returned before the rule is met, and each ack level waits for exactly what it names."""

import pytest

from ..support.cluster import DR_NODES, MAIN_STANDBYS, STANDBYS
from ..support.resp import parse_map

LEVELS = ("received", "flushed", "replayed")
MIXED_LEVELS = dict(zip(STANDBYS, ("received", "flushed", "replayed", "received", "replayed")))
# Thousands of round trips, and shorter than the failure timeout.
BLOCKED_SECONDS = 2


def make_ack_options(levels):
    """`levels` is one level for every standby, "mixed", or a dict of levels by node."""
    if isinstance(levels, str):
        levels = MIXED_LEVELS if levels == "mixed" else dict.fromkeys(STANDBYS, levels)
    return [f"--ack={name}={level}" for name, level in levels.items()]


def set_replay(cluster, action, *names):
    for name in names:
        cluster.run_admin_command("replay", action, "--node", name)


@pytest.mark.parametrize("levels", [*LEVELS, "mixed"])
@pytest.mark.parametrize("failed_nodes", [(*MAIN_STANDBYS, "dr2"), DR_NODES], ids=["count", "remote"])
def test_unmet_clause_blocks_writes(make_cluster, start_load, levels, failed_nodes):
    cluster = make_cluster(*make_ack_options(levels))
    load = start_load(cluster)
    first_node, *other_nodes = failed_nodes
    cluster.kill_processes(*other_nodes)
    load.wait_for_confirmations()

    cluster.pause_processes(first_node)
    load.assert_writes_blocked(BLOCKED_SECONDS)
    cluster.kill_processes(first_node)
    load.assert_writes_blocked(BLOCKED_SECONDS)

    cluster.start_processes(first_node)
    load.wait_for_confirmations()
    cluster.start_processes(*other_nodes)
    load.finish_and_verify()


@pytest.mark.parametrize("level", LEVELS)
@pytest.mark.parametrize("stalled_nodes", [(*MAIN_STANDBYS, "dr2"), DR_NODES], ids=["count", "remote"])
def test_stalled_flush_blocks_all_levels_above_received(make_cluster, start_load, level, stalled_nodes):
    cluster = make_cluster(*make_ack_options(level), has_disk_faults=True)
    load = start_load(cluster)
    cluster.disks.set_fault("stall_sync", *stalled_nodes, path_prefix="log/")
    if level == "received":
        load.wait_for_confirmations()
    else:
        load.assert_writes_blocked(BLOCKED_SECONDS)
    cluster.disks.clear_all_faults()
    load.finish_and_verify()


@pytest.mark.parametrize("level", LEVELS)
@pytest.mark.parametrize("stalled_nodes", [(*MAIN_STANDBYS, "dr2"), DR_NODES], ids=["count", "remote"])
def test_stalled_replay_blocks_only_replayed(make_cluster, start_load, level, stalled_nodes):
    cluster = make_cluster(*make_ack_options(level))
    load = start_load(cluster)
    set_replay(cluster, "pause", *stalled_nodes)
    if level == "replayed":
        load.assert_writes_blocked(BLOCKED_SECONDS)
    else:
        load.wait_for_confirmations()
    set_replay(cluster, "resume", *stalled_nodes)
    load.finish_and_verify()


def test_each_standby_acknowledges_at_its_own_level(make_cluster, start_load):
    cluster = make_cluster(*make_ack_options({"dr1": "flushed", "dr2": "replayed"}), has_disk_faults=True)
    load = start_load(cluster)
    set_replay(cluster, "pause", *DR_NODES)
    load.wait_for_confirmations()
    cluster.disks.set_fault("stall_sync", "dr1", path_prefix="log/")
    load.assert_writes_blocked(BLOCKED_SECONDS)
    set_replay(cluster, "resume", "dr2")
    load.wait_for_confirmations()
    set_replay(cluster, "resume", "dr1")
    cluster.disks.clear_all_faults()
    load.finish_and_verify()


def test_at_clause_raises_level_for_that_clause(make_cluster, start_load):
    cluster = make_cluster("--rule", "ANY 1 OF site(dr) AND ANY 1 OF (main2, main3) AT replayed")
    load = start_load(cluster)
    set_replay(cluster, "pause", "main2", *DR_NODES)
    load.wait_for_confirmations()
    set_replay(cluster, "pause", "main3")
    load.assert_writes_blocked(BLOCKED_SECONDS)
    set_replay(cluster, "resume", "main2", "main3", *DR_NODES)
    load.finish_and_verify()


def test_primary_flushes_even_if_standbys_only_receive(make_cluster, start_load):
    cluster = make_cluster("--ack=main1=received", *make_ack_options("received"), has_disk_faults=True)
    load = start_load(cluster)
    # A monitor may replace a stalled primary, and the successor would rightly confirm writes.
    cluster.kill_processes("monitors")
    load.wait_for_confirmations()
    cluster.disks.set_fault("stall_sync", "main1", path_prefix="log/")
    load.assert_writes_blocked(BLOCKED_SECONDS)
    cluster.disks.clear_all_faults()
    cluster.start_processes("monitors")
    load.finish_and_verify()


def test_replayed_standby_shows_every_confirmed_write(make_cluster):
    cluster = make_cluster("--rule", "ALL OF (dr1)", "--ack=dr1=replayed")
    primary, standby = cluster.open_connection("main1"), cluster.open_connection("dr1")
    assert standby.run_command("READONLY") == b"OK"
    primary.run_pipeline([("ACCOUNT.CREATE", "a", "BALANCE", 1000), ("ACCOUNT.CREATE", "b")])
    for count in range(1, 201):
        primary.run_command("TRANSFER", count, "a", "b", 1)
        assert parse_map(standby.run_command("ACCOUNT.GET", "b"))["balance"] == count
