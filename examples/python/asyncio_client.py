"""The functions of client.py, for asyncio."""

import asyncio
import contextlib
import os
import time
from typing import Any

import redis.asyncio.client
import redis.asyncio.retry
import redis.asyncio.sentinel

from client import (FAILOVER_CHECK_INTERVAL, LOST_WATCH_MESSAGE, RETRY_INTERVAL, SERVICE_NAME,
                    connect_monitors, copy_sentinel, enable_reset_on_close, expose_connection_error,
                    get_closed_ids, has_other_primary, is_redirect, is_retryable, record_closed_id,
                    reserve_failover_check, validate_pooled_command)
from client import Pipeline as BlockingPipeline


class Connection(redis.asyncio.sentinel.SentinelManagedConnection):  # type: ignore[misc]
    client_id: int | None = None

    async def connect(self) -> None:
        if self.is_connected:
            return
        try:
            await super().connect()
            await self.send_command("CLIENT", "ID")
            self.owner_pid = os.getpid()
            self.client_id = await self.read_response()
        except BaseException:
            await self.disconnect()
            raise

    async def _connect(self) -> None:
        await super()._connect()
        enable_reset_on_close(self._writer.get_extra_info("socket"))

    async def disconnect(self, *arguments: Any, **options: Any) -> None:
        record_closed_id(self)
        if self.is_connected and not self._writer.is_closing():
            self._writer.transport.abort()  # close() would first send its buffer and shut TLS down.
        await super().disconnect(*arguments, **options)

    async def send_packed_command(self, *arguments: Any, **options: Any) -> None:
        await self.connect()  # redis-py 7 would reconnect to the same node without asking the monitors.
        if self.client_id is not None and (ids := get_closed_ids(self).copy()):
            await super().send_packed_command(self.pack_command("CLIENT", "KILL", "ID", *ids))
            await self.read_response()
            get_closed_ids(self).difference_update(ids)
        await super().send_packed_command(*arguments, **options)

    async def read_response(self, *arguments: Any, **options: Any) -> Any:
        failover_check = asyncio.create_task(self._abort_after_failover())
        try:
            return await super().read_response(*arguments, **options)
        finally:
            failover_check.cancel()

    async def _abort_after_failover(self) -> None:
        """Makes the pending read raise ConnectionError as soon as a monitor names another primary."""
        if not self.connection_pool.is_master:
            return
        sentinel = self.connection_pool.sentinel_manager
        await asyncio.sleep(FAILOVER_CHECK_INTERVAL)
        while True:
            if reserve_failover_check(sentinel):
                # A cancelled discovery could leave its reply on the monitor's connection.
                await asyncio.shield(sentinel.refresh_primary_address())
            else:
                await asyncio.sleep(RETRY_INTERVAL)
            if has_other_primary(sentinel, self) and self.is_connected:
                self._writer.transport.abort()
                return


class TlsConnection(Connection, redis.asyncio.SSLConnection):  # type: ignore[misc]
    pass


class Pipeline(redis.asyncio.client.Pipeline):  # type: ignore[misc]
    watching: bool
    annotate_exception = BlockingPipeline.annotate_exception

    async def immediate_execute_command(self, *arguments: Any, **options: Any) -> Any:
        await self._check_watch()
        return await super().immediate_execute_command(*arguments, **options)

    async def execute(self, raise_on_error: bool = True) -> Any:
        await self._check_watch()
        with expose_connection_error():
            return await super().execute(raise_on_error)

    async def reset(self) -> None:
        try:
            if self.watching and self.connection.is_connected:
                with contextlib.suppress(redis.ConnectionError, redis.TimeoutError):
                    await self._send_command_parse_response(self.connection, "UNWATCH", "UNWATCH")
        finally:
            self.watching = False
            await super().reset()

    async def _check_watch(self) -> None:
        if self.watching and not self.connection.is_connected:
            await self.reset()
            raise redis.WatchError(LOST_WATCH_MESSAGE)


class Client(redis.asyncio.Redis):  # type: ignore[misc]
    async def execute_command(self, *arguments: Any, **options: Any) -> Any:
        validate_pooled_command(arguments[0])
        return await super().execute_command(*arguments, **options)

    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> Pipeline:
        return Pipeline(self.connection_pool, self.response_callbacks, transaction, shard_hint)


class Sentinel(redis.asyncio.sentinel.Sentinel):  # type: ignore[misc]
    sentinels: list[Any]
    next_check_time = 0.0
    _primary_address: Any = None
    _has_answer = False

    def __init__(self, *arguments: Any, **options: Any) -> None:
        connection_class = TlsConnection if options.get("ssl") else Connection
        super().__init__(*arguments, connection_class=connection_class, **options)

    def check_master_state(self, state: Any, service_name: str) -> bool:
        self._has_answer = True
        return bool(super().check_master_state(state, service_name))

    async def discover_master(self, service_name: str) -> Any:
        attempt = copy_sentinel(self)
        try:
            self._primary_address = await super(Sentinel, attempt).discover_master(service_name)
            self.sentinels = attempt.sentinels
        except redis.asyncio.sentinel.MasterNotFoundError:
            if attempt._has_answer or not self._primary_address:
                raise
        return self._primary_address

    async def refresh_primary_address(self) -> None:
        with contextlib.suppress(redis.RedisError):
            self._primary_address = await self.discover_master(SERVICE_NAME)


def connect_primary() -> Any:
    monitors = connect_monitors(Sentinel, redis.asyncio.retry.Retry)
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
