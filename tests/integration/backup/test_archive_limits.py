"""What a restore and a listing need from the archive, and what they report as missing."""

import base64
import datetime
import os

from ..storage.test_archive import get_archive_status
from ..support.cluster import NODES, run_sitelog
from ..support.damage import flush_stores
from ..support.polling import wait_until
from ..support.resp import get_error_code
from ..support.storage import assert_payloads, damage_payload, get_lsn, run_on_primary, write_transfers
from .test_archive_restore import (ARCHIVE_TIMEOUT, SETTINGS, get_time, list_checkpoint_lsns, list_objects,
                                   list_transfers, make_archive_options, restore_data, wait_until_archived)
from .test_backup import destroy_cluster, start_restored_cluster


def get_end_lsn(cluster, site):
    """Returns None while no primary reports the location."""
    archives = get_archive_status(cluster).get("archives", [])
    return next((archive["end_lsn"] for archive in archives if archive["site"] == site), None)


def test_listing_has_binary_ids_and_reports_the_end_of_the_archive(make_cluster):
    cluster = make_cluster("--archive")
    [archive] = make_archive_options(cluster, ["dr"])
    connection = cluster.open_connection("gateway")
    transfer_ids = [b"\xff\xfe", b"\xff\xfd"]
    positions = run_on_primary(connection, [("ACCOUNT.CREATE", "a", "BALANCE", 9), ("ACCOUNT.CREATE", "b"),
                                            *(("TRANSFER", name, "a", "b", 1) for name in transfer_ids)])
    wait_until_archived(cluster, positions[-1])

    future_time = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=1)
    result = run_sitelog("archive", "transfers", archive, "--until", future_time.isoformat(), check=False)
    assert result.returncode == 1 and "can be incomplete" in result.stderr
    assert len(result.stdout.splitlines()) == len(transfer_ids)
    transfers = list_transfers(archive, "--since", get_time(connection, transfer_ids[0]))
    assert [base64.b64decode(transfer["id_base64"]) for transfer in transfers] == transfer_ids


def test_checkpoint_from_the_fill_of_a_location_needs_no_old_log(make_cluster):
    cluster = make_cluster("--archive", settings=SETTINGS | {"storage.archive_checkpoint_interval": "2s"})
    connection = cluster.open_connection("gateway")
    old_lsn = get_lsn(write_transfers(connection, "old", mebibytes=1)["old-31"])
    wait_until(lambda: get_archive_status(cluster).get("archived_lsn", 0) >= old_lsn,
               "the trim record has the transfers", ARCHIVE_TIMEOUT)

    # The replacement accepts no log object, so its fill does not end.
    replacement = cluster.directory / "replacement"
    blocking_path = replacement / get_archive_status(cluster)["branch"] / "log"
    blocking_path.parent.mkdir(parents=True)
    blocking_path.touch()
    (cluster.directory / "archive/main").rename(cluster.directory / "lost")
    replacement.rename(cluster.directory / "archive/main")
    wait_until(lambda: get_end_lsn(cluster, "main") == 0, "the replacement is logged", ARCHIVE_TIMEOUT)
    [position] = run_on_primary(connection, [("ACCOUNT.CREATE", "before-the-checkpoint")])
    wait_until(lambda: list_checkpoint_lsns(cluster, "dr")[-1] >= get_lsn(position),
               "a checkpoint follows the replacement", ARCHIVE_TIMEOUT)
    [position] = run_on_primary(connection, [("ACCOUNT.CREATE", "after-the-checkpoint")])
    wait_until(lambda: (get_end_lsn(cluster, "dr") or 0) >= get_lsn(position), "dr has the last write",
               ARCHIVE_TIMEOUT)
    destroy_cluster(cluster)

    # A restore that downloads the old log fails without this object.
    list_objects(cluster, "dr", "log/*/*/*")[0].unlink()
    report = restore_data(cluster, *make_archive_options(cluster, ["dr"]), "--position", position.decode())
    assert report["position"] == position.decode()


def wait_for_verification(cluster):
    """A node omits a damaged frame only once its repair has failed."""
    def get_successful_report():
        report = cluster.run_json_command("verify", "--allow-damaged-log", check=False)
        return report["ok"] and report

    report = wait_until(get_successful_report, "the replicas are equal", ARCHIVE_TIMEOUT, interval=0.5)
    assert all(node["damaged_log_bytes"] > 0 for node in report["nodes"])


def assert_lost_payload(cluster, positions, lost_id):
    """Every other payload is readable, also those in the same frame. The lost one gets an error."""
    intact_positions = {name: position for name, position in positions.items() if name != lost_id}
    for name in ("main1", "dr2"):
        assert_payloads(cluster.open_connection(name), intact_positions)
    reply = cluster.connect_primary().run_command("TRANSFER.GET", lost_id)
    assert get_error_code(reply) == "TRYAGAIN" and "checksum mismatch" in reply.message, reply


def test_checkpoint_follows_a_skipped_frame(make_cluster):
    cluster = make_cluster("--archive", settings=SETTINGS)
    (cluster.directory / "archive").rename(cluster.directory / "unmounted")
    positions = write_transfers(cluster.connect_primary(), "gap", mebibytes=4)
    flush_stores(cluster)
    cluster.stop_cluster()
    for name in NODES:
        damage_payload(cluster, name, "gap-40", positions["gap-40"])
    (cluster.directory / "unmounted").rename(cluster.directory / "archive")
    cluster.run_cluster_command("up")
    wait_until(lambda: cluster.run_admin_command("archive", "skip", check=False).returncode == 0,
               "the damaged frame is skipped", ARCHIVE_TIMEOUT)
    wait_until(lambda: list_checkpoint_lsns(cluster, "dr")[-1] > get_lsn(positions["gap-127"]),
               "a checkpoint follows the gap", ARCHIVE_TIMEOUT)
    wait_until(lambda: (get_end_lsn(cluster, "dr") or 0) >= list_checkpoint_lsns(cluster, "dr")[-1],
               "an object reaches the checkpoint without a further write", ARCHIVE_TIMEOUT)
    positions |= write_transfers(cluster.open_connection("gateway"), "new", mebibytes=1)
    wait_until_archived(cluster, positions["new-31"])
    assert cluster.run_json_command("archive", "verify")["problems"] == []

    assert cluster.run_admin_command("verify", check=False).returncode == 1
    wait_for_verification(cluster)
    backup_directory = cluster.directory / "damaged-backups"
    backup_command = ("backup", "--to", backup_directory, "--node", "dr1")
    assert "--allow-damaged-log" in cluster.run_admin_command(*backup_command, check=False).stderr
    for _ in range(2):  # The second one verifies the first.
        backup = cluster.run_json_command(*backup_command, "--allow-damaged-log")
        [damage] = backup["damaged_log"]
        assert damage["begin_lsn"] < get_lsn(positions["gap-40"]) <= damage["end_lsn"]
    destroy_cluster(cluster)

    for options in (["--from", backup_directory], make_archive_options(cluster, ["dr"])):
        report = restore_data(cluster, *options)
        assert (report["damaged_log"], report["lost_payload_ids"]) == ([damage], ["gap-40"])
    start_restored_cluster(cluster)
    assert_lost_payload(cluster, positions, "gap-40")
    wait_for_verification(cluster)


def test_node_stops_although_a_directory_does_not_respond(make_cluster):
    cluster = make_cluster("--archive", "--sites", "main=2,dr=1")
    # Opening a FIFO without a writer blocks, and a node reads the id of each location when it starts.
    os.mkfifo(cluster.directory / "fifo")
    (cluster.directory / "fifo").rename(cluster.directory / "archive/dr/archive-id")
    cluster.kill_processes("main2")
    cluster.start_processes("main2")
    cluster.wait_until_healthy()
    assert "SIGKILL" not in cluster.run_cluster_command("terminate", "main2").stderr
