"""The link between the data sites fails under load. With a witness, the primary never moves."""

import random
import time

from ..support.cluster import SLOW_PRIMARY_SETTINGS


def assert_same_primary(cluster, old_status):
    status = cluster.get_status()
    assert (status["primary"], status["epoch"]) == (old_status["primary"], old_status["epoch"])


def test_long_cut_blocks_writes_and_moves_nothing(make_cluster, start_load):
    cluster = make_cluster("--site-loss-rule", "ANY 1 OF standbys", settings=SLOW_PRIMARY_SETTINGS)
    load = start_load(cluster)
    old_status = cluster.get_status()
    cluster.change_link("main", "dr", "--cut")
    load.assert_writes_blocked(seconds=45)
    status = cluster.get_status()
    assert not status["writable"] and "remote" in status["reason"]
    assert cluster.open_connection("main1").run_command("GET", "probe") is None  # The barrier uses etcd.
    cluster.change_link("main", "dr", "--heal")
    load.finish_and_verify()
    assert_same_primary(cluster, old_status)


def has_blocked_path(status):
    return any(path["blocked"] for path in status["paths"])


def test_primary_that_loses_large_packets_is_replaced(make_cluster, start_load):
    cluster = make_cluster("--intra-site-links")
    load = start_load(cluster)
    cluster.change_link("main1", "nodes", "--one-way", "--max-packet-bytes", 1448)
    cluster.wait_for_status(lambda status: status["primary"] not in (None, "main1"), "main1 is replaced")
    load.wait_for_confirmations()
    cluster.wait_for_status(has_blocked_path, "a path is blocked")
    cluster.change_link("main1", "nodes", "--heal")
    cluster.wait_for_status(lambda status: not has_blocked_path(status), "no path is blocked")
    load.finish_and_verify()


def test_flapping_link(make_cluster, start_load):
    cluster = make_cluster(settings=SLOW_PRIMARY_SETTINGS)
    load = start_load(cluster)
    old_status = cluster.get_status()
    generator = random.Random(1)
    for cut_seconds in (0.05, 0.3, 1, 6, 0.1, 2.5, 0.5, 4.9, 1.5):
        cluster.change_link("main", "dr", "--cut")
        time.sleep(cut_seconds)
        cluster.change_link("main", "dr", "--heal")
        time.sleep(generator.uniform(0.05, 1))
    load.finish_and_verify()
    assert_same_primary(cluster, old_status)


def test_lossy_link_keeps_writes_flowing(make_cluster, start_load):
    cluster = make_cluster(settings=SLOW_PRIMARY_SETTINGS)
    load = start_load(cluster)
    old_status = cluster.get_status()
    cluster.change_link("main", "dr", "--loss-percent", 1)
    load.assert_writes_flow(seconds=10)
    load.finish_and_verify()
    assert_same_primary(cluster, old_status)


def test_isolated_witness_changes_nothing(cluster, load):
    old_status = cluster.get_status()
    cluster.change_link("witness", "all", "--cut")
    load.assert_writes_flow(seconds=12)
    cluster.change_link("witness", "all", "--heal")
    load.finish_and_verify()
    assert_same_primary(cluster, old_status)
