"""Survivors that can meet the rule take over, and restarted processes need no monitor to count again."""

from ..support.cluster import DR_NODES, MAIN_NODES, NODES
from ..support.polling import wait_until
from ..support.storage import list_segments


def kill_together(cluster, *names):
    """Pauses `names` first, so that the primary has no time to drop one of them from its view."""
    cluster.pause_processes(*names)
    cluster.kill_processes(*names)


def expect_takeover(cluster, load, failed_nodes):
    load.wait_for_confirmations()
    assert cluster.get_status()["primary"] not in failed_nodes
    cluster.start_processes(*NODES)
    load.finish_and_verify()


def test_failover_with_three_survivors(cluster, load):
    kill_together(cluster, "main1", "main2", "dr1")
    expect_takeover(cluster, load, ("main1", "main2", "dr1"))


def test_failover_after_primary_and_dr_crash_together(make_cluster, start_load):
    cluster = make_cluster("--site-loss-rule", "ANY 1 OF standbys",
                           settings={"timeouts.failure_timeout": "2s", "timeouts.site_loss_timeout": "3s"})
    load = start_load(cluster)
    kill_together(cluster, "main1", *DR_NODES)
    expect_takeover(cluster, load, ("main1", *DR_NODES))


def test_failover_after_primary_and_received_standbys_crash_together(make_cluster):
    cluster = make_cluster("--ack", "dr1=received", "--ack", "dr2=received")
    assert cluster.open_connection("main1").run_command("SET", "key", "value") == b"OK"
    cluster.verify_replicas()  # A standby keeps its token only if its disk has all that it acknowledged.
    epoch = cluster.get_status()["epoch"]
    kill_together(cluster, "main1", *DR_NODES)
    cluster.start_processes(*DR_NODES)
    # The epoch can start before dr has joined it, and a write is refused until then.
    cluster.wait_for_status(
        lambda status: status["epoch"] > epoch and status["writable"]
        and any(node["voter"] for node in status["nodes"] if node["name"] in DR_NODES),
        "dr has joined a new epoch")
    connection = cluster.connect_primary()
    assert connection.run_command("GET", "key") == b"value"
    assert connection.run_command("SET", "key", "new") == b"OK"


def test_writes_resume_after_a_takeover_set_fails(cluster, load):
    epoch = cluster.get_status()["epoch"]
    kill_together(cluster, "main3", "main4", "dr2")
    load.wait_for_confirmations()
    assert cluster.get_status()["epoch"] == epoch
    cluster.start_processes(*NODES)
    load.finish_and_verify()


def test_remote_standbys_restart_together_without_a_monitor(cluster, load):
    cluster.kill_processes("monitors")
    kill_together(cluster, *DR_NODES)
    load.assert_writes_blocked(seconds=2)
    cluster.start_processes(*DR_NODES)
    load.wait_for_confirmations()
    cluster.start_processes("monitors")
    load.finish_and_verify()


def test_local_standbys_restart_during_a_remote_outage_without_a_monitor(cluster, load):
    cluster.kill_processes("monitors")
    cluster.pause_processes(*DR_NODES)
    load.assert_writes_blocked(seconds=2)
    for name in ("main3", "main4"):
        cluster.kill_processes(name)
        cluster.start_processes(name)
    cluster.resume_processes(*DR_NODES)
    load.wait_for_confirmations()
    cluster.start_processes("monitors")
    load.finish_and_verify()


def test_status_names_the_command_that_ends_the_wait_for_a_copy_of_the_tail(cluster):
    connection = cluster.open_connection("main1")
    cluster.kill_processes("monitors")
    cluster.pause_processes(*DR_NODES)
    connection.send_command("SET", "key", "unconfirmed")
    wait_until(lambda: any(b"unconfirmed" in path.read_bytes() for path in list_segments(cluster, "main1")),
               "main1 has written the tail")
    cluster.cut_power(*NODES)
    cluster.start_processes(*MAIN_NODES, "monitors")
    cluster.wait_for_status(lambda status: "attest" in status["next_command"], "status advises attest")
    cluster.run_admin_command("attest", check=False)
    status = cluster.wait_for_status(lambda status: "rule set" in status["next_command"],
                                     "status advises another rule")
    assert status["reason"].endswith("does not reach dr1, dr2")
    cluster.run_admin_command("rule", "set", "ANY 1 OF standbys")
    assert cluster.connect_primary().run_command("SET", "key", "new") == b"OK"
