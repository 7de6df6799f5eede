"""Discovery and retries for the examples. $SITELOG_MONITORS lists the monitors: host:port,host:port."""

import os
import time
from typing import Any

import redis
import redis.sentinel

SERVICE_NAME = "sitelog"
RETRYABLE_CODES = ("NOQUORUM", "BUSY", "UNKNOWN", "REDIRECT", "TRYAGAIN")
# redis-py turns READONLY and TRYAGAIN into classes of their own.
RETRYABLE_TYPES = (redis.ConnectionError, redis.TimeoutError, redis.ReadOnlyError,
                   redis.exceptions.TryAgainError)


def connect_monitors() -> Any:
    addresses = [address.rsplit(":", 1) for address in os.environ["SITELOG_MONITORS"].split(",")]
    return redis.sentinel.Sentinel([(host, int(port)) for host, port in addresses], socket_timeout=2)


def connect_primary() -> Any:
    return connect_monitors().master_for(SERVICE_NAME)


def is_retryable(error: redis.RedisError) -> bool:
    return isinstance(error, RETRYABLE_TYPES) or str(error).startswith(RETRYABLE_CODES)


def run_with_retry(client: Any, *command: str | int, timeout_seconds: float = 60) -> Any:
    """Repeats an idempotent command until its reply is final. After the timeout, the outcome is unknown."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return client.execute_command(*command)
        except redis.RedisError as error:
            if not is_retryable(error) or time.monotonic() > deadline:
                raise
        client.connection_pool.disconnect(inuse_connections=False)  # The next attempt asks the monitors.
        time.sleep(0.1)


def parse_map(reply: Any) -> dict[str, Any]:
    """Accepts a RESP3 map or RESP2's flat name-value array."""
    pairs = reply.items() if isinstance(reply, dict) else zip(reply[::2], reply[1::2])
    return {name.decode(): value for name, value in pairs}
