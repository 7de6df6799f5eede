"""A whole site is destroyed under load, and the cluster finds its way back to the first layout."""

import time

import pytest

from ..support.cluster import DEFAULT_RULE, DR_NODES, NODES
from ..support.load import read_available_reply
from ..support.resp import get_error_code, is_position, parse_map

SURVIVOR_RULE = "ANY 1 OF standbys"
# Longer than site_loss_timeout, after which a site_loss_rule would apply.
OBSERVATION_SECONDS = 13


class SiteLossScenario:
    def __init__(self, cluster, load, has_site_loss_rule):
        self.cluster = cluster
        self.load = load
        self.has_site_loss_rule = has_site_loss_rule
        self.first_status = cluster.get_status()

    def wait_for_promotion(self):
        """Waits until a node in dr serves every confirmed transfer."""
        status = self.cluster.wait_for_new_epoch(self.first_status["epoch"])
        assert status["primary"] in DR_NODES
        self.load.assert_readable(status["primary"])

    def resume_writes(self):
        """Only a site_loss_rule or an operator may weaken the rule."""
        if not self.has_site_loss_rule:
            self.load.assert_writes_blocked(OBSERVATION_SECONDS)
            status = self.cluster.get_status()
            assert (status["writable"], status["rule"]) == (False, DEFAULT_RULE)
            self.cluster.run_admin_command("rule", "set", SURVIVOR_RULE)
        self.load.wait_for_confirmations()
        assert self.cluster.get_status()["rule"] == SURVIVOR_RULE

    def restore_site(self, site):
        self.cluster.replace_site(site)
        self.cluster.wait_until_healthy()
        if not self.has_site_loss_rule:
            self.cluster.run_admin_command("rule", "set", DEFAULT_RULE)
        self.cluster.wait_for_status(lambda status: status["rule"] == DEFAULT_RULE, "the normal rule applies")
        if self.cluster.wait_until_healthy()["primary"] != "main1":
            self.cluster.run_admin_command("switchover", "--to", "main1")
        self.load.finish_and_verify()
        assert self.cluster.get_status()["primary"] == "main1"


@pytest.fixture(params=[False, True], ids=["operator", "site_loss_rule"])
def scenario(request, make_cluster, start_load):
    cluster = make_cluster(*(["--site-loss-rule", SURVIVOR_RULE] if request.param else []))
    return SiteLossScenario(cluster, start_load(cluster), request.param)


def test_main_is_destroyed_while_one_dr_node_lags(scenario):
    cluster = scenario.cluster
    cluster.change_link("main", "dr1", "--bandwidth-mbit", 0.5, "--one-way")
    scenario.load.wait_for_confirmations(count=200)
    cluster.destroy_site("main")
    scenario.wait_for_promotion()
    scenario.resume_writes()
    scenario.restore_site("main")


def test_main_is_destroyed_while_one_dr_node_is_long_dead(scenario):
    cluster = scenario.cluster
    cluster.kill_processes("dr1")
    cluster.wait_for_voter_removal("dr1")
    scenario.load.wait_for_confirmations()
    cluster.destroy_site("main")
    scenario.wait_for_promotion()
    cluster.start_processes("dr1")
    scenario.resume_writes()
    scenario.restore_site("main")


def test_stale_dr_node_is_not_promoted_while_current_one_is_unreachable(scenario):
    cluster = scenario.cluster
    cluster.change_link("main", "dr1", "--cut")
    cluster.pause_processes("dr1")
    scenario.load.wait_for_confirmations()
    cluster.pause_processes("dr2")
    cluster.destroy_site("main")
    cluster.resume_processes("dr1")

    scenario.load.assert_writes_blocked(OBSERVATION_SECONDS)
    status = cluster.get_status()
    assert status["epoch"] == scenario.first_status["epoch"]
    assert "dr2" in status["reason"]

    cluster.resume_processes("dr2")
    scenario.wait_for_promotion()
    scenario.resume_writes()
    scenario.restore_site("main")


def test_dr_is_destroyed(scenario):
    scenario.cluster.destroy_site("dr")
    scenario.load.assert_readable("main1")
    scenario.resume_writes()
    scenario.restore_site("dr")


def test_main_is_destroyed_without_witness(make_cluster, start_load):
    cluster = make_cluster("--no-witness", "--site-loss-rule", SURVIVOR_RULE)
    scenario = SiteLossScenario(cluster, start_load(cluster), has_site_loss_rule=True)
    cluster.destroy_site("main")
    scenario.wait_for_promotion()
    scenario.resume_writes()
    scenario.restore_site("main")


def test_dr_is_destroyed_without_witness(make_cluster, start_load):
    cluster = make_cluster("--no-witness")
    scenario = SiteLossScenario(cluster, start_load(cluster), has_site_loss_rule=False)
    cluster.destroy_site("dr")
    cluster.change_link("dr", "all", "--heal")
    cluster.start_processes("etcd")  # Two of three members are gone, so etcd starts empty.
    cluster.run_admin_command("store", "rebuild", "--destroyed", "dr1", "--destroyed", "dr2")
    scenario.resume_writes()
    scenario.restore_site("dr")


def test_rule_is_weakened_only_with_cause_and_an_operator_can_restore_it(make_cluster, start_load):
    cluster = make_cluster("--site-loss-rule", SURVIVOR_RULE,
                           settings={"timeouts.failure_timeout": "2s", "timeouts.site_loss_timeout": "3s"})
    load = start_load(cluster)
    cluster.kill_processes("monitor1", "monitor2")
    cluster.change_link("monitor3", "main", "--cut")
    load.assert_writes_flow(5)
    cluster.kill_processes("main1")
    load.wait_for_confirmations()
    assert {epoch["rule"] for epoch in cluster.run_json_command("history")["epochs"]} == {DEFAULT_RULE}

    cluster.kill_processes("main2", "main3", "main4")
    cluster.wait_for_status(lambda status: status["rule"] == SURVIVOR_RULE and status["writable"],
                            "site_loss_rule applies")
    assert "suspended" in cluster.run_admin_command("rule", "set", DEFAULT_RULE).stdout
    load.assert_writes_blocked(5)

    cluster.run_admin_command("rule", "set", SURVIVOR_RULE)
    assert "--stop-writes" in cluster.run_admin_command("rule", "set", DEFAULT_RULE, check=False).stderr
    cluster.run_admin_command("rule", "set", DEFAULT_RULE, "--stop-writes")
    load.assert_writes_blocked(1)
    cluster.change_link("monitor3", "main", "--heal")
    cluster.start_processes("main")
    load.finish_and_verify()


def test_write_during_cut_is_never_visible_and_has_one_outcome(cluster, load):
    transfer = ("TRANSFER", "in-doubt", "load0", "load1", 7)
    writer, retrier, reader = (cluster.open_connection("main1") for _ in range(3))
    old_epoch = cluster.get_status()["epoch"]
    cluster.change_link("main", "dr", "--cut")
    writer.send_command(*transfer)
    time.sleep(1)
    retrier.send_command(*transfer)
    reader.send_command("TRANSFER.GET", "in-doubt")
    assert get_error_code(writer.read_reply()) == "UNKNOWN"
    assert get_error_code(retrier.read_reply()) == "UNKNOWN"
    read_reply = read_available_reply(reader, timeout=1)
    assert read_reply is None or get_error_code(read_reply)

    cluster.destroy_site("main")
    cluster.wait_for_new_epoch(old_epoch)
    cluster.replace_site("main")
    cluster.wait_until_healthy()
    primary = cluster.connect_primary()
    outcome = parse_map(primary.run_command("TRANSFER.RESOLVE", "in-doubt"))
    assert outcome["status"] == b"voided" and is_position(outcome["position"])
    assert get_error_code(primary.run_command(*transfer)) == "DECLINED"
    for name in NODES:
        read_command = ("AFTER", outcome["position"], "TRANSFER.GET", "in-doubt")
        assert parse_map(cluster.open_connection(name).run_command(*read_command)) == outcome
    load.finish_and_verify()
