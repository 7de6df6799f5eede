"""`status` against processes that have another version of the peer protocol."""

import contextlib
import socket
import struct
import threading

import pytest

from ..support.cluster import NODES

HELLO_REPLY_KIND = 1
# As release 0.2.0 sends it.
REJECTION = b'protocol_version is 4, expected 3; "admin" and main1 run different releases'


def reject_connections(server):
    reply = bytes([0x0A, len(REJECTION)]) + REJECTION  # A HelloReply with only `error`.
    while True:
        try:
            connection, _ = server.accept()
        except OSError:
            return
        with connection, contextlib.suppress(OSError):
            connection.recv(4096)
            connection.sendall(struct.pack("<II", HELLO_REPLY_KIND, len(reply)) + reply)


@contextlib.contextmanager
def serve_other_release(address):
    host, port = address.rsplit(":", 1)
    with socket.create_server((host, int(port))) as server:
        thread = threading.Thread(target=reject_connections, args=(server,))
        thread.start()
        try:
            yield
        finally:
            server.shutdown(socket.SHUT_RDWR)
            thread.join()


@pytest.mark.parametrize("are_monitors_upgraded", [False, True])
def test_status_is_unknown_if_the_nodes_run_another_release(cluster, are_monitors_upgraded):
    cluster.kill_processes("monitors", "nodes")
    with contextlib.ExitStack() as stack:
        for name in NODES:
            stack.enter_context(serve_other_release(cluster.get_address(name, "peer")))
        if are_monitors_upgraded:
            cluster.start_processes("monitors")
            cluster.wait_for_status(lambda status: status["cluster_id"], "a monitor has read the record")
        result = cluster.run_admin_command("status", check=False)
        assert result.returncode == 1 and "STOPPED" not in result.stdout
        assert "UNKNOWN" in result.stdout and "different releases" in result.stdout
        status = cluster.get_status()
        assert (status["state"], status["writable"]) == ("unknown", False)
    if are_monitors_upgraded:
        cluster.wait_for_status(lambda status: status["state"] == "stopped", "the nodes are stopped")
