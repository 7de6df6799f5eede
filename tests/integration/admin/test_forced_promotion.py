"""A forced promotion gives up only the log of the nodes that the operator names, and that nothing hears."""

import json
import re
import tomllib

import pytest

from ..support.cluster import MAIN_NODES, run_sitelog
from ..support.damage import damage_manifest, flush_store
from ..support.http import fetch_path
from ..support.polling import wait_until
from ..support.resp import get_error_code, is_position, parse_position
from ..support.storage import get_lsn, wait_until_flushed, write_transfers
from .test_operation_checks import confirm_account, run_refused_command, wait_for_refusal, wait_for_success

HIDDEN_NODES = (*MAIN_NODES, "dr1")


def make_promotion(target, *destroyed_names):
    options = [word for name in destroyed_names for word in ("--destroyed", name)]
    return ("promote", "--to", target, "--accept-data-loss", *options)


def wait_until_refused(cluster, arguments, expected_text):
    wait_for_refusal(lambda: cluster.run_admin_command(*arguments, check=False), expected_text)


def write_last_position(cluster, prefix):
    return list(write_transfers(cluster.connect_primary(), prefix, mebibytes=1).values())[-1]


@pytest.fixture
def split_cluster(make_cluster):
    """main1 still commits, and the only monitor reaches only dr2, which reaches no node."""
    cluster = make_cluster("--intra-site-links")
    cluster.kill_processes("monitor1", "monitor2")
    for name in ("main", "dr1"):
        cluster.change_link("monitor3", name, "--cut")
        cluster.change_link("dr2", name, "--cut")
    cluster.wait_for_status(lambda status: "this host reaches" in str(status), "the monitor has lost main1")
    return cluster


def test_promotion_is_refused_while_the_command_reaches_the_primary(split_cluster):
    cluster = split_cluster
    for names in ((), HIDDEN_NODES):
        assert "this host reaches main1" in run_refused_command(cluster, *make_promotion("dr2", *names))
    assert cluster.get_status()["fence_epoch"] == 1
    assert is_position(cluster.open_connection("main1").run_command("ACCOUNT.CREATE", "payer"))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_promotion_keeps_the_log_of_a_partitioned_site_that_the_command_reaches(split_cluster, fault):
    cluster = split_cluster
    _, confirmed_lsn = parse_position(cluster.open_connection("main1").run_command("ACCOUNT.CREATE", "payer"))
    cluster.run_cluster_command(fault, "dr1")
    wait_until_refused(cluster, make_promotion("dr2", *HIDDEN_NODES), "is named as destroyed, but")
    wait_until_refused(cluster, make_promotion("dr2", "dr1"), "this host reaches main1, main2, main3, main4")
    assert cluster.get_status()["fence_epoch"] == 1

    for name in ("monitor3", "dr2"):
        cluster.change_link(name, "main", "--heal")
    cluster.wait_until_writable()
    wait_until(lambda: cluster.get_node_status("dr2")["flushed_lsn"] >= confirmed_lsn, "dr2 has the write")


@pytest.mark.parametrize("is_refusing", [False, True])
def test_promotion_is_refused_while_the_commit_set_of_a_paused_primary_runs(split_cluster, is_refusing):
    cluster = split_cluster
    if is_refusing:  # As a firewall would, the primary's address refuses the connections of dr2.
        text = cluster.config_path.read_text()
        routes = next(node["routes"] for node in tomllib.loads(text)["node"] if node["name"] == "dr2")
        cluster.config_path.write_text(text.replace(f'"{routes[cluster.get_address("main1", "peer")]}"',
                                                    '"127.0.0.1:1"'))
        cluster.kill_processes("dr2")
        cluster.start_processes("dr2")
    cluster.pause_processes("main1")
    wait_until_refused(cluster, make_promotion("dr2", "main1"), "main2, main3, main4, dr1 may hold log")
    wait_until_refused(cluster, make_promotion("dr2", *HIDDEN_NODES), "but this host reaches it")

    cluster.kill_processes(*HIDDEN_NODES)
    wait_for_success(cluster, *make_promotion("dr2", *HIDDEN_NODES))


def test_promotion_keeps_the_log_of_a_holder_that_only_the_command_reaches(make_cluster):
    cluster = make_cluster("--intra-site-links")
    cluster.kill_processes("dr1")
    confirmed_lsn = confirm_account(cluster)
    wait_until(lambda: cluster.get_node_status("main2")["flushed_lsn"] >= confirmed_lsn, "main2 holds it")
    cluster.change_link("main2", "all", "--cut")
    destroyed_names = ("main1", "main3", "main4", "dr2")
    cluster.kill_processes(*destroyed_names)
    cluster.start_processes("dr1")
    promotion = make_promotion("dr1", *destroyed_names)
    wait_until_refused(cluster, promotion, "main2 may hold log")
    wait_until_refused(cluster, make_promotion("dr1", "main2", *destroyed_names), "main2 is named as")

    cluster.change_link("main2", "all", "--heal")
    wait_for_success(cluster, *promotion)
    assert cluster.get_node_status("dr1")["flushed_lsn"] >= confirmed_lsn


def test_nodes_that_were_wrongly_named_as_destroyed_are_deposed_once_they_are_reached(split_cluster):
    cluster = split_cluster
    cluster.pause_processes(*HIDDEN_NODES)
    wait_for_success(cluster, *make_promotion("dr2", *HIDDEN_NODES))
    cluster.resume_processes(*HIDDEN_NODES)
    for name in ("main", "dr1"):
        cluster.change_link("monitor3", name, "--heal")
        cluster.change_link("dr2", name, "--heal")
    assert cluster.wait_until_healthy()["primary"] == "dr2"
    reply = cluster.open_connection("main1").run_command("ACCOUNT.CREATE", "payer")
    assert get_error_code(reply) == "READONLY"
    cluster.verify_replicas()


def test_survivor_truncates_the_unapplied_log_that_a_promotion_voids(cluster):
    primary = cluster.connect_primary()
    assert is_position(primary.run_command("ACCOUNT.CREATE", "kept"))
    cluster.verify_replicas()
    cluster.run_admin_command("replay", "pause", "--node", "main2")
    cluster.kill_processes("dr2")
    _, lost_lsn = parse_position(primary.run_command("ACCOUNT.CREATE", "lost"))
    wait_until(lambda: cluster.get_node_status("main2")["flushed_lsn"] >= lost_lsn, "main2 has the write")
    destroyed_names = ("dr1", "main1", "main3", "main4")
    cluster.pause_processes("main2")  # A restart would resume its replay.
    cluster.wipe_processes(*destroyed_names)
    cluster.start_processes("dr2")
    wait_until(lambda: not cluster.get_node_status("main2")["reachable"], "main2 is unreachable")
    wait_until_refused(cluster, make_promotion("dr2", *destroyed_names), "main2 may hold log")
    wait_for_success(cluster, *make_promotion("dr2", "main2", *destroyed_names))

    cluster.resume_processes("main2")
    cluster.start_processes(*destroyed_names)
    cluster.verify_replicas()
    assert not list(cluster.directory.glob("main2/aside-*"))
    dump = run_sitelog("log", "dump", cluster.directory / "main2/void-log-1").stdout
    assert int(re.search(r"end_lsn=(\d+)", dump)[1]) >= lost_lsn


@pytest.mark.parametrize("is_cut_from_monitors", [False, True])
def test_promotion_keeps_the_log_of_a_node_whose_store_does_not_open(make_cluster, is_cut_from_monitors):
    cluster = make_cluster("--intra-site-links")
    wait_until_flushed(cluster, write_last_position(cluster, "old"))
    flush_store(cluster, "dr2")
    cluster.kill_processes("dr1")
    confirmed_lsn = get_lsn(write_last_position(cluster, "new"))
    cluster.kill_processes(*MAIN_NODES, "dr2")
    if is_cut_from_monitors:
        cluster.change_link("dr2", "monitors", "--cut")
    damage_manifest(cluster, "dr2")
    cluster.start_processes("dr2", "dr1")
    wait_until_refused(cluster, make_promotion("dr1", "dr2", *MAIN_NODES), "dr2 is named as destroyed")
    if is_cut_from_monitors:
        wait_until_refused(cluster, make_promotion("dr1", *MAIN_NODES), "dr2 may hold log")
        cluster.change_link("dr2", "monitors", "--heal")
    cluster.wait_for_status(lambda status: status["primary"] == "dr1", "dr1 takes over with the log of dr2")
    assert cluster.get_node_status("dr1")["flushed_lsn"] >= confirmed_lsn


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
    cluster.kill_processes(*HIDDEN_NODES)
    wait_until(lambda: not any(node["reachable"] for node in fetch_partitioned_nodes()),
               "monitor1 reaches no node")
    promotion = (*make_promotion("dr2", *HIDDEN_NODES), "--dry-run", "--json")
    dry_run = wait_until(lambda: cluster.run_admin_command(*promotion, check=False).stdout,
                         "the dry run succeeds")
    assert json.loads(dry_run)["known_commit_lsn"] >= confirmed_lsn
