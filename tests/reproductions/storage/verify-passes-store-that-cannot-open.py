"""`sitelog verify` passes a node with a damaged table file, although its store no longer opens.

One bit of the property `global_seqno` of an ingested table file of dr1 is flipped. That property is outside
the block's checksum. The control flips no bit.
"""

import pathlib
import time

from ..support.archive import SHORT_LOG_SETTINGS, SMALL_TOPOLOGY, wait_until_trimmed
from ..support.cluster import run_script, wait_until

PROPERTY_NAME = b"external_sst_file.global_seqno"


def run_scenario(cluster, options):
    cluster.start_cluster(*SMALL_TOPOLOGY, settings=SHORT_LOG_SETTINGS)
    cluster.wait_until_healthy()
    cluster.create_accounts()
    with cluster.open_connection("main1") as connection:
        for batch_index in range(40):
            connection.run_command(
                "MSET", *[part for index in range(20_000) for part in (f"k{batch_index}-{index}", "v" * 20)]
            )
    cluster.confirm_transfers("main1", "t", 30_000, 0)
    wait_until_trimmed(cluster, 1)
    time.sleep(3)
    offsets = {
        path: path.read_bytes().rfind(PROPERTY_NAME)
        for path in (pathlib.Path(cluster.directory) / "dr1" / "store").glob("*.sst")
    }
    for path, offset in offsets.items():
        if offset >= 0 and not options.control:
            with open(path, "r+b") as file:
                file.seek(offset + len(PROPERTY_NAME) + 2)
                file.write(b"\x01")
    verify_status = cluster.run_admin_command("verify").returncode
    log_length = len(cluster.read_process_log("dr1"))
    cluster.run_cluster_command("terminate", "dr1")
    cluster.run_cluster_command("start", "dr1")
    is_refused = bool(wait_until(lambda: "Corruption" in cluster.read_process_log("dr1")[log_length:], 8))
    return (
        verify_status == 0 and is_refused,
        f"`verify` exited with {verify_status}; the next start of dr1 found its store corrupt={is_refused}",
    )


run_script(__doc__, run_scenario)
