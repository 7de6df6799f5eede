"""etcd is slow, full, partly hung or partly replaced, and failover works or is reported as unavailable."""

import contextlib
import json
import time
import urllib.request

import pytest

from ..support.http import fetch_metrics, fetch_path
from ..support.known_bugs import expect_known_bug
from ..support.polling import wait_until

ETCD_MEMBERS = ("etcd1", "etcd2", "etcd3")
MONITORS = ("monitor1", "monitor2", "monitor3")


def call_etcd(cluster, member, path, **request):
    """Returns None if the member does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError):
        url = f"http://{cluster.get_address(member)}/v3/{path}"
        with opener.open(url, json.dumps(request).encode(), timeout=10) as response:
            return json.load(response)


def find_etcd_leader(cluster):
    statuses = {member: call_etcd(cluster, member, "maintenance/status") for member in ETCD_MEMBERS}
    return next((member for member, status in statuses.items()
                 if status.get("leader") == status["header"]["member_id"]), None)


def check_failover(cluster, load):
    cluster.kill_processes("main1")
    load.wait_for_confirmations()
    cluster.start_processes("main1")
    load.finish_and_verify()


def test_monitor_stays_active_while_etcd_is_slow(cluster, load):
    def count_interruptions():
        return sum(cluster.read_log(monitor).count(text) for monitor in MONITORS
                   for text in ("this monitor is inactive", "the call to etcd failed"))

    old_count = count_interruptions()
    cluster.change_link("etcd", "etcd", "--rtt-ms", 450)
    load.assert_writes_flow(seconds=7)
    assert count_interruptions() == old_count
    cluster.kill_processes(cluster.find_active_monitor())
    check_failover(cluster, load)


@pytest.mark.parametrize("fault", ["hung", "cut_from_peers"])
def test_failover_while_the_etcd_leader_fails(cluster, load, fault):
    leader = wait_until(lambda: find_etcd_leader(cluster), "etcd has a leader")
    if fault == "hung":
        cluster.pause_processes(leader)
    else:
        cluster.change_link(leader, "etcd", "--cut")
    check_failover(cluster, load)


def test_failover_while_the_etcd_leader_sends_no_large_packets(cluster, load):
    leader = wait_until(lambda: find_etcd_leader(cluster), "etcd has a leader")
    cluster.change_link(leader, "etcd", "--one-way", "--max-packet-bytes", 1448)
    cluster.kill_processes("main1")
    start_time = time.monotonic()
    time.sleep(10)
    confirmed_count = load.count_confirmations(start_time)
    cluster.kill_processes(leader)
    load.wait_for_confirmations()
    # An election that has another cause ends the fault too.
    with expect_known_bug("etcd-leader-without-large-packets", is_strict=False):
        assert confirmed_count > 0


def test_empty_etcd_at_one_address_is_never_believed(cluster, load, start_program, tmp_path):
    client_url = f"http://{cluster.get_address('etcd1')}"
    peer_url = f"http://127.0.0.1:{cluster.base_port + 300}"
    cluster.kill_processes("etcd1")
    start_program(cluster, "etcd", f"--data-dir={tmp_path}/etcd", f"--listen-client-urls={client_url}",
                  f"--advertise-client-urls={client_url}", f"--listen-peer-urls={peer_url}",
                  f"--initial-advertise-peer-urls={peer_url}", f"--initial-cluster=default={peer_url}")
    wait_until(lambda: call_etcd(cluster, "etcd1", "kv/range", key="AA=="), "the empty etcd answers")
    cluster.pause_processes("etcd2")
    time.sleep(4)
    assert "store rebuild" not in cluster.run_admin_command("status", check=False).stdout
    cluster.resume_processes("etcd2")

    check_failover(cluster, load)
    assert not any("stopped acting" in cluster.read_log(monitor) for monitor in MONITORS)
    assert "another etcd cluster" in cluster.run_admin_command("doctor", check=False).stdout
    assert call_etcd(cluster, "etcd1", "kv/range", key="AA==")["header"]["revision"] == "1"


def test_nospace_alarm_is_reported_until_it_is_disarmed(cluster, load):
    member_id = call_etcd(cluster, "etcd1", "maintenance/status")["header"]["member_id"]

    def change_alarm(action):
        assert call_etcd(cluster, "etcd1", "maintenance/alarm", action=action, memberID=member_id,
                         alarm="NOSPACE")

    change_alarm("ACTIVATE")
    cluster.wait_for_status(lambda status: "NOSPACE" in str(status["failover_blocker"]), "status names it")
    for monitor in MONITORS:
        wait_until(lambda: fetch_metrics(cluster, monitor)["cluster_failover_available"] == 0, "it is 0")
        wait_until(lambda: "NOSPACE" in fetch_path(cluster, monitor, "/health")[1], "/health names it")
    doctor = cluster.run_admin_command("doctor", check=False)
    assert doctor.returncode != 0 and "NOSPACE" in doctor.stdout
    load.wait_for_confirmations()

    change_alarm("DEACTIVATE")
    cluster.wait_for_status(lambda status: not status["failover_blocker"], "failover is available")
    check_failover(cluster, load)


def test_calls_over_tls_cause_no_warnings_in_etcd(make_cluster):
    cluster = make_cluster("--tls")
    assert not any("ignoring common name" in cluster.read_log(member) for member in ETCD_MEMBERS)
