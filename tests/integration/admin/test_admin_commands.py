"""The administrative commands on real clusters."""

import json
import os
import subprocess

import pytest

from ..support.cluster import BINARY, DEFAULT_RULE, DR_NODES, MAIN_NODES, NODES, STANDBYS, run_sitelog
from ..support.polling import wait_until
from ..support.resp import is_position, parse_position

NODE_KEYS = {"name", "site", "role", "ack", "client_address", "received_lsn", "flushed_lsn", "replayed_lsn",
             "commit_lsn", "voter", "successor", "eligible", "suspect", "attested", "faults"}


def run_refused_command(cluster, *arguments):
    """Returns the error output of a command that must fail and leave the epoch unchanged."""
    old_epoch = cluster.get_status()["fence_epoch"]
    result = cluster.run_admin_command(*arguments, check=False)
    assert result.returncode != 0, result.stdout
    assert cluster.get_status()["fence_epoch"] == old_epoch
    return result.stderr


def confirm_transfer(cluster, transfer_id):
    replies = cluster.connect_primary().run_pipeline([
        ("ACCOUNT.CREATE", "payer", "BALANCE", 1000), ("ACCOUNT.CREATE", "payee"),
        ("TRANSFER", transfer_id, "payer", "payee", 1)])
    assert all(map(is_position, replies)), replies
    return replies[-1]


def can_stop(cluster, *names):
    return cluster.run_admin_command("member", "can-stop", *names, check=False).returncode == 0


def list_failures(cluster):
    findings = cluster.run_json_command("doctor", check=False)["findings"]
    return {finding["subject"]: finding["message"] for finding in findings if finding["result"] == "failure"}


def test_rule_explain_needs_no_cluster():
    report = json.loads(run_sitelog("rule", "explain", "any 1 of remote", "--json").stdout)
    assert report["primaries"][0]["write_blockers"] == [[{"count": 2, "of": ["dr1", "dr2"]}]]
    result = run_sitelog("rule", "explain", "ANY 1 OF site(mars)", check=False)
    assert result.returncode == 1
    assert result.stderr.endswith("  ANY 1 OF site(mars)\n                ^^^^\n")


def test_rule_need_not_be_quoted():
    report = json.loads(run_sitelog("rule", "explain", "any", "1", "of", "remote", "--json").stdout)
    assert report["rule"] == "ANY 1 OF remote"


@pytest.mark.parametrize("arguments, expected_message", [
    ([], "Subcommands:"),
    (["member"], "Usage: sitelog member"),
    (["stauts", "--json"], 'unknown command "stauts"; did you mean "status"?'),
    (["log", "dump", "/", "--from-lsn", "-1"], "--from-lsn: expected a number of at least 0, got -1"),
    (["cluster", "stop"], "Run `sitelog cluster --help`"),
    (["member", "add", "dr3"], "--config is required\nRun `sitelog member add --help`"),
])
def test_usage_error_names_the_cause(arguments, expected_message):
    result = run_sitelog(*arguments, check=False)
    assert (result.returncode, result.stdout) == (os.EX_USAGE, "")
    assert expected_message in result.stderr


def test_status_has_the_documented_keys(shared_cluster):
    status = shared_cluster.run_json_command("status")
    assert (status["primary"], status["rule"], status["writable"]) == ("main1", DEFAULT_RULE, True)
    assert (status["epoch"], status["reason"]) == (1, "")
    assert [node["name"] for node in status["nodes"]] == list(NODES)
    assert all(NODE_KEYS <= node.keys() for node in status["nodes"])
    assert all({"name", "site", "client_address"} <= monitor.keys() for monitor in status["monitors"])


def test_status_watch_repeats(shared_cluster):
    command = [BINARY, "status", "--watch", "--json", "--config", shared_cluster.config_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert [json.loads(process.stdout.readline())["primary"] for _ in range(2)] == ["main1"] * 2
        finally:
            process.kill()


@pytest.mark.parametrize("arguments, expected_message", [
    (["init"], "already initialized"),
    (["store", "rebuild"], "nothing to rebuild"),
    (["rule", "set"], "expected RULE"),
    (["rule", "set", ""], "the rule ends"),
    (["rule", "set", "ANY 6 OF standbys"], "cannot satisfy"),
    (["switchover", "--to", "dr3"], 'no member named "dr3"'),
    (["promote", "--to", "dr1"], "expected --accept-data-loss"),
    (["promote", "--to", "dr1", "--accept-data-loss"], "use `sitelog switchover`"),
    (["promote", "--to", "dr1", "--dry-run", "--destroyed", "dr9"], 'no member named "dr9"'),
    (["promote", "--to", "dr1", "--dry-run", "--destroyed", "dr1"], "the node to promote"),
    (["member", "add", "dr1"], "already a member"),
    (["member", "remove", "main1"], "is the primary"),
    (["member", "set", "dr1"], "expected --ack"),
    (["member", "set", "dr1", "--ack", "synced"], "synced"),
    (["replay", "pause", "--node", "main1"], "is the primary"),
    (["verify", "--timeout", "5"], "--timeout: expected a number with a unit"),
    (["audit", ""], "is empty"),
    (["audit", "x" * 129], "the limit is 128"),
], ids=lambda value: "-".join(value)[:40] if isinstance(value, list) else "")
def test_invalid_request_is_refused(shared_cluster, arguments, expected_message):
    assert expected_message in run_refused_command(shared_cluster, *arguments)


def test_dry_run_changes_nothing(shared_cluster):
    assert shared_cluster.run_json_command("switchover", "--to", "dr1", "--dry-run")["primary"] == "dr1"
    report = shared_cluster.run_json_command("rule", "set", "ANY 1 OF local", "--dry-run")
    assert "can lose confirmed writes" in report["warnings"][0]
    status = shared_cluster.get_status()
    assert (status["fence_epoch"], status["primary"], status["rule"]) == (1, "main1", DEFAULT_RULE)


def test_status_and_doctor_explain_failures(cluster):
    wait_until(lambda: not list_failures(cluster), "doctor finds no failure")
    cluster.change_link("main2", "dr1", "--cut")
    wait_until(lambda: list_failures(cluster).get("main2") == "has no connection to dr1",
               "doctor finds the cut")
    cluster.change_link("main2", "dr1", "--heal")

    cluster.kill_processes("dr2")
    cluster.wait_for_status(lambda status: status["failures_until_writes_stop"] == 1, "one failure is left")
    assert "dr2" in list_failures(cluster)
    assert can_stop(cluster, "main2") and not can_stop(cluster, "dr1")
    assert cluster.run_json_command("verify", check=False)["unverified_nodes"] == ["dr2"]
    assert "writes would stop" in run_refused_command(cluster, "member", "remove", "dr1")
    assert "writes would stop" in run_refused_command(cluster, "rule", "set", "ALL OF standbys")

    cluster.kill_processes("monitors")
    status = cluster.run_json_command("status")
    assert (status["primary"], status["reported_by"]) == ("main1", None)
    cluster.kill_processes("dr1")
    status = cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    assert "ANY 1 OF remote" in status["reason"]
    cluster.kill_processes("nodes")
    result = cluster.run_admin_command("status", check=False)
    assert result.returncode == 1 and "no monitor or node answered" in result.stdout


def test_history_and_doctor_show_changes_of_the_failover_settings(cluster):
    cluster.run_admin_command("rule", "set", "--site-loss-rule", "any 1 of local", "--preferred-site", "dr")
    assert cluster.run_json_command("history")["epochs"][-1]["cause"] == (
        "rule set --site-loss-rule 'ANY 1 OF local' --preferred-site dr")
    findings = cluster.run_json_command("doctor", check=False)["findings"]
    assert [finding["subject"] for finding in findings if "differs" in finding["message"]] == [
        "site_loss_rule", "preferred_site"]


def test_member_add_warns_if_it_cannot_restore_writes(make_cluster):
    cluster = make_cluster("--spare", "dr3=dr")
    cluster.kill_processes(*DR_NODES)
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    absence_warning, rule_warning = cluster.run_json_command("member", "add", "dr3")["warnings"]
    assert "not running" in absence_warning and "ANY 1 OF remote" in rule_warning


def test_history_and_audit_show_the_rule_in_force(cluster):
    position = confirm_transfer(cluster, "first")
    cluster.run_admin_command("rule", "set", "all of standbys")
    cluster.wait_until_healthy()
    confirm_transfer(cluster, "second")
    confirm_transfer(cluster, "third")

    epochs = cluster.run_json_command("history")["epochs"]
    assert [entry["rule"] for entry in epochs] == [DEFAULT_RULE, "ALL OF standbys"]
    assert epochs[1]["cause"] == "rule set"
    audit = cluster.run_json_command("audit", "first")
    assert (audit["status"], audit["position"]) == ("committed", position.decode())
    assert audit["rule"] == DEFAULT_RULE
    assert len(audit["standbys"]) >= 2 and "dr" in {standby["site"] for standby in audit["standbys"]}
    audit = cluster.run_json_command("audit", "second")
    assert (audit["rule"], audit["evidence"]) == ("ALL OF standbys", "acknowledgements")
    assert [standby["name"] for standby in audit["standbys"]] == list(STANDBYS)
    assert cluster.run_json_command("audit", "absent", check=False) == {"id": "absent", "found": False}


def test_audit_names_the_recovery_that_decided_an_unconfirmed_transfer(make_cluster):
    cluster = make_cluster("--rule", f"{DEFAULT_RULE} AND ALL OF (dr1) AT replayed")
    _, confirmed_lsn = parse_position(confirm_transfer(cluster, "first"))
    cluster.run_admin_command("replay", "pause", "--node", "dr1")
    payload = b"x" * 10_000
    cluster.connect_primary().send_command("TRANSFER", "unconfirmed", "payer", "payee", 1, payload)
    cluster.wait_for_status(
        lambda status: all(node["flushed_lsn"] > confirmed_lsn + len(payload) for node in status["nodes"]),
        "every node has flushed the transfer")
    assert not cluster.run_json_command("audit", "unconfirmed", check=False)["found"]
    cluster.kill_processes("main1")
    cluster.wait_for_new_epoch(1)
    cluster.run_admin_command("replay", "resume", "--node", "dr1")

    audit = cluster.run_json_command("audit", "unconfirmed")
    assert (audit["status"], audit["epoch"], audit["evidence"]) == ("committed", 1, "recovery")
    assert audit["recovery_epoch"] == cluster.run_json_command("history")["epochs"][1]["epoch"]


def test_audit_evidence_outlives_the_standbys_that_acknowledged(make_cluster):
    cluster = make_cluster("--rule", "ANY 1 OF remote")
    cluster.kill_processes("dr2")
    confirm_transfer(cluster, "first")
    cluster.wipe_processes("dr1")
    cluster.start_processes("dr1", "dr2")
    cluster.wait_until_healthy()
    confirm_transfer(cluster, "second")
    assert cluster.run_json_command("audit", "first")["rule_satisfied"]


def test_verify_runs_under_load(cluster, load):
    positions = []
    for _ in range(3):
        load.wait_for_confirmations()
        confirmed_position = parse_position(load.confirmed_transfers[-1].position)
        report = cluster.run_json_command("verify")
        positions.append(parse_position(report["position"].encode()))
        assert positions[-1] >= confirmed_position
        assert len({(node["log_digest"], node["state_digest"]) for node in report["nodes"]}) == 1
    assert len(set(positions)) == 3
    load.finish_and_verify()


def test_rolling_restart_under_load(cluster, load):
    for name in (*STANDBYS, "main1"):
        if name == "main1":
            assert not can_stop(cluster, name)
            cluster.run_admin_command("switchover", "--to", "main2")
        wait_until(lambda: can_stop(cluster, name), f"{name} can stop")
        epoch = cluster.get_status()["epoch"]
        cluster.kill_processes(name)
        load.wait_for_confirmations()
        cluster.start_processes(name)
        assert cluster.wait_until_healthy()["epoch"] == epoch
    load.finish_and_verify()


def test_member_changes_under_load(make_cluster, start_load):
    cluster = make_cluster("--spare", "dr3=dr")
    load = start_load(cluster)
    cluster.start_processes("dr3")
    cluster.run_admin_command("member", "add", "dr3")
    cluster.wait_until_healthy()
    cluster.run_admin_command("member", "set", "dr3", "--ack", "REPLAYED", "--priority", "-5")
    cluster.wait_until_healthy()
    for name in DR_NODES:
        cluster.run_admin_command("member", "remove", name)
        load.wait_for_confirmations()
    cluster.wipe_processes(*DR_NODES)
    assert "cannot satisfy" in run_refused_command(cluster, "member", "remove", "dr3")

    nodes = cluster.wait_until_healthy()["nodes"]
    assert [node["name"] for node in nodes] == [*MAIN_NODES, "dr3"]
    assert (nodes[-1]["ack"], nodes[-1]["priority"]) == ("replayed", -5)
    load.assert_readable("dr3")
    load.finish_and_verify()


def test_init_refuses_to_replace_a_lost_record(cluster):
    confirm_transfer(cluster, "first")
    cluster.wipe_processes("etcd")
    cluster.start_processes("etcd")
    assert "store rebuild" in cluster.run_admin_command("init", check=False).stderr
    assert "dr9" in cluster.run_admin_command("store", "rebuild", "--destroyed", "dr9", check=False).stderr
    cluster.run_admin_command("store", "rebuild")
    cluster.wait_for_new_epoch(1)
    assert cluster.run_json_command("audit", "first")["status"] == "committed"


def test_forced_promotion_reports_and_records_the_loss(cluster):
    confirm_transfer(cluster, "kept")
    cluster.verify_replicas()
    cluster.kill_processes("dr2")
    _, lost_lsn = parse_position(confirm_transfer(cluster, "lost"))
    cluster.wait_for_status(lambda status: status["nodes"][0]["commit_lsn"] >= lost_lsn, "a monitor sees it")
    cluster.wipe_processes(*MAIN_NODES, "dr1")
    cluster.start_processes("dr2")
    cluster.wait_for_status(lambda status: "promote" in status["next_command"]
                            and status["nodes"][5]["role"] == "standby", "status suggests a promotion")
    run_refused_command(cluster, "switchover", "--to", "dr2")

    promotion = ("promote", "--to", "dr2", "--destroyed", *MAIN_NODES)
    wait_until(lambda: "--destroyed dr1" in run_refused_command(cluster, *promotion, "--accept-data-loss"),
               "the refusal names dr1")
    promotion += ("--destroyed", "dr1")
    preview = cluster.run_json_command(*promotion, "--dry-run")
    assert preview["known_lost_bytes"] > 0 and preview["start_lsn"] < lost_lsn
    assert preview["unreported_nodes"] == [*MAIN_NODES, "dr1"]
    assert cluster.get_status()["primary"] is None
    cluster.run_admin_command(*promotion, "--accept-data-loss")
    assert cluster.run_json_command("history")["epochs"][-1]["forced"]
    assert cluster.run_json_command("audit", "kept")["found"]
    assert not cluster.run_json_command("audit", "lost", check=False)["found"]
