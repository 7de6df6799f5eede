"""Nodes fail under load and return with less data than they had."""

import random
import shutil
import time

import pytest

from ..support.cluster import MAIN_NODES, NODES, SLOW_PRIMARY_SETTINGS

# Longer than failure_timeout, after which a silent primary would be replaced.
OBSERVATION_SECONDS = 8


def cut_power(cluster, names, targets):
    """Cuts the power of `targets`, and drops the writes of the nodes `names` that had not been synced."""
    cluster.cut_power(*targets)
    cluster.disks.clear_all_faults()
    assert sum(cluster.disks.drop_unsynced_writes(name) for name in names) > 0


def copy_data(cluster, load, name):
    """Returns a copy of the node's directory that lacks later confirmed transfers."""
    copy_directory = cluster.directory / f"{name}.copy"
    cluster.pause_processes(name)
    shutil.copytree(cluster.directory / name, copy_directory)
    cluster.resume_processes(name)
    load.wait_for_confirmations()
    load.assert_writes_flow(seconds=2)
    return copy_directory


def stop_with_empty_disk(cluster, load, name):
    cluster.wipe_processes(name)


def stop_with_old_copy(cluster, load, name):
    copy_directory = copy_data(cluster, load, name)
    cluster.wipe_processes(name)
    copy_directory.rename(cluster.directory / name)


def stop_with_rolled_back_disk(cluster, load, name):
    """As a block-level snapshot does, this keeps the inode of the identity file."""
    copy_directory = copy_data(cluster, load, name)
    cluster.kill_processes(name)
    (cluster.directory / name / "identity").rename(copy_directory / "identity")
    shutil.rmtree(cluster.directory / name)
    copy_directory.rename(cluster.directory / name)


def stop_with_rolled_back_host(cluster, load, name):
    stop_with_rolled_back_disk(cluster, load, name)
    cluster.cut_power(name)


def stop_with_flipped_bit(cluster, load, name):
    marker = load.confirmed_transfers[-1].payload[:32]
    load.assert_writes_flow(seconds=2)
    cluster.kill_processes(name)
    segments = [path for path in (cluster.directory / name / "log").iterdir() if marker in path.read_bytes()]
    assert segments
    with open(segments[0], "r+b") as file:
        file.seek(file.read().index(marker))
        file.write(bytes([marker[0] ^ 1]))


each_damage = pytest.mark.parametrize(
    "stop_with_damage",
    [stop_with_empty_disk, stop_with_old_copy, stop_with_rolled_back_disk, stop_with_rolled_back_host,
     stop_with_flipped_bit],
    ids=["empty", "old_copy", "rollback", "rollback_and_reboot", "flipped_bit"])


@pytest.mark.parametrize("name", ["main2", "dr1"])
@pytest.mark.parametrize("is_killed", [True, False], ids=["kill", "pause"])
def test_standby_failure_does_not_stop_writes(make_cluster, start_load, name, is_killed):
    cluster = make_cluster(settings=SLOW_PRIMARY_SETTINGS)
    load = start_load(cluster)
    old_epoch = cluster.get_status()["epoch"]
    (cluster.kill_processes if is_killed else cluster.pause_processes)(name)
    load.assert_writes_flow(seconds=6)
    (cluster.start_processes if is_killed else cluster.resume_processes)(name)
    load.finish_and_verify()
    load.assert_readable(name)
    assert cluster.get_status()["epoch"] == old_epoch


@each_damage
@pytest.mark.parametrize("name", ["main1", "dr1"])
def test_damaged_node_catches_up(cluster, load, stop_with_damage, name):
    stop_with_damage(cluster, load, name)
    cluster.start_processes(name)
    load.finish_and_verify()
    load.assert_readable(name)


@each_damage
def test_damaged_node_is_no_evidence_for_promotion(cluster, load, stop_with_damage):
    cluster.kill_processes("dr2")
    cluster.wait_for_voter_removal("dr2")
    old_epoch = cluster.get_status()["epoch"]
    stop_with_damage(cluster, load, "dr1")
    cluster.kill_processes(*MAIN_NODES)
    cluster.start_processes("dr1", "dr2")

    load.assert_writes_blocked(OBSERVATION_SECONDS)
    status = cluster.get_status()
    assert status["epoch"] == old_epoch
    assert cluster.get_node_status("dr1")["suspect"] or "dr1" in status["recovery_wait"]["damaged_nodes"]
    cluster.start_processes(*MAIN_NODES)
    load.finish_and_verify()


@pytest.fixture
def load_lost_by_dr1(make_cluster, start_load):
    """Yields (cluster, load) after dr1, the only remote voter, lost transfers that it acknowledged."""
    cluster = make_cluster("--ack=dr1=received", has_power_loss=True)
    load = start_load(cluster)
    cluster.kill_processes("dr2")
    cluster.wait_for_voter_removal("dr2")
    cluster.disks.set_fault("stall_sync", "dr1", path_prefix="log/")
    load.wait_for_confirmations(count=20)
    cut_power(cluster, ["dr1"], ["dr1"])
    return cluster, load


def test_received_standby_loses_power_and_then_primary_dies(load_lost_by_dr1):
    cluster, load = load_lost_by_dr1
    cluster.kill_processes("main1")
    cluster.start_processes("dr1")
    load.wait_for_confirmations()
    cluster.start_processes("main1", "dr2")
    load.finish_and_verify()


def test_received_standby_that_lost_power_is_not_promoted_alone(load_lost_by_dr1):
    cluster, load = load_lost_by_dr1
    old_epoch = cluster.get_status()["epoch"]
    cluster.kill_processes(*MAIN_NODES)
    cluster.start_processes("dr1", "dr2")
    load.assert_writes_blocked(OBSERVATION_SECONDS)
    assert cluster.get_status()["epoch"] == old_epoch
    cluster.start_processes(*MAIN_NODES)
    load.finish_and_verify()


@pytest.mark.parametrize("level", ["flushed", "received"])
@pytest.mark.parametrize("seed", range(3))
def test_every_process_loses_power_and_returns_in_any_order(make_cluster, start_load, level, seed):
    cluster = make_cluster(*(f"--ack={name}={level}" for name in NODES), has_power_loss=True)
    load = start_load(cluster)
    generator = random.Random(seed)
    cluster.disks.set_fault("stall_sync", *generator.sample(NODES, 4))  # Their last writes stay unsynced.
    time.sleep(0.5)
    cut_power(cluster, NODES, ["all"])

    names = sorted(cluster.list_processes())
    generator.shuffle(names)
    for name in names:
        cluster.start_processes(name)
        time.sleep(generator.uniform(0, 1))
    load.finish_and_verify()
