"""Sixteen reads from a slow S3 location block every other archived read of that node, also those from the
healthy location.

main's location lacks the object with the newer payload, as during its fill, so that read uses dr's location.
main's then sends 200 bytes/s in each reply of at least 16 KiB, and 20 connections read older payloads. The
control has 4 such connections.
"""

import threading
import time

from ..support.archive import (
    SHORT_LOG_SETTINGS,
    SITES,
    SMALL_TOPOLOGY,
    get_last_lsn,
    get_primary,
    restart_cluster,
    wait_until_archived,
    wait_until_trimmed,
    write_transfers,
)
from ..support.cluster import STABLE_SETTINGS, run_script
from ..support.s3_mock import S3Mock, add_s3_archive

OBSERVATION_SECONDS = 60


def run_scenario(cluster, options):
    buckets = {site: S3Mock(options.base_port + 90 + index) for index, site in enumerate(SITES)}
    cluster.start_cluster(*SMALL_TOPOLOGY, settings=[*SHORT_LOG_SETTINGS, *STABLE_SETTINGS])
    add_s3_archive(cluster, {site: bucket.url for site, bucket in buckets.items()})
    primary = get_primary(cluster)
    cluster.create_accounts(primary)
    old_positions = write_transfers(cluster, "old", 20)
    wait_until_archived(cluster, get_last_lsn(old_positions))
    lsn = get_last_lsn(write_transfers(cluster, "newer", 1))
    wait_until_archived(cluster, lsn)
    wait_until_archived(cluster, get_last_lsn(write_transfers(cluster, "last", 256)))
    wait_until_trimmed(cluster, lsn - 1)
    primary = restart_cluster(cluster)
    own_bucket = buckets[primary.rstrip("0123456789")]
    missing_key = next(key for key in own_bucket.list_log_keys() if int(key[-20:]) >= lsn)
    del own_bucket.objects[missing_key]
    own_bucket.bytes_per_second, own_bucket.min_slow_reply_bytes = 200, 16384

    slow_replies = []
    for transfer_id in list(old_positions)[: 4 if options.control else 20]:
        threading.Thread(
            target=lambda item=transfer_id: slow_replies.append(
                cluster.try_command(primary, "TRANSFER.GET", item, timeout=2 * OBSERVATION_SECONDS)
            ),
            daemon=True,
        ).start()
    time.sleep(3)
    start_time = time.monotonic()
    reply = cluster.try_command(primary, "TRANSFER.GET", "newer-0", timeout=OBSERVATION_SECONDS)
    elapsed_seconds = time.monotonic() - start_time
    outcome = "its payload" if isinstance(reply, list) else repr(reply)
    return (
        elapsed_seconds >= OBSERVATION_SECONDS - 1,
        (
            f"the read that the healthy location serves got {outcome} after {elapsed_seconds:.1f} s;"
            f" {len(slow_replies)} slow reads had a reply"
        ),
    )


run_script(__doc__, run_scenario)
