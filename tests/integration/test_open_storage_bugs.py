"""Storage faults that a node or a report still mishandles. Each test's last assertion is expected to fail."""

import time

from .support.known_bugs import expect_known_bug
from .support.polling import wait_until
from .test_identity import TWO_NODES

NAMES = ("main1", "dr1")


def test_cluster_recovers_after_a_start_without_the_log_volumes(make_cluster):
    cluster = make_cluster(*TWO_NODES)
    assert cluster.connect_primary().run_command("SET", "key", "value") == b"OK"
    cluster.verify_replicas()
    time.sleep(2.5)  # A batch that is not full is applied within a second.
    cluster.stop_cluster()
    for name in NAMES:
        (cluster.directory / name / "log").rename(cluster.directory / f"{name}-volume")
        (cluster.directory / name / "log").mkdir()
    cluster.run_cluster_command("start", *NAMES, check=False)
    wait_until(lambda: all("did not cover" in cluster.read_log(name) for name in NAMES), "both nodes wait")
    cluster.kill_processes(*NAMES)
    for name in NAMES:
        (cluster.directory / name / "log").rename(cluster.directory / f"{name}-mount-point")
        (cluster.directory / f"{name}-volume").rename(cluster.directory / name / "log")
    cluster.start_processes("all")
    cluster.wait_for_status(lambda status: all(node["reachable"] for node in status["nodes"]), "both run")
    with expect_known_bug("missing-volume-makes-all-suspect"):
        cluster.wait_for_status(lambda status: status["writable"], "writes resume", timeout=5)


def test_node_starts_although_an_owner_file_is_unreadable(make_cluster):
    cluster = make_cluster(*TWO_NODES, has_disk_faults=True)
    cluster.kill_processes("dr1")
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    cluster.disks.set_fault("fail_read", "dr1", path_prefix="log/owner")
    cluster.run_cluster_command("start", "dr1", check=False)
    with expect_known_bug("unreadable-side-file-prevents-start"):
        cluster.wait_for_status(lambda status: status["writable"], "dr1 has rejoined", timeout=15)


def test_can_stop_notices_the_hung_disk_of_an_idle_spare(make_cluster):
    cluster = make_cluster("--slow-disks")
    assert cluster.connect_primary().run_command("SET", "key", "value") == b"OK"
    time.sleep(3)  # The last frame is flushed everywhere.
    cluster.run_cluster_command("disk", "dr2", "--hang")
    time.sleep(5)
    result = cluster.run_admin_command("member", "can-stop", "dr1", check=False)
    # A node that was still flushing when its disk hung does report that.
    with expect_known_bug("can-stop-counts-idle-hung-spare", is_strict=False):
        assert result.returncode == 1
