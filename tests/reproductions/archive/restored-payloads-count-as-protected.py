"""A cluster restored from a backup without its archive is called safe while one site has the payloads.

Both locations are lost, so the operator removes the [[archive]] tables and runs `archive stop`. In the
control, the old cluster never had an archive.
"""

import os
import pathlib
import re
import shutil
import time

from ..support.archive import (
    SMALL_TOPOLOGY,
    destroy_cluster,
    get_last_lsn,
    list_unreadable_payloads,
    run_required_command,
    run_restore,
    start_restored_cluster,
    wait_until_archived,
    write_transfers,
)
from ..support.cluster import require_condition, run_script, wait_until


def run_scenario(cluster, options):
    cluster.start_cluster(
        *SMALL_TOPOLOGY,
        *([] if options.control else ["--archive"]),
        settings=[
            "timeouts.silence_timeout=5s",
            "replication.replace_slow_primary=false",
            "storage.memory_bytes=128MiB",
            "storage.segment_bytes=2MiB",
        ],
    )
    cluster.wait_until_healthy()
    cluster.create_accounts()
    positions = write_transfers(cluster, "old", 2500)
    sample_ids = list(positions)[::100]
    if not options.control:
        wait_until_archived(cluster, get_last_lsn(positions))
        time.sleep(3)
    backup_directory = os.path.join(options.directory, "backups")
    run_required_command(cluster, "backup", "--to", backup_directory)

    destroy_cluster(cluster)
    shutil.rmtree(os.path.join(cluster.directory, "archive"), ignore_errors=True)
    config_path = pathlib.Path(cluster.config_path)
    config_path.write_text(re.sub(r"\[\[archive\]\]\n(?:[^\[\n].*\n)*", "", config_path.read_text()))
    exit_status, report = run_restore(cluster, "--from", backup_directory)
    require_condition(exit_status == 0, f"the restore failed: {report}")
    cluster.run_cluster_command("link", "main", "dr", "--bandwidth-mbit", 8)
    start_restored_cluster(cluster)
    if not options.control:
        run_required_command(cluster, "archive", "stop")  # Without it, the nodes keep all new log.
    require_condition(not list_unreadable_payloads(cluster, "main1", sample_ids), "main1 lacks payloads")

    is_safe = bool(wait_until(lambda: cluster.get_status().get("survives_site_loss"), 15, 1))
    verification = cluster.run_admin_command("verify")
    failures = list_unreadable_payloads(cluster, "dr1", sample_ids)
    require_condition(failures, "dr1 has every payload")
    return (
        is_safe or verification.returncode == 0,
        (
            f"dr1 lacks {len(failures)} of {len(sample_ids)} sampled payloads, and no archive exists; "
            f"survives_site_loss={is_safe}; verify exits with {verification.returncode}"
        ),
    )


run_script(__doc__, run_scenario)
