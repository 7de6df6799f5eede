"""Unmodified redis-cli, redis-py, ioredis and node-redis."""

import re
import ssl
import subprocess

import pytest
import redis
import redis.sentinel

from ..stock_clients import failover_matrix
from ..support.http import fetch_path
from ..support.polling import wait_until
from ..support.resp import get_error_code, is_position, parse_address


def run_redis_cli(address, *arguments, input_bytes=b""):
    host, port = parse_address(address)
    return subprocess.run(["redis-cli", "-h", host, "-p", str(port), *arguments], input=input_bytes,
                          capture_output=True, check=True, timeout=30).stdout.splitlines()


@pytest.mark.parametrize("protocol", ["-2", "-3"])
def test_redis_cli_runs_transfer(shared_cluster, protocol):
    address = shared_cluster.get_address("main1")
    script = "ACCOUNT.CREATE a{0} BALANCE 9\nACCOUNT.CREATE b{0}\nTRANSFER t{0} a{0} b{0} 4\n"
    positions = run_redis_cli(address, protocol, input_bytes=script.format(protocol).encode())
    assert len(positions) == 3 and all(map(is_position, positions)), positions
    assert b"balance 5" in b" ".join(run_redis_cli(address, protocol, "ACCOUNT.GET", f"a{protocol}"))


def test_redis_cli_pipe_and_scan(shared_cluster):
    address = shared_cluster.get_address("main1")
    keys = [b"piped%d" % index for index in range(500)]
    output = run_redis_cli(address, "--pipe", input_bytes=b"".join(b"SET %b 1\r\n" % key for key in keys))
    assert output[-1] == b"errors: 0, replies: 500"
    assert sorted(run_redis_cli(address, "--scan", "--pattern", "piped*")) == sorted(keys)


def test_redis_py_runs_optimistic_transaction(shared_cluster):
    client = redis.Redis(*parse_address(shared_cluster.get_address("main1")), client_name="test")
    assert client.info()["role"] == "master"
    assert client.set("doubled", 21)

    def double_value(pipeline):
        value = int(pipeline.get("doubled"))
        pipeline.multi()
        pipeline.set("doubled", 2 * value)

    assert client.transaction(double_value, "doubled") == [True]
    assert client.get("doubled") == b"42"
    with pytest.raises(redis.ResponseError, match="^DECLINED"):
        client.execute_command("TRANSFER", "unknown", "nobody", "nobody", 1)


def test_redis_py_sentinel_follows_failover(cluster):
    monitor_addresses = [parse_address(cluster.get_address(name)) for name in cluster.list_running("monitor")]
    sentinel = redis.sentinel.Sentinel(monitor_addresses, socket_timeout=5)
    wait_until(lambda: len(sentinel.discover_slaves("sitelog")) == 5, "a monitor lists five standbys")
    subscription = redis.Redis(*monitor_addresses[1]).pubsub(ignore_subscribe_messages=True)
    subscription.subscribe("+switch-master")
    client = sentinel.master_for("sitelog")
    client.execute_command("ACCOUNT.CREATE", "a", "BALANCE", 10)
    position = client.execute_command("TRANSFER", "t", "a", "a", 1)
    cluster.kill_processes("main1")

    def retry_transfer():
        try:
            return client.execute_command("TRANSFER", "t", "a", "a", 1)
        except redis.RedisError:
            return None

    assert wait_until(retry_transfer, "the retry is answered") == position
    message = wait_until(subscription.get_message, "+switch-master is published")
    addresses = (cluster.get_address("main1"), cluster.get_address(cluster.get_status()["primary"]))
    assert message["data"].decode().split() == ["sitelog", *":".join(addresses).split(":")]


def start_clients(cluster, start_program, commands):
    failover_matrix.create_accounts(cluster, commands)
    programs = {name: start_program(cluster, *command, name) for name, command in commands.items()}
    failover_matrix.wait_for_confirmations(programs)
    return programs


FAULTS = {"crash": lambda cluster: cluster.kill_processes("main1"),
          "silence": lambda cluster: cluster.pause_processes("main1"),
          "switchover": lambda cluster: cluster.run_admin_command("switchover", "--to", "dr1")}


@pytest.mark.parametrize("fault", FAULTS)
def test_every_client_follows_a_failover_under_load(cluster, load, start_program, fault):
    redis_cli = {"redis-cli": [failover_matrix.DIRECTORY / "redis_cli_load.sh"]}
    programs = start_clients(cluster, start_program, failover_matrix.CLIENT_COMMANDS | redis_cli)
    old_epoch = cluster.get_status()["epoch"]
    FAULTS[fault](cluster)
    cluster.wait_for_new_epoch(old_epoch)
    failover_matrix.wait_for_confirmations(programs)
    failover_matrix.finish_and_verify(cluster, programs, old_epoch)
    cluster.kill_processes("main1")
    cluster.start_processes("main1")
    load.finish_and_verify()


def test_every_client_leaves_a_cut_off_site(make_cluster, start_program):
    cluster = make_cluster(*failover_matrix.CLUSTER_OPTIONS)
    programs = start_clients(cluster, start_program, failover_matrix.CLIENT_COMMANDS)
    old_epoch = cluster.get_status()["epoch"]
    subscriber, idle_client = cluster.open_connection("monitor1"), cluster.open_connection("main1")
    subscriber.run_command("SUBSCRIBE", "+switch-master")
    failover_matrix.FAULTS["cut-off-site"](cluster)
    cluster.wait_for_new_epoch(old_epoch)
    failover_matrix.wait_for_confirmations(programs)
    failover_matrix.finish_and_verify(cluster, programs, old_epoch)

    for connection in (subscriber, idle_client):
        with pytest.raises(ConnectionError):
            connection.read_reply()
    consumer = cluster.open_connection("main3")
    position = re.search(rb"position:(\S+)", consumer.run_command("INFO"))[1]
    assert get_error_code(consumer.run_command("LOG.READ", position, "BLOCK", 0)) == "TRYAGAIN"
    context = ssl.create_default_context(cafile=cluster.directory / "tls/ca.crt")
    assert [fetch_path(cluster, name, "/health", context)[0] for name in ("main1", "main3")] == [503, 503]

    cluster.change_link("main", "all", "--heal")
    wait_until(lambda: fetch_path(cluster, "main3", "/health", context)[0] == 200, "main3 is healthy")

    def read_next_transaction():
        reply = cluster.open_connection("main3").run_command("LOG.READ", position, "COUNT", 1, "BLOCK", 0)
        if get_error_code(reply) in ("TRYAGAIN", "REDIRECT"):  # It is joining a new epoch.
            return None
        [transaction] = reply
        return transaction

    wait_until(read_next_transaction, "main3 serves the log again")
