"""Unmodified redis-cli, redis-py, ioredis and node-redis."""

import pathlib
import subprocess

import pytest
import redis
import redis.sentinel

from .support.polling import wait_until
from .support.programs import PYTHON
from .support.resp import is_position, parse_address, parse_map

# Given an account, each program transfers 1 from "source" to it under new ids, retries each id until it is
# confirmed, prints the id and the position, and stops at the end of its standard input.
LOAD_DIRECTORY = pathlib.Path(__file__).parent / "stock_clients"
LOAD_COMMANDS = {"redis-cli": [LOAD_DIRECTORY / "redis_cli_load.sh"],
                 "redis-py": [PYTHON, LOAD_DIRECTORY / "redis_py_load.py"],
                 "ioredis": ["node", LOAD_DIRECTORY / "javascript_load.mjs", "ioredis"],
                 "node-redis": ["node", LOAD_DIRECTORY / "javascript_load.mjs", "node-redis"]}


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


FAULTS = {"crash": lambda cluster: cluster.kill_processes("main1"),
          "silence": lambda cluster: cluster.pause_processes("main1"),
          "switchover": lambda cluster: cluster.run_admin_command("switchover", "--to", "dr1")}


@pytest.mark.parametrize("fault", FAULTS)
def test_every_client_follows_a_failover_under_load(cluster, load, start_program, fault):
    cluster.connect_primary().run_pipeline([("ACCOUNT.CREATE", "source", "BALANCE", 10**9),
                                            *(("ACCOUNT.CREATE", name) for name in LOAD_COMMANDS)])
    programs = {name: start_program(cluster, *command, name) for name, command in LOAD_COMMANDS.items()}

    def wait_for_confirmations():
        for program in programs.values():
            program.wait_for_lines(len(program.read_lines()) + 20)

    wait_for_confirmations()
    old_epoch = cluster.get_status()["epoch"]
    FAULTS[fault](cluster)
    cluster.wait_for_new_epoch(old_epoch)
    wait_for_confirmations()

    confirmations = {name: [line.split() for line in program.finish()] for name, program in programs.items()}
    primary = cluster.connect_primary()
    for name, pairs in confirmations.items():
        transfer_ids, positions = zip(*pairs)
        assert int(positions[0].split("-")[0]) <= old_epoch < int(positions[-1].split("-")[0]), name
        replies = primary.run_pipeline([("TRANSFER.GET", transfer_id) for transfer_id in transfer_ids])
        assert tuple(parse_map(reply)["position"].decode() for reply in replies) == positions, name
        assert parse_map(primary.run_command("ACCOUNT.GET", name))["balance"] == len(positions), name
    cluster.kill_processes("main1")
    cluster.start_processes("main1")
    load.finish_and_verify()
