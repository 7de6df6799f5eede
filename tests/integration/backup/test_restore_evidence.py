"""A restore and a backup leave out log only on present evidence, and name what they lack."""

import base64
import os
import shutil

from ..storage.test_archive import get_archive_status
from ..support.cluster import run_sitelog
from ..support.polling import wait_until
from ..support.storage import MIB, assert_payloads, get_lsn, run_on_primary, write_transfers
from .test_archive_restore import (ARCHIVE_TIMEOUT, SETTINGS, SITES, get_refusal, get_time,
                                   list_checkpoint_lsns, list_objects, list_transfers, make_archive_options,
                                   restore_data, wait_until_archived)
from .test_backup import create_backup, destroy_cluster, start_restored_cluster


def wait_until_logged_as_archived(cluster, position):
    wait_until(lambda: get_archive_status(cluster).get("archived_lsn", 0) >= get_lsn(position),
               f"the trim record has {position}", ARCHIVE_TIMEOUT)


def wait_until_trimmed(cluster, position):
    cluster.wait_for_status(
        lambda status: all(node["log_start_lsn"] > get_lsn(position) for node in status["nodes"]),
        f"every node has trimmed {position}", ARCHIVE_TIMEOUT)


def write_filler(connection, mebibytes):
    """Returns the last position."""
    commands = [("SET", "filler", bytes(MIB // 2))] * (2 * mebibytes)
    assert set(connection.run_pipeline(commands)) == {b"OK"}
    return connection.run_command("POSITION")


def replace_location(cluster, site):
    """Returns a file that keeps the replacement from accepting log objects."""
    replacement = cluster.directory / "replacement"
    branch = wait_until(lambda: get_archive_status(cluster).get("branch"), "archiving has started")
    blocking_path = replacement / branch / "log"
    blocking_path.parent.mkdir(parents=True)
    blocking_path.touch()
    (cluster.directory / "archive" / site).rename(cluster.directory / "lost")
    replacement.rename(cluster.directory / "archive" / site)
    wait_until(lambda: get_archive_status(cluster).get("archived_lsn") == 0, "the replacement is logged",
               ARCHIVE_TIMEOUT)
    return cluster.directory / "archive" / site / blocking_path.relative_to(replacement)


def wait_until_stored(cluster, site, position):
    wait_until(lambda: any(archive["site"] == site and archive["end_lsn"] >= get_lsn(position)
                           for archive in get_archive_status(cluster).get("archives", [])),
               f"{site} holds {position}", ARCHIVE_TIMEOUT)


def wait_for_restorable_checkpoint(cluster, connection):
    """Returns a position that dr restores from a checkpoint of all earlier writes."""
    [position] = run_on_primary(connection, [("ACCOUNT.CREATE", "before-the-checkpoint")])
    wait_until(lambda: list_checkpoint_lsns(cluster, "dr")[-1] >= get_lsn(position),
               "dr has a new checkpoint", ARCHIVE_TIMEOUT)
    [position] = run_on_primary(connection, [("ACCOUNT.CREATE", "after-the-checkpoint")])
    wait_until_stored(cluster, "dr", position)
    return position


def remove_object(cluster, site, position):
    """Removes the log object that holds `position`, and returns its log as a report lists it."""
    paths = list_objects(cluster, site, "log/*/*/*")
    index = next(index for index, path in enumerate(paths) if int(path.name) >= get_lsn(position))
    paths[index].unlink()
    return [{"begin_lsn": int(paths[index - 1].name) if index else 0, "end_lsn": int(paths[index].name)}]


def has_position(log_ranges, position):
    return any(entry["begin_lsn"] < get_lsn(position) <= entry["end_lsn"] for entry in log_ranges)


def test_restore_from_a_backup_keeps_payloads_that_a_lost_archive_held(make_cluster):
    cluster = make_cluster("--archive")
    connection = cluster.open_connection("gateway")
    positions = write_transfers(connection, "old", mebibytes=20)
    wait_until_logged_as_archived(cluster, positions["old-639"])
    cut, _ = run_on_primary(connection, [("ACCOUNT.CREATE", "kept"), ("ACCOUNT.CREATE", "discarded")])
    create_backup(cluster)
    for path in (cluster.directory / "backups").iterdir():
        if path.is_dir():
            shutil.rmtree(path)
    assert create_backup(cluster)["archive_only_log"] == []

    destroy_cluster(cluster)
    for site in SITES:
        shutil.rmtree(cluster.directory / "archive" / site)
    report = restore_data(cluster, "--from", cluster.directory / "backups", "--position", cut.decode())
    assert report["archive_only_log"] == report["lost_log"] == []
    start_restored_cluster(cluster)
    assert_payloads(cluster.connect_primary(), dict(list(positions.items())[::16]))


def test_payloads_that_only_the_archive_has_or_that_it_has_lost_are_named(make_cluster):
    settings = SETTINGS | {"storage.archive_checkpoint_interval": "2s"}
    cluster = make_cluster("--archive", settings=settings)
    connection = cluster.open_connection("gateway")
    positions = write_transfers(connection, "old", mebibytes=1)
    wait_until_archived(cluster, positions["old-31"])
    write_filler(connection, mebibytes=20)
    wait_until_trimmed(cluster, positions["old-31"])
    assert has_position(create_backup(cluster)["archive_only_log"], positions["old-0"])
    position = wait_for_restorable_checkpoint(cluster, connection)
    destroy_cluster(cluster)

    report = restore_data(cluster, "--from", cluster.directory / "backups")
    assert has_position(report["archive_only_log"], positions["old-0"])
    options = (*make_archive_options(cluster, ["dr"]), "--position", position.decode())
    assert restore_data(cluster, *options)["lost_payload_ids"] == []
    lost_log = remove_object(cluster, "dr", positions["old-9"])
    report = restore_data(cluster, *options)
    assert report["lost_log"] == lost_log
    assert set(report["lost_payload_ids"]) == {name for name in positions
                                               if has_position(lost_log, positions[name])}


def test_commands_agree_on_an_archive_that_starts_late(make_cluster):
    cluster = make_cluster(settings=SETTINGS)
    connection = cluster.open_connection("gateway")
    message = b"<Document><Amt Ccy='EUR'>100</Amt><Nm>Zoravia Clearing</Nm></Document>" * 20
    assert connection.run_command("PAYLOAD.DICTIONARY", message) == b"OK"
    dictionary_position = connection.run_command("POSITION")
    write_filler(connection, mebibytes=20)
    wait_until_trimmed(cluster, dictionary_position)
    early_position, *_ = run_on_primary(connection, [
        ("ACCOUNT.CREATE", "a", "BALANCE", 9), ("ACCOUNT.CREATE", "b"),
        ("TRANSFER", "first", "a", "b", 1, message)])
    cluster.stop_cluster()
    cluster.start_cluster("--archive", settings=SETTINGS)
    wait_until(lambda: all(list_checkpoint_lsns(cluster, site)[-1] for site in SITES),
               "both locations have a checkpoint", ARCHIVE_TIMEOUT)
    connection = cluster.open_connection("gateway")
    times = {"first": get_time(connection, "first")}
    for name in ("kept", "discarded"):
        wait_until_archived(cluster, *run_on_primary(connection, [("TRANSFER", name, "a", "b", 1)]))
        times[name] = get_time(connection, name)
    destroy_cluster(cluster)

    archives = make_archive_options(cluster)
    transfer, *_ = list_transfers(archives[0], "--since", times["first"], "--payloads")
    assert base64.b64decode(transfer["payload_base64"]) == message
    assert [entry["id"] for entry in list_transfers(*archives, "--after", times["kept"])] == ["discarded"]
    result = run_sitelog("archive", "transfers", *archives, "--since", "2999-01-01T00:00:00Z", check=False)
    assert result.returncode == 1 and "later writes may be missing" in result.stderr

    for options in (["--dry-run"], []):
        refusal = get_refusal(cluster, *archives, "--position", early_position.decode(), *options)
        assert "no usable checkpoint" in refusal and "The first restorable position" in refusal
    for path in list_objects(cluster, "dr", "checkpoint/*/manifest/*"):
        path.unlink()
    assert "restores nothing" in run_sitelog("archive", "verify", archives[1], check=False).stdout
    assert "Repaired" in run_sitelog("archive", "verify", *archives).stdout
    assert restore_data(cluster, archives[1], "--time", times["kept"])["lost_payload_ids"] == []


def test_blob_restore_from_the_checkpoint_of_a_fill_downloads_no_old_log(make_cluster):
    settings = SETTINGS | {"storage.payload_storage": "blob", "storage.archive_checkpoint_interval": "2s"}
    cluster = make_cluster("--archive", settings=settings)
    connection = cluster.open_connection("gateway")
    wait_until_logged_as_archived(cluster, write_filler(connection, mebibytes=20))
    replace_location(cluster, "main")
    position = wait_for_restorable_checkpoint(cluster, connection)
    destroy_cluster(cluster)
    restore_data(cluster, *make_archive_options(cluster, ["dr"]), "--position", position.decode())
    assert min(int(path.name[:20]) for path in (cluster.directory / "main1/log").glob("*.log")) > 16 * MIB


def test_verify_fills_a_replaced_location(make_cluster):
    cluster = make_cluster("--archive")
    position = write_transfers(cluster.open_connection("gateway"), "old", mebibytes=1)["old-31"]
    wait_until_logged_as_archived(cluster, position)
    blocking_path = replace_location(cluster, "dr")
    cluster.run_admin_command("archive", "stop")
    blocking_path.unlink()
    cluster.run_admin_command("archive", "verify")
    assert int(list_objects(cluster, "dr", "log/*/*/*")[-1].name) >= get_lsn(position)


def test_restore_ignores_a_location_that_was_left_out(make_cluster):
    cluster = make_cluster("--archive")
    wait_until_archived(cluster, *run_on_primary(cluster.connect_primary(), [("ACCOUNT.CREATE", "a")]))
    destroy_cluster(cluster)
    [branch_path] = list_objects(cluster, "main", "branch")
    branch_path.unlink()
    os.mkfifo(branch_path)  # Opening it blocks.
    assert restore_data(cluster, *make_archive_options(cluster, ["dr"]))["is_archive_configured"] is True


def test_restore_succeeds_without_log_that_its_checkpoint_needs_for_payloads(make_cluster):
    cluster = make_cluster("--archive", settings=SETTINGS | {"storage.archive_checkpoint_interval": "2s"})
    connection = cluster.open_connection("gateway")
    replace_location(cluster, "main")  # No log counts as archived from now on, so checkpoints need all of it.
    positions = {}
    for prefix in ("first", "lost", "last"):
        positions |= write_transfers(connection, prefix, mebibytes=1)
        wait_until_stored(cluster, "dr", positions[f"{prefix}-31"])
    position = wait_for_restorable_checkpoint(cluster, connection)
    destroy_cluster(cluster)
    lost_log = remove_object(cluster, "dr", positions["lost-9"])
    lost_ids = {name for name in positions if has_position(lost_log, positions[name])}

    options = (*make_archive_options(cluster, ["dr"]), "--position", position.decode())
    assert restore_data(cluster, *options, "--dry-run")["lost_log"] == lost_log
    report = restore_data(cluster, *options)
    assert (report["lost_log"], set(report["lost_payload_ids"])) == (lost_log, lost_ids)
    start_restored_cluster(cluster)
    positions |= write_transfers(cluster.connect_primary(), "new", mebibytes=1)
    intact_positions = {name: positions[name] for name in positions.keys() - lost_ids}
    assert_payloads(cluster.open_connection("dr1"), intact_positions)

    backup_command = ("backup", "--to", cluster.directory / "backups", "--node", "main1")
    assert "--allow-damaged-log" in cluster.run_admin_command(*backup_command, check=False).stderr
    for _ in range(2):  # The second one verifies the first.
        assert cluster.run_json_command(*backup_command, "--allow-damaged-log")["lost_log"] == lost_log
    destroy_cluster(cluster)
    assert set(restore_data(cluster, "--from", cluster.directory / "backups")["lost_payload_ids"]) == lost_ids
