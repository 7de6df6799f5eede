"""A forced promotion never ends while the directory of one archive location hangs on the operator's host.

The primary and both dr nodes are destroyed, so `status` advises a forced promotion. The mount of dr's
location hangs. In the control, that directory is missing instead, and the report says UNKNOWN.
"""

import shutil
import time

from ..support.archive import (
    get_last_lsn,
    get_location_path,
    get_primary,
    wait_until_archived,
    write_transfers,
)
from ..support.cluster import require_condition, run_script, wait_until
from ..support.hung_mount import run_with_hung_directory

TIMEOUT_S = 50


def run_scenario(cluster, options):
    cluster.start_cluster("--archive", "--no-gateway")
    cluster.wait_until_healthy()
    require_condition(get_primary(cluster) == "main1", "main1 is not the primary")
    cluster.create_accounts()
    wait_until_archived(cluster, get_last_lsn(write_transfers(cluster, "old", 8)))
    cluster.run_cluster_command("kill", "main1", "dr1", "dr2")
    lost_path = get_location_path(cluster, "dr")
    if options.control:
        shutil.rmtree(lost_path)
    require_condition(
        wait_until(lambda: "sitelog promote" in cluster.run_admin_command("status").stdout, 30, 0.5),
        "status advised no promotion",
    )
    time.sleep(6)
    command = [
        cluster.binary,
        "promote",
        "--config",
        cluster.config_path,
        "--to",
        "main2",
        "--accept-data-loss",
        "--destroyed",
        "main1,dr1,dr2",
    ]
    exit_statuses = {}
    for name, arguments in ("preview", ["--dry-run"]), ("promotion", []):
        exit_statuses[name], output = run_with_hung_directory(
            command + arguments, None if options.control else lost_path, TIMEOUT_S
        )
        print(name, output)
        require_condition(exit_statuses[name] in (0, None), f"the {name} was refused: {output}")
    return (
        None in exit_statuses.values(),
        (
            f"exit statuses (None: no exit within {TIMEOUT_S} s): {exit_statuses}; "
            f"primary={cluster.get_status()['primary']}"
        ),
    )


run_script(__doc__, run_scenario)
