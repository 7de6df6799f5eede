"""Makes a node need a rebuild, and checks its result."""

from .polling import wait_until
from .storage import MIB, SHORT_LOG, TRIM_TIMEOUT, assert_payloads, get_lsn, write_transfers

BLOB_PAYLOADS = SHORT_LOG | {"storage.payload_storage": "blob"}
LOG_PAYLOADS = SHORT_LOG | {"storage.payload_storage": "log", "storage.scrub_rate": "0B"}


def write_beyond_retention(cluster, absent_name, mebibytes=12):
    """Returns the positions of transfers, after every other node has trimmed the log that follows them."""
    connection = cluster.connect_primary()
    positions = write_transfers(connection, "old", mebibytes)
    # These have no payload, so their segments are removed under either payload_storage.
    replies = connection.run_pipeline([("SET", "filler", bytes(MIB // 4))] * 96, batch_size=4)
    assert set(replies) == {b"OK"}
    lsn = get_lsn(list(positions.values())[-1])
    cluster.wait_for_status(
        lambda status: all(node["log_start_lsn"] > lsn for node in status["nodes"]
                           if node["name"] != absent_name),
        "the log is trimmed", TRIM_TIMEOUT)
    return positions


def wait_for_copy(cluster, name):
    wait_until(lambda: "bytes of the checkpoint" in cluster.read_log(name), f"{name} has copied a checkpoint",
               TRIM_TIMEOUT)


def finish_rebuild(cluster, load, name, positions):
    wait_for_copy(cluster, name)
    load.finish_and_verify()
    load.assert_readable(name)
    assert_payloads(cluster.open_connection(name), positions)
    assert not list((cluster.directory / name).glob("rebuil*"))
