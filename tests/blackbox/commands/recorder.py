"""Runs the clients, the feed's consumer and the injectors on a local cluster."""

import contextlib
import gc
import json
import multiprocessing
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from tests.integration.support.cluster import Cluster
from tests.integration.support.polling import RECOVERY_TIMEOUT, wait_until
from tests.integration.support.ports import reserve_port_range
from tests.integration.support.resp import parse_map, parse_position

from .client import LONG_TIMEOUT, Client
from .connection import try_command
from .feed_consumer import consume_feed
from .generator import Observations, get_time_ms, make_scan_operation
from .history import GATEWAYS, History, Operation, load_record, save_record
from .injector import Injector, poll_value
from .keyspace import (BASE_ACCOUNTS, COUNTER_KEYS, FINAL_VALUE, HOT_KEYS, MARKER_KEY, PLAIN_ACCOUNTS, PREFIX,
                       make_create_command)
from .second_gateway import SecondGateway

# (role, target) of each client. One process runs each list.
COMMON_CLIENTS = [*[("writer", "gateway")] * 3, ("pipeline", "gateway"), ("payer", "gateway"),
                  ("reader", "gateway"), ("bulk", "gateway"), ("writer", "primary"), ("reader", "any"),
                  ("writer", "any")]
CLIENT_GROUPS = [[*COMMON_CLIENTS, ("pipeline", "primary")],
                 [*COMMON_CLIENTS, ("bulk", "primary"), ("payer", "primary")]]
# Every standby acknowledges each write, and serves reads as a `replayed` one, although its replay may lag.
ALL_REPLAYED_RULE = "ALL OF standbys AND ANY 1 OF standbys AT replayed"
FORK_CONTEXT = multiprocessing.get_context("fork")


class ChildProcess:
    """Runs `function` in a forked process, and passes its result through the file `result_path`."""

    def __init__(self, result_path, function, *arguments):
        def save_result():
            gc.disable()  # A collection would traverse every recorded operation.
            save_record(result_path, function(*arguments))

        self._result_path = result_path
        self.process = FORK_CONTEXT.Process(target=save_result)
        self.process.start()

    def get_result(self):
        self.process.join()
        assert self.process.exitcode == 0, f"{self._result_path.name} exited with {self.process.exitcode}"
        return load_record(self._result_path)

    def close(self):
        self.process.kill()
        self.process.join()


def run_clients(group_index, addresses, newest_position, options, stop_event):
    observations = Observations(newest_position)
    clients = [Client((group_index + 1) * 100 + index, role, target, addresses, observations, options.seed)
               for index, (role, target) in enumerate(CLIENT_GROUPS[group_index])]
    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(lambda client: client.run_until_stopped(stop_event, options.pause_factor), clients))
    return [operation for client in clients for operation in client.operations]


def run_initial_operations(client):
    """Creates the accounts. The other operations give each function of mutations.py a target in any run."""
    debit, credit, transfer_id = PLAIN_ACCOUNTS[0], PLAIN_ACCOUNTS[1], PREFIX + b"first"
    client.open_connection(GATEWAYS[0], LONG_TIMEOUT, sends_position=False)
    client.run_pipeline([Operation([command]) for command in [
        *map(make_create_command, BASE_ACCOUNTS), [b"ACCOUNT.UPDATE", debit, b"OVERDRAFT", 100, b"HISTORY"],
        [b"SET", HOT_KEYS[0], b"first"],
        [b"BEFORE", get_time_ms() + 3_600_000, b"SET", HOT_KEYS[1], b"second"],
        [b"SET", HOT_KEYS[2], b"third"], [b"INCRBY", COUNTER_KEYS[0], 1],
        [b"TRANSFER", transfer_id, debit, credit, 1, b"payload"]]])
    history_start, position = client.operations[len(BASE_ACCOUNTS)].reply, client.operations[-1].reply
    client.open_connection(GATEWAYS[0], LONG_TIMEOUT)
    client.run_pipeline([Operation([[b"ACCOUNT.GET", debit]], after_position=position), *(
        Operation([command]) for command in [
            [b"ACCOUNT.GET", debit], [b"TRANSFER.GET", transfer_id], [b"LOG.READ", b"0-0", b"COUNT", 10],
            [b"ACCOUNT.HISTORY", debit, b"AFTER", history_start, b"COUNT", 5]])])
    client.run_scan(make_scan_operation(b"ACCOUNT.SCAN", 7))
    client.close_connection()


def run_final_write(client):
    """Waits until every reservation has ended, and returns the LSN of the run's last transaction."""
    def has_no_reservation():
        reply = try_command(client.addresses[GATEWAYS[0]],
                            *make_scan_operation(b"ACCOUNT.SCAN", 10000).commands[0])
        return isinstance(reply, list) and not any(parse_map(account)["reserved"] for account in reply[2])

    poll_value(has_no_reservation, RECOVERY_TIMEOUT)  # The checker reports those that remain.
    client.open_connection(GATEWAYS[0], LONG_TIMEOUT)
    client.run_pipeline([Operation([[b"SET", MARKER_KEY, FINAL_VALUE]])])
    client.close_connection()
    return parse_position(client.operations[-1].position)[1]


@contextlib.contextmanager
def run_background_load(cluster, options, failures):
    """Runs `sitelog bench` through the first gateway, and appends its wrong answers to `failures`."""
    if not options.bench_rate:
        yield
        return
    arguments = (f"--rate {options.bench_rate} --seconds {options.seconds} --payload-bytes 200 "
                 "--accounts 2000 --allow-real-accounts --account-prefix bench --threads 1 "
                 "--duplicate-percent 1 --drain-seconds 30 --json --quiet").split()
    command = [cluster.binary, "bench", "--config", cluster.config_path,
               "--gateway", cluster.get_address(GATEWAYS[0]), *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield
            report = json.loads(process.communicate(timeout=90)[0])
        finally:
            process.kill()
    if report["wrong_count"]:
        failures.append(("bench", str(report["problems"])))


def inject_faults(cluster, addresses, second_gateway, options):
    injectors = [Injector(cluster, addresses, second_gateway, random.Random(f"{options.seed}/faults/{index}"))
                 for index in range(len(options.fault_groups))]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda injector, names: injector.run_faults(names, options), injectors,
                      options.fault_groups))
    return [fault for injector in injectors for fault in injector.faults]


def list_process_failures(cluster, second_gateway):
    stopped_names = [name for name, process in cluster.list_processes().items()
                     if process["state"] != "running"]
    stopped_names += [] if second_gateway.is_running() else [GATEWAYS[1]]
    details = [f"{name} is not running: {cluster.read_log(name)[-1500:]}" for name in stopped_names]
    for path in cluster.directory.glob("logs/*.log"):
        details += [f"{path.stem}: {line}" for line in cluster.read_log(path.stem).splitlines()
                    if '"critical"' in line]
    return [("process_exit", detail) for detail in details]


def list_replica_failures(cluster, faults):
    try:
        cluster.wait_until_healthy()
    except AssertionError:
        return [("rejoin", cluster.run_admin_command("status", check=False).stdout)]
    for _ in range(sum(fault.name == "log_damage" for fault in faults)):
        if cluster.run_admin_command("verify", check=False).returncode != 0:
            time.sleep(2)  # That read has found injected damage, which starts its repair.
    result = cluster.run_admin_command("verify", check=False)
    return [("verify", result.stdout + result.stderr)] if result.returncode else []


def start_cluster(cluster, options):
    settings = {"storage.segment_bytes": "64MiB", **options.settings}
    if options.retention_seconds:
        settings["storage.payload_retention"] = f"{options.retention_seconds}s"
    rule_options = ["--rule", ALL_REPLAYED_RULE] if options.is_all_replayed else []
    cluster.start_cluster(*options.up_options, *rule_options, settings=settings)
    if options.gateway_binary:
        cluster.kill_processes(GATEWAYS[0])
        with cluster.use_binary(options.gateway_binary):
            cluster.start_processes(GATEWAYS[0])
    cluster.wait_until_healthy()


def record_history(directory, options):
    """Returns the History of a new cluster, whose data and logs stay in `directory`/cluster."""
    with contextlib.ExitStack() as stack:
        def close_later(resource):
            return stack.enter_context(contextlib.closing(resource))

        cluster = close_later(Cluster(directory / "cluster", stack.enter_context(reserve_port_range())))
        start_cluster(cluster, options)
        second_gateway = close_later(SecondGateway(cluster, options.gateway_binary or cluster.binary))
        addresses = {name: process.get("client_address")
                     for name, process in cluster.list_processes().items()}
        addresses[GATEWAYS[1]] = second_gateway.address
        wait_until(lambda: try_command(second_gateway.address, "PING"), f"{GATEWAYS[1]} answers")
        newest_position, stop_event = FORK_CONTEXT.Array("q", 2), FORK_CONTEXT.Event()
        final_lsn = FORK_CONTEXT.Value("q", 2**62)
        own_client = Client(999, "writer", "gateway", addresses, Observations(newest_position), options.seed)
        run_initial_operations(own_client)

        consumer = close_later(ChildProcess(directory / "feed", consume_feed, addresses, final_lsn))
        children = [close_later(ChildProcess(directory / f"clients{index}", run_clients, index, addresses,
                                             newest_position, options, stop_event))
                    for index in range(len(CLIENT_GROUPS))]
        failures = []
        with run_background_load(cluster, options, failures):
            faults = inject_faults(cluster, addresses, second_gateway, options)
            failures += list_process_failures(cluster, second_gateway)
            if failures:
                cluster.run_cluster_command("up", check=False)
            stop_event.set()
            operations = [operation for child in children for operation in child.get_result()]

        failures += list_replica_failures(cluster, faults)
        final_lsn.value = run_final_write(own_client)
        consumer.process.join(2 * RECOVERY_TIMEOUT)
        final_lsn.value = 0  # Stops a consumer that is stuck, which the checker reports.
        return History(options, own_client.operations + operations, *consumer.get_result(), faults,
                       cluster.run_json_command("history")["epochs"], failures)
