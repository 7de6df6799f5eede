"""The primary loses its own paths to site dr, while the only running remote standby is behind.

main2, main3 and main4 reach dr2 and could supply its missing log in a few seconds. The control leaves dr2
current. With --crash, the primary crashes instead of losing its paths, which shows that no wait is necessary.
"""

import time

from ..support.cluster import ALL_NODES, judge_write_outage, require_condition, run_script, stop_voter

PAYLOAD_BYTES = 100_000
# The first setting reduces the data that is needed. The others avoid a needless failover on a busy machine.
SCALED_SETTINGS = [
    "replication.max_voter_lag=16MiB",
    "replication.replace_slow_primary=false",
    "timeouts.silence_timeout=2s",
]


def run_scenario(cluster, options):
    cluster.start_cluster("--no-gateway", settings=[] if options.defaults else SCALED_SETTINGS)
    cluster.wait_until_healthy()
    cluster.create_accounts()
    if not options.control:
        stop_voter(cluster, "dr2")
    cluster.confirm_transfers("main1", "t", 3000 if options.defaults else 300, PAYLOAD_BYTES)
    time.sleep(2)
    require_condition(cluster.get_status()["primary"] == "main1", "the primary is not main1")
    cluster.run_cluster_command("kill", "dr1", "dr2")
    time.sleep(2)
    cluster.run_cluster_command(*(("kill", "main1") if options.crash else ("link", "main1", "dr", "--cut")))
    cluster.run_cluster_command("start", "dr2")
    result = judge_write_outage(cluster, ALL_NODES, time.monotonic(), observation_seconds=45)
    print(cluster.run_admin_command("status").stdout)
    return result


def add_arguments(parser):
    parser.add_argument("--crash", action="store_true")
    parser.add_argument("--defaults", action="store_true", help="keep the default settings, and write 300 MB")


run_script(__doc__, run_scenario, add_arguments)
