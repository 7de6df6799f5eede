"""What the operator's commands refuse, and the documented ways to proceed."""

import pytest

from ..support.cluster import DEFAULT_RULE, DR_NODES, MAIN_NODES, run_sitelog
from ..support.polling import wait_until
from ..support.resp import is_position, parse_position

SURVIVOR_RULE = "ANY 1 OF standbys"


def get_refusal(result):
    assert result.returncode == 1, result.stdout
    return result.stderr


def run_refused_command(cluster, *arguments):
    return get_refusal(cluster.run_admin_command(*arguments, check=False))


def write_wrong_address(cluster, name, kind, output_directory, port=1):
    """Returns the path of a configuration file that gives `name` an address on which nothing listens."""
    old_line = f'{kind}_address = "{cluster.get_address(name, kind)}"'
    text = cluster.config_path.read_text()
    assert old_line in text
    config_path = output_directory / "edited.toml"
    config_path.write_text(text.replace(old_line, f'{kind}_address = "127.0.0.1:{port}"'))
    return config_path


def set_wrong_address(cluster, name, kind, output_directory, port=1):
    config_path = write_wrong_address(cluster, name, kind, output_directory, port)
    return run_sitelog("member", "set", name, "--update-addresses", "--config", config_path, check=False)


def move_to_wrong_peer_address(cluster, name, output_directory):
    """Returns the first of up to three results that no election of a monitor interrupted.

    An interrupted change may have taken effect, so each attempt has its own port.
    """
    for port in (1, 2, 3):
        result = set_wrong_address(cluster, name, "peer", output_directory, port)
        if "the monitor lost its lease, so the outcome is unknown" not in result.stderr:
            break
        cluster.wait_for_status(
            lambda status: status["writable"] and status["epoch"] == status["fence_epoch"],
            "the interrupted recovery has ended")
    return result


def wait_until_unreachable(cluster, name):
    wait_until(lambda: not cluster.get_node_status(name)["reachable"], f"{name} is unreachable")


def wait_for_refusal(run_command, expected_text):
    """Repeats `run_command` while it fails for another reason, such as an election. It must never succeed."""
    wait_until(lambda: expected_text in get_refusal(run_command()), f"the refusal says {expected_text!r}")


def wait_for_success(cluster, *arguments):
    wait_until(lambda: cluster.run_admin_command(*arguments, check=False).returncode == 0,
               f"{' '.join(arguments)} succeeds")


def confirm_account(cluster):
    """Returns the LSN of a confirmed write."""
    return parse_position(cluster.connect_primary().run_command("ACCOUNT.CREATE", "payer"))[1]


@pytest.mark.parametrize("has_replacement", [True, False])
def test_destroyed_site_is_retired_as_the_runbook_says(make_cluster, start_load, has_replacement):
    cluster = make_cluster("--spare", "dr3=dr")
    load = start_load(cluster)
    load.wait_for_confirmations()
    cluster.wipe_processes(*DR_NODES)
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    assert "may hold confirmed writes" in run_refused_command(cluster, "member", "remove", "dr1")

    if has_replacement:
        cluster.start_processes("dr3")
        cluster.run_admin_command("member", "add", "dr3")
    else:
        cluster.run_admin_command("rule", "set", SURVIVOR_RULE)
    for name in DR_NODES:
        load.wait_for_confirmations()
        cluster.run_admin_command("member", "remove", name)
    names = [node["name"] for node in cluster.wait_until_healthy()["nodes"]]
    assert names == [*MAIN_NODES, *(["dr3"] if has_replacement else [])]
    load.finish_and_verify()


def test_replacement_that_the_rule_requires_is_added_only_if_it_runs(make_cluster):
    cluster = make_cluster("--rule", "ALL OF remote", "--spare", "dr3=dr")
    cluster.wipe_processes(*DR_NODES)
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    assert "writes could depend on dr3" in run_refused_command(cluster, "member", "add", "dr3")

    cluster.start_processes("dr3")
    for verb, name in (("add", "dr3"), ("remove", "dr1"), ("remove", "dr2")):
        wait_until(lambda arguments=("member", verb, name):
                   cluster.run_admin_command(*arguments, check=False).returncode == 0,
                   f"member {verb} {name} succeeds")
    cluster.wait_until_healthy()
    assert is_position(cluster.connect_primary().run_command("ACCOUNT.CREATE", "payer"))


def test_site_loss_rule_in_force_is_removed_only_with_stop_writes(make_cluster):
    cluster = make_cluster("--site-loss-rule", SURVIVOR_RULE,
                           settings={"timeouts.failure_timeout": "2s", "timeouts.site_loss_timeout": "3s"})
    cluster.kill_processes(*DR_NODES)
    cluster.wait_for_status(lambda status: status["rule"] == SURVIVOR_RULE and status["writable"],
                            "site_loss_rule applies")
    removal = ("rule", "set", "--site-loss-rule", "")
    for options in (["--dry-run"], []):
        assert "add --stop-writes" in run_refused_command(cluster, *removal, *options)
    warnings = cluster.run_json_command(*removal, "--stop-writes", "--dry-run")["warnings"]
    assert any("no write could be confirmed" in warning for warning in warnings)
    cluster.run_admin_command(*removal, "--stop-writes")
    assert cluster.get_status()["rule"] == DEFAULT_RULE


def test_addresses_are_updated_only_to_those_of_the_node(cluster, tmp_path):
    def update_address(name, kind):
        return set_wrong_address(cluster, name, kind, tmp_path)

    for name, kind in (("main1", "client"), ("dr1", "client"), ("dr1", "peer")):
        assert "in its own file" in get_refusal(update_address(name, kind))
    cluster.kill_processes("dr1")
    wait_until(lambda: not cluster.get_node_status("dr1")["reachable"], "dr1 is unreachable")
    assert "in its own file" in get_refusal(update_address("dr1", "client"))
    assert cluster.get_status()["fence_epoch"] == 1

    result = move_to_wrong_peer_address(cluster, "dr1", tmp_path)
    assert result.returncode == 0, result.stderr
    assert "until it runs at its new peer_address" in result.stdout

    cluster.pause_processes("dr2")
    wait_until(lambda: not cluster.get_node_status("dr2")["reachable"], "dr2 is unreachable")
    assert "writes could depend on dr2" in get_refusal(update_address("dr2", "peer"))
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    assert "in its own file" in get_refusal(update_address("dr2", "client"))
    assert "writes could depend on dr2" in get_refusal(update_address("dr2", "peer"))
    cluster.resume_processes("dr2")
    cluster.wait_for_status(lambda status: status["writable"], "writes resume")


def test_wrong_address_is_refused_if_the_other_standby_cannot_acknowledge(make_cluster, tmp_path):
    cluster = make_cluster("--ack", "dr2=replayed")
    cluster.run_admin_command("replay", "pause", "--node", "dr2")
    confirm_account(cluster)
    cluster.pause_processes("dr1")
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    wait_until_unreachable(cluster, "dr1")
    wait_for_refusal(lambda: set_wrong_address(cluster, "dr1", "peer", tmp_path),
                     "writes could depend on dr1")


def test_wrong_address_of_a_paused_primary_is_refused(make_cluster, tmp_path):
    cluster = make_cluster("--sites", "main=2,dr=1")
    primary_name = cluster.get_status()["primary"]
    cluster.pause_processes(primary_name)
    wait_until_unreachable(cluster, primary_name)
    wait_for_refusal(lambda: set_wrong_address(cluster, primary_name, "peer", tmp_path),
                     f"writes could depend on {primary_name}")


@pytest.mark.parametrize("cut_names", [("main", "witness", "dr1", "dr2", "monitor2"), ("main1",)],
                         ids=["everything", "primary"])
def test_isolated_node_is_not_added_while_a_standby_restarts(make_cluster, cut_names):
    # With this timeout, a stall of main1 causes no failover.
    cluster = make_cluster("--rule", "ALL OF standbys AND ANY 1 OF remote", "--spare", "dr3=dr",
                           "--intra-site-links", settings={"timeouts.failure_timeout": "60s"})
    for name in cut_names:
        cluster.change_link("dr3", name, "--cut")
    cluster.start_processes("dr3")
    cluster.kill_processes("dr1")
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    wait_until_unreachable(cluster, "dr1")
    wait_for_refusal(lambda: cluster.run_admin_command("member", "add", "dr3", check=False),
                     "dr3 cannot connect")


def test_can_stop_does_not_count_a_standby_that_has_just_paused(make_cluster):
    # The monitors show a silent node as reachable for ten heartbeat intervals.
    cluster = make_cluster(settings={"timeouts.heartbeat_interval": "300ms",
                                     "timeouts.failure_timeout": "20s",
                                     "timeouts.site_loss_timeout": "60s"})
    wait_for_success(cluster, "member", "can-stop", "dr2")
    cluster.pause_processes("dr1")
    assert cluster.run_admin_command("member", "can-stop", "dr2", check=False).returncode == 1


def test_operation_is_accepted_as_soon_as_a_restarted_standby_has_resumed_writes(make_cluster):
    # The primary reports at once that writes have resumed, but the standby only in its next heartbeat.
    cluster = make_cluster("--sites", "main=2,dr=1", settings={"timeouts.heartbeat_interval": "500ms",
                                                               "timeouts.failure_timeout": "20s",
                                                               "timeouts.site_loss_timeout": "60s"})
    for _ in range(3):
        cluster.kill_processes("dr1")
        cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
        cluster.start_processes("dr1")
        cluster.wait_until_writable()
        cluster.run_admin_command("member", "set", "main2", "--priority", "3", "--dry-run")
