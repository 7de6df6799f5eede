"""What a gateway's clients see while nodes, links and the gateway itself fail."""

import concurrent.futures
import contextlib
import itertools
import os
import signal
import threading

import pytest

from ..support.cluster import NODES
from ..support.http import fetch_path
from ..support.known_bugs import expect_known_bug
from ..support.polling import wait_until
from ..support.resp import Connection, encode_command, get_error_code, is_position, parse_map
from .support import (FAULTS, DelayingProxy, get_gateway_metric, get_spare_address, is_listening,
                      start_gateway, stop_writes, wait_for_held_connections)

WORKER_COUNT = 6


class Worker:
    """Passes one unit of money back and forth in pipelines, so that any change of the order is declined."""

    def __init__(self, cluster, name, has_large_payloads):
        self.has_large_payloads = has_large_payloads
        self.name, self.confirmed_count, self.counter_replies = name, 0, []
        self.connection = cluster.open_connection("gateway", timeout=60)
        self.connection.run_pipeline([("ACCOUNT.CREATE", f"{name}a", "BALANCE", 1),
                                      ("ACCOUNT.CREATE", f"{name}b")])

    def send_pipelines(self, stop_event):
        numbers = itertools.count()
        while not stop_event.is_set():
            commands = []
            for debit, credit in ("ab", "ba") * 5:
                commands += [("TRANSFER", f"{self.name}-{next(numbers)}", self.name + debit,
                              self.name + credit, 1), ("INCR", self.name)]
            if self.has_large_payloads:
                commands[2] += (b"p" * 200_000,)
            *replies, account = self.connection.run_pipeline([*commands, ("ACCOUNT.GET", f"{self.name}a")])
            assert all(map(is_position, replies[::2])), replies
            assert parse_map(account)["position"] == replies[-2]
            self.counter_replies += replies[1::2]
            self.confirmed_count += 1

    def count_unknown_increments(self):
        """Checks that each increment was applied once, or at most once if it got UNKNOWN."""
        value = unknown_count = open_count = 0
        for reply in [*self.counter_replies, self.connection.run_command("INCR", self.name)]:
            if get_error_code(reply) == "UNKNOWN":
                unknown_count, open_count = unknown_count + 1, open_count + 1
            else:
                assert isinstance(reply, int) and value < reply <= value + 1 + open_count, (value, reply)
                value, open_count = reply, 0
        return unknown_count


@contextlib.contextmanager
def run_workers(cluster):
    workers = [Worker(cluster, f"worker{index}", index == 0) for index in range(WORKER_COUNT)]
    stop_event = threading.Event()

    def wait_for_progress():
        old_counts = [worker.confirmed_count for worker in workers]
        wait_until(lambda: any(future.done() for future in futures) or all(
            worker.confirmed_count > count + 2 for worker, count in zip(workers, old_counts)),
            "every worker makes progress")

    with concurrent.futures.ThreadPoolExecutor(WORKER_COUNT) as pool:
        futures = [pool.submit(worker.send_pipelines, stop_event) for worker in workers]
        try:
            wait_for_progress()
            yield workers
            wait_for_progress()
        finally:
            stop_event.set()
        for future in futures:
            future.result()


@pytest.mark.parametrize("fault", FAULTS)
def test_pipelines_keep_their_order_and_get_no_error(cluster, fault):
    old_epoch = cluster.get_status()["epoch"]
    with run_workers(cluster) as workers:
        FAULTS[fault](cluster)
        cluster.wait_for_new_epoch(old_epoch)
    unknown_count = sum(worker.count_unknown_increments() for worker in workers)
    assert get_gateway_metric(cluster, "unknown_writes_total") == unknown_count
    assert get_gateway_metric(cluster, "primary_epoch") > old_epoch


def test_unconfirmed_increment_gets_its_true_outcome(make_cluster):
    cluster = make_cluster(settings={"timeouts.commit_timeout": "200ms"})
    client = cluster.open_connection("gateway")
    assert client.run_command("INCR", "counter") == 1
    cluster.pause_processes("dr1", "dr2")
    client.send_bytes(encode_command("INCR", "counter") * 3)
    wait_until(lambda: get_gateway_metric(cluster, "resends_total") >= 3, "the primary has answered")
    cluster.resume_processes("dr1", "dr2")
    assert [client.read_reply() for _ in range(3)] == [2, 3, 4]
    assert client.run_command("GET", "counter") == b"4"


def test_write_that_changes_nothing_gets_its_true_outcome(make_cluster):
    cluster = make_cluster(settings={"timeouts.commit_timeout": "200ms"})
    client = cluster.open_connection("gateway")
    assert client.run_command("INCR", "counter") == 1
    cluster.pause_processes("dr1", "dr2")
    client.send_bytes(encode_command("SET", "counter", 7, "NX") + encode_command("DEL", "counter"))
    wait_until(lambda: get_gateway_metric(cluster, "resends_total") >= 2, "the primary has answered")
    cluster.resume_processes("dr1", "dr2")
    assert [client.read_reply() for _ in range(2)] == [None, 1]


def test_refused_writes_are_resent_in_order(cluster):
    with run_workers(cluster) as workers:
        stop_writes(cluster)
        wait_until(lambda: get_gateway_metric(cluster, "resends_total") > 0, "the primary refuses writes")
        cluster.change_link("main", "dr", "--heal")
    assert [worker.count_unknown_increments() for worker in workers] == [0] * WORKER_COUNT


def test_watch_and_consumer_across_a_switchover(cluster):
    watcher, scanner, consumer = (cluster.open_connection("gateway") for _ in range(3))
    assert watcher.run_pipeline([("MSET", "a", 1, "b", 2), ("WATCH", "a")]) == [b"OK", b"OK"]
    cursor, keys = scanner.run_command("SCAN", 0, "COUNT", 1)
    consumer.send_command("LOG.READ", watcher.run_command("POSITION"), "BLOCK", 0)
    FAULTS["switchover"](cluster)
    transaction = [("MULTI",), ("SET", "a", 3), ("EXEC",)]
    assert watcher.run_pipeline(transaction)[-1] is None
    assert watcher.run_pipeline([("WATCH", "a"), *transaction])[-1] == [b"OK"]
    assert parse_map(consumer.read_reply()[0])["position"] == watcher.run_command("POSITION")
    assert keys + scanner.run_command("SCAN", cursor, "COUNT", 1)[1] == [b"a", b"b"]


def test_requests_fail_truthfully_after_the_hold_timeout(make_cluster):
    cluster = make_cluster(settings={"gateway.hold_timeout": "2s"})
    client = cluster.open_connection("gateway")
    wait_until(lambda: client.run_command("SET", "key", 0) == b"OK", "the gateway has the primary")
    cluster.pause_processes("nodes")
    replies = client.run_pipeline([("TRANSFER", "sent", "a", "b", 1), ("GET", "key"), ("SET", "key", 1)])
    assert list(map(get_error_code, replies)) == ["UNKNOWN", "TRYAGAIN", "NOQUORUM"]
    wait_until(lambda: fetch_path(cluster, "gateway", "/health")[0] == 503, "the health check fails")
    cluster.resume_processes("nodes")
    wait_until(lambda: client.run_command("GET", "key") == b"0", "the same connection works again")


def test_rest_of_an_expired_pipeline_does_not_run(make_cluster):
    cluster = make_cluster(settings={"gateway.hold_timeout": "2s", "gateway.max_request_bytes": "1MiB"})
    cluster.connect_primary().run_pipeline([("ACCOUNT.CREATE", "x", "BALANCE", 1000),
                                            ("ACCOUNT.CREATE", "y")])
    stop_writes(cluster)
    client = cluster.open_connection("gateway")
    client.send_bytes(encode_command("TRANSFER", "fund", "x", "y", 1000) + b"".join(
        encode_command("TRANSFER", f"spend{index}", "y", "x", 1) for index in range(1000)))
    codes = [get_error_code(client.read_reply())]
    cluster.change_link("main", "dr", "--heal")
    with pytest.raises(ConnectionError):
        while True:
            codes.append(get_error_code(client.read_reply()))
    assert set(codes) == {"NOQUORUM"} and len(codes) < 1000
    cluster.wait_until_healthy()
    assert cluster.connect_primary().run_command("TRANSFER.GET", "spend999") is None


def test_scan_outlasts_a_pause_of_its_standby(cluster):
    client = cluster.open_connection("gateway")
    client.run_pipeline([("MSET", "a", 1, "b", 2), ("READONLY",)])
    cursor, keys = client.run_command("SCAN", 0, "COUNT", 1)
    cluster.run_cluster_command("pause", *NODES[1:], "--for-ms", 1000)
    assert keys + client.run_command("SCAN", cursor, "COUNT", 1)[1] == [b"a", b"b"]


def test_scan_outlasts_a_restart_of_its_node(cluster):
    client = cluster.open_connection("gateway")
    client.run_command("MSET", "a", 1, "b", 2)
    cursor, _ = client.run_command("SCAN", 0, "COUNT", 1)
    cluster.run_cluster_command("terminate", "main1")
    cluster.start_processes("main1")
    reply = client.run_command("SCAN", cursor, "COUNT", 1)
    with expect_known_bug("rolling-restart-gateway-errors"):
        assert get_error_code(reply) is None


def test_node_keeps_a_link_whose_replies_exceed_its_memory(make_cluster):
    # Threads at a low priority move 720 MiB. The default hold_timeout would require 24 MiB/s of them.
    cluster = make_cluster(settings={"gateway.hold_timeout": "120s"})
    clients = [cluster.open_connection("gateway", timeout=120) for _ in range(12)]
    clients[0].run_command("SET", "large", b"v" * (1 << 20))
    for client in clients:
        client.send_command("MGET", *["large"] * 60)
    reply_count = 0
    for client in clients:
        with contextlib.suppress(ConnectionError):  # The gateway's own limit closes some.
            reply = client.read_reply()
            assert get_error_code(reply) is None, reply
            assert reply.count(b"v" * (1 << 20)) == len(reply) == 60
            reply_count += 1
    assert reply_count > 0
    assert not [name for name in NODES if "closing client" in cluster.read_log(name)]


def test_held_write_of_a_closed_client_is_dropped(cluster):
    stop_writes(cluster)
    closed_client, open_client = (cluster.open_connection("gateway") for _ in range(2))
    closed_client.send_command("TRANSFER", "closed", "a", "b", 1)
    open_client.send_command("SET", "open", 1)
    wait_for_held_connections(cluster, 2)
    closed_client.close()
    wait_until(lambda: get_gateway_metric(cluster, "connections") == 1, "the gateway notices the close")
    cluster.change_link("main", "dr", "--heal")
    assert open_client.read_reply() == b"OK"
    assert open_client.run_command("TRANSFER.GET", "closed") is None


def test_held_requests_stay_within_the_memory_limit(make_cluster):
    # The thread for large requests has half of the memory.
    cluster = make_cluster(settings={"gateway.max_request_bytes": "8MiB", "gateway.thread_count": 1})
    stop_writes(cluster)
    clients = [cluster.open_connection("gateway") for _ in range(12)]
    for index, client in enumerate(clients):
        client.send_command("SET", index, b"v" * (1 << 20))
    wait_until(lambda: get_gateway_metric(cluster, "busy_requests_total") == 8, "eight writes are refused")
    assert get_gateway_metric(cluster, "request_bytes") < 5 << 20
    cluster.change_link("main", "dr", "--heal")
    codes = [get_error_code(client.read_reply()) for client in clients]
    assert codes.count("BUSY") == 8
    assert [clients[0].run_command("EXISTS", index) for index in range(12)] == [not code for code in codes]


@pytest.mark.parametrize("is_killed", [False, True], ids=["same-connection", "client-kill"])
def test_write_on_an_abandoned_link_does_not_follow_a_later_write(cluster, start_program, is_killed):
    node_address, proxy_address = cluster.get_address("main1"), get_spare_address(cluster, 1)
    cluster.pause_processes("monitors")  # They would name the node's own address.
    with contextlib.closing(DelayingProxy(proxy_address, node_address)) as proxy:
        # A standby would name it too.
        config_text = cluster.config_path.read_text().replace(f'"{node_address}"', f'"{proxy_address}"')
        for index, name in enumerate(NODES[1:], start=2):
            config_text = config_text.replace(f'"{cluster.get_address(name)}"',
                                              f'"{get_spare_address(cluster, index)}"')
        address = start_gateway(cluster, start_program, config_text)
        with Connection(address) as client, Connection(address) as other_client:
            assert [each.run_command("SET", "key", "first") for each in (client, other_client)] == [b"OK"] * 2
            client_id = client.run_command("CLIENT", "ID")
            proxy.hold_input()
            client.send_command("SET", "key", "delayed")
            wait_until(lambda: proxy.has_held(b"delayed"), "the proxy has the write")
            if is_killed:
                other_client.send_command("CLIENT", "KILL", "ID", client_id)
                assert not other_client.is_readable(0.5)
            proxy.drop_clients()
            if is_killed:
                assert other_client.read_reply() == 1
                assert cluster.open_connection("main1").run_command("SET", "key", "last") == b"OK"
            else:
                assert get_error_code(client.read_reply()) == "UNKNOWN"
                assert client.run_command("SET", "key", "last") == b"OK"
            proxy.deliver_write(b"delayed")
    assert cluster.open_connection("main1").run_pipeline([("SET", "other", 1), ("GET", "key")])[1] == b"last"


def test_gateway_starts_and_serves_without_monitors_and_etcd(cluster):
    cluster.kill_processes("monitors", "etcd", "gateway")
    cluster.start_processes("gateway")
    assert cluster.open_connection("gateway").run_pipeline([("INCR", "key"), ("GET", "key")]) == [1, b"1"]


def test_gateway_learns_members_that_its_file_lacks(cluster, start_program):
    config_text = cluster.config_path.read_text()
    for index, name in enumerate(NODES, start=1):
        config_text = config_text.replace(f'"{cluster.get_address(name)}"',
                                          f'"{get_spare_address(cluster, index)}"')
    with Connection(start_gateway(cluster, start_program, config_text)) as client:
        assert client.run_command("INCR", "key") == 1
        cluster.kill_processes("main1")
        assert client.run_command("GET", "key") == b"1"


def test_gateway_ignores_a_primary_of_another_cluster(make_cluster, start_program):
    cluster, other_cluster = (make_cluster("--sites", "main=2,dr=1") for _ in range(2))
    other_cluster.run_admin_command("switchover", "--to", "main2")  # Its epoch is now the higher one.
    cluster.pause_processes("monitors")
    config_text = cluster.config_path.read_text().replace(f'"{cluster.get_address("dr1")}"',
                                                          f'"{other_cluster.get_address("main2")}"')
    with Connection(start_gateway(cluster, start_program, config_text)) as client:
        assert client.run_pipeline([("INCR", "key")] * 50, batch_size=1) == list(range(1, 51))
    assert cluster.open_connection("main1").run_command("GET", "key") == b"50"


def test_reads_leave_a_silent_standby(cluster):
    clients = [cluster.open_connection("gateway") for _ in range(10)]
    for client in clients:
        assert client.run_pipeline([("SET", "key", 1), ("READONLY",)]) == [b"OK", b"OK"]
    cluster.pause_processes("main2", "main3", "dr1")
    assert [client.run_command("GET", "key") for client in clients] == [b"1"] * len(clients)


def test_consumer_leaves_a_standby_whose_disk_hangs(make_cluster):
    cluster = make_cluster("--slow-disks", "--sites", "main=2,dr=1")
    clients = [cluster.open_connection("gateway") for _ in range(4)]
    assert clients[0].run_command("SET", "key", 1) == b"OK"
    cluster.run_cluster_command("terminate", "main2")  # So that the log is not in its memory.
    cluster.start_processes("main2")
    cluster.wait_until_healthy()
    cluster.run_cluster_command("disk", "main2", "--hang", "--reads")
    for client in clients:
        client.send_bytes(encode_command("READONLY") + encode_command("LOG.READ", "0-0", "BLOCK", 0))
    for client in clients:
        assert client.read_reply() == b"OK"
        assert isinstance(client.read_reply(), list)
    cluster.run_cluster_command("disk", "main2", "--heal")


def test_drain_answers_held_requests_and_then_exits(cluster):
    stop_writes(cluster)
    busy_client, idle_client = (cluster.open_connection("gateway") for _ in range(2))
    assert idle_client.run_command("PING") == b"PONG"
    busy_client.send_command("INCR", "key")
    wait_for_held_connections(cluster, 1)
    os.kill(cluster.list_processes()["gateway"]["pid"], signal.SIGTERM)
    with pytest.raises(ConnectionError):
        idle_client.read_reply()
    assert fetch_path(cluster, "gateway", "/health") == (503, "it is draining\n")
    assert not is_listening(cluster.get_address("gateway"))
    cluster.change_link("main", "dr", "--heal")
    assert busy_client.read_reply() == 1
    wait_until(lambda: not cluster.list_running("gateway"), "the gateway exits")
