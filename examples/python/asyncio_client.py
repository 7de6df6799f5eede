"""The functions of client.py, for asyncio."""

import asyncio
import time
from typing import Any

import redis.asyncio.client
import redis.asyncio.retry
import redis.asyncio.sentinel

from client import (RETRY_INTERVAL, SERVICE_NAME, connect_monitors, expose_connection_error, is_redirect,
                    is_retryable)


class Pipeline(redis.asyncio.client.Pipeline):  # type: ignore[misc]
    async def execute(self, raise_on_error: bool = True) -> Any:
        with expose_connection_error():
            return await super().execute(raise_on_error)


class Client(redis.asyncio.Redis):  # type: ignore[misc]
    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> Pipeline:
        return Pipeline(self.connection_pool, self.response_callbacks, transaction, shard_hint)


def connect_primary() -> Any:
    monitors = connect_monitors(redis.asyncio.sentinel.Sentinel, redis.asyncio.retry.Retry)
    return monitors.master_for(SERVICE_NAME, redis_class=Client)


async def run_with_retry(client: Any, *command: str | int, timeout_seconds: float = 60) -> Any:
    """Repeats an idempotent command until its reply is final. After the timeout, the outcome is unknown."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return await client.execute_command(*command)
        except redis.RedisError as error:
            if not is_retryable(error) or time.monotonic() > deadline:
                raise
            if is_redirect(error):
                await client.connection_pool.disconnect(inuse_connections=False)
        await asyncio.sleep(RETRY_INTERVAL)
