"""Without faults, a gateway answers as the primary does."""

import random
import re
import socket

import pytest

from ..support.http import fetch_metrics, fetch_path
from ..support.polling import wait_until
from ..support.resp import ErrorReply, encode_command, get_error_code, is_position, parse_address, parse_map
from .support import get_gateway_metric

MIB = 1 << 20
# Each word that starts with @ gets a prefix that differs between the two runs.
SCRIPT = """
    ACCOUNT.CREATE @a BALANCE 100|ACCOUNT.CREATE @b|ACCOUNT.CREATE @b BALANCE 1|TRANSFER @t1 @a @b 30 note
    TRANSFER @t1 @a @b 30 note|TRANSFER @t1 @a @b 31|TRANSFER @t2 @b @a 31|TRANSFER @t3 @a @b -1|TRANSFER @t3
    TRANSFER.BATCH @t4 @a @b 1 @b @a 2|TRANSFER.GET @t1|TRANSFER.GET @t5|TRANSFER.RESOLVE @t5
    TRANSFER.RESOLVE @t1|ACCOUNT.GET @a|ACCOUNT.UPDATE @a OVERDRAFT 5 IFVERSION 0
    ACCOUNT.UPDATE @a OVERDRAFT 6 IFVERSION 0|BEFORE 1 TRANSFER @t6 @a @b 1|BEFORE 1 SET @k 1
    ACCOUNT.UPDATE @b HISTORY|TRANSFER.RESERVE @r1 @a @b 9 DEADLINE 9000000000000|RESERVATION.GET @r1
    TRANSFER.SETTLE @r1 PAYLOAD note|TRANSFER.RELEASE @r1|TRANSFER.SETTLE @r2|TRANSFER.RETURN @t8 @r1 4
    RESERVATION.GET @r1|ACCOUNT.HISTORY @b|ACCOUNT.HISTORY @a|ACCOUNT.GET @b AT 0-0|LOG.POSITION 0
    SET @k 1|SET @k 2 NX|SET @k 3 IFEQ 1|INCRBY @k 4|PING|GET @k|MGET @k @m|DEL @m|EXISTS @k|POSITION
    MULTI|INCR @k|ECHO text|GET @k|POSITION|UNWATCH|TRANSFER.GET @t1|EXEC|MULTI|EXEC|MULTI|GET @k|EXEC
    MULTI|INCR|INCR @k|EXEC|MULTI|SCAN 0|EXEC|MULTI|MULTI|DISCARD|EXEC|CHECK @k
    MULTI|CHECK @k 8|SET @k 9|EXEC|MULTI|CHECK @k 8|SET @k 10|EXEC
    WATCH @k @m|WATCH @n|GET @k|MULTI|SET @m 1|EXEC|WATCH @n|WATCH @k|SET @k 0|MULTI|SET @m 2|EXEC|GET @m
    AFTER 0-0 GET @m|AFTER x GET @m|AFTER 0-0 SET @m 1|AFTER 1-999999999999 GET @m|SCAN 12345|LOG.READ x
    READONLY|INCR @k|GET @k|TRANSFER.GET @t7|ACCOUNT.GET @b|READWRITE|NOSUCH|SELECT 1|AUTH x|RESET|GET @k
"""


@pytest.fixture
def client(shared_cluster):
    return shared_cluster.open_connection("gateway")


def run_script(connection, prefix, protocol, batch_size):
    commands = [command.replace("@", prefix).split() for command in re.split(r"[|\n]", SCRIPT.strip())]
    connection.run_command("HELLO", protocol)
    replies = connection.run_pipeline(commands, batch_size)
    # Equal positions stay equal, and their order stays.
    texts = [re.sub(r"(log time is|'time'[,:]) \d+", r"\1", repr(reply).replace(prefix, "@"))
             for reply in replies]
    positions = sorted(set(re.findall(r"b'1-(\d+)'", "".join(texts))), key=int)
    return [re.sub(r"b'1-(\d+)'", lambda match: f"position{positions.index(match[1])}", text)
            for text in texts]


@pytest.mark.parametrize("protocol", [2, 3])
@pytest.mark.parametrize("batch_size", [1, 1000], ids=["unpipelined", "pipelined"])
def test_replies_equal_those_of_the_primary(shared_cluster, client, protocol, batch_size):
    suffix = f"{protocol}-{batch_size}:"
    expected_replies = run_script(shared_cluster.connect_primary(), "direct" + suffix, protocol, batch_size)
    assert run_script(client, "routed" + suffix, protocol, batch_size) == expected_replies


@pytest.mark.parametrize("data", [encode_command("SET", "k", b"v" * (MIB + 1)), b"*1\r\n$x\r\n",
                                  b'GET "a\r\n', encode_command("GET", b"k" * 65536), b"*300000\r\n"],
                         ids=["value", "length", "quotes", "key", "arguments"])
def test_input_errors_equal_those_of_the_primary(shared_cluster, client, data):
    connections = (shared_cluster.connect_primary(), client)
    for connection in connections:
        connection.send_bytes(data)
    expected_reply, reply = (connection.read_reply() for connection in connections)
    assert isinstance(reply, ErrorReply) and reply == expected_reply


def test_large_requests_and_replies_keep_their_order(client):
    values = {f"large{index}": bytes([index]) * MIB for index in range(12)}
    commands = [("SET", "small", 1), ("MSET", *(word for pair in values.items() for word in pair)),
                ("INCR", "small"), ("GET", "small"), ("GET", "large3"), ("INCR", "small"), ("MGET", *values),
                ("MULTI",), ("GET", "large4"), ("INCR", "small"), ("EXEC",), ("DEL", *range(2000), "small"),
                ("TRANSFER", "large", "x", "y", 1, values["large5"]), ("TRANSFER.RESOLVE", "large"),
                ("TRANSFER.GET", "large")]
    *replies, declined, resolved, found = client.run_pipeline(commands)
    assert replies == [b"OK", b"OK", 2, b"2", values["large3"], 3, list(values.values()), b"OK", b"QUEUED",
                       b"QUEUED", [values["large4"], 4], 1]
    assert get_error_code(declined) == "DECLINED"
    assert parse_map(resolved)["payload"] == parse_map(found)["payload"] == values["large5"]


def test_deep_pipeline_is_answered_in_order(client):
    assert client.run_pipeline([("INCR", "deep")] * 20_000, batch_size=20_000) == list(range(1, 20_001))


def test_half_closed_client_gets_its_replies(shared_cluster):
    with socket.create_connection(parse_address(shared_cluster.get_address("gateway")), 30) as connection:
        connection.sendall(b"INCR half\r\nGET half\r\nINCR half\r\n")
        connection.shutdown(socket.SHUT_WR)
        assert connection.makefile("rb").read() == b":1\r\n$1\r\n1\r\n:2\r\n"


def test_slow_reader_and_blocked_consumer_stop_no_other_client(shared_cluster, client):
    client.run_command("SET", "unread", b"v" * MIB)
    slow_reader, consumer = (shared_cluster.open_connection("gateway") for _ in range(2))
    slow_reader.send_bytes(encode_command("GET", "unread") * 2000)
    consumer.send_command("LOG.READ", client.run_command("POSITION"), "BLOCK", 0)
    assert not consumer.is_readable(0.5)
    assert client.run_command("GET", "unread") == b"v" * MIB
    assert client.run_command("SET", "awaited", 1) == b"OK"
    [transaction] = consumer.read_reply()
    assert parse_map(transaction)["position"] == client.run_command("POSITION")
    # Had the gateway fetched the 2,000 MiB, it would have closed this connection.
    assert [slow_reader.read_reply() for _ in range(40)] == [b"v" * MIB] * 40


@pytest.mark.parametrize("commands", [[("TRANSFER.RESOLVE", "heavy")], [("GET", "medium")],
                                      [("MULTI",), ("INCR", "unread-count"), ("GET", "medium"), ("EXEC",)]],
                         ids=["resolve", "get", "transaction"])
def test_gateway_fetches_few_replies_for_a_client_that_does_not_read(shared_cluster, client, commands):
    def count_attempts():
        return sum(value for name, value in fetch_metrics(shared_cluster, "gateway").items()
                   if name.startswith("gateway_attempts_total"))

    client.run_pipeline([("TRANSFER", "heavy", "x", "y", 1, b"p" * MIB), ("SET", "medium", b"v" * 60_000)])
    first_count = count_attempts()
    with shared_cluster.open_connection("gateway") as slow_reader:
        slow_reader.send_bytes(b"".join(encode_command(*command) for command in commands) * 3000)
        counts = [first_count]
        wait_until(lambda: counts.append(count_attempts()) or counts[-1] == counts[-2] > first_count,
                   "the gateway stops sending", interval=1)
        # A write may make it fetch 64 MiB, as on a node. The rest is for sockets and refused attempts.
        assert counts[-1] - first_count < {"TRANSFER.RESOLVE": 400, "GET": 400, "MULTI": 1600}[commands[0][0]]
        assert all(get_error_code(slow_reader.read_reply()) is None for _ in range(200))


def test_pipelined_replies_of_mixed_sizes_are_complete(client):
    values = {f"mixed{size}": b"v" * size for size in (1, 3000, 9000, 60_000, 70_000)}
    client.run_command("MSET", *(word for pair in values.items() for word in pair))
    keys = random.Random(1).choices(list(values), weights=(80, 10, 5, 3, 2), k=600)
    commands = [command for key in keys
                for command in [("MULTI",), ("INCR", "mixed"), ("GET", key), ("EXEC",)]]
    assert client.run_pipeline(commands, batch_size=len(commands))[3::4] == [
        [number, values[key]] for number, key in enumerate(keys, start=1)]
    assert client.run_pipeline([("GET", key) for key in keys], batch_size=len(keys)) == [
        values[key] for key in keys]


@pytest.mark.parametrize("first_command", ["READWRITE", "READONLY"])
def test_cursor_works_on_any_connection(shared_cluster, first_command):
    keys = [f"scan{first_command}{index:02}".encode() for index in range(20)]
    writer = shared_cluster.open_connection("gateway")
    writer.run_pipeline([("SET", key, 1) for key in keys] + [(first_command,)])
    cursor, found_keys = writer.run_command("SCAN", 0, "FROM", keys[0], "COUNT", 2)
    while len(found_keys) < len(keys):
        cursor, page = shared_cluster.open_connection("gateway").run_command("SCAN", cursor, "COUNT", 2)
        found_keys += page
    assert found_keys == keys


def test_status_queries_do_not_reach_the_primary(shared_cluster, client):
    client.run_command("ACCOUNT.CREATE", "queried", "BALANCE", 1)
    position = client.run_command("TRANSFER", "queried", "queried", "queried", 1)
    assert is_position(position)
    commands = [("AFTER", position, "ACCOUNT.GET", "queried"), ("TRANSFER.GET", "queried"), ("READONLY",),
                ("ACCOUNT.GET", "queried"), ("READWRITE",)] * 100

    # On a busy machine the standbys can lag for a moment, and the primary then serves these reads.
    def is_served_by_standbys():
        old_count = fetch_metrics(shared_cluster, "main1")["reads_total"]
        replies = [reply for reply in client.run_pipeline(commands) if reply != b"OK"]
        assert [parse_map(reply)["position"] for reply in replies] == [position] * 300
        return fetch_metrics(shared_cluster, "main1")["reads_total"] == old_count

    wait_until(is_served_by_standbys, "the primary serves none of the reads")
    wait_until(lambda: get_gateway_metric(shared_cluster, 'attempts_total{kind="standby_read"}') >= 300,
               "the metric counts them")


def test_read_on_a_standby_sees_the_write_before_it(client):
    client.run_command("READONLY")
    for value in range(1, 200):
        assert client.run_command("INCR", "own") == value
        assert client.run_command("GET", "own") == b"%d" % value


def test_health_checks_succeed(shared_cluster, client):
    assert client.run_command("ROLE")[0] == b"master"
    assert [fetch_path(shared_cluster, "gateway", path)[0] for path in ("/health", "/primary")] == [200, 200]


@pytest.mark.parametrize("frame", [
    b"\x63\0\0\0\0\0\0\0", b"\3\0\0\0\1\0\0\0x", b"\3\0\0\0\xff\xff\xff\xff",
    b"\3\0\0\0\x41\0\0\0" + b"\xff" * 0x41, b"\3\0\0\0\x41\0\0\0" + bytes(0x41),
], ids=["type", "short", "long", "client-index", "command"])
def test_node_closes_a_link_after_a_malformed_frame(shared_cluster, client, frame):
    link = shared_cluster.connect_primary()
    assert get_error_code(link.run_command("GATEWAY.LINK", 99, 0)) == "ERR"
    assert link.run_command("CLIENT", "ID") == link.run_command("GATEWAY.LINK", 1, 0)
    link.send_bytes(frame)
    with pytest.raises(ConnectionError):
        link.read_reply()
    assert client.run_command("SET", "served", 1) == b"OK"
