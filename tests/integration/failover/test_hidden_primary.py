"""No monitor reaches the primary, its standbys hear it, and it cannot commit."""

from ..support.cluster import DR_NODES, MAIN_STANDBYS


def hide_primary(cluster):
    assert cluster.get_status()["primary"] == "main1"
    cluster.change_link("main1", "monitors", "--cut")
    cluster.wait_for_status(lambda status: "cut off from the primary" in str(status), "main1 is hidden")


def wait_for_writable_primary(cluster, names):
    cluster.wait_for_status(lambda status: status["primary"] in names and status["writable"],
                            f"one of {names} accepts writes")


def test_hidden_primary_that_needs_a_paused_replay_is_replaced(make_cluster):
    cluster = make_cluster("--sites=main=2,dr=2", "--rule=ANY 1 OF local AND ANY 1 OF remote",
                           "--ack=main2=replayed", "--intra-site-links")
    hide_primary(cluster)
    cluster.run_admin_command("replay", "pause", "--node", "main2")
    cluster.open_connection("main1").send_command("SET", "key", "value")
    # A primary in dr has a commit set: the other node of dr, and main1.
    wait_for_writable_primary(cluster, DR_NODES)


def test_hidden_primary_with_a_hung_disk_is_replaced(make_cluster):
    cluster = make_cluster("--intra-site-links", has_disk_faults=True)
    hide_primary(cluster)
    cluster.disks.set_fault("stall", "main1")
    wait_for_writable_primary(cluster, (*MAIN_STANDBYS, *DR_NODES))
