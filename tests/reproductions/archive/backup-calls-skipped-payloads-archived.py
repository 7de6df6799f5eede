"""After `archive skip` of objects that are lost everywhere, a backup says that the archive has their log.

The control leaves out `archive skip`, so that the cluster has not declared that log lost.
"""

import os

from ..support.archive import (
    get_archive_status,
    get_last_lsn,
    run_required_command,
    start_cluster_with_lost_objects,
    wait_until_archived,
    write_transfers,
)
from ..support.cluster import require_condition, run_script


def list_covering_ranges(ranges, lsn):
    return [item for item in ranges if item["begin_lsn"] < lsn <= item["end_lsn"]]


def run_scenario(cluster, options):
    lsn = get_last_lsn(start_cluster_with_lost_objects(cluster))
    if not options.control:
        run_required_command(cluster, "archive", "skip", timeout=60)
        wait_until_archived(cluster, get_last_lsn(write_transfers(cluster, "new", 10)))
    gaps = list_covering_ranges(get_archive_status(cluster)["gaps"], lsn)
    require_condition(options.control or gaps, f"no gap covers lsn={lsn}")
    backup_directory = os.path.join(options.directory, "backups")
    report = run_required_command(cluster, "backup", "--to", backup_directory, "--allow-damaged-log")
    has_bug = bool(gaps) and not list_covering_ranges(report["lost_log"], lsn)
    return has_bug, f"gaps={gaps} lost_log={report['lost_log']} archive_only_log={report['archive_only_log']}"


run_script(__doc__, run_scenario)
