"""Measurements that need only the configuration file, so they also work on separate machines."""

import statistics
import time

import redis

from .deployment import Deployment, Json, find_node

SAMPLE_INTERVAL = 0.2


def get_log_end(status: Json) -> int:
    return max(int(node["received_lsn"]) for node in status["nodes"] if node["reachable"])


def get_lag(status: Json, name: str, field: str = "flushed_lsn") -> int:
    return max(0, get_log_end(status) - int(find_node(status, name)[field]))


def probe_write(status: Json) -> Json:
    """Returns the primary's answer to one write, and how long it took."""
    host, port = find_node(status, status["primary"])["client_address"].rsplit(":", 1)
    start_time = time.monotonic()
    try:
        answer = str(redis.Redis(host, int(port)).set("catch-up-probe", 1))
    except redis.RedisError as error:
        answer = str(error)
    return {"answer": answer, "ms": round((time.monotonic() - start_time) * 1e3, 1)}


def watch_catch_up(deployment: Deployment, name: str, field: str = "flushed_lsn") -> Json:
    """Follows the node `name` from now until it is a voter whose `field` is close to the end of the log."""
    start_time = time.monotonic()
    first_status = status = deployment.get_status()
    gap_bytes = get_lag(status, name, field)
    result: Json = {"gap_gb": round(gap_bytes / 1e9, 2), "sources": []}
    # Positions come from heartbeats that are up to 100 ms apart.
    while not find_node(status, name)["voter"] or get_lag(status, name, field) > 64e6:
        time.sleep(SAMPLE_INTERVAL)
        status = deployment.get_status()
        catch_up = find_node(status, name)["catch_up"]
        if catch_up and catch_up["source"] not in result["sources"]:
            result["sources"].append(catch_up["source"])
        if status["primary"] and not status["writable"] and get_lag(status, name, field) > gap_bytes / 2:
            result["write_during_stall"] = probe_write(status)
    seconds = time.monotonic() - start_time
    progress_bytes = find_node(status, name)[field] - find_node(first_status, name)[field]
    return result | {"seconds": round(seconds, 1), "gap_closing_mb_s": round(gap_bytes / seconds / 1e6),
                     "progress_mb_s": round(progress_bytes / seconds / 1e6)}


def summarize_intervals(bench: Json, start_seconds: float, end_seconds: float) -> Json:
    """Summarizes the seconds of a bench report that end in (start_seconds, end_seconds]."""
    intervals = [entry for entry in bench["timeline"] if start_seconds < entry["end_seconds"] <= end_seconds]
    p99_values = [interval["p99_ms"] for interval in intervals]
    return {"confirmed_per_second": round(statistics.mean(entry["confirmed_count"] for entry in intervals)),
            "median_p99_ms": statistics.median(p99_values), "worst_p99_ms": max(p99_values)}


def summarize_bench(bench: Json) -> Json:
    return {key: bench[key] for key in ("confirmed_per_second", "p50_ms", "p99_ms", "max_gap_ms", "error_count",
                                        "wrong_count")}
