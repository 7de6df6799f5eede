"""Open bugs in the checks of the operator's commands."""

from .support.cluster import run_sitelog
from .support.known_bugs import expect_known_bug
from .support.polling import wait_until
from .test_operation_checks import write_wrong_address

# A node that is down for a few seconds has not exceeded failure_timeout, even on a loaded host.
LONG_FAILURE_TIMEOUT = {"timeouts.failure_timeout": "60s"}


def wait_until_unreachable(cluster, name):
    wait_until(lambda: not cluster.get_node_status(name)["reachable"], f"{name} is unreachable")


def set_wrong_peer_address(cluster, name, output_directory):
    config_path = write_wrong_address(cluster, name, "peer", output_directory)
    return run_sitelog("member", "set", name, "--update-addresses", "--config", config_path, check=False)


def test_wrong_address_is_refused_if_the_other_standby_cannot_acknowledge(make_cluster, tmp_path):
    cluster = make_cluster("--ack", "dr2=replayed")
    cluster.run_admin_command("replay", "pause", "--node", "dr2")
    assert cluster.connect_primary().run_command("SET", "key", "value") == b"OK"
    cluster.pause_processes("dr1")
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    wait_until_unreachable(cluster, "dr1")
    result = set_wrong_peer_address(cluster, "dr1", tmp_path)
    with expect_known_bug("update-addresses-counts-unusable-standby", is_strict=False):
        assert result.returncode == 1


def test_wrong_address_of_a_paused_primary_is_refused(make_cluster, tmp_path):
    cluster = make_cluster("--sites", "main=2,dr=1")
    primary_name = cluster.get_status()["primary"]
    cluster.pause_processes(primary_name)
    wait_until_unreachable(cluster, primary_name)
    result = set_wrong_peer_address(cluster, primary_name, tmp_path)
    with expect_known_bug("update-addresses-of-paused-primary", is_strict=False):
        assert result.returncode == 1


def test_isolated_node_is_not_added_while_a_standby_restarts(make_cluster):
    cluster = make_cluster("--rule", "ALL OF standbys AND ANY 1 OF remote", "--spare", "dr3=dr",
                           "--intra-site-links", settings=LONG_FAILURE_TIMEOUT)
    for name in ("main", "witness", "dr1", "dr2", "monitor2"):
        cluster.change_link("dr3", name, "--cut")
    cluster.start_processes("dr3")
    cluster.kill_processes("dr1")
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    wait_until_unreachable(cluster, "dr1")
    result = cluster.run_admin_command("member", "add", "dr3", check=False)
    with expect_known_bug("member-add-accepted-during-restart", is_strict=False):
        assert result.returncode == 1
