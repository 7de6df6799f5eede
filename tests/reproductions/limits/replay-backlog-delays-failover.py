"""The standbys' disks are slower than the primary's during 50 s of 40,000 transfers a second. Then the
primary crashes.

All five standbys are healthy voters that hold every write, so a new primary must accept writes within 30 s.
The control has the same disks and 4,000 transfers a second.
"""

import subprocess
import time

from ..support.cluster import ALL_NODES, judge_write_outage, require_condition, run_script

STANDBYS = ALL_NODES[1:]
DISK_DELAY_MS = 30
LOAD_SECONDS = 50


def run_scenario(cluster, options):
    cluster.start_cluster("--slow-disks", settings=["storage.segment_bytes=64MiB"])
    cluster.wait_until_healthy()
    cluster.run_cluster_command("disk", *STANDBYS, "--delay-ms", DISK_DELAY_MS)
    load = subprocess.Popen(
        [
            cluster.binary,
            "bench",
            "--config",
            cluster.config_path,
            "--quiet",
            "--workload",
            "history",
            "--payload-bytes",
            "0",
            "--rate",
            "4000" if options.control else "40000",
            "--seconds",
            "100",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        time.sleep(LOAD_SECONDS)
        require_condition(load.poll() is None, "the load ended early")
        status = cluster.get_status()
        print(cluster.run_admin_command("status").stdout.split("\n\nThe primary sends")[0], flush=True)
        require_condition(status["primary"] == "main1", "main1 is no longer the primary")
        cluster.run_cluster_command("kill", "main1")
        crash_time = time.monotonic()
    finally:
        load.kill()
        load.wait()
    has_bug, message = judge_write_outage(cluster, STANDBYS, crash_time, observation_seconds=60)
    causes = [epoch["cause"] for epoch in cluster.get_history()[1:]]
    cluster.run_cluster_command("disk", *STANDBYS, "--heal")
    return (
        has_bug,
        (
            f"{message}; before the crash:"
            f" writable={status['writable']} failover_blocker={status.get('failover_blocker')!r};"
            f" epochs={causes}"
        ),
    )


run_script(__doc__, run_scenario)
