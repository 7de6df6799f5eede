"""What a restore and a listing need from the archive, and what they report as missing."""

import base64
import datetime

from ..storage.test_archive import get_archive_status
from ..support.cluster import NODES, run_sitelog
from ..support.damage import flush_stores
from ..support.known_bugs import expect_known_bug
from ..support.polling import wait_until
from ..support.storage import damage_payload, get_lsn, run_on_primary, write_transfers
from .test_archive_restore import (ARCHIVE_TIMEOUT, SETTINGS, get_time, list_checkpoint_lsns, list_objects,
                                   list_transfers, make_archive_options, restore_data, wait_until_archived)
from .test_backup import destroy_cluster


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

    def has_checkpoint():
        return list_checkpoint_lsns(cluster, "dr")[-1] > get_lsn(positions["gap-127"])

    def has_failed_upload():
        return any("cannot upload a checkpoint" in line and "no valid frame" in line
                   for name in NODES for line in cluster.read_log(name).splitlines())

    wait_until(lambda: has_checkpoint() or has_failed_upload(), "an upload has ended", ARCHIVE_TIMEOUT)
    with expect_known_bug("skipped-frame-blocks-checkpoints"):
        assert not has_failed_upload()
