"""Outages in which nodes that could meet the rule run, but cannot prove that proceeding loses no write.

Each test checks a wait of docs/guarantees.md, and that the remedy which `status` names ends it.
"""

import shlex

import pytest

from ..support.cluster import DR_NODES, MAIN_NODES, NODES, run_sitelog
from ..support.known_bugs import expect_known_bug
from ..support.load import read_available_reply
from ..support.polling import wait_until
from ..support.storage import list_segments

OBSERVATION_SECONDS = 4
RECEIVED_OPTIONS = ("--ack", "dr1=received", "--ack", "dr2=received")


def cut_power_of_primary_and_remote_site(cluster):
    cluster.pause_processes("main1", *DR_NODES)
    cluster.cut_power("main1", *DR_NODES)
    cluster.start_processes(*DR_NODES)


def test_failover_after_primary_and_received_standbys_lose_power_together(make_cluster, start_load):
    cluster = make_cluster(*RECEIVED_OPTIONS)
    load = start_load(cluster)
    cluster.wait_until_healthy()
    cut_power_of_primary_and_remote_site(cluster)
    load.wait_for_confirmations()
    cluster.start_processes("main1")
    load.finish_and_verify()


def test_failover_waits_for_primary_that_confirmed_with_received_standbys_alone(make_cluster, start_load):
    cluster = make_cluster(*RECEIVED_OPTIONS)
    load = start_load(cluster)
    local_standbys = [name for name in MAIN_NODES if name != "main1"]
    cluster.kill_processes(*local_standbys)
    load.wait_for_confirmations()
    cut_power_of_primary_and_remote_site(cluster)
    cluster.start_processes(*local_standbys)
    cluster.wait_for_status(lambda status: status["next_command"].startswith("start main1;"),
                            "status advises to start main1")
    load.assert_writes_blocked(OBSERVATION_SECONDS)
    cluster.start_processes("main1")
    load.finish_and_verify()


def test_recovered_tail_of_a_lost_site_is_given_up_only_by_the_advised_promotion(make_cluster):
    cluster = make_cluster("--slow-disks")
    connection = cluster.open_connection("main1")
    assert connection.run_command("SET", "key", "confirmed") == b"OK"
    cluster.run_cluster_command("disk", *MAIN_NODES, "--hang")
    connection.send_command("SET", "key", "unconfirmed")
    wait_until(lambda: any(b"unconfirmed" in path.read_bytes() for path in list_segments(cluster, "dr1")),
               "dr1 has written the tail")
    is_tail_in_main = any(b"unconfirmed" in path.read_bytes()
                          for name in MAIN_NODES for path in list_segments(cluster, name))
    cluster.kill_processes(*MAIN_NODES)
    cluster.run_cluster_command("disk", *MAIN_NODES, "--heal")
    epoch = cluster.wait_for_status(lambda status: status["primary"] in DR_NODES, "dr is promoted")["epoch"]
    cluster.wipe_processes(*DR_NODES)
    cluster.start_processes(*NODES)
    status = cluster.wait_for_status(
        lambda status: "is committed" in status["reason"] and status["next_command"].startswith("no member"),
        "status advises a forced promotion")
    assert status["epoch"] == epoch
    arguments = shlex.split(status["next_command"].partition("sitelog ")[2])
    run_sitelog(*arguments)
    arguments.remove("--dry-run")
    run_sitelog(*arguments)
    cluster.wait_until_writable()
    assert cluster.connect_primary().run_command("GET", "key") == b"confirmed"
    # The wait is safe, but a primary that flushed each frame before sending it would not cause it.
    with expect_known_bug("recovered-tail-in-one-site-blocks-failover"):
        assert is_tail_in_main


@pytest.mark.parametrize("case", ["rebooted", "empty", "voter", "frozen"])
def test_writes_wait_for_the_monitor_that_status_advises(cluster, load, case):
    if case in ("empty", "voter"):
        cluster.kill_processes("dr2")
        cluster.wait_for_voter_removal("dr2")
    if case == "frozen":
        cluster.kill_processes(*DR_NODES)
        cluster.wait_for_voter_removal("dr1")
    cluster.kill_processes("monitors")

    if case == "empty":
        cluster.wipe_processes("dr1")
    elif case == "rebooted":
        cluster.cut_power(*DR_NODES)
    elif case == "voter":
        cluster.kill_processes("dr1")
    started_nodes = {"empty": ["dr1"], "voter": ["dr2"]}.get(case, DR_NODES)
    cluster.start_processes(*started_nodes)
    cause = "is empty and needs an active monitor" if case == "empty" else "no monitor is active"

    def has_true_refusal():
        with cluster.open_connection("main1") as connection:
            connection.send_command("SET", "probe", 1)
            refusal = str(read_available_reply(connection, timeout=1))
        return cause in refusal and not any(f"{name} is unreachable" in refusal for name in started_nodes)

    wait_until(has_true_refusal, f"the refusal says: {cause}")
    load.assert_writes_blocked(OBSERVATION_SECONDS)
    assert cluster.get_status()["next_command"].startswith("sitelog monitor")
    cluster.start_processes("monitors")
    load.wait_for_confirmations()
