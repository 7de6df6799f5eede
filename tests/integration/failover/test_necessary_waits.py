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

# A crash is noticed at once, and a restarted standby asks for admission after 1 s.
OBSERVATION_SECONDS = 4


def kill_together(cluster, *names):
    """Pauses `names` first, so that the primary has no time to drop one of them from the voters."""
    cluster.pause_processes(*names)
    cluster.kill_processes(*names)


def expect_writes_to_resume(load, bug_name):
    start_time = time.monotonic()
    time.sleep(OBSERVATION_SECONDS)
    confirmation_count = load.count_confirmations(start_time)
    with expect_known_bug(bug_name):
        assert confirmation_count > 0


def wait_for_missing_reports(cluster, *names):
    def is_expected(status):
        awaited_nodes = status["reason"].partition("a confirmed write may exist only on")[2]
        return not status["writable"] and all(name in awaited_nodes for name in names)

    cluster.wait_for_status(is_expected, f"the failover waits for {names}")


def test_failover_with_three_survivors(cluster, load):
    kill_together(cluster, "main1", "main2", "dr1")
    wait_for_missing_reports(cluster, "main1", "main2", "dr1")
    expect_writes_to_resume(load, "no-failover-three-survivors")


def test_failover_after_primary_and_dr_crash_together(make_cluster, start_load):
    cluster = make_cluster("--site-loss-rule", "ANY 1 OF standbys",
                           settings={"timeouts.failure_timeout": "2s", "timeouts.site_loss_timeout": "3s"})
    load = start_load(cluster)
    kill_together(cluster, "main1", *DR_NODES)
    wait_for_missing_reports(cluster, "main1", *DR_NODES)
    expect_writes_to_resume(load, "no-failover-primary-and-dr")


def test_failover_after_primary_and_received_standbys_crash_together(make_cluster, start_load):
    cluster = make_cluster("--ack", "dr1=received", "--ack", "dr2=received")
    load = start_load(cluster)
    kill_together(cluster, "main1", *DR_NODES)
    cluster.start_processes(*DR_NODES)
    cluster.wait_for_status(
        lambda status: all(f"{name} runs, but it acknowledged" in status["reason"] for name in DR_NODES),
        "the reason names the suspicion")
    wait_for_missing_reports(cluster, "main1", *DR_NODES)
    expect_writes_to_resume(load, "no-failover-suspects-with-whole-log")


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


@pytest.mark.parametrize("case", ["together", "empty", "voter", "few"])
def test_writes_resume_without_monitor(cluster, load, case):
    if case in ("empty", "voter"):
        cluster.kill_processes("dr2")
        cluster.wait_for_voter_removal("dr2")
    if case == "few":
        cluster.pause_processes(*DR_NODES)
        wait_until(lambda: "freezing commit_lsn" in cluster.read_log("main1"), "the primary has frozen")
    cluster.kill_processes("monitors")

    if case == "empty":
        cluster.wipe_processes("dr1")
    else:
        killed_nodes = {"together": DR_NODES, "voter": ["dr1"], "few": ["main3", "main4", *DR_NODES]}[case]
        cluster.kill_processes(*killed_nodes)
    started_nodes = {"together": DR_NODES, "voter": ["dr2"]}.get(case, ["dr1"])
    cluster.start_processes(*started_nodes)
    cause = ("is empty and needs an active monitor" if case == "empty"
             else f"no monitor is active to register {', '.join(started_nodes)}")

    def has_true_refusal():
        with cluster.open_connection("main1") as connection:
            connection.send_command("SET", "probe", 1)
            refusal = str(read_available_reply(connection, timeout=1))
        return cause in refusal and not any(f"{name} is unreachable" in refusal for name in started_nodes)

    wait_until(has_true_refusal, f"the refusal says: {cause}")
    expect_writes_to_resume(load, "writes-stop-without-monitor")
