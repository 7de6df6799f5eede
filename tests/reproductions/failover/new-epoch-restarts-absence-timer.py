"""A member that has been down for over 10 minutes stays eligible after one switchover, and blocks a recovery.

The script takes 12 minutes. The control leaves out the switchover.
"""

import time

from ..support.cluster import judge_write_outage, require_condition, run_script

RUNNING_NODES = ["main1", "main2", "dr1"]
ABSENCE_SECONDS = 630


def run_scenario(cluster, options):
    cluster.start_cluster(
        "--no-gateway",
        "--sites",
        "main=3,dr=1",
        settings=["timeouts.silence_timeout=5s", "replication.replace_slow_primary=false"],
    )
    cluster.wait_until_healthy()
    cluster.run_cluster_command("power-loss", "main3")
    start_time = time.monotonic()
    time.sleep(ABSENCE_SECONDS - 120)
    if not options.control:
        result = cluster.run_admin_command("switchover", "--to", "main2")
        require_condition(result.returncode == 0, f"switchover failed: {result.stderr}")
    time.sleep(start_time + ABSENCE_SECONDS - time.monotonic())
    is_eligible = cluster.get_node_status("main3")["eligible"]
    print(f"after {ABSENCE_SECONDS} s: eligible={is_eligible} epoch_count={len(cluster.get_history())}")
    cluster.run_cluster_command("power-loss", *RUNNING_NODES)
    cluster.run_cluster_command("start", *RUNNING_NODES)
    return judge_write_outage(cluster, RUNNING_NODES, time.monotonic())


run_script(__doc__, run_scenario)
