"""A forced promotion uses what the monitors know about nodes that send no heartbeat."""

import json

import pytest

from ..support.cluster import MAIN_NODES
from ..support.http import fetch_path
from ..support.polling import wait_until
from ..support.storage import get_lsn, wait_until_flushed, write_transfers
from ..admin.test_operation_checks import wait_for_success
from ..storage.test_unopened_node import flush_store, start_with_damaged_manifests


def write_last_position(cluster, prefix):
    return list(write_transfers(cluster.connect_primary(), prefix, mebibytes=1).values())[-1]


@pytest.mark.parametrize("is_cut_from_monitors", [False, True])
def test_forced_promotion_keeps_the_log_of_a_node_whose_store_does_not_open(
        make_cluster, start_program, is_cut_from_monitors):
    cluster = make_cluster("--intra-site-links")
    wait_until_flushed(cluster, write_last_position(cluster, "old"))
    flush_store(cluster, "dr2")
    cluster.kill_processes("dr1")
    write_last_position(cluster, "new")
    cluster.kill_processes(*MAIN_NODES, "dr2")
    if is_cut_from_monitors:
        cluster.change_link("dr2", "monitors", "--cut")
    launcher = start_with_damaged_manifests(cluster, start_program, "dr2")
    wait_until(lambda: "cannot open its data" in cluster.read_log("dr2"), "dr2 waits")
    # Otherwise dr1 fetches the missing log from dr2, and the promotion has nothing to give up.
    cluster.change_link("dr1", "dr2", "--cut")
    cluster.start_processes("dr1")
    promotion = ("promote", "--to", "dr1", "--accept-data-loss")

    # A dry run, because the monitors take a stalled dr2 for a stopped one.
    def is_refused():
        error = cluster.run_admin_command(*promotion, "--dry-run", check=False).stderr
        return "node dr2 is running with the log" in error and "cannot open its data" in error

    wait_until(is_refused, "the refusal names dr2")
    launcher.close()
    cluster.kill_processes("dr2")
    wait_for_success(cluster, *promotion)


def test_reported_loss_includes_commits_that_only_a_partitioned_monitor_saw(make_cluster):
    cluster = make_cluster("--intra-site-links")
    for first in ("dr1", "main"):  # In this order, no failover has a recovery quorum in between.
        for second in ("dr2", "monitor2", "etcd2", "witness"):
            cluster.change_link(first, second, "--cut")
    positions = write_transfers(cluster.open_connection("main1"), "new", mebibytes=1)
    confirmed_lsn = get_lsn(list(positions.values())[-1])

    def fetch_partitioned_nodes():
        return json.loads(fetch_path(cluster, "monitor1", "/status.json")[1])["nodes"]

    wait_until(lambda: any((node["commit_lsn"] or 0) >= confirmed_lsn for node in fetch_partitioned_nodes()),
               "monitor1 has seen the commit")
    cluster.kill_processes(*MAIN_NODES, "dr1")
    wait_until(lambda: not any(node["reachable"] for node in fetch_partitioned_nodes()),
               "monitor1 reaches no node")
    promotion = ("promote", "--to", "dr2", "--dry-run", "--json")
    dry_run = wait_until(lambda: cluster.run_admin_command(*promotion, check=False).stdout,
                         "the dry run succeeds")
    assert json.loads(dry_run)["known_commit_lsn"] >= confirmed_lsn
