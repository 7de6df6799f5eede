"""Idle connections must not take the descriptors that the log, the peers and the administrator need."""

import contextlib
import resource
import socket
import subprocess

from ..support.cluster import BINARY
from ..support.resp import parse_address

DESCRIPTOR_LIMIT = 1024
IDLE_CONNECTION_COUNT = 1100


def test_idle_connections_stop_neither_writes_nor_administration(stopped_cluster):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = stopped_cluster
    subprocess.run(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", BINARY, "cluster", "up", "--dir",
                    cluster.directory, "--base-port", str(cluster.base_port), "--sites", "main=2,dr=1",
                    "--set=storage.memory_bytes=256MiB", "--set=storage.segment_bytes=1MiB",
                    "--set=timeouts.silence_timeout=5s"], check=True)
    cluster.wait_until_healthy()
    primary, monitor = cluster.get_status()["primary"], cluster.find_active_monitor()
    client = cluster.open_connection(primary)

    with contextlib.ExitStack() as stack:
        for name, kind in [(monitor, "client"), (primary, "client"), (primary, "http"), (primary, "peer")]:
            address = parse_address(cluster.get_address(name, kind))
            for _ in range(IDLE_CONNECTION_COUNT if kind == "client" else 300):
                stack.enter_context(socket.create_connection(address))
        assert b"max number of clients" in cluster.open_connection(primary).read_line()

        cluster.kill_processes("dr1")
        cluster.start_processes("dr1")
        cluster.wait_until_healthy()
        for index in range(20):
            assert client.run_command("SET", index, "v" * 500_000) == b"OK"
        cluster.verify_replicas()
    for name in (primary, monitor):
        assert "Too many open files" not in cluster.read_log(name)
