"""The commands of docs/commands.md, against real nodes."""

import concurrent.futures
import uuid

import pytest

from ..support.cluster import NODES
from ..support.polling import wait_until
from ..support.resp import get_error_code, is_position, parse_map, parse_position


@pytest.fixture
def client(shared_cluster):
    return shared_cluster.open_connection("main1")


def make_id():
    return uuid.uuid4().hex.encode()


def create_accounts(client, *balances):
    accounts = [make_id() for _ in balances]
    for account, balance in zip(accounts, balances):
        assert is_position(client.run_command("ACCOUNT.CREATE", account, "BALANCE", balance))
    return accounts


def get_balances(client, *accounts):
    return [parse_map(client.run_command("ACCOUNT.GET", account))["balance"] for account in accounts]


def test_transfer_is_idempotent(client):
    debit, credit = create_accounts(client, 100, 0)
    transfer_id, start_position = make_id(), client.run_command("POSITION")
    position = client.run_command("TRANSFER", transfer_id, debit, credit, 30, b"\0payload\r\n")
    [entry] = client.run_command("LOG.READ", start_position, "UNTIL", position)
    assert client.run_command("TRANSFER", transfer_id, debit, credit, 30, b"\0payload\r\n") == position
    assert get_error_code(client.run_command("TRANSFER", transfer_id, debit, credit, 31)) == "CONFLICT"
    assert parse_map(client.run_command("TRANSFER.GET", transfer_id)) == {
        "status": b"committed", "debit": debit, "credit": credit, "amount": 30, "payload": b"\0payload\r\n",
        "position": position, "time": parse_map(entry)["time"]}
    assert get_balances(client, debit, credit) == [70, 30]


def test_decline_is_durable(client):
    debit, credit = create_accounts(client, 10, 0)
    transfer = ("TRANSFER", make_id(), debit, credit, 50)
    decline = client.run_command(*transfer)
    assert get_error_code(decline) == "DECLINED"
    assert is_position(client.run_command("ACCOUNT.UPDATE", debit, "OVERDRAFT", 100))
    assert client.run_command(*transfer) == decline
    assert is_position(client.run_command("TRANSFER", make_id(), debit, credit, 50))
    assert get_balances(client, debit, credit) == [-40, 50]


def test_batch_is_all_or_nothing(client):
    first, second, third = create_accounts(client, 10, 0, 0)
    decline = client.run_command("TRANSFER.BATCH", make_id(), first, second, 10, second, third, 11)
    assert get_error_code(decline) == "DECLINED" and "leg 2" in decline.message
    assert get_balances(client, first, second, third) == [10, 0, 0]
    assert is_position(client.run_command("TRANSFER.BATCH", make_id(), first, second, 10, second, third, 7))
    assert get_balances(client, first, second, third) == [0, 3, 7]


def test_resolve_voids_absent_id(client):
    debit, credit = create_accounts(client, 10, 0)
    transfer_id = make_id()
    assert client.run_command("TRANSFER.GET", transfer_id) is None
    assert parse_map(client.run_command("TRANSFER.RESOLVE", transfer_id))["status"] == b"voided"
    assert get_error_code(client.run_command("TRANSFER", transfer_id, debit, credit, 1)) == "DECLINED"


def test_concurrent_transfers_never_overdraw(shared_cluster, client):
    debit, credit = create_accounts(client, 500, 0)
    connections = [shared_cluster.open_connection("main1") for _ in range(8)]

    def send_transfers(connection):
        return connection.run_pipeline([("TRANSFER", make_id(), debit, credit, 1) for _ in range(100)])

    with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
        replies = sum(executor.map(send_transfers, connections), [])
    assert len(set(filter(is_position, replies))) == 500
    assert [get_error_code(reply) for reply in replies].count("DECLINED") == 300
    assert get_balances(client, debit, credit) == [0, 500]


def test_pipelined_reads_see_earlier_writes_in_order(client):
    key = make_id()
    commands, expected_replies = zip(
        (("GET", key), None), (("SET", key, 1, "XX"), None), (("SET", key, 1, "NX"), b"OK"),
        (("SET", key, 9, "NX"), None), (("INCRBY", key, 4), 5), (("PING",), b"PONG"),
        (("MGET", key, make_id()), [b"5", None]), (("DEL", key), 1), (("EXISTS", key), 0), (("DEL", key), 0))
    assert client.run_pipeline(commands) == list(expected_replies)


def test_exec_is_one_record_and_failed_command_undoes_nothing(client):
    debit, credit = create_accounts(client, 10, 0)
    key = make_id()
    start_position = client.run_command("POSITION")
    replies = client.run_pipeline([("MULTI",), ("SET", key, "text"), ("INCRBY", key, 1),
                                   ("TRANSFER", make_id(), debit, credit, 3), ("POSITION",), ("EXEC",)])
    set_reply, increment_reply, transfer_position, exec_position = replies[-1]
    assert (set_reply, get_error_code(increment_reply), transfer_position) == (b"OK", "ERR", exec_position)
    [transaction] = map(parse_map, client.run_command("LOG.READ", start_position))
    assert transaction["position"] == exec_position
    assert sorted(parse_map(change)["type"] for change in transaction["changes"]) == [
        b"account", b"account", b"set", b"transfer"]


def test_watch_aborts_exec_after_concurrent_write(shared_cluster, client):
    key = make_id()
    assert client.run_command("WATCH", key) == b"OK"
    assert shared_cluster.open_connection("main1").run_command("SET", key, "other") == b"OK"
    assert client.run_pipeline([("MULTI",), ("SET", key, "mine"), ("EXEC",)])[-1] is None
    assert client.run_command("GET", key) == b"other"


def test_account_scan_pages_are_one_snapshot(client):
    accounts = create_accounts(client, *[100] * 10)
    balances, cursor = {}, b"0"
    while True:
        cursor, _, page = client.run_command("ACCOUNT.SCAN", cursor, "COUNT", 3)
        balances |= {account["id"]: account["balance"] for account in map(parse_map, page)}
        if cursor == b"0":
            break
        assert is_position(client.run_command("TRANSFER", make_id(), min(accounts), max(accounts), 1))
    assert [balances[account] for account in accounts] == [100] * 10


@pytest.mark.parametrize("name", NODES)
def test_read_after_position_is_fresh_on_every_node(shared_cluster, client, name):
    reader, key = shared_cluster.open_connection(name), make_id()
    for value in range(50):
        _, position = client.run_pipeline([("SET", key, value), ("POSITION",)])
        assert reader.run_command("AFTER", position, "GET", key) == b"%d" % value


def test_standby_refuses_writes_and_redirects_reads(shared_cluster):
    standby = shared_cluster.open_connection("dr1")
    assert get_error_code(standby.run_command("SET", "key", "value")) == "READONLY"
    assert standby.run_command("GET", "absent").message == f"REDIRECT {shared_cluster.get_address('main1')}"
    assert standby.run_pipeline([("READONLY",), ("GET", "absent")]) == [b"OK", None]


def test_lagging_standby_redirects_instead_of_answering_stale(cluster):
    primary, standby = cluster.open_connection("main1"), cluster.open_connection("main2")
    cluster.run_admin_command("replay", "pause", "--node", "main2")
    _, position = primary.run_pipeline([("SET", "key", "new"), ("POSITION",)])
    assert get_error_code(standby.run_command("AFTER", position, "GET", "key")) == "REDIRECT"
    cluster.run_admin_command("replay", "resume", "--node", "main2")
    assert standby.run_command("AFTER", position, "GET", "key") == b"new"


def test_uncommitted_write_is_invisible_on_every_node(cluster):
    writer = cluster.open_connection("main1")
    _, position = writer.run_pipeline([("SET", "key", "old"), ("POSITION",)])
    cluster.change_link("main", "dr", "--cut")
    writer.send_command("SET", "key", "uncommitted")
    _, lsn = parse_position(position)
    wait_until(lambda: cluster.get_node_status("main2")["flushed_lsn"] > lsn, "main2 holds the write")
    for name in ("main1", "main2"):
        assert cluster.open_connection(name).run_command("AFTER", position, "GET", "key") == b"old"


def test_log_read_resumes_exactly_once_on_other_nodes(shared_cluster, client):
    [account] = create_accounts(client, 0)
    position = client.run_command("POSITION")
    expected_positions = [client.run_command("ACCOUNT.UPDATE", account, "OVERDRAFT", n + 1) for n in range(6)]
    positions = []
    for name in NODES:
        [transaction] = shared_cluster.open_connection(name).run_command(
            "LOG.READ", position, "COUNT", 1, "BLOCK", 10000)
        position = parse_map(transaction)["position"]
        positions.append(position)
    assert positions == expected_positions


def test_resp3_has_maps_and_nulls(client):
    [account] = create_accounts(client, 5)
    assert client.run_command("HELLO", 3)["proto"] == 3
    assert client.run_command("ACCOUNT.GET", account)["balance"] == 5
    client.send_command("GET", make_id())
    assert client.read_line() == b"_"
