"""A read error at a start costs no log until other members have shown that they hold it."""

from ..support.cluster import BINARY
from ..support.polling import wait_until
from ..support.storage import SMALL_SEGMENTS, assert_payloads, write_transfers
from ..failover.test_identity import TWO_NODES


def list_quarantined_segments(cluster):
    return list((cluster.directory / "dr1/log").glob("*.damaged-at-*"))


def prepare_cluster(make_cluster):
    """So little is written that no store flushes, and a start needs all the log."""
    cluster = make_cluster(*TWO_NODES, settings=SMALL_SEGMENTS, has_disk_faults=True)
    return cluster, write_transfers(cluster.connect_primary(), "old", mebibytes=1)


def start_with_unreadable_segments(cluster, start_program):
    cluster.disks.set_fault("fail_read", "dr1", path_prefix="log/0")
    variables = [f"{name}={value}" for name, value in cluster.disks.environment.items()]
    return start_program(cluster, "env", *variables, BINARY,
                         "cluster", "start", "--dir", cluster.directory, "dr1")


def test_last_holder_keeps_its_log_until_the_read_error_ends(make_cluster, start_program):
    cluster, positions = prepare_cluster(make_cluster)
    cluster.kill_processes("main1", "dr1")
    start_with_unreadable_segments(cluster, start_program)

    def is_waiting_for_members():
        assert not list_quarantined_segments(cluster)
        return "keeps it because no reachable member" in cluster.read_log("dr1")

    wait_until(is_waiting_for_members, "dr1 waits for a member that holds its log")
    cluster.disks.clear_fault("dr1")
    cluster.start_processes("main1")
    cluster.wait_until_writable()
    cluster.verify_replicas()
    assert not list_quarantined_segments(cluster)
    assert_payloads(cluster.open_connection("dr1"), positions)


def test_unreadable_log_is_cut_once_a_member_has_verified_its_own(make_cluster, start_program):
    cluster, positions = prepare_cluster(make_cluster)
    cluster.kill_processes("dr1")
    launcher = start_with_unreadable_segments(cluster, start_program)
    wait_until(lambda: list_quarantined_segments(cluster), "dr1 has cut its log")
    assert "verifying the store, because dr1" in cluster.read_log("main1")
    launcher.close()
    cluster.kill_processes("dr1")
    cluster.disks.clear_fault("dr1")
    cluster.start_processes("dr1")
    cluster.wait_until_writable()
    cluster.verify_replicas()
    assert_payloads(cluster.open_connection("dr1"), positions)
