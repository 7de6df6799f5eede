"""After old payloads are lost with a site, LOG.POSITION fails even for times whose log every node has.

The control lets `dr` copy the old payloads before `main` is destroyed.
"""

import time

from ..support.cluster import STABLE_SETTINGS, parse_position, require_condition, run_script, wait_until
from ..support.payload_loss import finish_payload_copy, replace_main_nodes, return_dr_without_old_payloads

OBSERVATION_SECONDS = 20


def run_scenario(cluster, options):
    cluster.start_cluster("--sites", "main=2,dr=2", settings=STABLE_SETTINGS)
    cluster.wait_until_healthy()
    cluster.create_accounts()
    cluster.confirm_transfers("main1", "old", 600, 100_000)
    return_dr_without_old_payloads(cluster)
    if options.control:
        finish_payload_copy(cluster)
    primary = replace_main_nodes(cluster)

    # The cluster is healthy again. The queried time lies between two writes that follow all faults.
    first_position = cluster.confirm_transfers(primary, "first", 1, 100)["first0"]
    time.sleep(1.5)
    time_us = int(time.time() * 1e6)
    time.sleep(1.5)
    second_position = cluster.confirm_transfers(primary, "second", 1, 100)["second0"]
    replies = {}

    def query_nodes():
        replies.update(
            {
                name: cluster.try_command(name, "LOG.POSITION", time_us)
                for name in ["main1", "main2", "dr1", "dr2"]
            }
        )
        return next((reply for reply in replies.values() if isinstance(reply, bytes)), None)

    position = wait_until(query_nodes, OBSERVATION_SECONDS, 1)
    if position is None:
        require_condition(cluster.is_healthy(), "the cluster became unhealthy")
        return (
            True,
            (
                f"no node answered LOG.POSITION for a recent time in {OBSERVATION_SECONDS} s; the primary"
                f" says {replies[primary]!r}"
            ),
        )
    is_correct = parse_position(first_position) <= parse_position(position) < parse_position(second_position)
    return (
        not is_correct,
        f"LOG.POSITION gave {position}, between {first_position} and {second_position}: {is_correct}",
    )


run_script(__doc__, run_scenario)
