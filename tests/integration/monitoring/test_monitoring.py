"""Metrics, health checks, logs and the example alerts."""

import contextlib
import datetime
import json
import math
import re
import ssl
import subprocess
import time

import pytest

from ..support.cluster import MAIN_STANDBYS, NODES, REPOSITORY_ROOT
from ..support.http import fetch_metrics, fetch_path
from ..support.polling import wait_until

ALERTS_PATH = REPOSITORY_ROOT / "examples/prometheus/alerts.yml"
RULE_TEST_DIRECTORY = REPOSITORY_ROOT / "tests/integration/monitoring"


def run_promtool(*arguments, input_text=""):
    result = subprocess.run(["promtool", *arguments], input=input_text, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def wait_for_metrics(cluster, **expected_values):
    """Waits until the active monitor reports `expected_values`."""
    def has_values():
        return any({"monitor_active": 1, **expected_values}.items() <= fetch_metrics(cluster, name).items()
                   for name in cluster.list_running("monitor"))

    wait_until(has_values, f"the active monitor reports {expected_values}", interval=0.1)


def list_writable_nodes(cluster):
    return [name for name in NODES if fetch_path(cluster, name, "/primary")[0] == 200]


def test_example_alerts_pass_their_unit_tests():
    run_promtool("check", "config", "--syntax-only", ALERTS_PATH.with_name("prometheus.yml"))
    run_promtool("test", "rules", RULE_TEST_DIRECTORY / "alerts_test.yml")
    run_promtool("test", "rules", RULE_TEST_DIRECTORY / "slow_alerts_test.yml")
    run_promtool("test", "rules", RULE_TEST_DIRECTORY / "backup_alerts_test.yml")


def test_two_failovers_in_a_row_fire_the_alert_on_stopped_writes():
    run_promtool("test", "rules", RULE_TEST_DIRECTORY / "two_failovers_alerts_test.yml")


def test_failover_and_hung_successor_fire_the_alert_on_stopped_writes():
    run_promtool("test", "rules", RULE_TEST_DIRECTORY / "hung_successor_alerts_test.yml")


def sum_stopped_seconds(cluster):
    return sum(fetch_metrics(cluster, name)["writes_stopped_seconds_total"] for name in NODES)


def test_counter_includes_each_hang_of_a_primary_that_is_not_replaced(cluster):
    cluster.kill_processes("etcd")
    start_time, old_seconds = time.monotonic(), sum_stopped_seconds(cluster)
    for hang_count in (1, 2):
        cluster.pause_processes("main1")
        time.sleep(3)
        cluster.resume_processes("main1")
        wait_until(lambda: sum_stopped_seconds(cluster) - old_seconds >= 3 * hang_count, "it counts the hang")
    assert sum_stopped_seconds(cluster) - old_seconds <= time.monotonic() - start_time + 1


def test_counter_includes_a_failover_but_not_the_pause_of_the_replaced_primary(cluster):
    time.sleep(1)  # The count starts with the first keepalive of the first primary.
    old_seconds = {name: fetch_metrics(cluster, name)["writes_stopped_seconds_total"] for name in NODES}
    old_epoch = cluster.get_status()["epoch"]
    cluster.pause_processes("main1")
    primary = cluster.wait_for_new_epoch(old_epoch)["primary"]
    time.sleep(5)
    cluster.resume_processes("main1")
    cluster.wait_until_healthy()
    wait_until(lambda: fetch_metrics(cluster, primary)["writes_stopped_seconds_total"] > 0.3,
               "the successor counts the failover")
    for name in set(NODES) - {primary}:
        assert fetch_metrics(cluster, name)["writes_stopped_seconds_total"] == old_seconds[name], name


def test_metrics_are_valid_documented_and_cover_the_alerts(shared_cluster):
    wait_for_metrics(shared_cluster, cluster_failures_until_writes_stop=2)
    names = {"certificate_expiry_timestamp_seconds"}  # Only with TLS.
    for process in ("main1", "dr1", shared_cluster.find_active_monitor()):
        text = fetch_path(shared_cluster, process, "/metrics")[1]
        run_promtool("check", "metrics", input_text=text)
        names.update(re.findall(r"^# TYPE sitelog_(\w+)", text, re.MULTILINE))
    assert set(re.findall(r"sitelog_(\w+?)(?:_bucket)?\b", ALERTS_PATH.read_text())) <= names
    assert names <= set(re.findall(r"`(\w+)", (REPOSITORY_ROOT / "docs/monitoring.md").read_text()))


def test_node_metrics_count_writes_and_their_latency(shared_cluster):
    shared_cluster.open_connection("main1").run_pipeline([("SET", index, 1) for index in range(100)])
    shared_cluster.open_connection("dr1").run_command("SET", "key", 1)
    wait_until(lambda: fetch_metrics(shared_cluster, "dr1")['writes_total{outcome="readonly"}'] == 1,
               "dr1 counts the refusal")
    wait_until(lambda: fetch_metrics(shared_cluster, "main1")['writes_total{outcome="confirmed"}'] == 100,
               "main1 counts the writes")
    metrics = fetch_metrics(shared_cluster, "main1")
    assert metrics['commit_latency_seconds_bucket{le="+Inf"}'] == 100
    assert metrics["commit_latency_seconds_sum"] >= 100 * 0.004, "each commit crosses the 4 ms link"


def test_disk_metrics_cover_both_directories(shared_cluster):
    metrics = fetch_metrics(shared_cluster, "dr1")
    for directory in ("log", "store", "data"):
        labels = f'{{directory="{directory}"}}'
        assert 0 < metrics[f"node_disk_usable_bytes{labels}"] < metrics[f"node_disk_size_bytes{labels}"]


def test_metrics_follow_the_loss_of_a_site(make_cluster):
    cluster = make_cluster("--site-loss-rule", "ANY 1 OF standbys")
    wait_for_metrics(cluster, cluster_healthy_remote_standbys=2, cluster_failover_available=1,
                     cluster_rule_weakened=0, cluster_writable=1, cluster_expected_stall_seconds=0)
    assert fetch_metrics(cluster, "main1")["node_rule_weakened"] == 0
    cluster.kill_processes("dr1")
    wait_for_metrics(cluster, cluster_healthy_remote_standbys=1, cluster_expected_stall_seconds=math.inf,
                     cluster_failures_until_writes_stop=1, **{'member_reachable{node="dr1",site="dr"}': 0})
    cluster.kill_processes("dr")
    # The primary freezes its commit LSN, so the standbys of its own site are a recovery quorum.
    wait_for_metrics(cluster, cluster_writable=0, cluster_failover_available=1, cluster_rule_weakened=0,
                     **{'clause_holding_commits{index="1",clause="ANY 1 OF remote"}': 1})
    wait_for_metrics(cluster, cluster_rule_weakened=1, cluster_writable=1)
    wait_until(lambda: fetch_metrics(cluster, "main1")["node_rule_weakened"] == 1, "main1 exports the rule")
    cluster.kill_processes(*MAIN_STANDBYS)
    wait_for_metrics(cluster, cluster_writable=0, cluster_failover_available=0)


def test_monitor_without_the_record_omits_the_metrics_that_need_it(cluster):
    record_metrics = {"cluster_rule_weakened", "cluster_record_fill_ratio"}
    wait_until(lambda: record_metrics <= fetch_metrics(cluster, "monitor1").keys(), "monitor1 has the record")
    cluster.kill_processes("etcd", "monitor1")
    cluster.start_processes("monitor1")

    def is_serving():
        with contextlib.suppress(ConnectionRefusedError):  # The HTTP port opens last.
            return fetch_path(cluster, "monitor1", "/metrics")[0] == 200

    wait_until(is_serving, "monitor1 serves its metrics")
    assert not record_metrics & fetch_metrics(cluster, "monitor1").keys()


def test_primary_endpoint_follows_a_primary_that_is_cut_off(cluster):
    wait_until(lambda: list_writable_nodes(cluster) == ["main1"], "only main1 is writable")
    assert [fetch_path(cluster, name, "/health")[0] for name in (*NODES, "monitor1")] == [200] * 7
    assert fetch_path(cluster, "dr1", "/primary") == (503, "not the primary\n")

    cluster.change_link("main", "all", "--cut")
    wait_until(lambda: list_writable_nodes(cluster) == [], "no node is writable")
    assert "ANY 1 OF remote" in fetch_path(cluster, "main1", "/primary")[1]
    cluster.change_link("main", "all", "--heal")
    cluster.wait_until_healthy()
    cluster.run_admin_command("switchover", "--to", "main3")
    wait_until(lambda: list_writable_nodes(cluster) == ["main3"], "only main3 is writable")
    wait_until(lambda: fetch_path(cluster, "monitor2", "/primary") == (
        200, cluster.get_address("main3") + "\n"), "monitor2 names main3")


def test_health_fails_on_a_node_that_cannot_register(make_cluster):
    cluster = make_cluster("--intra-site-links")
    cluster.kill_processes("monitors", "main4")
    cluster.change_link("main1", "main4", "--cut")  # The primary's heartbeat would register it.
    cluster.start_processes("main4")

    def fetch_health():
        try:
            return fetch_path(cluster, "main4", "/health")
        except ConnectionError:
            return None

    assert wait_until(fetch_health, "main4 listens") == (503, "not registered with a monitor\n")
    cluster.change_link("main1", "main4", "--heal")
    wait_until(lambda: fetch_health() == (200, "ok\n"), "main4 is healthy")


def test_endpoints_use_tls_when_it_is_configured(make_cluster):
    cluster = make_cluster("--tls")
    context = ssl.create_default_context(cafile=cluster.directory / "tls/ca.crt")
    for name in ("main1", "monitor1"):
        assert fetch_path(cluster, name, "/health", context) == (200, "ok\n")
        expiry_time = re.search(r'^sitelog_certificate_expiry_timestamp_seconds{kind="process"} (.*)',
                                fetch_path(cluster, name, "/metrics", context)[1], re.MULTILINE)[1]
        assert round((float(expiry_time) - datetime.datetime.now().timestamp()) / 86400) == 365
        with pytest.raises(ConnectionError):
            fetch_path(cluster, name, "/health")


@pytest.mark.parametrize("name", ["main1", "monitor1"])
def test_every_log_line_is_a_json_event(shared_cluster, name):
    events = [json.loads(line) for line in shared_cluster.read_log(name).splitlines()]
    assert events
    for event in events:
        assert list(event) == ["time", "level", "process", "message"] and event["process"] == name
        age = datetime.datetime.now(datetime.timezone.utc) - datetime.datetime.fromisoformat(event["time"])
        assert abs(age) < datetime.timedelta(minutes=30)
