"""Each scenario runs on a new local cluster and returns its figures."""

import argparse
import time
from collections.abc import Callable

from .deployment import Json, LocalCluster
from .measurements import (SAMPLE_INTERVAL, get_lag, get_log_end, summarize_bench, summarize_intervals,
                           watch_catch_up)

TRANSFER_BYTES = 2020
LEAD_SECONDS = 5  # Of load before a fault, as the reference for the latency during it.
SLOWEST_CATCH_UP_RATE = 300e6  # The load runs long enough for a catch-up at this many bytes per second.
KEEP_LOG = "storage.max_log_bytes=1TiB"


def write_gap(cluster: LocalCluster, options: argparse.Namespace) -> None:
    end_lsn = get_log_end(cluster.get_status()) + options.gap_gb * 1e9
    while (missing_bytes := end_lsn - get_log_end(cluster.get_status())) > 0:
        seconds = min(20, 1 + missing_bytes / TRANSFER_BYTES / options.fill_rate)
        cluster.start_bench(options.fill_rate, seconds, "--drain-seconds", 120).result()


def measure_catch_up(cluster: LocalCluster, options: argparse.Namespace, start_catch_up: Callable[[], object],
                     field: str = "flushed_lsn") -> Json:
    """Calls `start_catch_up` under the live load, and follows dr2 until it is current."""
    seconds = 2 * LEAD_SECONDS + options.gap_gb * 1e9 / SLOWEST_CATCH_UP_RATE
    bench = cluster.start_bench(options.rate, seconds, "--drain-seconds", 300)
    time.sleep(LEAD_SECONDS)
    start_catch_up()
    catch_up = watch_catch_up(cluster, "dr2", field)
    report = bench.result()
    return {"catch_up": catch_up, "outlasted_load": LEAD_SECONDS + catch_up["seconds"] > seconds,
            "before": summarize_intervals(report, 1.5, LEAD_SECONDS),
            "during": summarize_intervals(report, LEAD_SECONDS + 0.5, LEAD_SECONDS + catch_up["seconds"] + 1.5),
            "bench": summarize_bench(report), "peak_memory_mb": cluster.read_peak_memory_mb()}


def stop_dr2_for_gap(cluster: LocalCluster, options: argparse.Namespace, source: str) -> None:
    """Only `source` keeps the log for dr2, so that the disk needs one copy of the gap."""
    cluster.restart_with_settings(source, KEEP_LOG)
    cluster.run_cluster_command("kill", "dr2")
    write_gap(cluster, options)


def run_peer(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """dr2 returns while dr1 is healthy."""
    stop_dr2_for_gap(cluster, options, "dr1")
    return measure_catch_up(cluster, options, lambda: cluster.run_cluster_command("start", "dr2"))


def run_awaited(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """dr1 dies as dr2 returns, so commits wait for a copy across the link."""
    def replace_dr1() -> None:
        cluster.run_cluster_command("start", "dr2")
        cluster.run_cluster_command("kill", "dr1")

    stop_dr2_for_gap(cluster, options, "main1")
    return measure_catch_up(cluster, options, replace_dr1)


def run_failover(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """The primary crashes one second into dr2's catch-up."""
    def crash_primary() -> None:
        cluster.run_cluster_command("start", "dr2")
        time.sleep(1)
        cluster.run_cluster_command("kill", "main1")

    stop_dr2_for_gap(cluster, options, "dr1")
    return measure_catch_up(cluster, options, crash_primary)


def run_replay(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """dr2 acknowledges at `replayed`, holds the log and must replay the gap."""
    cluster.run_command("member", "set", "dr2", "--ack", "replayed")
    cluster.run_command("replay", "pause", "--node", "dr2")
    write_gap(cluster, options)
    return measure_catch_up(cluster, options, lambda: cluster.run_command("replay", "resume", "--node", "dr2"),
                            "replayed_lsn")


def run_empty(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """dr2 returns empty and is rebuilt from dr1. Every node keeps all payloads, so use few with --up."""
    cluster.run_cluster_command("wipe", "dr2")
    write_gap(cluster, options)
    source_mb = cluster.measure_disk_mb("dr1")
    result = measure_catch_up(cluster, options, lambda: cluster.run_cluster_command("start", "dr2"))
    return result | {"source_mb": source_mb, "verify": cluster.run_command("verify")["position"]}


def run_burst(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """dr2 can take only --spare-mb-s during a burst, at whose end dr1 dies."""
    cluster.restart_with_settings("dr2", f"replication.catch_up_rate={options.spare_mb_s}MB")
    cluster.run_cluster_command("link", "main", "dr2", "--bandwidth-mbit", options.spare_mb_s * 8, "--one-way")
    bench = cluster.start_bench(options.burst_rate, options.seconds + LEAD_SECONDS, "--drain-seconds", 300)
    lags = []
    end_time = time.monotonic() + options.seconds
    while time.monotonic() < end_time:
        time.sleep(SAMPLE_INTERVAL)
        lags.append(get_lag(cluster.get_status(), "dr2"))
    cluster.run_cluster_command("kill", "dr1")
    report = bench.result()
    return {"max_lag_mb": round(max(lags) / 1e6), "last_lag_mb": round(lags[-1] / 1e6),
            "burst": summarize_intervals(report, 0, options.seconds), "bench": summarize_bench(report)}


def run_endurance(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """A steady load for --seconds, reported in ten periods."""
    bench = cluster.start_bench(options.rate, options.seconds)
    start_time = time.monotonic()
    period_seconds = options.seconds / 10
    periods: list[Json] = []
    for number in range(1, 11):
        time.sleep(max(0, start_time + number * period_seconds - time.monotonic()))
        periods.append({"end_seconds": number * period_seconds, "memory_mb": cluster.read_memory_mb(),
                        "log_mb": cluster.measure_disk_mb("main1/log"),
                        "store_mb": cluster.measure_disk_mb("main1/store")})
    report = bench.result()
    for period in periods:
        period |= summarize_intervals(report, period["end_seconds"] - period_seconds, period["end_seconds"])
    return {"periods": periods, "bench": summarize_bench(report), "epoch": cluster.get_status()["epoch"],
            "verify": cluster.run_command("verify")["position"]}


SCENARIOS = {"peer": run_peer, "awaited": run_awaited, "failover": run_failover, "replay": run_replay,
             "empty": run_empty, "burst": run_burst, "endurance": run_endurance}
