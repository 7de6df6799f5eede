"""A RESP client, a wrapper of `sitelog cluster`, and the entry point of the scripts."""

import argparse
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
import traceback

MAIN_NODES = ["main1", "main2", "main3", "main4"]
DR_NODES = ["dr1", "dr2"]
ALL_NODES = MAIN_NODES + DR_NODES
STABLE_SETTINGS = ("timeouts.silence_timeout=5s", "replication.replace_slow_primary=false")


class PreconditionError(Exception):
    """The scenario did not reach the state that it needs."""


class ErrorReply(str):
    """A RESP error line, without the leading '-'."""

    def get_code(self):
        return self.split(" ", 1)[0]


class MapReply(list):
    """A RESP3 map, as a flat list of names and values."""


def encode_command(arguments):
    parts = [b"*%d\r\n" % len(arguments)]
    for argument in arguments:
        if not isinstance(argument, bytes):
            argument = str(argument).encode()
        parts.append(b"$%d\r\n%b\r\n" % (len(argument), argument))
    return b"".join(parts)


def read_reply(stream, protocol=2, transform_bulk=None):
    """Parses one reply. Raises ValueError for a type that `protocol` does not have."""
    line = stream.readline()
    if not line.endswith(b"\r\n"):
        raise ConnectionError("connection closed")
    kind, body = line[:1], line[1:-2]
    if kind == b"$" and body != b"-1":
        data = stream.read(int(body) + 2)
        if len(data) != int(body) + 2:
            raise ConnectionError("connection closed inside a bulk string")
        return transform_bulk(data[:-2]) if transform_bulk else data[:-2]
    if kind == b":":
        return int(body)
    if kind == b"+":
        return body.decode()
    if kind == b"-":
        return ErrorReply(body.decode(errors="replace"))
    if kind == b"*" and body != b"-1":
        return [read_reply(stream, protocol, transform_bulk) for _ in range(int(body))]
    if kind == b"%" and protocol == 3:
        return MapReply(read_reply(stream, protocol, transform_bulk) for _ in range(2 * int(body)))
    if (kind == b"_" and protocol == 3) or (kind in b"$*" and protocol == 2):
        return None
    raise ValueError(f"unexpected line {line[:60]!r} for protocol={protocol}")


def convert_map(reply):
    return {reply[index].decode(): reply[index + 1] for index in range(0, len(reply), 2)}


def parse_position(text):
    epoch, lsn = text.split(b"-")
    return int(epoch), int(lsn)


class Connection:
    def __init__(self, address, timeout=15.0, protocol=2, transform_bulk=None):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.stream = self.socket.makefile("rb", 1 << 16)
        self.protocol, self.transform_bulk = protocol, transform_bulk
        if protocol == 3 and not isinstance(self.run_command("HELLO", 3), MapReply):
            raise ConnectionError("HELLO 3 was refused")

    def send_commands(self, commands):
        self.socket.sendall(b"".join(map(encode_command, commands)))

    def read_reply(self):
        return read_reply(self.stream, self.protocol, self.transform_bulk)

    def run_command(self, *arguments):
        self.send_commands([arguments])
        return self.read_reply()

    def run_pipeline(self, commands):
        self.send_commands(commands)
        return [self.read_reply() for _ in commands]

    def close(self):
        self.stream.close()
        self.socket.close()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()


def wait_until(predicate, timeout, interval=0.1):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        if result := predicate():
            return result
        if time.monotonic() >= deadline:
            return None
        time.sleep(interval)


def require_condition(value, description):
    if not value:
        raise PreconditionError(description)
    return value


class Cluster:
    def __init__(self, binary, directory, base_port):
        self.binary, self.base_port = os.path.abspath(binary), base_port
        self.directory = os.path.join(os.path.abspath(directory), "cluster")
        self.config_path = os.path.join(self.directory, "cluster.toml")
        self.addresses = {}

    def run_program(self, *arguments, timeout=90):
        command = [self.binary, *map(str, arguments)]
        try:
            return subprocess.run(
                command, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", f"no exit within timeout={timeout} s")

    def run_cluster_command(self, verb, *arguments):
        result = self.run_program("cluster", verb, "--dir", self.directory, *arguments)
        require_condition(
            result.returncode == 0, f"cluster {verb} {arguments} failed: {result.stderr[-600:]}"
        )
        return result.stdout

    def run_admin_command(self, *arguments, timeout=90):
        return self.run_program(*arguments, "--config", self.config_path, timeout=timeout)

    def start_cluster(self, *options, settings=()):
        merged = dict(
            item.split("=", 1)
            for item in ["storage.memory_bytes=256MiB", "storage.segment_bytes=8MiB", *settings]
        )
        overrides = [part for key, value in merged.items() for part in ("--set", f"{key}={value}")]
        self.run_cluster_command("up", "--base-port", self.base_port, *options, *overrides)
        processes = json.loads(self.run_cluster_command("ps", "--json"))["processes"]
        self.addresses = {process["name"]: process.get("client_address") for process in processes}

    def stop_cluster(self):
        if os.path.exists(self.config_path):
            self.run_program("cluster", "down", "--dir", self.directory)

    def get_status(self):
        try:
            return json.loads(self.run_admin_command("status", "--json", timeout=20).stdout)
        except ValueError:
            return {"writable": False, "primary": None, "nodes": [], "reason": "status printed no JSON"}

    def get_node_status(self, name):
        return next((node for node in self.get_status()["nodes"] if node["name"] == name), {})

    def get_history(self):
        return json.loads(self.run_admin_command("history", "--json").stdout)["epochs"]

    def get_pid(self, name):
        processes = json.loads(self.run_cluster_command("ps", "--json"))["processes"]
        return next(process["pid"] for process in processes if process["name"] == name)

    def read_process_log(self, name):
        with open(os.path.join(self.directory, "logs", name + ".log"), errors="replace") as file:
            return file.read()

    def is_healthy(self):
        status = self.get_status()
        return status["writable"] and all(
            node["role"] == "primary" or (node["healthy_voter"] and node["voter"] and not node["suspect"])
            for node in status["nodes"]
        )

    def wait_until_healthy(self, timeout=40):
        require_condition(
            wait_until(self.is_healthy, timeout, 0.2), f"the cluster was not healthy within {timeout} s"
        )

    def open_connection(self, name, timeout=15.0):
        return Connection(self.addresses[name], timeout)

    def try_command(self, name, *arguments, timeout=1.5):
        """Returns the reply of node `name`, or an ErrorReply with the code DISCONNECTED."""
        try:
            with self.open_connection(name, timeout) as connection:
                return connection.run_command(*arguments)
        except OSError as error:
            return ErrorReply(f"DISCONNECTED {error}")

    def find_writable_node(self, names):
        return next((name for name in names if self.try_command(name, "SET", "probe", "1") == "OK"), None)

    def create_accounts(self, name="main1"):
        with self.open_connection(name) as connection:
            replies = connection.run_pipeline(
                [("ACCOUNT.CREATE", "a", "BALANCE", 10**12), ("ACCOUNT.CREATE", "b")]
            )
        require_condition(
            all(isinstance(reply, bytes) for reply in replies), f"ACCOUNT.CREATE failed: {replies}"
        )

    def confirm_transfers(self, name, prefix, count, payload_bytes=2000):
        """Confirms `count` transfers on node `name`. Returns {id: position}."""
        positions = {}
        batch_size = max(1, min(200, 2_000_000 // max(payload_bytes, 1)))
        with self.open_connection(name) as connection:
            for start in range(0, count, batch_size):
                ids = [f"{prefix}{index}" for index in range(start, min(count, start + batch_size))]
                commands = [("TRANSFER", item, "a", "b", 1, os.urandom(payload_bytes)) for item in ids]
                for command, reply in zip(commands, connection.run_pipeline(commands)):
                    if isinstance(reply, ErrorReply) and reply.get_code() == "BUSY":
                        reply = connection.run_command(*command)
                    require_condition(isinstance(reply, bytes), f"TRANSFER {command[1]} got {reply!r}")
                    positions[command[1]] = reply
        return positions


def run_script(description, run_scenario, add_arguments=None):
    """Runs run_scenario(cluster, options), which returns (has_bug, message), and exits with 1, 0 or 2."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--binary", required=True)
    parser.add_argument("--base-port", type=int, required=True)
    parser.add_argument("--directory", required=True, help="a new directory for the data")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    if add_arguments:
        add_arguments(parser)
    options = parser.parse_args()
    os.makedirs(options.directory, exist_ok=True)
    if os.listdir(options.directory):
        parser.error(f"--directory {options.directory} is not empty")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(options.binary, options.directory, options.base_port)
    try:
        has_bug, message = run_scenario(cluster, options)
        exit_status, verdict = (1, "BUG: " + message) if has_bug else (0, "OK: " + message)
    except (PreconditionError, OSError) as error:
        exit_status, verdict = 2, f"PRECONDITION NOT MET: {error!r}"
    except Exception as error:  # Exit status 1 is reserved for the bug.
        traceback.print_exc()
        exit_status, verdict = 2, f"PRECONDITION NOT MET: {error!r}"
    finally:
        cluster.stop_cluster()
        shutil.rmtree(options.directory, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(exit_status)


def judge_write_outage(cluster, names, start_time, limit=30, observation_seconds=45):
    """Returns (has_bug, message): whether `names` confirmed no write within `limit` s of `start_time`."""
    node = wait_until(
        lambda: cluster.find_writable_node(names), start_time + observation_seconds - time.monotonic(), 0.2
    )
    elapsed_seconds = time.monotonic() - start_time
    if node:
        return (
            elapsed_seconds > limit,
            f"{node} confirmed a write after {elapsed_seconds:.1f} s (limit={limit} s)",
        )
    status = cluster.get_status()
    reachable_nodes = [item["name"] for item in status["nodes"] if item["reachable"]]
    return (
        True,
        (
            f"no write for {elapsed_seconds:.0f} s;"
            f" reachable={reachable_nodes} primary={status['primary']} reason={status['reason']!r}"
        ),
    )


def stop_voter(cluster, name):
    """Kills standby `name` and waits until the cluster record no longer lists it as a voter."""
    cluster.run_cluster_command("kill", name)
    require_condition(
        wait_until(lambda: cluster.get_node_status(name).get("voter") is False, 20, 0.3),
        f"{name} stayed a voter",
    )
