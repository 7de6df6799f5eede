"""Data, processes and commands of one node or cluster are refused by every other, and change nothing."""

import re
import shutil
import time

from ..support.cluster import BINARY, DR_NODES, MAIN_NODES, run_sitelog
from ..support.directories import MONITORS, confirm_unobserved_write, hash_files, swap_paths
from ..support.http import fetch_metrics
from ..support.polling import wait_until
from ..support.resp import get_error_code
from ..support.storage import flip_bit

TWO_NODES = ("--sites", "main=1,dr=1", "--rule", "ANY 1 OF remote")
ETCD_MEMBERS = ("etcd1", "etcd2", "etcd3")


def run_refused_node(cluster, name):
    """Returns the error of a node that exits without changing its directory."""
    expected_hashes = hash_files(cluster.directory / name)
    result = cluster.run_admin_command("node", "--name", name, check=False)
    assert result.returncode == 1
    assert hash_files(cluster.directory / name) == expected_hashes
    return result.stdout + result.stderr


def write_changed_config(cluster, replacements):
    text = cluster.config_path.read_text()
    for old_text, new_text in replacements.items():
        assert old_text in text
        text = text.replace(old_text, new_text)
    path = cluster.directory / "changed.toml"
    path.write_text(text)
    return path


def get_etcd_line(cluster):
    return re.search(r"^endpoints = .*", cluster.config_path.read_text(), re.MULTILINE)[0]


def test_swapped_directories_do_not_open(cluster):
    confirm_unobserved_write(cluster)
    for part in ("", "log", "store"):
        paths = [cluster.directory / name / part for name in ("main4", "dr1")]
        swap_paths(*paths)
        assert re.search("belongs to node main4 .* not to node dr1", run_refused_node(cluster, "dr1"))
        swap_paths(*paths)

    paths = [cluster.directory / name for name in ("main4", "dr1")]
    flip_bit(paths[0] / "state", 30)
    swap_paths(*paths)
    assert "belongs to node main4" in run_refused_node(cluster, "dr1")
    swap_paths(*paths)

    state_path = cluster.directory / "dr1/state"
    intact_path = state_path.rename(cluster.directory / "intact-state")
    state_path.mkdir()  # Reading it fails.
    assert "cannot read" in run_refused_node(cluster, "dr1")
    state_path.rmdir()
    intact_path.rename(state_path)

    cluster.start_processes("all")
    cluster.verify_replicas()
    assert cluster.connect_primary().run_command("GET", "x") == b"confirmed"


def test_committed_log_outlives_a_history_that_voids_it(cluster):
    """dr1's disk is rolled back at a reboot, and `main` is wrongly stated as destroyed."""
    cluster.pause_processes("dr1")
    shutil.copytree(cluster.directory / "dr1/log", cluster.directory / "old-log")
    # A later state can have a view that reveals the commit, and the recovery then rightly waits.
    shutil.copy(cluster.directory / "dr1/state", cluster.directory / "old-state")
    cluster.resume_processes("dr1")
    cluster.wait_until_healthy()
    confirm_unobserved_write(cluster)
    cluster.cut_power("dr1")
    swap_paths(cluster.directory / "dr1/log", cluster.directory / "old-log")
    swap_paths(cluster.directory / "dr1/state", cluster.directory / "old-state")
    shutil.rmtree(cluster.directory / "dr1/store")
    cluster.wipe_processes(*ETCD_MEMBERS)
    cluster.start_processes(*ETCD_MEMBERS, *MONITORS, *DR_NODES)
    wait_until(lambda: cluster.run_admin_command("store", "rebuild", "--destroyed", ",".join(MAIN_NODES),
                                                 "--accept-data-loss", check=False).returncode == 0,
               "etcd stores a record without main", interval=0.5)
    cluster.wait_for_status(lambda status: status["primary"] in DR_NODES, "a node of dr is the primary")

    def has_conflict(status):
        node = next(node for node in status["nodes"] if node["name"] == "main1")
        return node["reachable"] and "holds committed log" in node["log_conflict"]

    for _ in range(2):
        cluster.start_processes(*MAIN_NODES)
        cluster.wait_for_status(has_conflict, "status shows the conflict of the running main1")
        assert fetch_metrics(cluster, "main1")["node_log_conflict"] == 1
        time.sleep(1)
        assert get_error_code(cluster.open_connection("main1").run_command("AFTER", "0-0", "GET", "x"))
        cluster.kill_processes(*MAIN_NODES)

    # The runbook's steps that return to the history of the nodes with a conflict.
    other_nodes = [node["name"] for node in cluster.get_status()["nodes"] if not node["log_conflict"]]
    cluster.kill_processes(*MONITORS)
    cluster.wipe_processes(*other_nodes, *ETCD_MEMBERS)
    cluster.start_processes("all")
    wait_until(lambda: cluster.run_admin_command("store", "rebuild", check=False).returncode == 0,
               "etcd stores the record", interval=0.5)
    cluster.verify_replicas()
    assert cluster.connect_primary().run_command("MGET", "x", "y") == [b"confirmed"] * 2
    assert not cluster.get_node_status("main1")["log_conflict"]


def test_restored_cluster_neither_replaces_nor_joins_a_live_one(make_cluster, start_program):
    live, restored = make_cluster(*TWO_NODES), make_cluster(*TWO_NODES)
    connection = live.connect_primary()
    assert connection.run_command("SET", "x", "live") == b"OK"
    live.run_admin_command("backup", "--to", live.directory / "backups")
    expected = live.get_status()
    restored.wipe_processes("main1", "dr1", *MONITORS, *ETCD_MEMBERS)
    restored.config_path = write_changed_config(restored, {get_etcd_line(restored): get_etcd_line(live)})
    report = restored.run_json_command("restore", "--from", live.directory / "backups", "--node", "main1")

    live.kill_processes("dr1")
    programs = {name: start_program(live, BINARY, "monitor" if name in MONITORS else "node", "--config",
                                    restored.config_path, "--name", name)
                for name in (*MONITORS, "main1", "dr1")}
    wait_until(lambda: "shares no member" in programs["monitor1"].read_errors(), "the monitor refuses")

    def is_rebuild_refused():
        result = restored.run_admin_command("store", "rebuild", check=False)
        assert result.returncode != 0
        return expected["cluster_id"] in result.stderr and report["cluster_id"] in result.stderr

    wait_until(is_rebuild_refused, "store rebuild names both clusters")
    assert get_error_code(connection.run_command("SET", "x", "unreplicated")) in ("NOQUORUM", "UNKNOWN")

    # Nor does a copy of a live node's directory, which names the live members.
    programs["dr1"].close()
    shutil.rmtree(restored.directory / "dr1")
    shutil.copytree(live.directory / "dr1", restored.directory / "dr1")
    copy = start_program(live, BINARY, "node", "--config", restored.config_path, "--name", "dr1")
    wait_until(lambda: "started with the log" in copy.read_errors(), "the copy runs")
    time.sleep(3)  # Longer than a node waits for a monitor before it asks the primary.
    reply = live.open_connection("main1").run_command("SET", "x", "unreplicated")
    assert get_error_code(reply) in ("NOQUORUM", "UNKNOWN")
    assert "connected to main1" not in copy.read_errors()
    live.start_processes("dr1")
    status = live.wait_until_healthy()
    assert (status["cluster_id"], status["epoch"]) == (expected["cluster_id"], expected["epoch"])


def test_clusters_with_equal_names_stay_apart(make_cluster, start_program):
    first, second = make_cluster(*TWO_NODES), make_cluster(*TWO_NODES)
    first_id, expected = first.get_status()["cluster_id"], second.get_status()
    first.kill_processes(*MONITORS)
    first.wipe_processes("dr1")
    second.kill_processes("monitor1")
    config_path = write_changed_config(
        second, {f'peer_address = "{second.get_address("monitor1", "peer")}"':
                 f'peer_address = "{first.get_address("monitor1", "peer")}"'})
    start_program(second, BINARY, "monitor", "--config", config_path, "--name", "monitor1")
    first.start_processes("dr1")
    wait_until(lambda: "dr1 has peer_address" in first.read_log("dr1"), "the empty node is refused")
    wait_until(lambda: expected["cluster_id"] in first.read_log("main1"), "the primary is refused")
    assert first.get_status()["cluster_id"] == first_id

    first.start_processes("monitor2", "monitor3")
    first.wait_until_healthy()
    first.run_admin_command("rule", "set", "ALL OF remote")
    assert first.get_status()["rule"] == "ALL OF remote"
    status = second.wait_until_healthy()
    assert (status["rule"], status["epoch"]) == (expected["rule"], expected["epoch"])

    first.kill_processes("dr1")
    second.kill_processes("dr1")
    swap_paths(first.directory / "dr1", second.directory / "dr1")
    expected_state = (first.directory / "dr1/state").read_bytes()
    first.start_processes("dr1")
    mismatch = wait_until(lambda: first.get_node_status("dr1")["identity_mismatch"], "status has the reason")
    assert first_id in mismatch and expected["cluster_id"] in mismatch
    assert first_id in first.run_admin_command("replay", "pause", "--node", "dr1", check=False).stderr
    assert (first.directory / "dr1/state").read_bytes() == expected_state


def test_users_without_tls_protect_administration(make_cluster):
    cluster = make_cluster(*TWO_NODES)
    cluster.kill_processes("all")
    anonymous_path = write_changed_config(cluster, {})
    (cluster.directory / "password").write_text("secret\n")
    with cluster.config_path.open("a") as file:
        file.write('\n[[user]]\nname = "operator"\nrole = "admin"\npassword_file = "password"\n')
    cluster.start_processes("all")
    cluster.wait_until_healthy()

    for command in (("backup", "--to", cluster.directory / "backups"), ("rule", "set", "ALL OF remote"),
                    ("switchover", "--to", "dr1"), ("verify",), ("status",)):
        result = run_sitelog(*command, "--config", anonymous_path, check=False)
        assert result.returncode != 0 and "requires the password" in result.stdout + result.stderr
        cluster.run_admin_command(*command)
