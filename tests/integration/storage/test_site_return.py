"""A site that returns empty meets the rule on a copy of the store, and then fetches the old payloads."""

import json

from ..support.http import fetch_metrics
from ..support.resp import get_error_code, parse_map
from ..support.storage import (MIB, SMALL_SEGMENTS, assert_payloads, make_payload, run_on_primary,
                               write_transfers)

OLD_MEBIBYTES = 96
# The old payloads need 100 s on this link, and the store less than one.
SLOW_LINK = ("--bandwidth-mbit", 8)


def get_missing_bytes(status, name):
    backfill = next(node for node in status["nodes"] if node["name"] == name)["backfill"]
    return backfill["missing_payload_bytes"] if backfill else 0


def count_bytes_into_dr(cluster):
    traffic = json.loads(cluster.run_cluster_command("traffic", "--json").stdout)["sent_bytes"]
    return sum(traffic["main1"].get(name, 0) for name in ("dr1", "dr2"))


def return_empty_site(make_cluster, rule):
    """Returns a cluster in which only main1 has the old payloads, and their positions.

    Each test's rule leaves no commit set that could replace its primary for being slow on a busy machine.
    """
    cluster = make_cluster("--sites", "main=1,dr=2", "--rule", rule, settings=SMALL_SEGMENTS)
    positions = write_transfers(cluster.connect_primary(), "old", OLD_MEBIBYTES)
    cluster.wipe_processes("dr1", "dr2")
    cluster.change_link("main1", "dr", *SLOW_LINK)
    cluster.start_processes("dr1", "dr2")
    cluster.wait_for_status(lambda status: all(get_missing_bytes(status, name) for name in ("dr1", "dr2")),
                            "both nodes have started on a checkpoint")
    cluster.wait_until_healthy()
    return cluster, positions


def test_writes_resume_before_the_payloads_have_crossed_the_link_once(make_cluster):
    cluster, positions = return_empty_site(make_cluster, "ANY 1 OF remote")
    run_on_primary(cluster.connect_primary(), [("TRANSFER", "new", "source", "target", 1, "payload")])
    assert "only site main holds" in cluster.get_status()["site_loss_risk"]
    assert "of old payloads" in cluster.run_admin_command("status").stdout
    assert fetch_metrics(cluster, "dr1")["node_missing_payload_bytes"] > 0
    assert "has not copied" in cluster.run_admin_command("verify", check=False).stdout
    standby = cluster.open_connection("dr1")
    for command in (("TRANSFER.GET", "old-0"), ("LOG.READ", positions["old-0"])):
        assert get_error_code(standby.run_command("AFTER", positions["old-0"], *command)) == "REDIRECT"

    cluster.cut_power("dr1")
    cluster.start_processes("dr1")
    cluster.wait_until_healthy()
    start_bytes = count_bytes_into_dr(cluster)
    cluster.change_link("main1", "dr", "--heal")
    cluster.wait_for_status(lambda status: not any(node["backfill"] for node in status["nodes"]),
                            "every node is complete", timeout=120)
    assert count_bytes_into_dr(cluster) - start_bytes < 1.5 * OLD_MEBIBYTES * MIB
    cluster.verify_replicas()
    for name in ("dr1", "dr2"):
        assert_payloads(cluster.open_connection(name), positions)
        assert "the log is damaged" not in cluster.read_log(name)


def test_incomplete_primary_answers_through_the_gateway_and_keeps_the_last_copy(make_cluster):
    cluster, _ = return_empty_site(make_cluster, "ANY 1 OF remote")
    cluster.run_admin_command("switchover", "--to", "dr1")
    cluster.wait_until_healthy()
    cluster.run_admin_command("rule", "set", "ALL OF site(dr)")
    cluster.wait_until_healthy()
    assert get_error_code(cluster.open_connection("dr1").run_command("TRANSFER.GET", "old-0")) == "TRYAGAIN"
    reply = cluster.open_connection("gateway").run_command("TRANSFER.GET", "old-0")
    assert parse_map(reply)["payload"] == make_payload("old-0")
    answer = cluster.run_admin_command("member", "can-stop", "main1", check=False).stdout
    assert "last reachable copy" in answer
    assert "last copy" in cluster.run_admin_command("member", "remove", "main1", check=False).stderr


def test_read_only_transaction_is_answered_while_the_primary_lacks_its_payload(make_cluster):
    cluster, _ = return_empty_site(make_cluster, "ANY 1 OF remote")
    cluster.run_admin_command("switchover", "--to", "dr1")
    cluster.wait_until_healthy()
    gateway = cluster.open_connection("gateway")
    assert parse_map(gateway.run_command("TRANSFER.GET", "old-0"))["payload"] == make_payload("old-0")
    [transfer] = gateway.run_pipeline([("MULTI",), ("TRANSFER.GET", "old-0"), ("EXEC",)])[-1]
    assert parse_map(transfer)["payload"] == make_payload("old-0")
    assert gateway.run_command("TRANSFER.RESOLVE", "old-0") == transfer
    assert get_error_code(cluster.open_connection("dr1").run_command("TRANSFER.GET", "old-0")) == "TRYAGAIN"
