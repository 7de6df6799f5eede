"""Discovery and retries for the examples. docs/clients.md lists the $SITELOG_ variables."""

import contextlib
import os
import pathlib
import sys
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
RETRYABLE_CODES = ("NOQUORUM", "BUSY", "UNKNOWN", "REDIRECT", "TRYAGAIN")
# redis-py turns READONLY and TRYAGAIN into classes of their own.
RETRYABLE_TYPES = (redis.ConnectionError, redis.TimeoutError, redis.ReadOnlyError,
                   redis.exceptions.TryAgainError)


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


class Pipeline(redis.client.Pipeline):  # type: ignore[misc]
    def execute(self, raise_on_error: bool = True) -> Any:
        with expose_connection_error():
            return super().execute(raise_on_error)


class Client(redis.Redis):  # type: ignore[misc]
    """Raises WatchError only for a transaction that had no effect, so transaction() may repeat it."""

    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> Pipeline:
        return Pipeline(self.connection_pool, self.response_callbacks, transaction, shard_hint)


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


def connect_monitors(sentinel_class: Any = redis.sentinel.Sentinel,
                     retry_class: Any = redis.retry.Retry) -> Any:
    addresses = [address.rsplit(":", 1) for address in os.environ["SITELOG_MONITORS"].split(",")]
    return sentinel_class([(host.strip("[]"), int(port)) for host, port in addresses],
                          sentinel_kwargs=make_connection_options(MONITOR_TIMEOUT, retry_class),
                          **make_connection_options(NODE_TIMEOUT, retry_class))


def connect_primary() -> Any:
    return connect_monitors().master_for(SERVICE_NAME, redis_class=Client)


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
