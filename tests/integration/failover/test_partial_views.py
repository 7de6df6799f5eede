"""The reports agree with a write and a failover, even when a monitor sees only part of the cluster."""

import json

from ..support.http import fetch_metrics, fetch_path
from ..support.polling import wait_until

MONITORS = ("monitor1", "monitor2", "monitor3")
DESTRUCTIVE_WORDS = ("--accept-data-loss", "store rebuild", "rule set", "sitelog init")


def fetch_view(cluster, monitor):
    return json.loads(fetch_path(cluster, monitor, "/status.json")[1])


def assert_harmless(status):
    assert not any(word in status["next_command"] for word in DESTRUCTIVE_WORDS), status["next_command"]


def get_doctor_results(cluster):
    findings = cluster.run_json_command("doctor", check=False)["findings"]
    return [finding["result"] for finding in findings if finding["subject"] in ("writes", "failover")]


def test_reports_do_not_trust_a_monitor_that_is_cut_off(cluster):
    wait_until(lambda: get_doctor_results(cluster) == ["ok", "ok"], "writes and failover work")
    cluster.change_link("monitor3", "all", "--cut")
    wait_until(lambda: not any(node["reachable"] for node in fetch_view(cluster, "monitor3")["nodes"]),
               "monitor3 reaches no node")
    assert_harmless(fetch_view(cluster, "monitor3"))
    assert fetch_path(cluster, "monitor3", "/health")[0] == 503
    assert_harmless(cluster.run_json_command("status"))

    cluster.kill_processes("monitor1", "monitor2")
    assert cluster.open_connection("main1").run_command("SET", "key", 1) == b"OK"
    status = cluster.run_json_command("status")
    assert (status["primary"], status["reported_by"]) == ("main1", "monitor3") and status["failover_blocker"]
    assert_harmless(status)
    assert get_doctor_results(cluster) == ["ok", "failure"]
    assert fetch_metrics(cluster, "monitor3")["cluster_failover_available"] == 0


def test_only_status_advises_a_rebuild_of_the_record(cluster):
    cluster.wipe_processes("etcd")
    cluster.start_processes("etcd")
    cluster.wait_for_status(lambda status: "store rebuild" in status["next_command"], "status advises it")
    for monitor in MONITORS:
        assert_harmless(fetch_view(cluster, monitor))
