"""Makes a node need a rebuild, and checks its result."""

import re

from .polling import wait_until
from .storage import MIB, SHORT_LOG, TRIM_TIMEOUT, assert_payloads, get_lsn, measure_files, write_transfers

BLOB_PAYLOADS = SHORT_LOG | {"storage.payload_storage": "blob"}
LOG_PAYLOADS = SHORT_LOG | {"storage.payload_storage": "log", "storage.scrub_rate": "0B"}
LAYOUT = ("--sites", "main=3,dr=1", "--rule", "ANY 1 OF standbys")
RECEIVER = "main3"
SOURCE = "main2"  # The only other standby of the receiver's site.
RESUME_STEP_BYTES = 8 * MIB
# A power loss repeats the unsynced step and at most one before it.
MAX_REPEATED_BYTES = 2 * RESUME_STEP_BYTES
# A blob file has the size of a write buffer, which must be well above MAX_REPEATED_BYTES.
LARGE_BLOB_FILES = BLOB_PAYLOADS | {"storage.memory_bytes": "1GiB"}


def wait_for_trimmed_log(cluster, absent_name, lsn):
    cluster.wait_for_status(
        lambda status: all(node["log_start_lsn"] > lsn for node in status["nodes"]
                           if node["name"] != absent_name),
        "the log is trimmed", TRIM_TIMEOUT)


def write_beyond_retention(cluster, absent_name, mebibytes=12):
    """Returns the positions of transfers, after every other node has trimmed the log that follows them."""
    connection = cluster.connect_primary()
    positions = write_transfers(connection, "old", mebibytes)
    # These have no payload, so their segments are removed under either payload_storage.
    replies = connection.run_pipeline([("SET", "filler", bytes(MIB // 4))] * 96, batch_size=4)
    assert set(replies) == {b"OK"}
    wait_for_trimmed_log(cluster, absent_name, get_lsn(list(positions.values())[-1]))
    return positions


def prepare_rebuild(make_cluster, settings, mebibytes, rate, **options):
    """Returns a cluster whose RECEIVER is stopped and empty, and the positions of its transfers."""
    cluster = make_cluster(*LAYOUT, settings=settings | {"replication.catch_up_rate": rate}, **options)
    cluster.wipe_processes(RECEIVER)
    return cluster, write_beyond_retention(cluster, RECEIVER, mebibytes)


def list_checkpoint_sources(cluster):
    """Returns the source of each checkpoint that the receiver has opened."""
    return re.findall(r"rebuilding from (\w+)", cluster.read_log(RECEIVER))


def wait_for_blob_progress(cluster):
    directory = cluster.directory / RECEIVER / "rebuild/store"
    wait_until(lambda: any(measure_files(directory, path.name) > MAX_REPEATED_BYTES
                           for path in directory.glob("*.blob.partial")),
               "a part of a blob file is durable", TRIM_TIMEOUT)


def wait_for_copy(cluster, name):
    wait_until(lambda: "bytes of the checkpoint" in cluster.read_log(name), f"{name} has copied a checkpoint",
               TRIM_TIMEOUT)


def finish_rebuild(cluster, load, name, positions):
    wait_for_copy(cluster, name)
    load.finish_and_verify()
    load.assert_readable(name)
    assert_payloads(cluster.open_connection(name), positions)
    assert not list((cluster.directory / name).glob("rebuil*"))
