"""Connects to a gateway, which hides failovers. See docs/clients.md for the environment variables."""

import os
import pathlib
from typing import Any

import redis
import redis.backoff
import redis.retry


def read_connection_options() -> dict[str, Any]:
    host, port = os.environ.get("SITELOG_GATEWAY", "127.0.0.1:7486").rsplit(":", 1)
    options: dict[str, Any] = {"host": host.strip("[]"), "port": int(port)}
    if ca_file := os.environ.get("SITELOG_CA_FILE"):
        options.update(ssl=True, ssl_ca_certs=ca_file, ssl_check_hostname=True)
    if user := os.environ.get("SITELOG_USER"):
        password = pathlib.Path(os.environ["SITELOG_PASSWORD_FILE"]).read_text().rstrip("\r\n")
        options.update(username=user, password=password)
    return options


def connect_gateway() -> Any:
    # If the gateway itself ends, redis-py 6 and later would repeat an unanswered write. This fails it.
    return redis.Redis(**read_connection_options(), retry=redis.retry.Retry(redis.backoff.NoBackoff(), 0))


def parse_map(reply: Any) -> dict[str, Any]:
    """A map is a dict in RESP3, and a flat list of names and values in RESP2."""
    pairs = reply.items() if isinstance(reply, dict) else zip(reply[::2], reply[1::2])
    return {name.decode(): value for name, value in pairs}
