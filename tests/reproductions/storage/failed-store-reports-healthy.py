"""A node whose store cannot be written passes /health, shows no fault in `status`, and is accepted as the
next primary.

The volume of `store/` on main2 runs out of inodes, so that each flush fails with ENOSPC. The control leaves
the inodes.
"""

import os
import subprocess
import time

from ..support.cluster import STABLE_SETTINGS, get_health_code, run_script, wait_until
from ..support.namespaces import enter_mount_namespace, move_to_tmpfs, run_system_command

OBSERVATION_SECONDS = 30


def measure_longest_write(cluster):
    """Sends 120,000 transfers through the gateway. Returns the longest wait for a pipeline in seconds."""
    longest_seconds = 0
    with cluster.open_connection("gateway", 60) as connection:
        for start in range(0, 120_000, 500):
            start_time = time.monotonic()
            connection.run_pipeline([("TRANSFER", f"x{start + index}", "a", "b", 1) for index in range(500)])
            longest_seconds = max(longest_seconds, time.monotonic() - start_time)
    return longest_seconds


def check_node(cluster, store_directory, is_control):
    if not is_control:
        usage = os.statvfs(store_directory)
        run_system_command(
            "mount", "-o", f"remount,nr_inodes={usage.f_files - usage.f_ffree}", store_directory
        )
    cluster.confirm_transfers(
        "main1", "t", 400, 100_000
    )  # Over twice max_replay_bytes, so every node must flush.
    if is_control:
        longest_seconds = measure_longest_write(cluster)
        return (
            get_health_code(cluster, "main2") != 200,
            f"main2 has a working store; longest write {longest_seconds:.1f} s",
        )
    if wait_until(lambda: get_health_code(cluster, "main2") != 200, OBSERVATION_SECONDS, 1):
        return False, "main2 fails /health while its store cannot be written"
    status_line = next(
        line for line in cluster.run_admin_command("status").stdout.splitlines() if line.startswith("main2 ")
    )
    switchover_status = cluster.run_admin_command("switchover", "--to", "main2").returncode
    longest_seconds = measure_longest_write(cluster)
    return (
        True,
        (
            f"main2 passed /health for {OBSERVATION_SECONDS} s with a store that cannot be written; status"
            f" shows {' '.join(status_line.split())!r}; `switchover --to main2` exited with"
            f" {switchover_status}, and a write then waited {longest_seconds:.1f} s; /health is now"
            f" {get_health_code(cluster, 'main2')}"
        ),
    )


def run_scenario(cluster, options):
    cluster.start_cluster(
        "--sites",
        "main=3,dr=2",
        settings=[
            *STABLE_SETTINGS,
            "storage.max_replay_bytes=16MiB",
            "storage.min_free_bytes=8MiB",
            "storage.memory_bytes=64MiB",
        ],
    )
    cluster.wait_until_healthy()
    cluster.create_accounts()
    store_directory = os.path.join(cluster.directory, "main2", "store")
    cluster.run_cluster_command("terminate", "main2")
    move_to_tmpfs(store_directory, "size=900m,nr_inodes=10000")
    try:
        cluster.run_cluster_command("start", "main2")
        cluster.wait_until_healthy()
        time.sleep(2)
        return check_node(cluster, store_directory, options.control)
    finally:
        cluster.stop_cluster()
        subprocess.run(["umount", "--lazy", store_directory])


enter_mount_namespace()
run_script(__doc__, run_scenario)
