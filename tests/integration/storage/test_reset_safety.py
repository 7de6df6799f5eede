"""A node with a corrupt store keeps its data and its role while the cluster cannot do without them."""

from ..support.cluster import NODES
from ..support.polling import wait_until
from ..support.storage import (assert_payloads, damage_payload, list_segments, make_payload,
                               wait_until_flushed, write_transfers)
from .test_shared_damage import list_reset_nodes, prepare_stopped_cluster


def start_with_corrupt_store(cluster, name, stopped_names=()):
    """The marker file has the same effect as a checksum mismatch that the node found before its restart."""
    (cluster.directory / name / "store-corrupt").touch()
    node_names = [node for node in NODES if node not in stopped_names]
    cluster.start_processes("link", "etcd", "monitors", *node_names)


def test_only_remote_copy_is_kept_and_is_not_counted_as_a_spare(make_cluster):
    cluster, positions = prepare_stopped_cluster(make_cluster)
    start_with_corrupt_store(cluster, "dr1", stopped_names=["dr2"])

    def is_waiting_for_dr2():
        assert not list_reset_nodes(cluster)
        log_health = cluster.get_node_status("dr1").get("log_health") or {}
        return "until dr2 has caught up" in (log_health.get("reset_blocker") or "")

    cluster.wait_until_writable()
    wait_until(is_waiting_for_dr2, "dr1 waits for dr2")
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    standby = next(name for name in NODES if name != cluster.get_status()["primary"])
    wait_until(lambda: "corrupt store of dr1" in cluster.run_admin_command(
        "member", "can-stop", standby, check=False).stdout, "can-stop names the corrupt store")
    assert "its store is corrupt" in cluster.run_admin_command("doctor", check=False).stdout
    assert "AT RISK" in cluster.run_admin_command("status", check=False).stdout
    assert not list_reset_nodes(cluster)

    cluster.start_processes("dr2")
    wait_until(lambda: list_reset_nodes(cluster) == ["dr1"], "dr1 has reset")
    cluster.verify_replicas()
    assert_payloads(cluster.open_connection("dr1"), positions)


def test_last_intact_log_is_kept_until_a_member_has_repaired_its_own(make_cluster):
    cluster, positions = prepare_stopped_cluster(make_cluster, mebibytes=3)
    for name in set(NODES) - {"dr2"}:
        damage_payload(cluster, name, "old-1", positions["old-1"])
    start_with_corrupt_store(cluster, "dr2")
    wait_until(lambda: list_reset_nodes(cluster) == ["dr2"], "dr2 has reset")
    cluster.wait_until_writable()
    assert_payloads(cluster.connect_primary(), positions)


def test_member_with_paused_replay_verifies_the_log_that_it_has_not_replayed(make_cluster):
    cluster, _ = prepare_stopped_cluster(make_cluster)
    cluster.run_cluster_command("up")
    primary = cluster.wait_until_healthy()["primary"]
    for name in set(NODES) - {primary, "dr2"}:
        cluster.run_admin_command("replay", "pause", "--node", name)
    positions = write_transfers(cluster.connect_primary(), "new", mebibytes=3)
    wait_until_flushed(cluster, list(positions.values())[-1])
    cluster.kill_processes("dr2")
    for name in set(NODES) - {"dr2"}:
        damage_payload(cluster, name, "new-1", positions["new-1"])
    (cluster.directory / "dr2/store-corrupt").touch()
    cluster.start_processes("dr2")
    wait_until(lambda: list_reset_nodes(cluster) == ["dr2"], "dr2 has reset")
    assert any(make_payload("new-1") in path.read_bytes()
               for name in set(NODES) - {"dr2"} for path in list_segments(cluster, name))
