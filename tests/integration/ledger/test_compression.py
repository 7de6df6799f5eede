"""PAYLOAD.DICTIONARY: every reader gets the bytes that the client sent."""

import base64
import itertools
import random

from ..backup.test_archive_restore import list_transfers, make_archive_options, wait_until_archived
from ..support.cluster import NODES
from ..support.polling import wait_until
from ..support.resp import get_error_code, is_position, parse_map, parse_position
from .test_clearing_commands import make_deadline, run_writes

DICTIONARIES = [random.Random(seed).randbytes(2000) for seed in range(2)]


class PayloadWriter:
    """Its payloads are incompressible without their dictionary."""

    def __init__(self, connection):
        self.connection = connection
        self.payloads = {}
        self._numbers = itertools.count()

    def write_transfer(self, dictionary):
        """Returns whether the record is smaller than the payload."""
        transfer_id = f"t{next(self._numbers)}"
        payload = self.payloads[transfer_id] = dictionary + transfer_id.encode()
        start, end = self.connection.run_pipeline([("ACCOUNT.UPDATE", "a", "OVERDRAFT", len(self.payloads)),
                                                   ("TRANSFER", transfer_id, "a", "b", 1, payload)])
        assert is_position(end), end
        return parse_position(end)[1] - parse_position(start)[1] < len(dictionary) / 2


def read_feed_payloads(connection):
    transactions = map(parse_map, connection.run_command("LOG.READ", "0-0", "COUNT", 10_000))
    changes = [parse_map(change) for transaction in transactions for change in transaction["changes"]]
    return {change["id"].decode(): change["payload"] for change in changes if change.get("payload")}


def test_payloads_survive_a_change_of_the_dictionary_and_a_restart(make_cluster):
    cluster = make_cluster("--tls")
    writer = PayloadWriter(cluster.open_connection("gateway"))
    connection = writer.connection
    connection.run_pipeline([("ACCOUNT.CREATE", "a", "BALANCE", 10**6), ("ACCOUNT.CREATE", "b")])
    assert not writer.write_transfer(DICTIONARIES[0])
    for dictionary in DICTIONARIES:
        assert connection.run_command("PAYLOAD.DICTIONARY", dictionary) == b"OK"
        wait_until(lambda: writer.write_transfer(dictionary), "a payload is compressed")

    payload = DICTIONARIES[1] + b"settled"
    run_writes(connection, f"TRANSFER.RESERVE r a b 1 DEADLINE {make_deadline()}",
               ("TRANSFER.SETTLE", "r", "PAYLOAD", payload))
    assert parse_map(connection.run_command("RESERVATION.GET", "r"))["payload"] == payload
    *_, results = connection.run_pipeline([("MULTI",), ("TRANSFER", "m", "a", "b", 1, payload),
                                           ("TRANSFER.GET", "m"), ("RESERVATION.GET", "r"), ("EXEC",)])
    assert [parse_map(result)["payload"] for result in results[1:]] == [payload, payload]
    assert connection.run_command("PAYLOAD.DICTIONARY", "") == b"OK"
    wait_until(lambda: not writer.write_transfer(DICTIONARIES[1]), "compression ends")

    position = connection.run_command("POSITION")
    cluster.kill_processes("nodes")
    cluster.start_processes("nodes")
    cluster.wait_until_healthy()
    for name in NODES:
        reader = cluster.open_connection(name)
        for transfer_id, expected_payload in writer.payloads.items():
            reply = reader.run_command("AFTER", position, "TRANSFER.GET", transfer_id)
            assert parse_map(reply)["payload"] == expected_payload
        assert read_feed_payloads(reader) == writer.payloads | {"r": payload, "m": payload}
    for transfer_id, expected_payload in writer.payloads.items():
        assert is_position(connection.run_command("TRANSFER", transfer_id, "a", "b", 1, expected_payload))
        reply = connection.run_command("TRANSFER", transfer_id, "a", "b", 1, payload)
        assert get_error_code(reply) == "CONFLICT"
    cluster.verify_replicas()

    password = (cluster.directory / "tls/writer.password").read_text().strip()
    assert connection.run_command("AUTH", "writer", password) == b"OK"
    assert get_error_code(connection.run_command("PAYLOAD.DICTIONARY", "x")) == "NOPERM"


def test_archive_alone_expands_a_payload(make_cluster):
    cluster = make_cluster("--archive", "--sites", "main=2,dr=1")
    writer = PayloadWriter(cluster.open_connection("gateway"))
    run_writes(writer.connection, "ACCOUNT.CREATE a BALANCE 1000000", "ACCOUNT.CREATE b")
    assert writer.connection.run_command("PAYLOAD.DICTIONARY", DICTIONARIES[0]) == b"OK"
    wait_until(lambda: writer.write_transfer(DICTIONARIES[0]), "a payload is compressed")
    wait_until_archived(cluster, writer.connection.run_command("POSITION"))
    cluster.stop_cluster()
    transfers = list_transfers(*make_archive_options(cluster), "--payloads")
    assert {entry["id"]: base64.b64decode(entry["payload_base64"]) for entry in transfers} == writer.payloads
