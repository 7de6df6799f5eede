"""Writes transfers to a cluster with an archive, and waits for their upload and trimming."""

import contextlib
import hashlib
import json
import pathlib
import shutil
import time

from .cluster import convert_map, parse_position, require_condition, wait_until

SITES = ("main", "dr")
SMALL_TOPOLOGY = ("--sites", "main=2,dr=1", "--no-gateway")
SHORT_LOG_SETTINGS = (
    "storage.segment_bytes=1MiB",
    "storage.min_log_bytes=0B",
    "storage.max_log_bytes=4MiB",
    "storage.local_log_bytes=0B",
    "timeouts.silence_timeout=5s",
)


def make_payload(transfer_id, byte_count=32768):
    """Returns incompressible bytes that depend only on the arguments."""
    return hashlib.shake_128(transfer_id.encode()).digest(byte_count)


def get_lsn(position):
    return parse_position(position if isinstance(position, bytes) else position.encode())[1]


def list_node_names(cluster):
    return [name for name in cluster.addresses if not name.startswith(("monitor", "etcd", "gateway", "link"))]


def run_json_command(cluster, *arguments):
    """Returns (exit status, parsed output or {})."""
    result = cluster.run_admin_command(*arguments, "--json")
    try:
        return result.returncode, json.loads(result.stdout)
    except ValueError:
        return result.returncode, {"stderr": result.stderr}


def get_primary(cluster):
    def find_primary():
        status = cluster.get_status()
        return status["writable"] and status["primary"]

    return require_condition(wait_until(find_primary, 40, 0.2), "no writable primary within 40 s")


def write_transfers(cluster, prefix, count, payload_bytes=32768):
    """Confirms `count` transfers with make_payload(id) on the primary. Returns {id: position}."""
    positions, deadline = {}, time.monotonic() + 90
    pending_ids = [f"{prefix}-{index}" for index in range(count)]
    while pending_ids:
        require_condition(
            time.monotonic() < deadline, f"{len(pending_ids)} transfers were not confirmed within 90 s"
        )
        with contextlib.suppress(OSError), cluster.open_connection(get_primary(cluster)) as connection:
            while pending_ids:
                batch = pending_ids[:32]
                replies = connection.run_pipeline(
                    [("TRANSFER", item, "a", "b", 1, make_payload(item, payload_bytes)) for item in batch]
                )
                if not all(isinstance(reply, bytes) for reply in replies):
                    break
                positions.update(zip(batch, replies))
                del pending_ids[:32]
    return positions


def get_last_lsn(positions):
    return max(map(get_lsn, positions.values()))


def get_location_path(cluster, site):
    return pathlib.Path(cluster.directory) / "archive" / site


def get_archive_status(cluster):
    return run_json_command(cluster, "archive", "status")[1]


def has_archived(cluster, lsn, sites=SITES):
    end_lsns = {entry["site"]: entry["end_lsn"] for entry in get_archive_status(cluster).get("archives", [])}
    return all(end_lsns.get(site, -1) >= lsn for site in sites)


def wait_until_archived(cluster, lsn, sites=SITES, timeout=60):
    require_condition(
        wait_until(lambda: has_archived(cluster, lsn, sites), timeout, 0.3),
        f"the locations {sites} did not reach lsn={lsn} within {timeout} s",
    )


def has_local_log(cluster, name, lsn):
    """Whether a segment file of node `name` covers `lsn`."""
    for path in (pathlib.Path(cluster.directory) / name / "log").glob("*.log"):
        with contextlib.suppress(FileNotFoundError):
            numbers = [int(part) for part in path.stem.split("-")]
            if numbers[0] <= lsn < (numbers[1] if len(numbers) > 1 else numbers[0] + path.stat().st_size):
                return True
    return False


def is_trimmed(cluster, lsn):
    return not any(has_local_log(cluster, name, lsn) for name in list_node_names(cluster))


def wait_until_trimmed(cluster, lsn, timeout=70):
    require_condition(
        wait_until(lambda: is_trimmed(cluster, lsn), timeout, 0.5), f"a node kept lsn={lsn} for {timeout} s"
    )


def list_unreadable_payloads(cluster, name, transfer_ids, payload_bytes=32768):
    """Returns {id: reply} for each id whose payload node `name` does not return intact."""
    failures = {}
    for transfer_id in transfer_ids:
        reply = cluster.try_command(name, "TRANSFER.GET", transfer_id, timeout=20)
        if not isinstance(reply, list) or convert_map(reply)["payload"] != make_payload(
            transfer_id, payload_bytes
        ):
            failures[transfer_id] = reply if not isinstance(reply, list) else "another payload"
    return failures


def stop_nodes(cluster):
    """Stops the monitors and then the nodes with SIGTERM, so that each store is flushed."""
    cluster.run_cluster_command("terminate", "monitors")
    cluster.run_cluster_command("terminate", "nodes")


def restart_cluster(cluster):
    """Restarts every process, so that no node has trimmed log in its cache. Returns the primary."""
    cluster.run_cluster_command("down")
    cluster.run_cluster_command("up")
    cluster.wait_until_healthy()
    return get_primary(cluster)


def run_required_command(cluster, *arguments, timeout=30):
    """Repeats an administrative command until it succeeds, and returns its JSON output."""
    deadline = time.monotonic() + timeout
    while True:
        exit_status, report = run_json_command(cluster, *arguments)
        if exit_status == 0:
            return report
        require_condition(time.monotonic() < deadline, f"{arguments} failed: {report}")
        time.sleep(0.5)


def destroy_cluster(cluster):
    """Kills every process, and deletes the data of the nodes and of etcd. The archive stays."""
    cluster.run_cluster_command("kill", "monitors", *(["gateway"] if "gateway" in cluster.addresses else []))
    cluster.run_cluster_command("wipe", "nodes", "etcd")


def run_restore(cluster, *options):
    """Restores into an empty data directory of main1. Returns (exit status, report)."""
    cluster.run_cluster_command("wipe", "main1")
    return run_json_command(cluster, "restore", "--node", "main1", *options)


def start_restored_cluster(cluster):
    cluster.run_cluster_command("start", "all")
    run_required_command(cluster, "store", "rebuild", timeout=40)
    cluster.wait_until_healthy(60)


def start_cluster_with_lost_objects(cluster):
    """Empties both locations after a trim. Returns {id: position} of transfers whose payloads are lost."""
    cluster.start_cluster(
        *SMALL_TOPOLOGY,
        "--archive",
        settings=[
            *SHORT_LOG_SETTINGS,
            "storage.memory_bytes=128MiB",
            "replication.replace_slow_primary=false",
        ],
    )
    cluster.wait_until_healthy()
    cluster.create_accounts()
    old_positions = write_transfers(cluster, "old", 100)
    wait_until_archived(cluster, get_last_lsn(write_transfers(cluster, "later", 400)))
    wait_until_trimmed(cluster, get_last_lsn(old_positions))
    cluster.run_cluster_command("terminate", "nodes")  # This empties their caches of the log.
    for site in SITES:
        shutil.rmtree(get_location_path(cluster, site))
        get_location_path(cluster, site).mkdir()
    cluster.run_cluster_command("start", "nodes")
    cluster.wait_until_healthy()
    time.sleep(10)
    return old_positions
