"""BEFORE, IFEQ, IFVERSION and CHECK, against real nodes."""

import concurrent.futures
import time
import uuid

import pytest

from ..support.resp import get_error_code, is_position, parse_map


@pytest.fixture
def client(shared_cluster):
    return shared_cluster.open_connection("main1")


@pytest.fixture
def key():
    return uuid.uuid4().hex


def run_transaction(client, *commands):
    return client.run_pipeline([("MULTI",), *commands, ("EXEC",)])[-1]


def test_check_guards_the_whole_transaction(client, key):
    assert run_transaction(client, ("SET", key, "a"), ("CHECK", key)) == [b"OK", b"OK"]
    assert run_transaction(client, ("SET", key, "b"), ("CHECK", key)) is None
    assert run_transaction(client, ("SET", key, "b"), ("CHECK", key, "b")) is None
    assert run_transaction(client, ("CHECK", key, "a"), ("CHECK", key + "x", ""), ("DEL", key)) is None
    assert run_transaction(client, ("CHECK", key, "b"), ("GET", key)) is None
    assert run_transaction(client, ("PING",), ("CHECK", key, "a"), ("GET", key)) == [b"PONG", b"OK", b"a"]


def test_misplaced_or_malformed_check_is_refused(client, key):
    assert get_error_code(client.run_command("CHECK", key)) == "ERR"
    assert get_error_code(client.run_command("AFTER", "0-0", "CHECK", key)) == "ERR"
    assert get_error_code(run_transaction(client, ("CHECK", key, 1, 2), ("SET", key, 1))) == "EXECABORT"
    assert client.run_command("GET", key) is None


def try_ifeq(client, key):
    value = client.run_command("GET", key)
    return client.run_command("SET", key, int(value) + 1, "IFEQ", value) == b"OK"


def try_check(client, key):
    value = client.run_command("GET", key)
    return run_transaction(client, ("CHECK", key, value), ("SET", key, int(value) + 1)) is not None


def try_ifversion(client, key):
    account = parse_map(client.run_command("ACCOUNT.GET", key))
    return is_position(client.run_command(
        "ACCOUNT.UPDATE", key, "OVERDRAFT", account["overdraft"] + 1, "IFVERSION", account["version"]))


@pytest.mark.parametrize("try_increment", [try_ifeq, try_check, try_ifversion])
def test_concurrent_increments_lose_no_update(shared_cluster, client, key, try_increment):
    client.run_pipeline([("SET", key, 0), ("ACCOUNT.CREATE", key)])
    connections = [shared_cluster.open_connection("main1") for _ in range(4)]
    with concurrent.futures.ThreadPoolExecutor(len(connections)) as pool:
        success_count = sum(pool.map(
            lambda connection: sum(try_increment(connection, key) for _ in range(30)), connections))
    overdraft = parse_map(client.run_command("ACCOUNT.GET", key))["overdraft"]
    assert int(client.run_command("GET", key)) + overdraft == success_count >= 30


def test_write_that_waits_past_its_deadline_expires(make_cluster, key):
    cluster = make_cluster(settings={"timeouts.failure_timeout": "60s"})
    client = cluster.open_connection("main1")
    client.run_command("ACCOUNT.CREATE", key, "BALANCE", 1)
    assert client.run_command("BEFORE", int(time.time() * 1000) + 60_000, "SET", key, "early") == b"OK"
    cluster.pause_processes("main1")
    deadline_ms = int(time.time() * 1000) + 100
    client.send_command("BEFORE", deadline_ms, "SET", key, "late")
    client.send_command("BEFORE", deadline_ms, "TRANSFER", key, key, key, 1)
    time.sleep(0.2)
    cluster.resume_processes("main1")
    assert get_error_code(client.read_reply()) == "EXPIRED"
    assert client.read_reply().message == "DECLINED expired"
    assert client.run_command("GET", key) == b"early"
    cluster.verify_replicas()
