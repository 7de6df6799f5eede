"""Usage: redis_py_load.py blocking|asyncio|sentinel ACCOUNT

See failover_matrix.py. The first two use a gateway, with default settings and no retry. Needs examples/python
in $PYTHONPATH.
"""

import asyncio
import itertools
import os
import select
import sys
import time

import redis
import redis.asyncio
import redis.backoff
import redis.retry
import redis.sentinel

from client import read_connection_options


def make_sentinel_sender():
    """Uses the manual's settings for direct connections."""
    options = read_connection_options() | {"retry": redis.retry.Retry(redis.backoff.NoBackoff(), 0)}
    del options["host"], options["port"]
    monitors = [address.rsplit(":", 1) for address in os.environ["SITELOG_MONITORS"].split(",")]
    primary = redis.sentinel.Sentinel(monitors, sentinel_kwargs=options | {"socket_timeout": 0.4},
                                      socket_timeout=2, **options).master_for("sitelog")

    def send_command(*command):
        while True:
            try:
                return primary.execute_command(*command)
            except redis.RedisError:
                primary.connection_pool.disconnect()
                time.sleep(0.1)

    return send_command


async def send_transfers(mode, account):
    if mode == "sentinel":
        send_command = make_sentinel_sender()
    else:
        module = redis.asyncio if mode == "asyncio" else redis
        send_command = module.Redis(**read_connection_options()).execute_command
    for number in itertools.count():
        transfer_id = f"{account}-{number}"
        result = send_command("TRANSFER", transfer_id, "source", account, 1)
        position = await result if mode == "asyncio" else result
        print(transfer_id, position.decode(), flush=True)
        if select.select([sys.stdin], [], [], 0.005)[0]:
            break


asyncio.run(send_transfers(*sys.argv[1:]))
