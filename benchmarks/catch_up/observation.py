"""Follows a lagging standby through `sitelog status`."""

import socket
import time

from .deployment import Deployment, Json, find_node

SAMPLE_INTERVAL = 0.2
CATCH_UP_TIMEOUT = 400
# Positions come from heartbeats that are up to 100 ms apart, so a current node can appear this far behind.
CURRENT_LAG_BYTES = 64e6


def get_log_end(status: Json) -> int:
    return max(int(node["received_lsn"]) for node in status["nodes"] if node["reachable"])


def get_lag(status: Json, name: str, field: str = "flushed_lsn") -> int:
    return max(0, get_log_end(status) - int(find_node(status, name)[field] or 0))


def probe_write(status: Json) -> Json:
    """Returns the primary's reply to one write, and its latency."""
    host, port = find_node(status, status["primary"])["client_address"].rsplit(":", 1)
    start_time = time.monotonic()
    try:
        with socket.create_connection((host, int(port)), timeout=1) as connection:
            connection.sendall(b"SET catch-up-probe 1\r\n")
            reply = connection.recv(4096).decode().strip()
    except OSError as error:
        reply = repr(error)
    return {"reply": reply, "ms": round((time.monotonic() - start_time) * 1e3, 1)}


def wait_until_reachable(deployment: Deployment, name: str) -> None:
    deadline = time.monotonic() + CATCH_UP_TIMEOUT
    while not find_node(deployment.get_status(), name)["reachable"]:
        if time.monotonic() > deadline:
            raise TimeoutError(f"node {name} did not start within {CATCH_UP_TIMEOUT} s")
        time.sleep(SAMPLE_INTERVAL / 4)


def watch_catch_up(deployment: Deployment, name: str, field: str) -> Json:
    """Follows the node `name` from now until it is a voter whose `field` is close to the end of the log."""
    start_time = time.monotonic()
    first_status = status = deployment.get_status()
    gap_bytes = get_lag(status, name, field)
    result: Json = {"gap_gb": round(gap_bytes / 1e9, 2), "changes": [], "lag_mb_by_second": {}}
    while not find_node(status, name)["voter"] or get_lag(status, name, field) >= CURRENT_LAG_BYTES:
        time.sleep(SAMPLE_INTERVAL)
        status = deployment.get_status()
        seconds = round(time.monotonic() - start_time, 1)
        if seconds > CATCH_UP_TIMEOUT:
            raise TimeoutError(f"node {name} is not current after {CATCH_UP_TIMEOUT} s: {result}")
        result["lag_mb_by_second"].setdefault(int(seconds) // 5 * 5,
                                              round(get_lag(status, name, field) / 1e6))
        catch_up = find_node(status, name)["catch_up"] or {}
        state = {"primary": status["primary"], "writable": status["writable"],
                 "source": catch_up.get("source"), "rebuilding": catch_up.get("rebuilding")}
        if not result["changes"] or result["changes"][-1][1] != state:
            result["changes"].append((seconds, state))
        is_stalled = status["primary"] and not status["writable"]
        if is_stalled and get_lag(status, name, field) < gap_bytes / 2 and "write_during_stall" not in result:
            result["write_during_stall"] = {"at_seconds": seconds} | probe_write(status)
    seconds = time.monotonic() - start_time
    result["replay_lag_mb_at_end"] = round(get_lag(status, name, "replayed_lsn") / 1e6)
    progress_bytes = find_node(status, name)[field] - find_node(first_status, name)[field]
    return result | {"seconds": round(seconds, 1), "gap_closing_mb_s": round(gap_bytes / seconds / 1e6),
                     "progress_mb_s": round(progress_bytes / seconds / 1e6)}
