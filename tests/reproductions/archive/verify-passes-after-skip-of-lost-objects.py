"""After `archive skip` of objects that are lost everywhere, `verify` and `status` report no loss.

The payloads of those objects are unreadable. The control leaves out `archive skip`.
"""

from ..support.archive import (
    get_archive_status,
    get_last_lsn,
    list_unreadable_payloads,
    run_required_command,
    start_cluster_with_lost_objects,
    wait_until_archived,
    write_transfers,
)
from ..support.cluster import require_condition, run_script


def run_scenario(cluster, options):
    old_positions = start_cluster_with_lost_objects(cluster)
    if not options.control:
        run_required_command(cluster, "archive", "skip", timeout=60)
        wait_until_archived(cluster, get_last_lsn(write_transfers(cluster, "new", 10)))
        print("gaps:", get_archive_status(cluster).get("gaps"))
    failures = list_unreadable_payloads(cluster, "main1", old_positions)
    require_condition(failures, "every payload is readable")
    verification = cluster.run_admin_command("verify")
    print(verification.stdout)
    return (
        verification.returncode == 0,
        (
            f"{len(failures)} of {len(old_positions)} old payloads are unreadable; verify exits with "
            f"{verification.returncode}; site_loss_risk={cluster.get_status().get('site_loss_risk')!r}"
        ),
    )


run_script(__doc__, run_scenario)
