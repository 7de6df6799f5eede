"""With every node's disk lost, `status` advises a promotion that discards the whole archived ledger.

Both archive locations are intact and current. The nodes start empty, and the script runs the command that
`Next` advises, unless that names a restore. In the control, dr1 keeps its disk.
"""

import re

from ..support.archive import (
    SMALL_TOPOLOGY,
    get_last_lsn,
    get_primary,
    run_required_command,
    wait_until_archived,
    write_transfers,
)
from ..support.cluster import require_condition, run_script, wait_until


def run_scenario(cluster, options):
    cluster.start_cluster(*SMALL_TOPOLOGY, "--archive", settings=["timeouts.silence_timeout=5s"])
    cluster.wait_until_healthy()
    cluster.create_accounts(get_primary(cluster))
    positions = write_transfers(cluster, "paid", 100, 2000)
    wait_until_archived(cluster, get_last_lsn(positions))
    cluster.run_cluster_command("kill", "nodes")
    cluster.run_cluster_command("wipe", "main1", "main2", *([] if options.control else ["dr1"]))
    cluster.run_cluster_command("start", "nodes")

    def get_final_status():
        status = cluster.get_status()
        has_advice = re.search("promote|restore", status.get("next_command") or "")
        has_all_nodes = all(node["reachable"] for node in status["nodes"])
        return (status["writable"] or (has_advice and has_all_nodes)) and status

    status = require_condition(wait_until(get_final_status, 60, 0.5), "`status` gave no advice within 60 s")
    advice = status["next_command"] or ""
    print("Next:", advice)
    if "restore" in advice:
        return False, "`status` advises a restore"
    if not status["writable"]:
        target = re.search(r"--to (\S+)", advice).group(1)
        run_required_command(cluster, "promote", "--to", target, "--accept-data-loss")
    missing_count = cluster.count_missing_transfers(get_primary(cluster), list(positions))
    require_condition(missing_count is not None, "the primary refused a read")
    return missing_count > 0, f"writes resume, and the ledger lacks {missing_count} of 100 transfers"


run_script(__doc__, run_scenario)
