"""`verify` keeps failing for a rebuilt node whose missing payloads were archived before it had copied them.

`status` shows no remark for that node. The control lets the archive catch up before the rebuild.
"""

import os
import time

from ..support.cluster import require_condition, run_script, wait_until

OBSERVATION_SECONDS = 40


def has_backfill(cluster):
    backfill = cluster.get_node_status("main2").get("backfill")
    return bool(backfill and backfill["missing_payload_bytes"])


def run_scenario(cluster, options):
    cluster.start_cluster(
        "--no-gateway",
        "--archive",
        "--sites",
        "main=2,dr=1",
        settings=[
            "timeouts.silence_timeout=5s",
            "replication.replace_slow_primary=false",
            "replication.catch_up_rate=1MiB",
        ],
    )
    cluster.wait_until_healthy()
    require_condition(cluster.get_status()["primary"] == "main1", "the first primary is not main1")
    cluster.create_accounts()
    time.sleep(5)
    location = os.path.join(cluster.directory, "archive", "dr")
    os.rename(location, location + ".absent")
    cluster.confirm_transfers("main1", "t", 800, payload_bytes=100_000)
    if options.control:
        os.rename(location + ".absent", location)
        time.sleep(20)
    cluster.run_cluster_command("wipe", "main2")
    cluster.run_cluster_command("start", "main2")
    cluster.wait_until_healthy(timeout=90)
    if not options.control:
        require_condition(has_backfill(cluster), "main2 already has all payloads")
        os.rename(location + ".absent", location)
    require_condition(wait_until(lambda: not has_backfill(cluster), 120, 1), "status still shows a backfill")

    if wait_until(lambda: cluster.run_admin_command("verify").returncode == 0, OBSERVATION_SECONDS, 5):
        return False, "verify passes"
    lines = [line for line in cluster.run_admin_command("verify").stdout.splitlines() if "main2" in line]
    return True, f"verify fails {OBSERVATION_SECONDS} s after the backfill has left status: {lines}"


run_script(__doc__, run_scenario)
