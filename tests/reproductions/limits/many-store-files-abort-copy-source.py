"""A store of about 230,000 files cannot be copied, because its checkpoint's manifest exceeds one message.

Partitions are never merged, so a store reaches that count by age, but only after billions of transfers. This
script substitutes empty filter parts for them, which a checkpoint lists in the same way and with about as
many bytes. The data is in tmpfs, because the source syncs each part, which it does not do for a partition.
The control adds 1,000 files.
"""

import json
import os
import re
import tempfile

from ..support.cluster import Cluster, require_condition, run_script, wait_until


def add_store_files(cluster, name, file_count):
    store_directory = os.path.join(cluster.directory, name, "store")
    for index in range(1, file_count + 1):
        os.close(os.open(os.path.join(store_directory, f"filter-{index:06}.part"), os.O_CREAT, 0o600))


def is_running(cluster, name):
    processes = json.loads(cluster.run_cluster_command("ps", "--json"))["processes"]
    return any(process["name"] == name and process["state"] == "running" for process in processes)


def find_oversized_reply(cluster):
    logs = cluster.read_process_log("main1") + cluster.read_process_log("dr1")
    return re.search(r"the reply has \d+ bytes, and the limit is \d+", logs)


def rebuild_standby(cluster, options):
    cluster.start_cluster(
        "--no-gateway",
        "--sites",
        "main=1,dr=1",
        "--rule",
        "ANY 1 OF standbys",
        settings=["timeouts.silence_timeout=5s", "replication.replace_slow_primary=false"],
    )
    cluster.wait_until_healthy()
    require_condition(cluster.get_status()["primary"] == "main1", "the first primary is not main1")
    cluster.create_accounts()
    cluster.confirm_transfers("main1", "t", 400, payload_bytes=100_000)
    add_store_files(cluster, "main1", 1_000 if options.control else 230_000)
    cluster.run_cluster_command("wipe", "dr1")
    cluster.run_cluster_command("start", "dr1")

    def has_rebuild_ended():
        return find_oversized_reply(cluster) or not is_running(cluster, "main1") or cluster.is_healthy()

    require_condition(wait_until(has_rebuild_ended, 150, 1), "the rebuild did not end within 150 s")
    if match := find_oversized_reply(cluster):
        return True, f"main1 cannot send its checkpoint: {match[0]}"
    if is_running(cluster, "main1"):
        return False, "dr1 was rebuilt, and main1 still runs"
    lines = [line for line in cluster.read_process_log("main1").splitlines() if '"critical"' in line]
    return True, f"main1 has exited: {lines[:1]}"


def run_scenario(_, options):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        cluster = Cluster(options.binary, directory, options.base_port)
        try:
            return rebuild_standby(cluster, options)
        finally:
            cluster.stop_cluster()


run_script(__doc__, run_scenario)
