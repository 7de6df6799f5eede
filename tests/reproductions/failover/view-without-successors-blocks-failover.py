"""The primary hears no standby for 0.3 s, and is lost together with main2 and dr1.

main3, main4 and dr2 have not rebooted, hold every write and meet the rule, so they must take over. By default
the primary stops receiving. With --pause, all standbys are paused for 0.42 s before the three crash. The
control leaves the same survivors, but no message of the primary follows the fault.
"""

import os
import signal
import time

from ..support.cluster import ALL_NODES, judge_write_outage, require_condition, run_script

SURVIVORS = ["main3", "main4", "dr2"]
PAUSE_SECONDS = 0.42


def run_scenario(cluster, options):
    cluster.start_cluster("--intra-site-links", "--no-gateway")
    cluster.wait_until_healthy()
    cluster.create_accounts()
    cluster.confirm_transfers("main1", "t", 200)
    time.sleep(1)
    pids = {name: cluster.get_pid(name) for name in ALL_NODES}
    require_condition(cluster.get_status()["primary"] == "main1", "the primary is not main1")

    def send_signals(names, signal_number):
        for name in names:
            os.kill(pids[name], signal_number)

    if options.pause:
        send_signals(ALL_NODES if options.control else ALL_NODES[1:], signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        send_signals(["main1", "main2", "dr1"], signal.SIGKILL)
        send_signals(SURVIVORS, signal.SIGCONT)
    else:
        cluster.run_cluster_command("link", "all", "main1", "--cut" if options.control else "--one-way")
        send_signals(["main2", "dr1"], signal.SIGKILL)
    return judge_write_outage(cluster, SURVIVORS, time.monotonic(), observation_seconds=35)


run_script(__doc__, run_scenario, lambda parser: parser.add_argument("--pause", action="store_true"))
