"""Reports do not take a store that cannot be opened, or an outdated cluster record, for a good one."""

import contextlib
import json
import shutil

from ..support.cluster import DR_NODES, MAIN_NODES, NODES
from ..support.damage import damage_manifest, flush_store
from ..support.http import fetch_metrics, fetch_path
from ..support.polling import wait_until
from ..support.storage import write_transfers


def test_reports_name_a_store_that_does_not_open(make_cluster):
    cluster = make_cluster("--intra-site-links")
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    flush_store(cluster, "dr1")
    cluster.kill_processes(*DR_NODES)
    for name in MAIN_NODES:  # No peer can then supply a store.
        cluster.change_link("dr1", name, "--cut")
    damage_manifest(cluster, "dr1")
    cluster.start_processes("dr1")
    cause = "cannot open its store"
    wait_until(lambda: "no_store" in cluster.get_node_status("dr1")["faults"], "dr1 reports its store")

    metrics = fetch_metrics(cluster, "dr1")
    assert (metrics["node_store_corrupt"], metrics["node_healthy"]) == (1, 0)
    status_code, text = fetch_path(cluster, "dr1", "/health")
    assert status_code == 503 and cause in text
    wait_until(lambda: cause in " ".join(cluster.get_node_status("dr1")["notes"]), "status names the cause")
    wait_until(lambda: any(
        (finding["result"], finding["subject"]) == ("failure", "dr1") and cause in finding["message"]
        for finding in cluster.run_json_command("doctor", check=False)["findings"]), "doctor names the cause")

    for name in MAIN_NODES:
        cluster.change_link("dr1", name, "--heal")
    cluster.start_processes("dr2")
    cluster.wait_until_healthy()

    def is_healthy():
        with contextlib.suppress(ConnectionError):  # The node closes its ports to install the new store.
            return fetch_path(cluster, "dr1", "/health")[0] == 200

    wait_until(is_healthy, "dr1 is healthy")
    assert fetch_metrics(cluster, "dr1")["node_store_corrupt"] == 0


def test_audit_and_history_need_the_primary_or_etcd(cluster):
    write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    cluster.verify_replicas()
    cluster.kill_processes("monitors", "etcd")
    wait_until(lambda: cluster.run_admin_command("audit", "old-0", check=False).returncode == 0,
               "the primary confirms the history")

    # The remaining nodes cannot tell this from a forced promotion that has voided the transfer.
    cluster.kill_processes(*MAIN_NODES)
    audit = cluster.run_admin_command("audit", "old-0", check=False)
    assert audit.returncode == 1 and audit.stdout == "" and "a later epoch may have replaced" in audit.stderr
    history = cluster.run_admin_command("history", "--json", check=False)
    report = json.loads(history.stdout)
    assert history.returncode == 1 and report["epochs"] and report["warnings"]

    cluster.start_processes("etcd")
    wait_until(lambda: cluster.run_admin_command("audit", "old-0", check=False).returncode == 0,
               "etcd confirms the history")


def test_audit_needs_more_than_the_word_of_a_primary(cluster):
    primary = cluster.wait_until_healthy()["primary"]
    # The primary cannot tell this from a partition in which another node confirms the transfer.
    cluster.kill_processes("monitors", "etcd", *(name for name in NODES if name != primary))
    audit = cluster.run_admin_command("audit", "unknown", check=False)
    assert audit.stdout == "" and "a later epoch may have replaced" in audit.stderr


def test_checks_use_the_current_configuration_after_etcd_went_backwards(make_cluster, tmp_path):
    cluster = make_cluster("--rule", "ANY 1 OF standbys", "--spare", "dr3=dr")
    etcd_members = cluster.list_running("etcd")
    old_epoch = cluster.get_status()["epoch"]
    cluster.kill_processes("etcd")
    for name in etcd_members:
        shutil.copytree(cluster.directory / name, tmp_path / name)
    cluster.start_processes("etcd", "dr3")
    rule = "ANY 1 OF remote"

    def repeat_change(is_done, *arguments):
        cluster.run_admin_command(*arguments, check=False)
        return is_done(cluster.get_status())

    wait_until(lambda: repeat_change(lambda status: status["rule"] == rule, "rule", "set", rule), "rule set")
    wait_until(lambda: repeat_change(lambda status: len(status["nodes"]) == 7, "member", "add", "dr3"),
               "dr3 is a member")
    cluster.wait_until_healthy()

    cluster.kill_processes("monitors", "etcd")
    for name in etcd_members:
        shutil.rmtree(cluster.directory / name)
        shutil.copytree(tmp_path / name, cluster.directory / name)
    cluster.pause_processes("nodes")  # A monitor adopts the old record only if it hears no node first.
    cluster.start_processes("etcd", "monitor3")
    wait_until(lambda: fetch_metrics(cluster, "monitor3")["cluster_epoch"] > 0, "monitor3 has read etcd")
    cluster.resume_processes("nodes")
    cluster.wait_for_status(lambda status: status["writable"] and status["epoch"] > old_epoch,
                            "monitor3 hears the primary")

    wait_until(lambda: f"'{rule}' has 0 of 1" in cluster.run_admin_command(
        "member", "can-stop", *DR_NODES, "dr3", check=False).stdout, "can-stop names the new rule")
    wait_until(lambda: rule in cluster.run_admin_command("rule", "explain").stdout, "rule explain uses it")
    cluster.wipe_processes("dr3")
    result = cluster.run_admin_command("verify", check=False)
    assert result.returncode == 1 and "dr3" in result.stdout + result.stderr


def test_audit_takes_no_absence_from_a_restarted_primary(make_cluster):
    # The monitors name a silent primary for ten heartbeat intervals, and start no failover.
    cluster = make_cluster("--intra-site-links", settings={"timeouts.heartbeat_interval": "1s",
                                                           "timeouts.failure_timeout": "120s",
                                                           "timeouts.site_loss_timeout": "300s"})
    primary = cluster.wait_until_writable()["primary"]

    def run_audit():
        return cluster.run_admin_command("audit", "unknown", check=False)

    wait_until(lambda: "absent so far" in run_audit().stdout, "the primary confirms the absence")
    cluster.change_link(primary, "all", "--cut")
    cluster.wipe_processes(primary)
    cluster.start_processes(primary)

    def is_absence_refused():
        audit = run_audit()
        assert audit.stdout == ""
        return "no primary is in service to confirm its absence" in audit.stderr

    wait_until(is_absence_refused, "audit names the missing primary")


def test_reports_ignore_the_record_of_an_isolated_monitor(make_cluster):
    cluster = make_cluster()
    cluster.wait_until_healthy()
    cluster.change_link("witness", "all", "--cut")
    rule = "ANY 1 OF remote"

    def is_rule_explained():
        return f'"{rule}"' in cluster.run_admin_command("rule", "explain", "--json").stdout

    def set_rule():
        cluster.run_admin_command("rule", "set", rule, check=False)
        status = cluster.get_status()
        return status["rule"] == rule and status["writable"]

    assert not is_rule_explained()
    wait_until(set_rule, "the rule is in force")
    cluster.kill_processes("monitor1", "monitor2")
    wait_until(is_rule_explained, "rule explain uses the nodes' record")
