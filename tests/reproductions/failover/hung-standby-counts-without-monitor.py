"""A standby at the level `received` whose disk has hung for 6 s still completes commits while no monitor
runs.

dr2 is healthy, but its link has a round trip of 250 ms. So a transfer that is confirmed sooner has dr1 as its
only remote holder. The control leaves the monitors running.
"""

import time

from ..support.cluster import require_condition, run_script

DR2_ROUND_TRIP_SECONDS = 0.25


def run_scenario(cluster, options):
    cluster.start_cluster(
        "--slow-disks", "--no-gateway", "--ack", "dr1=received", settings=["timeouts.silence_timeout=5s"]
    )
    cluster.wait_until_healthy()
    require_condition(cluster.get_status()["primary"] == "main1", "the first primary is not main1")
    cluster.create_accounts()
    cluster.run_cluster_command("link", "main", "dr2", "--rtt-ms", int(1000 * DR2_ROUND_TRIP_SECONDS))
    if not options.control:
        cluster.run_cluster_command("kill", "monitors")
        time.sleep(2)
    cluster.run_cluster_command("disk", "dr1", "--hang")
    cluster.confirm_transfers("main1", "before", 1)
    time.sleep(6)
    latencies = []
    for index in range(10):
        start_time = time.monotonic()
        cluster.confirm_transfers("main1", f"t{index}-", 1)
        latencies.append(time.monotonic() - start_time)
        time.sleep(0.3)
    audit = cluster.run_admin_command("audit", "t8-0").stdout
    cluster.run_cluster_command("disk", "dr1", "--heal")
    print(audit)
    early_count = sum(latency < 0.4 * DR2_ROUND_TRIP_SECONDS for latency in latencies)
    return (
        early_count > 0,
        (
            f"{early_count} of 10 transfers were confirmed before dr2 could hold them"
            f" (min={1000 * min(latencies):.0f} ms)"
        ),
    )


run_script(__doc__, run_scenario)
