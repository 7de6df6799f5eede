"""The archive's open bugs, which docs/known-issues.md lists."""

import os

import pytest

from ..support.damage import flush_stores
from ..support.known_bugs import expect_known_bug
from ..support.load import read_available_reply
from ..support.polling import wait_until
from ..support.storage import (SMALL_SEGMENTS, TRIM_TIMEOUT, damage_payload, get_lsn, list_segments,
                               write_transfers)
from .test_archive import NO_LOCAL_LOG, list_log_objects, wait_until_archived

LAYOUT = ("--archive", "--sites", "main=2,dr=1", "--no-gateway")
NAMES = ("main1", "main2", "dr1")
# Several times the 2 s after which a read from S3 turns to the other location.
READ_TIMEOUT = 8


@pytest.fixture
def trimmed_cluster(make_cluster):
    """Only the archive has the transfer old-0, in an object before the last. The caches are empty."""
    cluster = make_cluster(*LAYOUT, settings=NO_LOCAL_LOG)
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=4)
    wait_until_archived(cluster, positions)
    wait_until_archived(cluster, write_transfers(cluster.connect_primary(), "new", mebibytes=1))
    flush_stores(cluster)
    lsn = get_lsn(positions["old-0"])
    wait_until(lambda: all(int(list_segments(cluster, name)[0].name[:20]) > lsn for name in NAMES),
               "every node has trimmed", TRIM_TIMEOUT)
    cluster.stop_cluster()
    cluster.run_cluster_command("up")
    cluster.wait_until_healthy()
    return cluster


def test_read_turns_from_a_hung_directory_to_the_other_location(trimmed_cluster):
    cluster = trimmed_cluster
    site = cluster.get_node_status(cluster.get_status()["primary"])["site"]
    # Opening a FIFO without a writer blocks. The uploader reads only the last object.
    for path in list_log_objects(cluster, site)[:-1]:
        os.mkfifo(cluster.directory / "fifo")
        (cluster.directory / "fifo").rename(path)
    connection = cluster.connect_primary()
    connection.send_command("TRANSFER.GET", "old-0")
    reply = read_available_reply(connection, READ_TIMEOUT)
    cluster.kill_processes("nodes")
    with expect_known_bug("hung-archive-directory-blocks-reads"):
        assert reply is not None


def test_damaged_segment_is_repaired_from_the_archive(make_cluster):
    cluster = make_cluster(*LAYOUT, settings=SMALL_SEGMENTS | {"storage.scrub_interval": "1s"})
    positions = write_transfers(cluster.connect_primary(), "old", mebibytes=4)
    wait_until_archived(cluster, positions)
    flush_stores(cluster)
    cluster.stop_cluster()
    for name in NAMES:
        damage_payload(cluster, name, "old-40", positions["old-40"])
    cluster.run_cluster_command("up")

    def get_repair_outcome():
        health = cluster.get_node_status("dr1")["log_health"]
        return health and (health["repair_error"] or health["repaired_segment_count"]) and health

    health = wait_until(get_repair_outcome, "the first repair has ended")
    with expect_known_bug("archive-repairs-no-segment"):
        assert not health["repair_error"]
