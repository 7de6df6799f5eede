"""Each scenario runs on a new local cluster and returns its figures."""

import argparse
import shutil
import time
from collections.abc import Callable

from .deployment import Json, LocalCluster, find_node
from .machine_load import measure_machine_load, read_cpu_ticks
from .measurements import (LEAD_SECONDS, measure_burst, measure_catch_up, measure_replay, summarize_bench,
                           summarize_intervals, write_gap)
from .observation import SAMPLE_INTERVAL, get_log_end
from .site_return import run_site_return

KEEP_LOG = "storage.max_log_bytes=1TiB"
PERIOD_COUNT = 10
CRASH_INTERVAL = 10
CRASH_DOWNTIME = 2


def list_up_options(scenario: str) -> list[str]:
    """Short retention keeps six replicas of a long run on one disk."""
    options = [] if scenario == "burst" else ["--set=storage.max_log_bytes=1GiB"]
    if scenario not in ("empty", "rebuild", "site-return"):
        options.append("--set=storage.payload_retention=10s")
    if scenario in ("site-loss", "site-rejoin"):
        options.append("--site-loss-rule=ANY 1 OF standbys")
    return options


def measure_return(cluster: LocalCluster, options: argparse.Namespace, victim: str = "") -> Json:
    """Only the source keeps the log of the gap. `victim` is killed as soon as --node has started."""
    def start_catch_up() -> None:
        cluster.run_cluster_command("start", options.node)
        if victim:
            cluster.run_cluster_command("kill", victim)

    cluster.restart_with_settings("main1" if victim == "dr1" else "dr1", KEEP_LOG)
    cluster.run_cluster_command("kill", options.node)
    write_gap(cluster, options)
    result = measure_catch_up(cluster, options, start_catch_up)
    return result | {"peak_memory_mb": cluster.read_memory_mb("VmHWM")}


def run_peer(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """dr2 returns while dr1 is healthy."""
    return measure_return(cluster, options)


def run_awaited(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """dr1 dies as dr2 returns, so commits wait for a copy across the link."""
    return measure_return(cluster, options, victim="dr1")


def run_failover(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """The primary crashes during dr2's catch-up."""
    return measure_return(cluster, options, victim="main1")


def run_site_loss(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """The site main is lost during dr2's catch-up."""
    return measure_return(cluster, options, victim="main")


def run_empty(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """dr2 returns empty, and copies the whole log (empty) or a checkpoint (rebuild). No payload expires."""
    cluster.run_cluster_command("kill", options.node)
    for path in (cluster.directory / options.node).iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    if options.command == "rebuild":  # Segments without payloads are trimmed, so no node has the whole log.
        cluster.start_bench(300_000, 5, "--payload-bytes", 0).result()
    write_gap(cluster, options)
    result = measure_catch_up(cluster, options, lambda: cluster.run_cluster_command("start", options.node))
    return result | {"verified_position": cluster.run_command("verify")["position"]}


def fill_store(cluster: LocalCluster, options: argparse.Namespace) -> int:
    """Writes transfers without payloads until the store has --gap-gb. Returns its size in MB."""
    while (store_mb := cluster.measure_disk_mb("main1/store")) < options.gap_gb * 1e3:
        cluster.start_bench(options.fill_rate, 10, "--payload-bytes", 0, "--drain-seconds", 120).result()
    return store_mb


def run_site_rejoin(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """The site main is wiped with a store of --gap-gb, and returns under a load that lasts --seconds."""
    store_mb = fill_store(cluster, options)
    names = [node["name"] for node in cluster.get_status()["nodes"] if node["site"] == "main"]
    cluster.run_cluster_command("wipe", *names)
    while not (status := cluster.get_status())["writable"] or status["primary"] in names:
        time.sleep(SAMPLE_INTERVAL)
    bench = cluster.start_bench(options.rate, LEAD_SECONDS + options.seconds, "--drain-seconds", 120)
    time.sleep(LEAD_SECONDS)
    start_time = time.monotonic()
    cluster.run_cluster_command("start", *names)
    cluster.wait_until_healthy()
    end_lsn = get_log_end(cluster.get_status())
    while (status := cluster.get_status())["site_loss_rule_active"] or any(
            (node["replayed_lsn"] or 0) < end_lsn for node in status["nodes"]):
        time.sleep(SAMPLE_INTERVAL)
    seconds = round(time.monotonic() - start_time, 1)
    return {"store_mb": store_mb, "seconds": seconds, "rejoined_under_load": seconds < options.seconds,
            "bench": summarize_bench(bench.result())}


def run_rebuild_faults(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """--node is rebuilt with a store of --gap-gb, while each node of its site crashes in turn."""
    cluster.run_cluster_command("wipe", options.node)
    store_mb = fill_store(cluster, options)
    status = cluster.get_status()
    site = find_node(status, options.node)["site"]
    victims = [node["name"] for node in status["nodes"] if node["site"] == site]
    bench = cluster.start_bench(options.rate, options.seconds, "--drain-seconds", 120)
    cluster.run_cluster_command("start", options.node)
    start_time = time.monotonic()
    crash_count = 0
    is_voter = False
    while not is_voter and not bench.done():
        time.sleep(SAMPLE_INTERVAL)
        if time.monotonic() - start_time >= (crash_count + 1) * CRASH_INTERVAL:
            victim = victims[crash_count % len(victims)]
            cluster.run_cluster_command("kill", victim)
            time.sleep(CRASH_DOWNTIME)
            cluster.run_cluster_command("start", victim)
            crash_count += 1
        is_voter = find_node(cluster.get_status(), options.node)["voter"]
    seconds = round(time.monotonic() - start_time, 1)
    log = (cluster.directory / "logs" / f"{options.node}.log").read_text()
    return {"store_mb": store_mb, "rejoined_under_load": is_voter and seconds < options.seconds,
            "seconds": seconds, "crash_count": crash_count, "copy_count": log.count("rebuilding from"),
            "bench": summarize_bench(bench.result())}


def run_site_rebuild(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """Every node of the site dr returns empty, and needs a checkpoint."""
    cluster.start_bench(options.fill_rate, 3, "--payload-bytes", 0, "--drain-seconds", 120).result()
    write_gap(cluster, options)
    while any(node["log_start_lsn"] == 0 for node in cluster.get_status()["nodes"]):
        time.sleep(SAMPLE_INTERVAL)
    names = [node["name"] for node in cluster.get_status()["nodes"] if node["site"] == "dr"]
    cluster.run_cluster_command("wipe", *names)
    data_mb = cluster.measure_disk_mb("main1/store") + cluster.measure_disk_mb("main1/log")
    cluster.run_cluster_command("start", *names)
    start_time = time.monotonic()
    seconds: dict[str, float] = {}
    while len(seconds) < len(names):
        time.sleep(SAMPLE_INTERVAL)
        for node in cluster.get_status()["nodes"]:
            if node["name"] in names and node["reachable"] and node["flushed_lsn"] and not node["suspect"]:
                seconds.setdefault(node["name"], round(time.monotonic() - start_time, 1))
    return {"data_mb": data_mb, "rejoin_seconds": seconds,
            "verified_position": cluster.run_command("verify")["position"]}


def run_burst(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """dr2 can take only --spare-mb-s during a burst, at whose end dr1 dies."""
    # The emulator limits only links between sites, so catch_up_rate limits a fetch from dr1.
    cluster.restart_with_settings(options.node, f"replication.catch_up_rate={options.spare_mb_s}MB")
    cluster.run_cluster_command("link", "main", options.node, "--bandwidth-mbit", options.spare_mb_s * 8,
                                "--one-way")
    return measure_burst(cluster, options, lambda: cluster.run_cluster_command("kill", "dr1"))


def run_endurance(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """A steady load for --seconds, reported in ten periods."""
    bench = cluster.start_bench(options.rate, options.seconds)
    start_time = time.monotonic()
    period_seconds = options.seconds / PERIOD_COUNT
    periods: list[Json] = []
    for number in range(1, PERIOD_COUNT + 1):
        start_ticks = read_cpu_ticks()
        time.sleep(max(0, start_time + number * period_seconds - time.monotonic()))
        periods.append({"end_seconds": number * period_seconds, "memory_mb": cluster.read_memory_mb("VmRSS"),
                        "log_mb": cluster.measure_disk_mb("main1/log"),
                        "store_mb": cluster.measure_disk_mb("main1/store"),
                        **measure_machine_load(start_ticks)})
    report = bench.result()
    for period in periods:
        period |= summarize_intervals(report, period["end_seconds"] - period_seconds, period["end_seconds"])
    return {"periods": periods, "bench": summarize_bench(report), "epoch": cluster.get_status()["epoch"],
            "verified_position": cluster.run_command("verify")["position"]}


SCENARIOS: dict[str, Callable[[LocalCluster, argparse.Namespace], Json]] = {
    "peer": run_peer, "awaited": run_awaited, "failover": run_failover, "site-loss": run_site_loss,
    "replay": measure_replay, "empty": run_empty, "rebuild": run_empty, "burst": run_burst,
    "rebuild-faults": run_rebuild_faults, "site-rebuild": run_site_rebuild, "site-rejoin": run_site_rejoin,
    "site-return": run_site_return, "endurance": run_endurance}
