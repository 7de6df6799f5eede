"""A node that lacks old payloads keeps its store in a crash, and relies on a backup or the archive."""

import pathlib
import shutil

from ..support.polling import wait_until
from ..support.storage import SMALL_SEGMENTS, assert_payloads, write_transfers
from .test_archive import wait_until_archived
from .test_site_return import SLOW_LINK, get_missing_bytes

DR_NODES = ("dr1", "dr2")


def test_incomplete_site_takes_over_after_a_crash_and_gets_its_payloads_from_a_backup(make_cluster):
    cluster = make_cluster("--sites", "main=1,dr=2", "--rule", "ANY 1 OF site(dr)", settings=SMALL_SEGMENTS)
    positions = write_transfers(cluster.connect_primary(), "old", 96)
    backup = cluster.run_json_command("backup", "--to", cluster.directory / "backups")
    cluster.wipe_processes(*DR_NODES)
    cluster.change_link("main1", "dr", *SLOW_LINK)
    cluster.start_processes(*DR_NODES)
    cluster.wait_for_status(lambda status: all(get_missing_bytes(status, name) for name in DR_NODES),
                            "both nodes have started on a checkpoint")
    cluster.wait_until_healthy()

    cluster.kill_processes(*DR_NODES)
    cluster.wipe_processes("main1")
    for name in DR_NODES:
        (cluster.directory / name / "store/999999.blob").write_bytes(b"what a crash during a flush leaves")
    # What an interrupted download leaves, and then the manual's step.
    log_directory = cluster.directory / "dr2/log"
    segment_paths = sorted(pathlib.Path(backup["path"], "log").glob("*.log"))
    (log_directory / f"{0:020}-{1000:020}.log").write_bytes(segment_paths[0].read_bytes()[:1000])
    for path in segment_paths:
        if not (log_directory / path.name).exists():
            shutil.copy(path, log_directory)
    cluster.start_processes(*DR_NODES)

    cluster.wait_for_status(lambda status: status["primary"] in DR_NODES, "dr has a primary")
    cluster.wait_for_status(lambda status: not any(get_missing_bytes(status, name) for name in DR_NODES),
                            "both nodes have every payload", timeout=120)
    for name in DR_NODES:
        assert_payloads(cluster.open_connection(name), positions)
        assert "did not fit its log" not in cluster.read_log(name)


def test_verify_passes_once_the_missing_payloads_are_archived(make_cluster):
    cluster = make_cluster("--archive", "--sites", "main=2,dr=1", "--rule", "ANY 1 OF remote",
                           settings=SMALL_SEGMENTS | {"replication.catch_up_rate": "1MiB"})
    wait_until_archived(cluster, write_transfers(cluster.connect_primary(), "first", 1))
    location = cluster.directory / "archive/dr"
    location.rename(cluster.directory / "unmounted")
    write_transfers(cluster.connect_primary(), "old", 128)
    cluster.wipe_processes("main2")
    cluster.start_processes("main2")
    cluster.wait_for_status(lambda status: get_missing_bytes(status, "main2"), "main2 lacks payloads")

    (cluster.directory / "unmounted").rename(location)
    cluster.wait_for_status(lambda status: not get_missing_bytes(status, "main2"), "they are archived")
    wait_until(lambda: cluster.run_admin_command("verify", check=False).returncode == 0, "verify passes")
