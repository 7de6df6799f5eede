"""Outages in which nodes that could meet the rule run, but cannot prove that proceeding loses no write.

Each test expects writes to resume, and fails. The journal file of each bug gives two executions that the
survivors cannot tell apart.
"""

import time

import pytest

from ..support.cluster import DR_NODES, MAIN_NODES, NODES
from ..support.known_bugs import expect_known_bug
from ..support.load import read_available_reply
from ..support.polling import wait_until
from ..support.storage import list_segments

OBSERVATION_SECONDS = 4


def test_failover_after_primary_and_received_standbys_lose_power_together(make_cluster, start_load):
    cluster = make_cluster("--ack", "dr1=received", "--ack", "dr2=received")
    load = start_load(cluster)
    cluster.pause_processes("main1", *DR_NODES)
    cluster.cut_power("main1", *DR_NODES)
    cluster.start_processes(*DR_NODES)
    cluster.wait_for_status(
        lambda status: "main1" in (status["recovery_wait"] or {}).get("awaited_nodes", []),
        "the failover waits for main1")
    start_time = time.monotonic()
    time.sleep(OBSERVATION_SECONDS)
    confirmation_count = load.count_confirmations(start_time)
    cluster.start_processes("main1")
    load.finish_and_verify()
    with expect_known_bug("no-failover-suspects-with-whole-log"):
        assert confirmation_count > 0


def test_failover_after_the_only_site_with_a_recovered_tail_is_lost(make_cluster):
    cluster = make_cluster("--slow-disks")
    connection = cluster.open_connection("main1")
    cluster.run_cluster_command("disk", *MAIN_NODES, "--hang")
    connection.send_command("SET", "key", "unconfirmed")
    wait_until(lambda: any(b"unconfirmed" in path.read_bytes() for path in list_segments(cluster, "dr1")),
               "dr1 has written the tail")
    cluster.kill_processes(*MAIN_NODES)
    cluster.run_cluster_command("disk", *MAIN_NODES, "--heal")
    epoch = cluster.wait_for_status(lambda status: status["primary"] in DR_NODES, "dr is promoted")["epoch"]
    cluster.wipe_processes(*DR_NODES)
    cluster.start_processes(*NODES)
    status = cluster.wait_for_status(
        lambda status: status["epoch"] > epoch or "is committed" in status["reason"], "the recovery decides")
    with expect_known_bug("recovered-tail-in-one-site-blocks-failover", is_strict=False):
        assert status["epoch"] > epoch


@pytest.mark.parametrize("case", ["rebooted", "empty", "voter", "frozen"])
def test_writes_resume_without_monitor(cluster, load, case):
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
    start_time = time.monotonic()
    time.sleep(OBSERVATION_SECONDS)
    confirmation_count = load.count_confirmations(start_time)
    cluster.start_processes("monitors")
    load.wait_for_confirmations()
    with expect_known_bug("writes-stop-without-monitor"):
        assert confirmation_count > 0
