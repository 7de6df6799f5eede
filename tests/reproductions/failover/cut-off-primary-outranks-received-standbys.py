"""Five standbys at the level `received` return from a power loss, and the primary reaches only the monitors.

The standbys have flushed every write, reach each other and meet the rule, and the primary can prove the end
of the log to a monitor. The control uses the level `flushed`.
"""

import time

from ..support.cluster import ALL_NODES, judge_write_outage, require_condition, run_script

STANDBYS = ALL_NODES[1:]


def run_scenario(cluster, options):
    level = "flushed" if options.control else "received"
    cluster.start_cluster(
        "--intra-site-links",
        "--no-gateway",
        *[part for name in STANDBYS for part in ("--ack", f"{name}={level}")],
    )
    cluster.wait_until_healthy()
    cluster.create_accounts()
    cluster.confirm_transfers("main1", "t", 200)
    time.sleep(1)
    require_condition(cluster.get_status()["primary"] == "main1", "the primary is not main1")
    cluster.run_cluster_command("power-loss", *STANDBYS)
    cluster.run_cluster_command("link", "main1", "nodes", "--cut")
    cluster.run_cluster_command("start", *STANDBYS)
    result = judge_write_outage(cluster, STANDBYS, time.monotonic(), observation_seconds=35)
    print(cluster.run_admin_command("status").stdout)
    print(cluster.run_admin_command("switchover", "--to", "main2", "--dry-run").stderr)
    return result


run_script(__doc__, run_scenario)
