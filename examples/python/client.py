"""Discovery and retries for the examples. docs/clients.md lists the $SITELOG_ variables."""

import atexit
import contextlib
import copy
import math
import os
import pathlib
import socket
import struct
import sys
import threading
import time
from collections.abc import Iterator
from typing import Any

import redis
import redis.backoff
import redis.client
import redis.retry
import redis.sentinel

SERVICE_NAME = "sitelog"
# A silent primary costs one NODE_TIMEOUT, which must end before the cluster's failure_timeout does. A silent
# monitor costs one MONITOR_TIMEOUT in each attempt. Both are in seconds.
NODE_TIMEOUT = 2
MONITOR_TIMEOUT = 0.4
RETRY_INTERVAL = 0.1
FAILOVER_CHECK_INTERVAL = 0.25  # Between a Sentinel's discoveries while its primary's reply is late.
RETRYABLE_CODES = ("NOQUORUM", "BUSY", "UNKNOWN", "REDIRECT", "TRYAGAIN")
# redis-py turns READONLY and TRYAGAIN into classes of their own.
RETRYABLE_TYPES = (redis.ConnectionError, redis.TimeoutError, redis.ReadOnlyError,
                   redis.exceptions.TryAgainError)
LOST_WATCH_MESSAGE = "the connection that sent WATCH is closed"
# The ids of this process's closed connections, by host, port and user. A node may still hold their writes.
closed_connection_ids: dict[tuple[str, int, str | None], set[int]] = {}


def enable_reset_on_close(tcp_socket: Any) -> None:
    """After a normal close, the kernel keeps sending a timed-out write, even when the program has ended."""
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


@contextlib.contextmanager
def disconnect_on_failure(connection: Any) -> Iterator[None]:
    """After a timeout or an exception from a signal handler, the next command would get an unread reply."""
    try:
        yield
    except (redis.ResponseError, redis.WatchError):
        raise  # Every reply has been read.
    except BaseException:
        connection.disconnect()
        raise


def get_closed_ids(connection: Any) -> set[int]:
    return closed_connection_ids.setdefault((connection.host, connection.port, connection.username), set())


def record_closed_id(connection: Any) -> None:
    # A forked child closes only its copy of the socket.
    if connection.client_id is not None and connection.owner_pid == os.getpid():
        get_closed_ids(connection).add(connection.client_id)
    connection.client_id = None


def reserve_failover_check(sentinel: Any) -> bool:
    """Is true once per FAILOVER_CHECK_INTERVAL. Concurrent discoveries would each connect to a monitor."""
    now = time.monotonic()
    if now < sentinel.next_check_time:
        return False
    sentinel.next_check_time = now + FAILOVER_CHECK_INTERVAL
    return True


def has_other_primary(sentinel: Any, connection: Any) -> bool:
    return sentinel._primary_address not in (None, (connection.host, connection.port))


class Connection(redis.sentinel.SentinelManagedConnection):  # type: ignore[misc]
    """Kills the closed connections on the node before a command, so that none of their writes follows it."""

    client_id: int | None = None  # None until the handshake is complete.

    @property
    def is_connected(self) -> bool:
        return self._sock is not None

    def connect(self) -> None:
        if self.is_connected:
            return
        try:
            super().connect()
            self.send_command("CLIENT", "ID")
            self.owner_pid = os.getpid()
            self.client_id = self.read_response()
        except BaseException:  # redis-py keeps a connection whose handshake was interrupted.
            self.disconnect()
            raise

    def disconnect(self, *arguments: Any, **options: Any) -> None:
        record_closed_id(self)
        super().disconnect(*arguments, **options)

    def _connect(self) -> Any:
        tcp_socket = super()._connect()
        enable_reset_on_close(tcp_socket)
        return tcp_socket

    def send_packed_command(self, *arguments: Any, **options: Any) -> None:
        self.connect()  # redis-py 7 would reconnect to the same node without asking the monitors.
        if self.client_id is not None and (ids := get_closed_ids(self).copy()):
            with disconnect_on_failure(self):
                super().send_packed_command(self.pack_command("CLIENT", "KILL", "ID", *ids))
                self.read_response()
            get_closed_ids(self).difference_update(ids)
        super().send_packed_command(*arguments, **options)

    def read_response(self, *arguments: Any, **options: Any) -> Any:
        with disconnect_on_failure(self):
            is_primary_connection = self.is_connected and self.connection_pool.is_master
            if is_primary_connection and not self.can_read(FAILOVER_CHECK_INTERVAL):
                self._wait_for_late_reply()
            return super().read_response(*arguments, **options)

    def _wait_for_late_reply(self) -> None:
        """Raises TimeoutError after socket_timeout, or as soon as a monitor names another primary."""
        deadline = time.monotonic() + (self.socket_timeout or math.inf) - FAILOVER_CHECK_INTERVAL
        sentinel = self.connection_pool.sentinel_manager
        while True:
            if reserve_failover_check(sentinel):  # A thread, because a monitor must not delay the reply.
                threading.Thread(target=sentinel.refresh_primary_address, daemon=True).start()
            if self.can_read(RETRY_INTERVAL):
                return
            if has_other_primary(sentinel, self) or time.monotonic() > deadline:
                raise redis.TimeoutError(f"no reply from {self.host}:{self.port}")


class TlsConnection(Connection, redis.SSLConnection):  # type: ignore[misc]
    pass


@contextlib.contextmanager
def expose_connection_error() -> Iterator[None]:
    """redis-py reports a lost reply to a watched EXEC as WatchError, although it may have committed."""
    outer_error = sys.exc_info()[1]  # An exception that the caller is handling also becomes __context__.
    try:
        yield
    except redis.WatchError as error:
        cause = error.__context__
        if cause is not outer_error and isinstance(cause, (redis.ConnectionError, redis.TimeoutError)):
            raise cause from None
        raise


def validate_pooled_command(name: Any) -> None:
    """The pool replaces a lost connection, and so its MULTI or WATCH, without an error."""
    if name.upper() in ("MULTI", "WATCH", b"MULTI", b"WATCH"):
        raise redis.DataError(f"{name!r} needs pipeline(): the next command may use another connection")


class Client(redis.Redis):  # type: ignore[misc]
    """Raises WatchError only for a transaction that had no effect, so transaction() may repeat it."""

    def execute_command(self, *arguments: Any, **options: Any) -> Any:
        validate_pooled_command(arguments[0])
        return super().execute_command(*arguments, **options)

    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> "Pipeline":
        return Pipeline(self.connection_pool, self.response_callbacks, transaction, shard_hint)

    def _send_command_parse_response(self, connection: Any, *arguments: Any, **options: Any) -> Any:
        with disconnect_on_failure(connection):
            return super()._send_command_parse_response(connection, *arguments, **options)


class Pipeline(redis.client.Pipeline, Client):  # type: ignore[misc]
    """A WATCH ends with its connection, which redis-py would reopen without an error."""

    watching: bool

    def immediate_execute_command(self, *arguments: Any, **options: Any) -> Any:
        self._check_watch()
        return super().immediate_execute_command(*arguments, **options)

    def execute(self, raise_on_error: bool = True) -> Any:
        self._check_watch()
        with expose_connection_error():
            return super().execute(raise_on_error)

    def reset(self) -> None:
        try:
            if self.watching and self.connection.is_connected:
                with contextlib.suppress(redis.ConnectionError, redis.TimeoutError):
                    self._send_command_parse_response(self.connection, "UNWATCH", "UNWATCH")
        finally:
            self.watching = False
            super().reset()

    def annotate_exception(self, exception: Exception, number: int, command: Any) -> None:
        """redis-py would put its note before the error's code, which is_retryable reads."""
        exception.args = (f"{exception} (command {number} of the pipeline)",)

    def _check_watch(self) -> None:
        if self.watching and not self.connection.is_connected:
            self.reset()
            raise redis.WatchError(LOST_WATCH_MESSAGE)

    def _execute_transaction(self, connection: Any, *arguments: Any) -> Any:
        with disconnect_on_failure(connection):
            return super()._execute_transaction(connection, *arguments)

    def _execute_pipeline(self, connection: Any, *arguments: Any) -> Any:
        with disconnect_on_failure(connection):
            return super()._execute_pipeline(connection, *arguments)


def copy_sentinel(sentinel: Any) -> Any:
    """Each discovery needs its own copy: concurrent ones would lose monitors as they reorder the list."""
    attempt = copy.copy(sentinel)
    attempt.sentinels = list(sentinel.sentinels)
    return attempt


class Sentinel(redis.sentinel.Sentinel):  # type: ignore[misc]
    """Names the last known nodes while the monitors are down. A deposed primary refuses commands."""

    sentinels: list[Any]
    next_check_time = 0.0
    _primary_address: Any = None
    _standby_addresses: Any = ()
    _has_answer = False  # Set only on a result of copy_sentinel.

    def __init__(self, *arguments: Any, **options: Any) -> None:
        connection_class = TlsConnection if options.get("ssl") else Connection
        super().__init__(*arguments, connection_class=connection_class, **options)

    def check_master_state(self, state: Any, service_name: str) -> bool:
        self._has_answer = True
        return bool(super().check_master_state(state, service_name))

    def filter_slaves(self, states: Any) -> Any:
        self._has_answer = True
        return super().filter_slaves(states)

    def discover_master(self, service_name: str) -> Any:
        attempt = copy_sentinel(self)
        try:
            self._primary_address = super(Sentinel, attempt).discover_master(service_name)
            self.sentinels = attempt.sentinels
        except redis.sentinel.MasterNotFoundError:
            if attempt._has_answer or not self._primary_address:
                raise
        return self._primary_address

    def refresh_primary_address(self) -> None:
        with contextlib.suppress(redis.RedisError):
            self._primary_address = self.discover_master(SERVICE_NAME)

    def discover_slaves(self, service_name: str) -> Any:
        attempt = copy_sentinel(self)
        addresses = super(Sentinel, attempt).discover_slaves(service_name)
        if attempt._has_answer:
            self._standby_addresses = addresses
        return self._standby_addresses


def make_connection_options(timeout_seconds: float, retry_class: Any) -> dict[str, Any]:
    options: dict[str, Any] = {"socket_timeout": timeout_seconds, "socket_connect_timeout": timeout_seconds}
    # By default, redis-py 6 and later back off for seconds before they try the next monitor.
    options["retry"] = retry_class(redis.backoff.NoBackoff(), 0)
    if ca_file := os.environ.get("SITELOG_CA_FILE"):
        options.update(ssl=True, ssl_ca_certs=ca_file, ssl_check_hostname=True)
    if user := os.environ.get("SITELOG_USER"):
        password = pathlib.Path(os.environ["SITELOG_PASSWORD_FILE"]).read_text().rstrip("\r\n")
        options.update(username=user, password=password)
    return options


@atexit.register
def kill_closed_connections() -> None:
    """A proxy may still hold their writes, and the program's successor does not know their ids."""
    for (host, port, _), ids in list(closed_connection_ids.items()):
        if ids:
            options = make_connection_options(NODE_TIMEOUT, redis.retry.Retry)
            with contextlib.suppress(redis.RedisError), redis.Redis(host, port, **options) as node:
                node.execute_command("CLIENT", "KILL", "ID", *ids)


def connect_monitors(sentinel_class: Any = Sentinel, retry_class: Any = redis.retry.Retry) -> Any:
    addresses = [address.rsplit(":", 1) for address in os.environ["SITELOG_MONITORS"].split(",")]
    return sentinel_class([(host.strip("[]"), int(port)) for host, port in addresses],
                          sentinel_kwargs=make_connection_options(MONITOR_TIMEOUT, retry_class),
                          **make_connection_options(NODE_TIMEOUT, retry_class))


def connect_primary() -> Any:
    return connect_monitors().master_for(SERVICE_NAME, redis_class=Client)


def connect_standby() -> Any:
    return connect_monitors().slave_for(SERVICE_NAME, redis_class=Client)


def is_retryable(error: redis.RedisError) -> bool:
    return isinstance(error, RETRYABLE_TYPES) or str(error).startswith(RETRYABLE_CODES)


def is_redirect(error: redis.RedisError) -> bool:
    """redis-py asks the monitors only for a new connection, so close the idle ones after this error."""
    return str(error).startswith("REDIRECT")


def run_with_retry(client: Any, *command: str | int, timeout_seconds: float = 60) -> Any:
    """Repeats an idempotent command until its reply is final. After the timeout, the outcome is unknown."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return client.execute_command(*command)
        except redis.RedisError as error:
            if not is_retryable(error) or time.monotonic() > deadline:
                raise
            if is_redirect(error):
                client.connection_pool.disconnect(inuse_connections=False)
        time.sleep(RETRY_INTERVAL)


def parse_map(reply: Any) -> dict[str, Any]:
    """Accepts a RESP3 map or RESP2's flat name-value array."""
    pairs = reply.items() if isinstance(reply, dict) else zip(reply[::2], reply[1::2])
    return {name.decode(): value for name, value in pairs}
