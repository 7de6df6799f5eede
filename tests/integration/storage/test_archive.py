"""The log is archived to a directory in each site, trimmed, and read back. The simulator has more faults."""


from ..support.cluster import MAIN_NODES, NODES
from ..support.directories import remove_directory_in_use
from ..support.polling import wait_until
from ..support.resp import get_error_code, parse_map
from ..support.storage import (SMALL_SEGMENTS, TRIM_TIMEOUT, assert_payloads, flip_bit, get_lsn,
                               list_segments, make_payload, read_transfer, write_transfers)

NO_LOCAL_LOG = SMALL_SEGMENTS | {"storage.local_log_bytes": "0B"}


def get_archive_status(cluster):
    return cluster.run_json_command("archive", "status", check=False)


def get_last_lsn(positions):
    return get_lsn(list(positions.values())[-1])


def wait_until_archived(cluster, positions):
    wait_until(lambda: get_archive_status(cluster).get("archived_lsn", 0) >= get_last_lsn(positions),
               "the transfers are archived")


def wait_until_trimmed(cluster, positions):
    """Waits until no node has the first of `positions`, which span several segments."""
    lsn = get_lsn(next(iter(positions.values())))
    wait_until(lambda: all(int(list_segments(cluster, name)[0].name[:20]) > lsn for name in NODES),
               "every node has trimmed", timeout=TRIM_TIMEOUT)


def list_log_objects(cluster, site):
    return sorted((cluster.directory / "archive" / site).glob("*/*/log/*/*/" + "[0-9]" * 20))


def read_log_payloads(connection, end_position):
    """Returns the payloads by transfer id, from the start of the log."""
    payloads, position = {}, "0-0"
    while page := connection.run_command("LOG.READ", position, "UNTIL", end_position):
        assert not get_error_code(page), page
        for transaction in map(parse_map, page):
            position = transaction["position"]
            changes = map(parse_map, transaction["changes"])
            payloads |= {change["id"].decode(): change["payload"]
                         for change in changes if change["type"] == b"transfer"}
    return payloads


def test_trimmed_log_stays_readable_through_faults_of_the_archives(make_cluster):
    cluster = make_cluster("--archive", settings=NO_LOCAL_LOG)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=18)
    wait_until_trimmed(cluster, positions)
    assert cluster.get_status()["archive"]["state"] == "running"
    cluster.verify_replicas()

    # A restart empties the caches, and an empty node copies no archived log.
    cluster.stop_cluster()
    cluster.run_cluster_command("up")
    cluster.wait_until_healthy()
    cluster.wipe_processes("dr2")
    cluster.start_processes("dr2")
    cluster.wait_until_healthy()
    primary = cluster.connect_primary()
    archive_directory = cluster.directory / "archive"
    archive_directory.rename(cluster.directory / "unmounted")
    assert get_error_code(primary.run_command("TRANSFER.GET", "old-0")) == "TRYAGAIN"
    assert get_error_code(primary.run_command("LOG.READ", "0-0")) == "TRYAGAIN"
    assert read_transfer(cluster.open_connection("dr1"), "old-0", positions["old-0"]) is None
    new_positions = write_transfers(primary, "new", mebibytes=1)
    wait_until(lambda: len(get_archive_status(cluster)["problems"]) == 2, "both outages are reported")
    assert "Archive problem:" in cluster.run_admin_command("status").stdout
    (cluster.directory / "unmounted").rename(archive_directory)
    wait_until_archived(cluster, new_positions)

    # An emptied location is filled from the other, which alone answers once its copy is altered.
    remove_directory_in_use(archive_directory / "main")
    (archive_directory / "main").mkdir()
    wait_until(lambda: [path.read_bytes() for path in list_log_objects(cluster, "main")]
               == [path.read_bytes() for path in list_log_objects(cluster, "dr")], "main is filled")
    altered_path = max(list_log_objects(cluster, "dr"), key=lambda path: path.stat().st_size)
    altered_path.chmod(0o600)
    flip_bit(altered_path, 100_000)
    for name in ("main2", "dr2"):
        assert_payloads(cluster.open_connection(name), positions)
    assert read_log_payloads(cluster.open_connection("dr1"), list(positions.values())[-1]) == {
        transfer_id: make_payload(transfer_id) for transfer_id in positions}
    assert cluster.run_json_command("audit", "old-1")["time"] is not None
    retry = ("TRANSFER", "old-1", "source", "target", 1, make_payload("old-1"))
    assert primary.run_command(*retry) == positions["old-1"]


def test_operator_changes_the_rule_stops_and_starts(make_cluster):
    cluster = make_cluster(settings=NO_LOCAL_LOG)
    assert get_archive_status(cluster)["state"] == "off" and cluster.get_status()["archive"] is None
    assert "no archive" in cluster.run_admin_command("archive", "stop", check=False).stderr
    old_positions = write_transfers(cluster.connect_primary(), "old", mebibytes=1)
    cluster.stop_cluster()
    cluster.run_cluster_command("up", "--archive")
    cluster.wait_until_healthy()
    wait_until_archived(cluster, old_positions)
    assert get_archive_status(cluster)["start_lsn"] == 0
    assert "no uploader" in cluster.run_admin_command("archive", "skip", check=False).stderr
    assert "no archive is in site" in cluster.run_admin_command("archive", "set-rule", "--only-site", "moon",
                                                                check=False).stderr

    remove_directory_in_use(cluster.directory / "archive" / "dr")
    cluster.run_admin_command("archive", "set-rule", "--only-site", "main")
    wait_until_archived(cluster, write_transfers(cluster.connect_primary(), "weak", mebibytes=1))
    assert "WEAKENED" in cluster.run_admin_command("status").stdout

    cluster.run_admin_command("archive", "stop")
    wait_until(lambda: get_archive_status(cluster)["state"] == "stopped", "the stop is reported")
    positions = write_transfers(cluster.connect_primary(), "stopped", mebibytes=1)
    (cluster.directory / "archive" / "dr").mkdir()
    cluster.run_admin_command("archive", "set-rule", "--two-sites")
    cluster.run_admin_command("archive", "start")
    wait_until_archived(cluster, positions)
    status = wait_until(lambda: (status := get_archive_status(cluster))["healthy"] and status, "health")
    assert (status["gaps"], status["only_site"]) == ([], None)


def test_forced_promotion_reports_the_archived_commits_that_it_discards(make_cluster):
    cluster = make_cluster("--archive", settings=NO_LOCAL_LOG)
    kept_positions = write_transfers(cluster.connect_primary(), "kept", mebibytes=1)
    wait_until_archived(cluster, kept_positions)
    cluster.verify_replicas()
    cluster.kill_processes("dr2")
    lost_positions = write_transfers(cluster.connect_primary(), "lost", mebibytes=1)
    wait_until_archived(cluster, lost_positions)
    old_branch = get_archive_status(cluster)["branch"]
    cluster.wipe_processes(*MAIN_NODES, "dr1")
    cluster.start_processes("dr2")

    def promote():
        result = cluster.run_admin_command("promote", "--to", "dr2", "--accept-data-loss", "--destroyed",
                                           *MAIN_NODES, "dr1", check=False)
        return result.returncode == 0 and result.stdout

    report = wait_until(promote, "the promotion is accepted")
    assert f"Archived transactions that are discarded: {len(lost_positions)}, from" in report
    assert old_branch in report

    cluster.start_processes(*MAIN_NODES, "dr1")
    cluster.wait_until_healthy()
    new_positions = write_transfers(cluster.connect_primary(), "new", mebibytes=2)
    wait_until_archived(cluster, new_positions)
    branches = get_archive_status(cluster)["branches"]
    assert len(branches) == 2 and branches[0]["branch"] == old_branch
    assert get_last_lsn(kept_positions) <= branches[1]["fork_lsn"] < get_last_lsn(lost_positions)
