"""Fills a cluster with known payloads, and inspects and damages its files."""

import random

from .polling import wait_until
from .resp import get_error_code, is_position, parse_map, parse_position

MIB = 1024 * 1024
PAYLOAD_BYTES = 32 * 1024
SMALL_SEGMENTS = {"storage.segment_bytes": "1MiB"}
# Log that no member and no payload needs is removed, and an absent member gets 4 MiB.
SHORT_LOG = SMALL_SEGMENTS | {"storage.min_log_bytes": "0B", "storage.max_log_bytes": "4MiB"}
# An idle store is flushed within 20 s, and only then can the log be trimmed.
TRIM_TIMEOUT = 60


def make_payload(transfer_id):
    return random.Random(transfer_id).randbytes(PAYLOAD_BYTES)


def run_on_primary(connection, commands):
    """Returns the positions of `commands`, which must all succeed."""
    replies = connection.run_pipeline(commands, batch_size=16)
    assert all(map(is_position, replies)), [reply for reply in replies if not is_position(reply)][:3]
    return replies


def write_transfers(connection, prefix, mebibytes):
    """Moves 1 from `source` to `target` in each transfer. Returns the positions by transfer id."""
    run_on_primary(connection, [("ACCOUNT.CREATE", "source", "BALANCE", 10**9), ("ACCOUNT.CREATE", "target")])
    ids = [f"{prefix}-{index}" for index in range(mebibytes * MIB // PAYLOAD_BYTES)]
    commands = [("TRANSFER", transfer_id, "source", "target", 1, make_payload(transfer_id))
                for transfer_id in ids]
    return dict(zip(ids, run_on_primary(connection, commands)))


def read_transfer(connection, transfer_id, position):
    """Returns the transfer's fields, or None if the node asks the client to retry or to use another node."""
    reply = connection.run_command("AFTER", position, "TRANSFER.GET", transfer_id)
    if get_error_code(reply) in ("REDIRECT", "TRYAGAIN"):
        return None
    fields = parse_map(reply)
    assert (fields["status"], fields["position"]) == (b"committed", position)
    return fields


def assert_payloads(connection, positions):
    """Waits until the node has returned the right payload of each transfer."""
    for transfer_id, position in positions.items():
        fields = wait_until(lambda: read_transfer(connection, transfer_id, position),
                            f"{transfer_id} is readable")
        assert fields["payload"] == make_payload(transfer_id), transfer_id


def get_lsn(position):
    return parse_position(position)[1]


def list_segments(cluster, name):
    return sorted((cluster.directory / name / "log").glob("*.log"))


def find_segment(cluster, name, lsn):
    """Returns the path of the segment that holds `lsn`, and the offset of `lsn` in it."""
    path = [path for path in list_segments(cluster, name) if int(path.name[:20]) <= lsn][-1]
    return path, lsn - int(path.name[:20])


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def damage_payload(cluster, name, transfer_id, position):
    """Flips a bit in the log's copy of the payload. Calling it again restores the bit."""
    path, _ = find_segment(cluster, name, get_lsn(position) - 1)
    flip_bit(path, path.read_bytes().index(make_payload(transfer_id)[:32]) + PAYLOAD_BYTES // 2)


def wait_until_flushed(cluster, position):
    cluster.wait_for_status(
        lambda status: all(min(node["flushed_lsn"], node["commit_lsn"]) >= get_lsn(position)
                           for node in status["nodes"]), f"every node has flushed {position}")


def measure_files(directory, pattern="**/*"):
    """Returns the bytes in the matching files, which a running node may remove at any time."""
    byte_count = 0
    for path in directory.glob(pattern):
        try:
            byte_count += path.stat().st_size
        except FileNotFoundError:
            pass
    return byte_count
