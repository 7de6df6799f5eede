"""Monitors, etcd and the nodes that a recovery depends on fail, under load."""

import time

import pytest

from ..support.cluster import DR_NODES, MAIN_STANDBYS, STANDBYS
from ..support.polling import wait_until


def wait_for_log_line(cluster, monitor, text, old_count):
    wait_until(lambda: cluster.read_log(monitor).count(text) > old_count, f"{monitor} logs {text!r}",
               interval=0.002)


def wait_for_closed_views(cluster, name):
    """Waits until every open view counts `name`. Before that, the other `dr` node is a recovery quorum."""
    wait_until(lambda: cluster.get_node_status(name)["voter"], f"{name} is a voter", interval=0.1)


def wait_for_claim(cluster):
    cluster.wait_for_status(lambda status: status["fence_epoch"] > status["epoch"], "an epoch is claimed")


# Each of these kills the primary and returns while the recovery is at its step.

def reach_probe(cluster, monitor):
    cluster.pause_processes("main1")  # The monitor has not seen a failure yet.


def reach_claim(cluster, monitor):
    old_count = cluster.read_log(monitor).count("claiming epoch")
    cluster.change_link("etcd", "etcd", "--rtt-ms", 200)
    cluster.kill_processes("main1")
    wait_for_log_line(cluster, monitor, "claiming epoch", old_count)


def reach_fence(cluster, monitor):
    cluster.disks.set_fault("stall_sync", *STANDBYS, path_prefix="state")
    cluster.kill_processes("main1")
    wait_for_claim(cluster)


def reach_quorum(cluster, monitor):
    cluster.disks.set_fault("stall_sync", *DR_NODES, path_prefix="state")
    cluster.kill_processes("main1")
    wait_for_claim(cluster)
    time.sleep(0.3)  # The nodes in main report, which is not a recovery quorum.


def reach_fetch(cluster, monitor):
    """Leaves 6 MB of log only in main. The link needs seconds to copy it."""
    old_epoch = cluster.get_status()["epoch"]
    start_lsn = cluster.get_node_status("main2")["flushed_lsn"]
    cluster.change_link("main", "dr", "--bandwidth-mbit", 20, "--one-way")
    for index in range(6):  # One connection would stop at 4 MiB, until the link has carried the first write.
        cluster.open_connection("main1").send_command("SET", f"large{index}", bytes(10**6))
    wait_until(lambda: cluster.get_node_status("main2")["flushed_lsn"] > start_lsn + 6e6, "main2 has the log")
    cluster.kill_processes("main1")
    # The claim can end between two runs of `status`.
    cluster.wait_for_status(lambda status: status["fence_epoch"] > old_epoch, "an epoch is claimed")


def reach_activation(cluster, monitor):
    old_count = cluster.read_log(monitor).count("activated epoch")
    cluster.change_link(monitor, "all", "--rtt-ms", 200)  # Other sites learn the new epoch late.
    cluster.kill_processes("main1")
    wait_for_log_line(cluster, monitor, "activated epoch", old_count)


@pytest.mark.parametrize("target", ["monitor", "candidate", "log_sources"])
@pytest.mark.parametrize(
    "reach_step", [reach_probe, reach_claim, reach_fence, reach_quorum, reach_fetch, reach_activation],
    ids=lambda function: function.__name__.removeprefix("reach_"))
def test_recovery_survives_failure_at_each_step(make_cluster, start_load, reach_step, target):
    cluster = make_cluster(has_disk_faults=True)
    load = start_load(cluster)
    monitor = cluster.find_active_monitor()
    targets = {"monitor": [monitor], "candidate": ["main2"], "log_sources": MAIN_STANDBYS}[target]
    reach_step(cluster, monitor)
    cluster.kill_processes("main1", *targets)
    cluster.disks.clear_all_faults()
    cluster.change_link("all", "all", "--heal", "--rtt-ms", 4)

    status = cluster.wait_for_status(lambda status: status["primary"] not in (None, "", "main1", *targets),
                                     "a survivor is the primary")
    if target == "log_sources":  # The two survivors cannot meet the rule.
        load.assert_readable(status["primary"])
    else:
        load.wait_for_confirmations()
    cluster.start_processes("main1", *targets)
    load.finish_and_verify()


def test_paused_monitor_wakes_after_another_finished_its_recovery(make_cluster, start_load):
    cluster = make_cluster(has_disk_faults=True)
    load = start_load(cluster)
    monitor = cluster.find_active_monitor()
    reach_fence(cluster, monitor)
    cluster.pause_processes(monitor)
    cluster.disks.clear_all_faults()
    load.wait_for_confirmations()
    epoch = cluster.get_status()["epoch"]

    cluster.resume_processes(monitor)
    load.assert_writes_flow(seconds=7)
    assert cluster.get_status()["epoch"] == epoch
    cluster.start_processes("main1")
    load.finish_and_verify()


def test_commits_continue_for_two_minutes_without_monitors_and_etcd(cluster, load):
    old_epoch = cluster.get_status()["epoch"]
    cluster.kill_processes("monitors", "etcd")
    load.assert_writes_flow(seconds=120)
    assert cluster.open_connection("main1").run_command("GET", "absent") is None
    cluster.start_processes("monitors", "etcd")
    load.finish_and_verify()
    assert cluster.get_status()["epoch"] == old_epoch


def test_each_etcd_member_is_replaced_and_failover_still_works(cluster, load):
    for name in ("etcd1", "etcd2", "etcd3"):
        cluster.wipe_processes(name)
        cluster.start_processes(name)
    cluster.kill_processes("main1")
    load.wait_for_confirmations()
    cluster.start_processes("main1")
    load.finish_and_verify()


def test_isolated_monitor_resigns_and_a_paused_replay_does_not_block_failover(cluster, load):
    monitor = "monitor3"
    cluster.kill_processes("monitor1", "monitor2")
    wait_until(lambda: cluster.find_active_monitor() == monitor, f"{monitor} is active")
    cluster.start_processes("monitor1", "monitor2")
    cluster.change_link(monitor, "all", "--cut")
    advice = set()

    def has_resigned(status):
        advice.add(status["next_command"] or "")
        return any(entry["active"] and entry["name"] != monitor for entry in status["monitors"])

    cluster.wait_for_status(has_resigned, "another monitor is active")
    assert not any("accept-data-loss" in command for command in advice)
    for name in STANDBYS:
        cluster.run_admin_command("replay", "pause", "--node", name)
    cluster.kill_processes("main1")
    load.wait_for_confirmations()
    for name in STANDBYS:
        cluster.run_admin_command("replay", "resume", "--node", name)
    cluster.start_processes("main1")
    load.finish_and_verify()


def test_standbys_return_and_restart_without_monitors_and_etcd(cluster, load):
    cluster.pause_processes("dr2")
    cluster.wait_for_voter_removal("dr2")
    cluster.kill_processes("monitors", "etcd")
    cluster.resume_processes("dr2")
    wait_for_closed_views(cluster, "dr2")
    for name in DR_NODES:
        old_count = cluster.read_log(name).count("lists the token")
        cluster.cut_power(name)
        load.wait_for_confirmations()
        cluster.start_processes(name)
        wait_for_log_line(cluster, name, "lists the token", old_count)
        wait_for_closed_views(cluster, name)
    cluster.start_processes("monitors", "etcd")
    cluster.find_active_monitor()
    cluster.kill_processes("main1")
    load.wait_for_confirmations()
    cluster.start_processes("main1")
    load.finish_and_verify()


def test_old_loss_of_dr_blocks_neither_failover_nor_rule_set(cluster, load):
    old_epoch = cluster.get_status()["epoch"]
    cluster.pause_processes("dr")
    wait_for_log_line(cluster, "main1", "issued a freeze", 0)
    load.assert_writes_blocked(1)
    cluster.kill_processes("main1")
    load.assert_readable(cluster.wait_for_new_epoch(old_epoch)["primary"])
    # The command waits for the paused monitor2, and must not warn from the view that it began with.
    assert "no write" not in cluster.run_admin_command("rule", "set", "ANY 1 OF standbys").stdout
    load.wait_for_confirmations()
    cluster.resume_processes("dr")
    cluster.start_processes("main1")
    load.finish_and_verify()
