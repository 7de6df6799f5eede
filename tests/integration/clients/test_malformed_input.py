"""Bad input gets an error, harms no other connection and loses nothing."""

import contextlib
import random

import pytest

from ..support.resp import Connection, encode_command, get_error_code

MIB = 1 << 20


@pytest.fixture
def client(shared_cluster):
    """A connection to the primary. Another connection must work before and after the test."""
    bystander = shared_cluster.open_connection("main1")
    count = bystander.run_command("INCRBY", "counter", 1)
    yield shared_cluster.open_connection("main1")
    assert bystander.run_command("INCRBY", "counter", 1) == count + 1


@pytest.mark.parametrize("command, expected_code", [
    (("NOSUCHCOMMAND", "\r\n+OK"), "ERR"),
    (("TRANSFER", "id", "a", "b"), "ERR"),
    *((("TRANSFER", "id", "a", "b", amount), "ERR") for amount in (0, -1, 2**63, "1.5", "")),
    (("TRANSFER", "x" * 129, "a", "b", 1), "ERR"),
    (("TRANSFER", "id", "a", "b", 1, bytes(MIB + 1)), "ERR"),
    (("TRANSFER.BATCH", "id", "a", "b", 1, "c", "d"), "ERR"),
    (("ACCOUNT.CREATE", "a", "BALANCE", -1), "ERR"),
    (("ACCOUNT.SCAN", "12345"), "ERR"),
    (("EXEC",), "ERR"),
    (("SELECT", 1), "ERR"),
    (("AFTER", "1-0", "SET", "key", "value"), "ERR"),
    (("AFTER", "text", "GET", "key"), "BADPOSITION"),
    (("LOG.READ", "1-"), "BADPOSITION"),
    (("HELLO", 4), "NOPROTO"),
], ids=lambda value: repr(value)[:50])
def test_invalid_command_is_refused_and_connection_stays_usable(client, command, expected_code):
    reply, pong, transfer = client.run_pipeline([command, ("PING",), ("TRANSFER.GET", "id")])
    assert (get_error_code(reply), pong, transfer) == (expected_code, b"PONG", None)


@pytest.mark.parametrize("data", [b"*x\r\n", b"*1\r\n:1\r\n", b"*1\r\n$-5\r\n", b"*1\r\n$4\r\nPINGxx",
                                  b"*99999999999999999999\r\n"])
def test_protocol_error_closes_connection_after_earlier_replies(client, data):
    client.send_bytes(encode_command("SET", "before", data) + data)
    assert client.read_reply() == b"OK"
    assert client.read_reply().message.startswith("ERR Protocol error")
    with pytest.raises(ConnectionError):
        client.read_reply()


def test_oversized_value_is_refused_before_its_bytes_arrive(client):
    client.send_bytes(b"*3\r\n$3\r\nSET\r\n$3\r\nkey\r\n$%d\r\n" % (100 * MIB))
    assert get_error_code(client.read_reply()) == "ERR"


def test_largest_value_is_accepted(client):
    value = random.Random(1).randbytes(MIB)
    assert client.run_pipeline([("SET", "largest", value), ("GET", "largest")]) == [b"OK", value]


def test_oversized_transaction_changes_nothing(client):
    writes = [("SET", f"oversized{index}", bytes(MIB)) for index in range(17)]
    replies = client.run_pipeline([("MULTI",), *writes, ("EXEC",)])
    assert get_error_code(replies[-1]) in ("ERR", "EXECABORT")
    assert client.run_command("EXISTS", "oversized0") == 0


def test_truncated_request_has_no_effect(shared_cluster, client):
    with shared_cluster.open_connection("main1") as connection:
        connection.send_bytes(encode_command("SET", "truncated", "value")[:-4])
    assert client.run_pipeline([("SET", "later", 1), ("GET", "truncated")]) == [b"OK", None]


@pytest.mark.parametrize("name", ["main1", "dr1", "monitor1"])
@pytest.mark.parametrize("kind", ["client", "peer", "http"])
def test_random_bytes_on_any_port_change_nothing(shared_cluster, client, name, kind):
    old_status = shared_cluster.get_status()
    generator = random.Random(1)
    for byte_count in (1, 7, 100, 5000, 200_000):
        with Connection(shared_cluster.get_address(name, kind)) as connection:
            with contextlib.suppress(ConnectionError):
                connection.send_bytes(generator.randbytes(byte_count))
    assert shared_cluster.wait_until_healthy()["epoch"] == old_status["epoch"]
    assert shared_cluster.open_connection(name).run_command("PING") == b"PONG"
