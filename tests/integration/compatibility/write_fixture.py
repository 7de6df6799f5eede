"""Writes the archive that test_compatibility.py opens. Run it once, with the binary of a release:

    SITELOG_BINARY=PATH python3 -m tests.integration.compatibility.write_fixture NAME.tar.xz

If NAME ends with `-damaged`, the logs are damaged too. That needs release 0.3.0.
"""

import contextlib
import json
import pathlib
import shutil
import subprocess
import sys
import tempfile

from ..support.cluster import Cluster
from ..support.directories import confirm_unobserved_write
from ..support.polling import wait_until
from ..support.storage import flip_bit, list_segments, wait_until_flushed

# The records hold the members' addresses, so the cluster opens only on these ports.
BASE_PORT = 24400
TRANSFER_IDS = [f"transfer-{index}" for index in range(60)]
QUARANTINED_NODES = ("main2", "main3", "dr1")
SHARED_VALUE = b"every node has flushed this"
READS = [*(["TRANSFER.GET", name] for name in (*TRANSFER_IDS, "declined", "batch", "voided")),
         ["ACCOUNT.GET", "source"], ["ACCOUNT.GET", "target"], ["MGET", "kept", "deleted", "counter"]]


def decode_reply(reply):
    if isinstance(reply, list):
        return [decode_reply(element) for element in reply]
    return reply.decode() if isinstance(reply, bytes) else reply


def read_contents(cluster):
    return decode_reply(cluster.connect_primary().run_pipeline(READS))


def write_transfers(cluster, ids):
    cluster.connect_primary().run_pipeline(
        [("TRANSFER", name, "source", "target", 3, name * 300) for name in ids])


def fill_cluster(cluster):
    """Leaves rows in table files and in the log, several segments and epochs, a backup and a crash."""
    cluster.start_cluster(settings={"storage.segment_bytes": "64KiB"})
    cluster.wait_until_healthy()
    cluster.connect_primary().run_pipeline([
        ("ACCOUNT.CREATE", "source", "BALANCE", 1000), ("ACCOUNT.CREATE", "target", "OVERDRAFT", 5),
        ("TRANSFER", "declined", "target", "source", 100), ("TRANSFER.RESOLVE", "voided"),
        ("TRANSFER.BATCH", "batch", "source", "target", 7, "target", "source", 2, "PAYLOAD", "legs"),
        ("SET", "kept", "value"), ("SET", "deleted", "value"), ("DEL", "deleted"), ("INCRBY", "counter", 4)])
    write_transfers(cluster, TRANSFER_IDS[:40])
    cluster.run_admin_command("switchover", "--to", "dr1")
    cluster.stop_cluster()
    cluster.run_cluster_command("up")
    cluster.wait_until_healthy()
    cluster.run_admin_command("switchover", "--to", "main1")
    cluster.wait_until_healthy()
    write_transfers(cluster, TRANSFER_IDS[40:])
    cluster.run_admin_command("backup", "--to", cluster.directory / "backups")
    expected = {"directory": str(cluster.directory), "contents": read_contents(cluster),
                "history": cluster.run_json_command("history")}
    connection = cluster.connect_primary()
    connection.run_command("SET", "shared", SHARED_VALUE)
    wait_until_flushed(cluster, connection.run_command("POSITION"))
    confirm_unobserved_write(cluster)
    return expected


def damage_value(cluster, name, value):
    path = next(path for path in list_segments(cluster, name) if value in path.read_bytes())
    flip_bit(path, path.read_bytes().index(value))


def damage_logs(cluster):
    """Leaves intact copies of the write of `x` only in quarantined segments, after a damaged frame."""
    for name in QUARANTINED_NODES:
        damage_value(cluster, name, SHARED_VALUE)
        cluster.start_processes(name)
        log_directory = cluster.directory / name / "log"
        wait_until(lambda: list(log_directory.glob("*.damaged-at-*")) and "suspect" in cluster.read_log(name)
                   and not (log_directory / "data-loss").exists(), f"{name} has cut its log")
        cluster.kill_processes(name)
    for value in (SHARED_VALUE, b"confirmed"):
        damage_value(cluster, "main1", value)


def main(archive_path):
    with tempfile.TemporaryDirectory(prefix="sitelog-fixture-") as name:
        directory = pathlib.Path(name)
        with contextlib.closing(Cluster(directory, BASE_PORT)) as cluster:
            (directory / "expected.json").write_text(json.dumps(fill_cluster(cluster)))
            if archive_path.endswith("-damaged.tar.xz"):
                damage_logs(cluster)
        shutil.rmtree(directory / "logs")
        (directory / "logs").mkdir()
        for path in directory.glob("etcd*/**/*.tmp"):
            path.unlink()
        for path in directory.glob("etcd*/**/*.wal"):
            subprocess.run(["fallocate", "--dig-holes", path], check=True)
        subprocess.run(["tar", "--create", "--xz", "--sparse", "--owner=0", "--group=0", "--exclude=*.pid",
                        "--exclude=localhost:*",
                        "--file", archive_path, "--directory", directory, "."], check=True)


if __name__ == "__main__":
    main(sys.argv[1])
