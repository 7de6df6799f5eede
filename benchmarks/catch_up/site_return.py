"""Measures how soon a site that returns empty protects new writes, and how soon all old payloads."""

import argparse
import json
import time

from .deployment import Json, LocalCluster
from .measurements import summarize_bench, write_gap
from .observation import SAMPLE_INTERVAL, get_log_end

SITE = "dr"


def count_bytes_into_site(cluster: LocalCluster) -> int:
    traffic = json.loads(cluster.run_cluster_command("traffic", "--json"))["sent_bytes"]
    return sum(byte_count for sender, receivers in traffic.items() if not sender.startswith(SITE)
               for receiver, byte_count in receivers.items() if receiver.startswith(SITE))


def is_complete(node: Json) -> bool:
    """Release 0.3.0 reports no backfill."""
    return bool(node["reachable"] and node["voter"] and not node["suspect"] and not node.get("backfill"))


def run_site_return(cluster: LocalCluster, options: argparse.Namespace) -> Json:
    """The site dr returns empty on a link of --link-mbit. A --rate above 0 starts once the rule is met."""
    write_gap(cluster, options)
    status = cluster.get_status()
    names = [node["name"] for node in status["nodes"] if node["site"] == SITE]
    cluster.run_cluster_command("wipe", *names)
    while cluster.get_status()["writable"]:
        time.sleep(SAMPLE_INTERVAL)
    cluster.run_cluster_command("link", "main", SITE, "--bandwidth-mbit", options.link_mbit)
    start_bytes, start_time = count_bytes_into_site(cluster), time.monotonic()
    cluster.run_cluster_command("start", *names)
    while not cluster.get_status()["writable"]:
        time.sleep(SAMPLE_INTERVAL)
    result: Json = {"log_mb": get_log_end(status) // 10**6,
                    "rule_seconds": round(time.monotonic() - start_time, 1),
                    "store_mb": cluster.measure_disk_mb("main1/store")}
    bench = cluster.start_bench(options.rate, options.seconds) if options.rate else None
    while not all(is_complete(node) for node in cluster.get_status()["nodes"] if node["name"] in names):
        time.sleep(SAMPLE_INTERVAL)
    result |= {"complete_seconds": round(time.monotonic() - start_time, 1),
               "link_mb": (count_bytes_into_site(cluster) - start_bytes) // 10**6}
    if bench:
        result["bench"] = summarize_bench(bench.result())
    return result | {"verified_position": cluster.run_command("verify")["position"]}
