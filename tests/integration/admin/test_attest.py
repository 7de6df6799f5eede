"""`status` names the command that ends a recovery's wait, and that command ends it."""

import shlex

from ..support.cluster import MAIN_NODES, NODES, run_sitelog
from ..support.http import fetch_metrics
from ..support.polling import wait_until


def wait_for_remedy(cluster, remedy, running_names):
    def is_expected(status):
        wait = status["recovery_wait"]
        # The command can reach a node that has just started before the monitor does.
        return (wait and wait["remedy"] == remedy and not set(wait["awaited_nodes"]) & set(running_names)
                and running_names == tuple(node["name"] for node in status["nodes"] if node["reachable"])
                and "sitelog doctor" not in status["next_command"])

    return cluster.wait_for_status(is_expected, f"the remedy is {remedy}")


def list_command_words(status):
    """Returns the arguments of the command at the end of `next_command`."""
    return shlex.split(status["next_command"].rpartition("sitelog ")[2])


def test_attest_ends_the_wait_for_a_node_that_stays_down_after_a_power_loss(cluster, load):
    cluster.cut_power("nodes")
    cluster.start_processes(*NODES[:-1])
    status = wait_for_remedy(cluster, "attestation", NODES[:-1])
    assert (status["state"], status["recovery_wait"]["awaited_nodes"]) == ("stopped", ["dr2"])
    assert "promote" not in status["next_command"] and "dr2" in status["reason"]
    assert all(node["suspect"] and not node["attested"] for node in status["nodes"][:-1])
    wait_until(lambda: fetch_metrics(cluster, cluster.find_active_monitor())["cluster_awaits_attestation"],
               "the monitor exports the wait")

    assert "unreachable" in run_sitelog(*list_command_words(status)).stdout
    cluster.wait_until_writable()
    assert not cluster.run_json_command("history")["epochs"][-1]["forced"]
    load.wait_for_confirmations()
    cluster.start_processes("dr2")
    load.finish_and_verify()


def test_status_advises_a_forced_promotion_only_if_attest_cannot_help(cluster):
    assert cluster.connect_primary().run_command("SET", "key", "confirmed") == b"OK"
    cluster.verify_replicas()
    cluster.cut_power("nodes")
    cluster.start_processes("dr2")
    wait_for_remedy(cluster, "forced_promotion", ("dr2",))
    results = [node["result"] for node in cluster.run_json_command("attest")["nodes"]]
    assert results == ["unreachable"] * 5 + ["attested"]
    wait_until(lambda: cluster.get_node_status("dr2")["attested"], "dr2 reports the attestation")
    status = wait_for_remedy(cluster, "forced_promotion", ("dr2",))
    words = list_command_words(status)
    assert words[-1] == ",".join((*MAIN_NODES, "dr1"))

    wait_until(lambda: run_sitelog(*words, check=False).returncode == 0, "the advised dry run succeeds")
    assert cluster.get_status()["primary"] is None
    run_sitelog(*(word for word in words if word != "--dry-run"))
    assert cluster.get_status()["primary"] == "dr2"


def test_attestation_needs_no_monitor_and_ends_with_the_process(cluster):
    cluster.kill_processes("monitors")
    assert {node["result"] for node in cluster.run_json_command("attest")["nodes"]} == {"attested"}
    cluster.kill_processes("dr1")
    cluster.start_processes("dr1")
    status = cluster.wait_for_status(lambda status: all(node["reachable"] for node in status["nodes"]),
                                     "dr1 answers")
    assert [node["name"] for node in status["nodes"] if not node["attested"]] == ["dr1"]


def test_attest_fails_if_no_node_runs(cluster):
    cluster.kill_processes("nodes")
    result = cluster.run_admin_command("attest", check=False)
    assert result.returncode == 1 and "No node was attested" in result.stdout
