"""Gateways beside the local cluster's own, and a proxy that delays what a gateway sends to a node."""

import contextlib
import select
import socket
import threading

from ..support.cluster import BINARY
from ..support.http import fetch_metrics, fetch_path
from ..support.polling import RECOVERY_TIMEOUT, wait_until
from ..support.ports import RANGE_SIZE
from ..support.resp import Connection, parse_address

FAULTS = {"crash": lambda cluster: cluster.kill_processes(cluster.get_status()["primary"]),
          "silence": lambda cluster: cluster.pause_processes(cluster.get_status()["primary"]),
          "switchover": lambda cluster: cluster.run_admin_command("switchover", "--to", "dr1"),
          "rule-change": lambda cluster: cluster.run_admin_command(
              "rule", "set", "ANY 3 OF standbys AND ANY 1 OF remote")}


def get_spare_address(cluster, index):
    """Returns an address in the cluster's port range that the cluster does not use."""
    return f"127.0.0.1:{cluster.base_port + RANGE_SIZE - 2 - index}"


def is_listening(address):
    with contextlib.suppress(OSError), Connection(address):
        return True
    return False


def start_gateway(cluster, start_program, config_text):
    """Returns the address of a new gateway with that configuration."""
    config_path, address = cluster.directory / "gateway.toml", get_spare_address(cluster, 0)
    config_path.write_text(config_text)
    start_program(cluster, BINARY, "gateway", "--config", config_path, "--listen", address)
    wait_until(lambda: is_listening(address), "the gateway listens")
    return address


def get_gateway_metric(cluster, name):
    return fetch_metrics(cluster, "gateway")[f"gateway_{name}"]


def stop_writes(cluster):
    cluster.change_link("main", "dr", "--cut")
    wait_until(lambda: fetch_path(cluster, "gateway", "/primary")[0] == 503, "writes stop")


def wait_for_held_connections(cluster, count):
    wait_until(lambda: get_gateway_metric(cluster, "held_connections") == count,
               f"the gateway holds the requests of {count} connections")


class DelayingProxy:
    """Forwards TCP connections to `target_address`."""

    def __init__(self, address, target_address):
        self._target_address = parse_address(target_address)
        self._listener = socket.create_server(parse_address(address))
        self._lock = threading.Lock()
        self._peers = {}
        self._held_bytes = {}  # By the socket that they are for.
        self._is_closed = False
        self._thread = threading.Thread(target=self._forward_bytes)
        self._thread.start()

    def hold_input(self):
        """Keeps what the open connections send to the target from now on."""
        with self._lock:
            self._held_bytes = {end: b"" for end in self._peers if end.getpeername() == self._target_address}

    def has_held(self, data):
        with self._lock:
            return any(data in held_bytes for held_bytes in self._held_bytes.values())

    def drop_clients(self):
        """Closes the clients' side of the held connections. The target notices nothing."""
        with self._lock:
            for target in self._held_bytes:
                self._peers.pop(client := self._peers.pop(target))
                client.close()

    def deliver_write(self, data):
        """Sends the held bytes that contain `data`, and waits for the target's OK or for its close."""
        [(target, held_bytes)] = [entry for entry in self._held_bytes.items() if data in entry[1]]
        target.settimeout(RECOVERY_TIMEOUT)
        with contextlib.suppress(ConnectionError):
            target.sendall(held_bytes)
            while (reply := target.recv(1 << 16)) and b"+OK" not in reply:
                pass

    def close(self):
        self._is_closed = True
        self._thread.join()
        for end in (self._listener, *self._peers, *self._held_bytes):
            end.close()

    def _forward_bytes(self):
        while not self._is_closed:
            with self._lock:
                for source in select.select([self._listener, *self._peers], [], [], 0)[0]:
                    self._handle_input(source)
            select.select([], [], [], 0.002)

    def _handle_input(self, source):
        if source is self._listener:
            client, target = source.accept()[0], socket.create_connection(self._target_address)
            self._peers.update({client: target, target: client})
            return
        destination, data = self._peers.get(source), b""
        with contextlib.suppress(OSError):
            data = source.recv(1 << 16)
            if destination in self._held_bytes:
                self._held_bytes[destination] += data
            elif data:
                destination.sendall(data)
        if destination and not data and destination not in self._held_bytes:
            for end in (source, destination):
                del self._peers[end]
                end.close()
