"""The primary's disk hangs while the rule waits for a remote standby that needs a copy of the store.

main2, main3 and main4 are healthy, and each could supply the copy and take over. The control kills the
primary instead.
"""

import time

from ..support.cluster import ALL_NODES, judge_write_outage, require_condition, run_script

PAYLOAD_BYTES = 100_000
# The first setting reduces the data that is needed. The others avoid a needless failover on a busy machine.
SCALED_SETTINGS = [
    "replication.max_voter_lag=16MiB",
    "replication.replace_slow_primary=false",
    "timeouts.silence_timeout=2s",
]


def run_scenario(cluster, options):
    cluster.start_cluster(
        "--no-gateway", "--slow-disks", settings=[] if options.defaults else SCALED_SETTINGS
    )
    cluster.wait_until_healthy()
    cluster.create_accounts()
    cluster.confirm_transfers("main1", "t", 3000 if options.defaults else 500, PAYLOAD_BYTES)
    time.sleep(2)
    require_condition(cluster.get_status()["primary"] == "main1", "the primary is not main1")
    cluster.run_cluster_command("wipe", "dr1", "dr2")
    time.sleep(2)
    cluster.run_cluster_command(*(("kill", "main1") if options.control else ("disk", "main1", "--hang")))
    cluster.run_cluster_command("start", "dr1", "dr2")
    result = judge_write_outage(cluster, ALL_NODES, time.monotonic(), observation_seconds=45)
    print(cluster.run_admin_command("status").stdout)
    cluster.run_cluster_command("disk", "main1", "--heal")
    return result


run_script(
    __doc__,
    run_scenario,
    lambda parser: parser.add_argument(
        "--defaults", action="store_true", help="keep the default settings, and write 300 MB"
    ),
)
